package config

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
