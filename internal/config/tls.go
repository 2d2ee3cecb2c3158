package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"laketon.example/laketon/internal/protocol/document"
)

// ReadPEMFile returns the content of the file at path without a byte order mark.
func ReadPEMFile(path string) ([]byte, error) {
	content, err := ReadDocumentFile(path)
	return document.DecodeText(content), err
}

// LoadCertificatePool reads the PEM certificates in the file at path.
func LoadCertificatePool(path string) (*x509.CertPool, error) {
	content, err := ReadPEMFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no certificate, expected PEM text with BEGIN CERTIFICATE", path)
	}
	return pool, nil
}

// LoadAPICertificate reads the API's certificate chain and private key.
func (config *Config) LoadAPICertificate() (tls.Certificate, error) {
	return LoadKeyPair("api_tls_certificate_file", config.APICertificateFile, "api_tls_key_file", config.APIKeyFile)
}

// LoadKeyPair begins an error about one of the files with its label.
func LoadKeyPair(certificateLabel, certificateFile, keyLabel, keyFile string) (tls.Certificate, error) {
	chain, err := ReadPEMFile(certificateFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", certificateLabel, err)
	}
	key, err := readSecretFile(keyFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", keyLabel, err)
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s and %s: %w", certificateFile, keyFile, err)
	}
	return certificate, nil
}
