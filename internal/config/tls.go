package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"fmt"

	"laketon.example/laketon/internal/protocol/document"
)

// ReadPEMFile returns the content of the file at path without a byte order mark.
func ReadPEMFile(path string) ([]byte, error) {
	content, err := ReadDocumentFile(path)
	return document.DecodeText(content), err
}

// readCertificateFile also returns the DER certificates in content. It refuses a damaged PEM block, which encoding/pem would skip.
func readCertificateFile(path string) (content []byte, certificates [][]byte, err error) {
	if content, err = ReadPEMFile(path); err != nil {
		return nil, nil, err
	}
	beginMarker, begunCount, completeCount := []byte("-----BEGIN"), 0, 0
	for line := range bytes.Lines(content) {
		if bytes.HasPrefix(line, beginMarker) || bytes.HasPrefix(beginMarker, line) {
			begunCount++
		}
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			if _, err := asn1.Unmarshal(block.Bytes, new(asn1.RawValue)); err != nil {
				return nil, nil, fmt.Errorf("%s: certificate %d: %w", path, len(certificates)+1, err)
			}
			certificates = append(certificates, block.Bytes)
		}
		completeCount++
	}
	if completeCount < begunCount {
		return nil, nil, fmt.Errorf("%s is truncated or damaged: %d of its %d PEM blocks are complete", path, completeCount, begunCount)
	}
	return content, certificates, nil
}

// LoadCertificatePool reads the PEM certificates in the file at path.
func LoadCertificatePool(path string) (*x509.CertPool, error) {
	pool, _, err := loadTrustedCertificates(path)
	return pool, err
}

func loadTrustedCertificates(path string) (pool *x509.CertPool, certificates [][]byte, err error) {
	content, certificates, err := readCertificateFile(path)
	if err != nil {
		return nil, nil, err
	}
	if pool = x509.NewCertPool(); !pool.AppendCertsFromPEM(content) {
		return nil, nil, fmt.Errorf("%s holds no certificate, expected PEM text with BEGIN CERTIFICATE", path)
	}
	return pool, certificates, nil
}

// LoadAPICertificate reads the API's certificate chain and private key.
func (config *Config) LoadAPICertificate() (tls.Certificate, error) {
	return LoadKeyPair("api_tls_certificate_file", config.APICertificateFile, "api_tls_key_file", config.APIKeyFile)
}

// LoadKeyPair begins an error about one of the files with its label.
func LoadKeyPair(certificateLabel, certificateFile, keyLabel, keyFile string) (tls.Certificate, error) {
	chain, _, err := readCertificateFile(certificateFile)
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
