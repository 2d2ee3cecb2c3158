package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol/document"
)

// ReadPEMFile returns the content of the file at path without byte order marks, of which concatenated files have several.
func ReadPEMFile(path string) ([]byte, error) {
	content, err := ReadDocumentFile(path)
	return bytes.ReplaceAll(document.DecodeText(content), []byte("\ufeff"), nil), err
}

// readCertificateFile also returns the certificates in content. It refuses a damaged PEM block, which encoding/pem would skip.
func readCertificateFile(path string) (content []byte, certificates []*x509.Certificate, err error) {
	if content, err = ReadPEMFile(path); err != nil {
		return nil, nil, err
	}
	completeCount := 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" && len(block.Headers) == 0 {
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, nil, fmt.Errorf("%s: certificate %d: %w", path, len(certificates)+1, err)
			}
			certificates = append(certificates, certificate)
		}
		completeCount++
	}
	if blockCount := countPEMBlocks(content); completeCount < blockCount {
		return nil, nil, fmt.Errorf("%s is truncated or damaged: %d of its %d PEM blocks are complete", path, completeCount, blockCount)
	}
	return content, certificates, nil
}

// countPEMBlocks includes a block that lacks its BEGIN or END line, but not one whose BEGIN line is commented out.
func countPEMBlocks(content []byte) (blockCount int) {
	beginMarker := []byte("-----BEGIN")
	for line := range bytes.Lines(content) {
		if bytes.HasPrefix(bytes.TrimSpace(line), beginMarker) || bytes.HasPrefix(beginMarker, line) {
			blockCount++
		}
	}
	return blockCount + max(0, bytes.Count(content, []byte("\n-----END"))-bytes.Count(content, beginMarker))
}

// checkChain verifies the signature of each certificate whose issuer is in chain, in any order. That of the leaf must be, unless it is alone.
func checkChain(chain []*x509.Certificate) error {
	for index, certificate := range chain {
		hasIssuerName := func(other *x509.Certificate) bool { return bytes.Equal(other.RawSubject, certificate.RawIssuer) }
		// A certificate may share its subject with an issuer that is not in chain.
		isIssuer := func(other *x509.Certificate) bool {
			keyID := certificate.AuthorityKeyId
			return hasIssuerName(other) && (len(keyID) == 0 && other != certificate && other.IsCA || len(keyID) > 0 && bytes.Equal(keyID, other.SubjectKeyId))
		}
		hasSigned := func(other *x509.Certificate) bool {
			err := other.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature)
			// An old root may be self-signed with MD5, which no client checks.
			_, isInsecure := errors.AsType[x509.InsecureAlgorithmError](err)
			return hasIssuerName(other) && (err == nil || isInsecure || errors.Is(err, x509.ErrUnsupportedAlgorithm) && index > 0)
		}
		if (index == 0 && len(chain) > 1 || slices.ContainsFunc(chain, isIssuer)) && !slices.ContainsFunc(chain, hasSigned) {
			return fmt.Errorf("certificate %d has issuer=%.200q, expected a certificate in the file with that subject and the key that signed it", index+1, certificate.Issuer)
		}
	}
	return nil
}

// LoadCertificatePool reads the PEM certificates in the file at path.
func LoadCertificatePool(path string) (*x509.CertPool, error) {
	pool, _, err := loadTrustedCertificates(path)
	return pool, err
}

func loadTrustedCertificates(path string) (pool *x509.CertPool, certificates [][]byte, err error) {
	_, parsed, err := readCertificateFile(path)
	if err != nil {
		return nil, nil, err
	}
	if len(parsed) == 0 {
		return nil, nil, fmt.Errorf("%s holds no certificate, expected PEM text with BEGIN CERTIFICATE", path)
	}
	pool = x509.NewCertPool()
	for _, certificate := range parsed {
		pool.AddCert(certificate)
		certificates = append(certificates, certificate.Raw)
	}
	return pool, certificates, nil
}

// LoadAPICertificate reads the API's certificate chain and private key.
func (config *Config) LoadAPICertificate() (tls.Certificate, error) {
	return LoadKeyPair("api_tls_certificate_file", config.APICertificateFile, "api_tls_key_file", config.APIKeyFile)
}

// LoadKeyPair begins an error about one of the files with its label.
func LoadKeyPair(certificateLabel, certificateFile, keyLabel, keyFile string) (tls.Certificate, error) {
	chain, parsed, err := readCertificateFile(certificateFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", certificateLabel, err)
	}
	if err := checkChain(parsed); err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %s: %w", certificateLabel, certificateFile, err)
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
