package config

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/hsm"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

const (
	keyFileVersion = 1
	onlineKeysType = "online_keys"
	ownerKeyType   = "owner_key"
	// minTokenLength keeps a replaced token from being guessable.
	minTokenLength = 16
)

// KeyGeneration is the online keys of one key sequence.
type KeyGeneration struct {
	KeySequence uint32
	Seeds       signer.OnlineSeeds
	// Holder is zero unless a rotation has added the keys. Commit 4b3e426 and earlier ones do not record it.
	Holder KeyHolder
}

// KeyHolder identifies the member for which keys were generated.
type KeyHolder struct {
	NetworkID protocol.Hash     `json:"network_id"`
	MemberID  protocol.MemberID `json:"member_id"`
}

type keyFileHeader struct {
	Type    string `json:"type"`
	Version int    `json:"version"`
}

type onlineKeysFile struct {
	keyFileHeader
	Generations []generationEntry `json:"generations"`
}

type generationEntry struct {
	KeySequence  uint32    `json:"key_sequence"`
	VoteSeed     seedText  `json:"vote_seed"`
	TicketSeed   seedText  `json:"ticket_seed"`
	IdentitySeed seedText  `json:"identity_seed"`
	Holder       KeyHolder `json:"holder,omitzero"`
}

type ownerKeyFile struct {
	keyFileHeader
	// Exactly one of Seed and Token is set.
	Seed  seedText `json:"seed,omitzero"`
	Token *hsm.Key `json:"pkcs11,omitempty"`
}

// seedText is a seed in hex. Its errors never quote the secret.
type seedText signer.Seed

func (seed seedText) MarshalText() ([]byte, error) { return document.HexBytes(seed[:]).MarshalText() }

func (seed *seedText) UnmarshalText(text []byte) error {
	var decoded document.HexBytes
	if decoded.UnmarshalText(text) != nil || len(decoded) != len(seed) {
		return fmt.Errorf("a seed is not %d hex digits", 2*len(seed))
	}
	*seed = seedText(decoded)
	return nil
}

// EncodeOnlineKeys returns the content of an online key file.
func EncodeOnlineKeys(generations []KeyGeneration) []byte {
	file := onlineKeysFile{keyFileHeader: keyFileHeader{onlineKeysType, keyFileVersion}}
	for _, generation := range generations {
		seeds := generation.Seeds
		file.Generations = append(file.Generations,
			generationEntry{generation.KeySequence, seedText(seeds.Vote), seedText(seeds.Ticket), seedText(seeds.Identity), generation.Holder})
	}
	return document.EncodeIndented(file)
}

func encodeOwnerKey(seed signer.Seed) []byte {
	return document.EncodeIndented(ownerKeyFile{keyFileHeader{ownerKeyType, keyFileVersion}, seedText(seed), nil})
}

// EncodeTokenReference returns the content of an owner key file that names key instead of holding a seed.
func EncodeTokenReference(key hsm.Key) []byte {
	return document.EncodeIndented(ownerKeyFile{keyFileHeader: keyFileHeader{ownerKeyType, keyFileVersion}, Token: &key})
}

// LoadOnlineKeys is [Unlocker.LoadOnlineKeys] for a file in clear text.
func LoadOnlineKeys(path string) ([]KeyGeneration, error) {
	return (*Unlocker)(nil).LoadOnlineKeys(path)
}

// LoadOwnerKey is [Unlocker.LoadOwnerKey] for a seed in clear text.
func LoadOwnerKey(path string) (*signer.OwnerKey, error) { return (*Unlocker)(nil).LoadOwnerKey(path) }

// LoadOnlineKeys reads the online key file at path. The result is not empty, and ascends by key sequence.
func (unlocker *Unlocker) LoadOnlineKeys(path string) ([]KeyGeneration, error) {
	var file onlineKeysFile
	if err := unlocker.loadKeyFile(path, onlineKeysType, &file); err != nil {
		return nil, err
	}
	if len(file.Generations) == 0 {
		return nil, fmt.Errorf("%s: generations is empty, expected at least one", path)
	}
	generations := make([]KeyGeneration, len(file.Generations))
	for index, entry := range file.Generations {
		if index > 0 && entry.KeySequence <= generations[index-1].KeySequence {
			return nil, fmt.Errorf("%s: key_sequence=%d, expected more than %d", path, entry.KeySequence, generations[index-1].KeySequence)
		}
		if slices.Contains([]seedText{entry.VoteSeed, entry.TicketSeed, entry.IdentitySeed}, seedText{}) {
			return nil, fmt.Errorf("%s: key_sequence=%d lacks vote_seed, ticket_seed or identity_seed", path, entry.KeySequence)
		}
		generations[index] = KeyGeneration{entry.KeySequence, signer.OnlineSeeds{
			Vote: signer.Seed(entry.VoteSeed), Ticket: signer.Seed(entry.TicketSeed), Identity: signer.Seed(entry.IdentitySeed),
		}, entry.Holder}
	}
	return generations, nil
}

