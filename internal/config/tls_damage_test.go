package config

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

func TestDamagedCertificateFileIsRefused(t *testing.T) {
	root, rootPEM, _ := createAuthority(t, nil)
	intermediate, intermediatePEM, _ := createAuthority(t, &root)
	leaf, leafPEM, keyPEM := createAuthority(t, &intermediate)
	flipLastBit := func(encoded, field []byte) []byte {
		damaged := slices.Clone(encoded)
		damaged[bytes.Index(encoded, field)+len(field)-1] ^= 1
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: damaged})
	}
	issuer, byteOrderMark := intermediate.Leaf, []byte("\ufeff")
	path := filepath.Join(t.TempDir(), "chain.pem")
	for name, test := range map[string]struct {
		parts [][]byte
		// expectedCount is 0 if the chain is invalid.
		expectedCount int
		isValidPool   bool
	}{
		"byte order marks": {[][]byte{byteOrderMark, leafPEM, byteOrderMark, intermediatePEM}, 2, true},
		"unordered":        {[][]byte{leafPEM, rootPEM, intermediatePEM}, 3, true},
		"commented out":    {[][]byte{leafPEM, []byte("# "), intermediatePEM}, 1, true},
		"structure":        {[][]byte{leafPEM, flipLastBit(issuer.Raw, issuer.Raw[:10])}, 0, false},
		"indented":         {[][]byte{leafPEM, []byte(" "), intermediatePEM}, 0, false},
		"BEGIN line":       {[][]byte{leafPEM, intermediatePEM[1:]}, 0, false},
		"issuer's key":     {[][]byte{leafPEM, flipLastBit(issuer.Raw, issuer.RawSubjectPublicKeyInfo)}, 0, true},
		"leaf's signature": {[][]byte{flipLastBit(leaf.Leaf.Raw, leaf.Leaf.Signature), intermediatePEM}, 0, true},
		"inner signature":  {[][]byte{leafPEM, flipLastBit(issuer.Raw, issuer.Signature), rootPEM}, 0, true},
		"missing issuer":   {[][]byte{leafPEM, rootPEM}, 0, true},
	} {
		require.NoError(t, os.WriteFile(path, append(slices.Concat(test.parts...), keyPEM...), 0o600))
		chain, err := LoadKeyPair("certificate", path, "key", path)
		assert.Len(t, chain.Certificate, test.expectedCount, "%s: %v", name, err)
		_, err = LoadCertificatePool(path)
		assert.Equal(t, test.isValidPool, err == nil, "%s: %v", name, err)
	}
}

// writeCertificateFile returns the path of a new file with the DER certificate encoded, followed by rest.
func writeCertificateFile(t *testing.T, encoded []byte, rest ...[]byte) string {
	path := filepath.Join(t.TempDir(), "certificates.pem")
	require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), slices.Concat(rest...)...), 0o600))
	return path
}

func TestUnsupportedSignatureAlgorithmIsLoaded(t *testing.T) {
	root, rootPEM, _ := createAuthority(t, nil)
	leaf, _, keyPEM := createAuthority(t, &root)
	// The first and last OID of Ed25519 name the signature algorithm. They become that of Ed448.
	replaceAlgorithm := func(encoded []byte) []byte {
		oid, result := []byte{6, 3, 43, 101, 112}, slices.Clone(encoded)
		result[bytes.Index(encoded, oid)+4]++
		result[bytes.LastIndex(encoded, oid)+4]++
		return result
	}
	path := writeCertificateFile(t, replaceAlgorithm(leaf.Leaf.Raw), rootPEM, keyPEM)
	_, err := LoadKeyPair("certificate", path, "key", path)
	require.NoError(t, err)
	_, err = LoadCertificatePool(writeCertificateFile(t, replaceAlgorithm(root.Leaf.Raw)))
	require.NoError(t, err)
}

func TestDamagedSelfSignedCertificateIsRefused(t *testing.T) {
	plain, _, _ := createAuthority(t, nil)
	template := *plain.Leaf
	template.AuthorityKeyId = template.SubjectKeyId // As `openssl req -x509` sets it.
	encoded, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, plain.PrivateKey)
	require.NoError(t, err)
	_, err = LoadCertificatePool(writeCertificateFile(t, encoded))
	require.NoError(t, err)
	for offset := range encoded {
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 4
		_, err := LoadCertificatePool(writeCertificateFile(t, damaged))
		require.Error(t, err, "offset=%d", offset)
	}
}

func TestKnownIssueDamagedCertificateLoadsWithoutIssuer(t *testing.T) {
	root, _, _ := createAuthority(t, nil)
	leaf, _, keyPEM := createAuthority(t, &root)
	damaged := slices.Clone(leaf.Leaf.Raw)
	damaged[len(damaged)-1] ^= 1
	path := writeCertificateFile(t, damaged, keyPEM)
	_, chainErr := LoadKeyPair("certificate", path, "key", path)
	_, poolErr := LoadCertificatePool(path)
	knownissue.RequireReproduced(t, chainErr == nil && poolErr == nil)
}
