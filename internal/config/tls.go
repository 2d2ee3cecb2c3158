package config

import (
	"crypto/tls"
	"fmt"

	"laketon.example/laketon/internal/protocol/document"
)

// ReadPEMFile returns the content of the file at path without a byte order mark.
func ReadPEMFile(path string) ([]byte, error) {
	content, err := ReadDocumentFile(path)
	return document.DecodeText(content), err
}

// LoadAPICertificate reads the API's certificate chain and private key.
func (config *Config) LoadAPICertificate() (tls.Certificate, error) {
	chain, err := ReadPEMFile(config.APICertificateFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("api_tls_certificate_file: %w", err)
	}
	key, err := readSecretFile(config.APIKeyFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("api_tls_key_file: %w", err)
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s and %s: %w", config.APICertificateFile, config.APIKeyFile, err)
	}
	return certificate, nil
}