// LoadOwnerKey reads the owner key file at path. For a key in a token, the passphrase is the user PIN.
func (unlocker *Unlocker) LoadOwnerKey(path string) (*signer.OwnerKey, error) {
	var file ownerKeyFile
	if err := unlocker.loadKeyFile(path, ownerKeyType, &file); err != nil {
		return nil, err
	}
	if file.Token == nil {
		seed, err := file.getSeed(path)
		if err != nil {
			return nil, err
		}
		return signer.NewOwnerKey(seed), nil
	}
	pin, err := unlocker.getPassphrase(path)
	if err != nil {
		return nil, err
	}
	publicKey, err := file.Token.ReadPublicKey(pin)
	if err != nil {
		return nil, err
	}
	return signer.NewExternalOwnerKey(publicKey, func(message []byte) ([]byte, error) { return file.Token.SignMessage(pin, message) }), nil
}

// LoadOwnerSeed reads the seed in the owner key file at path.
func (unlocker *Unlocker) LoadOwnerSeed(path string) (signer.Seed, error) {
	var file ownerKeyFile
	if err := unlocker.loadKeyFile(path, ownerKeyType, &file); err != nil {
		return signer.Seed{}, err
	}
	return file.getSeed(path)
}

func (file *ownerKeyFile) getSeed(path string) (signer.Seed, error) {
	if file.Seed == (seedText{}) {
		return signer.Seed{}, fmt.Errorf("%s: seed is missing", path)
	}
	return signer.Seed(file.Seed), nil
}

// IsKeyFile reports whether content is an owner or online key file in clear text.
func IsKeyFile(content []byte) bool {
	var header keyFileHeader
	return json.Unmarshal(content, &header) == nil && (header.Type == ownerKeyType || header.Type == onlineKeysType)
}

// LoadToken reads the bearer token in the file at path.
func LoadToken(path string) (string, error) {
	content, err := readSecretFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if len(token) < minTokenLength || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", fmt.Errorf("%s: expected a token of at least %d printable ASCII characters without spaces", path, minTokenLength)
	}
	return token, nil
}

func (unlocker *Unlocker) loadKeyFile(path, expectedType string, file any) error {
	content, _, err := unlocker.ReadKeyFile(path)
	if err != nil {
		return err
	}
	var header keyFileHeader
	if err := json.Unmarshal(content, &header); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if header != (keyFileHeader{expectedType, keyFileVersion}) {
		return fmt.Errorf("%s: type=%q version=%d, expected %q and %d", path, header.Type, header.Version, expectedType, keyFileVersion)
	}
	if err := json.Unmarshal(content, file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// isSecretProtected reports whether only a file's owner has access to it, or root owns it and lets one
// group read it. A secret store mounts files in that way for a service that is not root.
func isSecretProtected(mode fs.FileMode, ownerID uint32) bool {
	return mode&0o077 == 0 || mode == 0o440 && ownerID == 0
}

func readSecretFile(path string) ([]byte, error) {
	information, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	// Windows has access control lists instead of modes.
	if mode := information.Mode().Perm(); runtime.GOOS != "windows" && !isSecretProtected(mode, atomicfile.GetOwner(information).UserID) && !atomicfile.IsOnPrivateDrive(path) {
		remedy := "run chmod 600 on it"
		if atomicfile.LacksModes(path) {
			remedy = "mount its drive with umask=077"
		}
		return nil, fmt.Errorf("%s: mode=%04o gives other users access to a secret, expected 0600, or 0440 with owner root: %s", path, mode, remedy)
	}
	content, err := ReadDocumentFile(path)
	return document.DecodeText(content), err
}
