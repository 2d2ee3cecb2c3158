package config

// LoadValidationSecret returns the key of a member's validation record: the identity seed of the first generation in keyFile.
func LoadValidationSecret(keyFile string) ([]byte, error) {
	generations, err := LoadOnlineKeys(keyFile)
	if err != nil {
		return nil, err
	}
	return generations[0].Seeds.Identity[:], nil
}
