package config

// LoadValidationSecret returns the key of a member's validation record: the identity seed of the first generation in keyFile.
func (unlocker *Unlocker) LoadValidationSecret(keyFile string) ([]byte, error) {
	generations, err := unlocker.LoadOnlineKeys(keyFile)
	if err != nil {
		return nil, err
	}
	return generations[0].Seeds.Identity[:], nil
}

// LoadValidationSecret returns the key of the node's validation record. A node without online keys uses its key for the signer's channel.
func (config *Config) LoadValidationSecret() ([]byte, error) {
	if config.Signer != nil {
		return readSecretFile(config.Signer.Channel.KeyFile)
	}
	return config.Unlocker.LoadValidationSecret(config.KeyFile)
}
