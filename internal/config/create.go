//go:build cgo

package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// MemberOptions describes a new member. Name and AdvertisedAddress are required.
type MemberOptions struct {
	Name              string
	AdvertisedAddress string
	// PeerListenAddress defaults to AdvertisedAddress if that is on loopback, and otherwise to its port on all interfaces.
	PeerListenAddress string
	// APIListenAddress defaults to the loopback port after the advertised port.
	APIListenAddress string
	// GenesisFile is absolute or relative to the member directory. It defaults to GenesisFileName.
	GenesisFile string
	// IsJoining sets the configuration key join.
	IsJoining bool
	// EvidenceMaxBytes, unless nil, sets the configuration key evidence_max_bytes.
	EvidenceMaxBytes *int64
	// KeyPassphrase and OwnerPassphrase, unless empty, encrypt the online keys and the owner key.
	KeyPassphrase, OwnerPassphrase string
	// OwnerKey, if set, is used instead of a new key, and the directory gets no owner key file.
	OwnerKey *signer.OwnerKey
	// CreateLog creates one copy of the vote log. It defaults to [signer.CreateLog].
	CreateLog func(path string) error
}

// CreateMemberDirectory generates a member's keys and writes all its files to directory, which it
// creates if necessary. It overwrites nothing. Once it has returned nil, the files are durable.
func CreateMemberDirectory(directory string, options MemberOptions) (*document.Member, error) {
	if err := errors.Join(protocol.ValidateName(options.Name), protocol.ValidateAddress(options.AdvertisedAddress)); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	file := options.buildFile()
	config, invalidKey, err := file.buildConfig(directory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", invalidKey, err)
	}
	configContent, err := encodeConfig(file)
	if err != nil {
		return nil, err
	}
	ownerSeed, ownerErr := signer.GenerateSeed(rand.Reader)
	seeds, onlineErr := signer.GenerateOnlineSeeds(rand.Reader)
	if err := errors.Join(ownerErr, onlineErr); err != nil {
		return nil, err
	}
	keys := signer.NewOnlineKeys(seeds)
	owner := cmp.Or(options.OwnerKey, signer.NewOwnerKey(ownerSeed))
	member := document.NewMember(owner.SignMemberRecord(options.Name, 0, keys), keys.SignAddress(options.AdvertisedAddress, 0))
	ownerContent, ownerErr := EncryptKeyFile(encodeOwnerKey(ownerSeed), options.OwnerPassphrase)
	onlineContent, onlineErr := EncryptKeyFile(EncodeOnlineKeys([]KeyGeneration{{Seeds: seeds}}), options.KeyPassphrase)
	if err := errors.Join(owner.GetError(), ownerErr, onlineErr); err != nil {
		return nil, err
	}

	// The member file is last, so that no genesis can name keys that were not saved.
	files := []struct {
		path    string
		content []byte
		mode    fs.FileMode
	}{
		{filepath.Join(directory, OwnerKeyFileName), ownerContent, 0o600},
		{config.KeyFile, onlineContent, 0o600},
		{config.TokenFile, []byte(rand.Text() + "\n"), 0o600},
		{filepath.Join(directory, ConfigFileName), configContent, 0o644},
		{filepath.Join(directory, MemberFileName), document.EncodeIndented(member), 0o644},
	}
	if options.OwnerKey != nil {
		files = files[1:]
	}
	logPaths := config.GetVoteLogPaths()
	var paths []string
	for _, file := range files {
		paths = append(paths, file.path)
	}
	if err := checkPathsAbsent(append(paths, logPaths[:]...)); err != nil {
		return nil, err
	}
	if err := atomicfile.MakeDirectory(config.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	if options.CreateLog == nil {
		options.CreateLog = signer.CreateLog
	}
	for _, path := range logPaths {
		if err := options.CreateLog(path); err != nil {
			return nil, err
		}
	}
	// Without a token, the first start needs one more reply, as after a reboot.
	_ = signer.CreateUnusedToken(owner.GetPublicKey(), config.VoteLogFile)
	for _, file := range files {
		if err := atomicfile.CreateFile(file.path, file.content, file.mode); err != nil {
			return nil, err
		}
	}
	return member, nil
}

func checkPathsAbsent(paths []string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists and is never overwritten: choose another directory", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// buildFile applies the defaults. options.AdvertisedAddress must be valid.
func (options MemberOptions) buildFile() configFile {
	host, portText, _ := net.SplitHostPort(options.AdvertisedAddress)
	port, _ := strconv.Atoi(portText)
	if address, _ := netip.ParseAddr(host); !address.IsLoopback() && host != "localhost" {
		host = ""
	}
	file := newDefaultFile()
	file.EvidenceMaxBytes = options.EvidenceMaxBytes
	file.GenesisFile = cmp.Or(options.GenesisFile, file.GenesisFile)
	file.AdvertisedAddress, file.IsJoining = options.AdvertisedAddress, options.IsJoining
	file.PeerListenAddress = cmp.Or(options.PeerListenAddress, net.JoinHostPort(host, portText))
	file.APIListenAddress = cmp.Or(options.APIListenAddress, net.JoinHostPort("127.0.0.1", strconv.Itoa(port+1)))
	return file
}

// encodeConfig returns file as commented TOML, with an empty line between settings.
func encodeConfig(file configFile) ([]byte, error) {
	content, err := toml.Marshal(file)
	return settingEnd.ReplaceAll(content, []byte("$1\n\n#")), err
}

var settingEnd = regexp.MustCompile(`(?m)^([^#\n].*)\n#`)
