package config

import (
	"bytes"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func TestBundleSkipsUnsupportedAuthorityButNotDamagedOne(t *testing.T) {
	needed, neededPEM, _ := createAuthority(t, nil)
	other, _, _ := createAuthority(t, nil)
	negative := bytes.Clone(other.Certificate[0])
	// The serial number follows the version, and then a tag and a length.
	version := []byte{0xa0, 3, 2, 1, 2}
	negative[bytes.Index(negative, version)+len(version)+2] = 0x90
	_, err := x509.ParseCertificate(negative)
	require.ErrorContains(t, err, "negative serial")

	pool, err := LoadCertificatePool(writeCertificateFile(t, negative, neededPEM))
	require.NoError(t, err)
	_, err = needed.Leaf.Verify(x509.VerifyOptions{Roots: pool})
	require.NoError(t, err)
	_, err = LoadCertificatePool(writeCertificateFile(t, negative))
	require.ErrorContains(t, err, "negative serial")
	_, err = LoadCertificatePool(writeCertificateFile(t, negative[:len(negative)-1], neededPEM))
	require.ErrorContains(t, err, "certificate 1")
}

func TestChangedPassphraseIsReportedAlthoughKeysAreCached(t *testing.T) {
	passphrase, path := "first", filepath.Join(t.TempDir(), OnlineKeysFileName)
	recipient, err := age.NewScryptRecipient(passphrase)
	require.NoError(t, err)
	recipient.SetWorkFactor(2)
	var ciphertext bytes.Buffer
	writer, err := age.Encrypt(&ciphertext, recipient)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(path, ciphertext.Bytes(), 0o600))

	var readErr error
	unlocker := &Unlocker{ReadPassphrase: func(string) (string, error) { return passphrase, readErr }}
	require.NoError(t, unlocker.CheckPassphrase(path))
	passphrase = "second"
	_, _, err = unlocker.ReadKeyFile(path)
	require.NoError(t, err)
	require.ErrorContains(t, unlocker.CheckPassphrase(path), "passphrase has changed")
	passphrase, readErr = "", os.ErrNotExist
	require.ErrorIs(t, unlocker.CheckPassphrase(path), os.ErrNotExist)
	passphrase, readErr = "first", nil
	require.NoError(t, unlocker.CheckPassphrase(path))
}
