package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"laketon.example/laketon/internal/protocol/document"
)

// ReadPEMFile returns the content of the file at path without byte order marks, of which concatenated files have several.
func ReadPEMFile(path string) ([]byte, error) {
	content, err := ReadDocumentFile(path)
	return bytes.ReplaceAll(document.DecodeText(content), []byte("\ufeff"), nil), err
}

// readCertificateFile also returns the certificates in content. It refuses a damaged PEM block, which encoding/pem would skip.
// With skipsUnsupported, it omits a well-formed certificate that crypto/x509 does not support.
func readCertificateFile(path string, skipsUnsupported bool) (content []byte, certificates []*x509.Certificate, err error) {
	if content, err = ReadPEMFile(path); err != nil {
		return nil, nil, err
	}
	completeCount := 0
	var skippedErr error
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" && len(block.Headers) == 0 {
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err == nil {
				certificates = append(certificates, certificate)
			} else if !skipsUnsupported || !isUnsupported(err, block.Bytes) {
				return nil, nil, fmt.Errorf("%s: certificate %d: %w", path, len(certificates)+1, err)
			} else {
				skippedErr = fmt.Errorf("%s: certificate %d: %w", path, completeCount+1, err)
			}
		}
		completeCount++
	}
	if len(certificates) == 0 && skippedErr != nil {
		return nil, nil, skippedErr
	}
	if blockCount := countPEMBlocks(content); completeCount < blockCount {
		return nil, nil, fmt.Errorf("%s is truncated or damaged: %d of its %d PEM blocks are complete", path, completeCount, blockCount)
	}
	for index, certificate := range certificates {
		hasSigned := func(other *x509.Certificate) bool { return mayHaveSigned(other, certificate) }
		if claimsSelfSignature(certificate) && !hasSigned(certificate) && !slices.ContainsFunc(certificates, hasSigned) {
			return nil, nil, fmt.Errorf("%s: certificate %d is damaged: subject=%.200q is self-signed, but its signature is invalid", path, index+1, certificate.Subject)
		}
	}
	return content, certificates, nil
}

// isUnsupported reports whether parseErr concerns a feature that OpenSSL accepts, and not damage to the structure of the certificate in der.
func isUnsupported(parseErr error, der []byte) bool {
	var certificate struct {
		Content, Algorithm asn1.RawValue
		Signature          asn1.BitString
	}
	rest, err := asn1.Unmarshal(der, &certificate)
	return err == nil && len(rest) == 0 && unsupportedFeatures.MatchString(parseErr.Error())
}

// unsupportedFeatures matches errors of crypto/x509, which have no types.
var unsupportedFeatures = regexp.MustCompile(`negative serial|unsupported|invalid ECDSA parameters|missing NULL parameters|duplicate extension|marked critical|PrintableString|constraint|cannot parse|SAN `)

// claimsSelfSignature reports whether certificate names itself as its issuer, even if one name or key identifier is damaged.
func claimsSelfSignature(certificate *x509.Certificate) bool {
	issuerID, subjectID := certificate.AuthorityKeyId, certificate.SubjectKeyId
	hasEqualNames := bytes.Equal(certificate.RawIssuer, certificate.RawSubject)
	if len(issuerID) == 0 || len(subjectID) == 0 {
		// A damaged length can hide all extensions, which are the purpose of version 3.
		return hasEqualNames && (certificate.IsCA || certificate.Version == 3 && len(certificate.Extensions) == 0)
	}
	// An issuer with another key may have the same name. Long identifiers are hashes, which then share neither end.
	hasSimilarIDs := len(issuerID) >= 16 && (bytes.HasPrefix(subjectID, issuerID[:8]) || bytes.HasSuffix(subjectID, issuerID[len(issuerID)-8:]))
	return bytes.Equal(issuerID, subjectID) || hasEqualNames && hasSimilarIDs
}

// mayHaveSigned reports whether the key of issuer verifies the signature of certificate, or crypto/x509 cannot check its algorithm.
func mayHaveSigned(issuer, certificate *x509.Certificate) bool {
	err := issuer.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature)
	if errors.Is(err, x509.ErrUnsupportedAlgorithm) {
		// PublicKey is nil for a type such as Ed448 or RSA-PSS, which signs only with these algorithms.
		algorithms := []x509.SignatureAlgorithm{x509.UnknownSignatureAlgorithm, x509.SHA256WithRSAPSS, x509.SHA384WithRSAPSS, x509.SHA512WithRSAPSS}
		return issuer.PublicKey != nil || slices.Contains(algorithms, certificate.SignatureAlgorithm)
	}
	// An old root may be self-signed with MD5, which no client checks.
	_, isInsecure := errors.AsType[x509.InsecureAlgorithmError](err)
	return err == nil || isInsecure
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
		hasSigned := func(other *x509.Certificate) bool { return hasIssuerName(other) && mayHaveSigned(other, certificate) }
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

// LoadCertificates reads the PEM certificates in the file at path, which must hold at least one.
func LoadCertificates(path string) ([]*x509.Certificate, error) {
	_, parsed, err := readCertificateFile(path, true)
	if err == nil && len(parsed) == 0 {
		err = fmt.Errorf("%s holds no certificate, expected PEM text with BEGIN CERTIFICATE", path)
	}
	return parsed, err
}

func loadTrustedCertificates(path string) (pool *x509.CertPool, certificates [][]byte, err error) {
	parsed, err := LoadCertificates(path)
	if err != nil {
		return nil, nil, err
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
	chain, parsed, err := readCertificateFile(certificateFile, false)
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
