package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"sync"

	"filippo.io/age"
	"filippo.io/age/armor"
)

// binaryAgePrefix starts an age file without ASCII armor.
const binaryAgePrefix = "age-encryption.org/"

// Unlocker reads key files that may be encrypted with an age passphrase. A nil Unlocker
// reads only clear text. It is safe for concurrent use.
type Unlocker struct {
	// ReadPassphrase is called only for a file that needs one.
	ReadPassphrase func(keyPath string) (string, error)

	// The other fields describe the last decryption, which takes about a second and 256 MiB.
	mutex                 sync.Mutex
	ciphertext, plaintext []byte
	passphrase            string
	err                   error
}

func (unlocker *Unlocker) getPassphrase(path string) (string, error) {
	if unlocker == nil {
		return "", fmt.Errorf("%s needs a passphrase, expected a key file in clear text", path)
	}
	return unlocker.ReadPassphrase(path)
}

// ReadKeyFile returns the clear text of the file at path, which the caller must not modify. passphrase is empty unless the file is encrypted.
func (unlocker *Unlocker) ReadKeyFile(path string) (plaintext []byte, passphrase string, err error) {
	content, err := readSecretFile(path)
	isArmored := bytes.HasPrefix(bytes.TrimSpace(content), []byte(armor.Header))
	if err != nil || !isArmored && !bytes.HasPrefix(content, []byte(binaryAgePrefix)) {
		return content, "", err
	}
	if unlocker != nil {
		unlocker.mutex.Lock()
		defer unlocker.mutex.Unlock()
		if bytes.Equal(content, unlocker.ciphertext) && unlocker.err == nil {
			return unlocker.plaintext, unlocker.passphrase, nil
		}
	}
	if passphrase, err = unlocker.getPassphrase(path); err != nil {
		return nil, "", err
	}
	if !bytes.Equal(content, unlocker.ciphertext) || passphrase != unlocker.passphrase {
		unlocker.ciphertext, unlocker.passphrase = content, passphrase
		unlocker.plaintext, unlocker.err = decryptContent(content, isArmored, passphrase)
	}
	if unlocker.err != nil {
		return nil, "", fmt.Errorf("decrypt %s: %w", path, unlocker.err)
	}
	return unlocker.plaintext, passphrase, nil
}

// CheckPassphrase returns nil if a new Unlocker could read the file at path. [Unlocker.ReadKeyFile] alone would reuse its last decryption.
func (unlocker *Unlocker) CheckPassphrase(path string) error {
	_, expected, err := unlocker.ReadKeyFile(path)
	if err != nil || expected == "" {
		return err
	}
	actual, err := unlocker.getPassphrase(path)
	if err == nil && actual != expected {
		return fmt.Errorf("the stored passphrase has changed, and no longer decrypts %s", path)
	}
	return err
}

func decryptContent(ciphertext []byte, isArmored bool, passphrase string) ([]byte, error) {
	// Otherwise the collector would size the heap for scrypt's buffer.
	defer debug.FreeOSMemory()
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	input := io.Reader(bytes.NewReader(ciphertext))
	if isArmored {
		input = armor.NewReader(input)
	}
	plaintext, err := age.Decrypt(input, identity)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, errors.New("the passphrase is incorrect")
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(plaintext)
}

// EncryptKeyFile returns plaintext as an age file with ASCII armor, or unchanged if passphrase is empty.
func EncryptKeyFile(plaintext []byte, passphrase string) ([]byte, error) {
	if passphrase == "" {
		return plaintext, nil
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	armored := armor.NewWriter(&output)
	encrypted, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = encrypted.Write(plaintext)
	err = errors.Join(err, encrypted.Close(), armored.Close())
	return output.Bytes(), err
}

// LoadPassphrase returns the content of the secret file at path without its line end.
func LoadPassphrase(path string) (string, error) {
	content, err := readSecretFile(path)
	if err != nil {
		return "", err
	}
	passphrase := strings.TrimRight(string(content), "\r\n")
	if passphrase == "" || strings.Contains(passphrase, "\n") {
		return "", fmt.Errorf("%s: expected a passphrase on one line", path)
	}
	return passphrase, nil
}
