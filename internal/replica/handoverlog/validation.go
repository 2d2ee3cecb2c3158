package handoverlog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
	"laketon.example/laketon/protocol/document"
)

// ValidationFileName is the name of the validation record inside the data directory. The record
// states that this member has validated a genesis and the first handovers of its log:
//
//	version u8 || handoverCount u32 || HMAC-SHA256(identity seed, tag || version || genesis digest || those records of the log)
//
// Only a holder of the key file can write a valid one. Without one, a start validates everything,
// so the file is never synced. See journal/start-up-validation.md.
const ValidationFileName = "validated.mac"

const (
	validationTag = "laketon/validation-record\x00"
	// validationVersion must grow whenever a release refuses a genesis or handover that an earlier one accepted.
	validationVersion    = 1
	validationHeaderSize = 5
)

// validationKey builds the validation records of one member and one genesis.
type validationKey struct {
	secret        []byte
	genesisDigest []byte
}

// computeGenesisDigest covers the network id and the address records, which that id leaves out.
func computeGenesisDigest(genesis *document.Genesis) []byte {
	digest := sha256.New()
	digest.Write(genesis.NetworkID[:])
	for index := range genesis.Members {
		digest.Write(codec.Encode(&genesis.Members[index].AddressRecord))
	}
	return digest.Sum(nil)
}

func loadValidationKey(keyFile string, genesisDigest []byte) (*validationKey, error) {
	generations, err := config.LoadOnlineKeys(keyFile)
	if err != nil {
		return nil, err
	}
	return &validationKey{secret: generations[0].Seeds.Identity[:], genesisDigest: genesisDigest}, nil
}

func (key *validationKey) buildRecord(handovers []*protocol.Handover) []byte {
	mac := hmac.New(sha256.New, key.secret)
	mac.Write(append(append([]byte(validationTag), validationVersion), key.genesisDigest...))
	for _, handover := range handovers {
		mac.Write(appendRecord(nil, handover))
	}
	return mac.Sum(binary.BigEndian.AppendUint32([]byte{validationVersion}, uint32(len(handovers))))
}

// findValidated returns the prefix of handovers that the record in directory covers. It reports false unless there is a valid record.
func (key *validationKey) findValidated(directory string, handovers []*protocol.Handover) ([]*protocol.Handover, bool) {
	record, err := config.ReadDocumentFile(filepath.Join(directory, ValidationFileName))
	if err != nil || len(record) < validationHeaderSize {
		return nil, false
	}
	handovers = handovers[:min(int64(len(handovers)), int64(binary.BigEndian.Uint32(record[1:])))]
	return handovers, hmac.Equal(record, key.buildRecord(handovers))
}

func (key *validationKey) saveRecord(directory string, handovers []*protocol.Handover) error {
	return os.WriteFile(filepath.Join(directory, ValidationFileName), key.buildRecord(handovers), 0o600)
}

// RecordValidatedGenesis saves the members with the given configuration files from validating genesis at
// their first start. genesis must have passed [document.Genesis.NewTrustStore]. It skips a member
// that has a validation record or no data directory.
func RecordValidatedGenesis(genesis *document.Genesis, configFiles []string) error {
	genesisDigest := computeGenesisDigest(genesis)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, configFile := range configFiles {
		group.Go(func() error {
			configuration, err := config.Load(configFile)
			if err != nil {
				return err
			}
			if _, err := os.Stat(filepath.Join(configuration.DataDirectory, ValidationFileName)); err == nil {
				return nil
			}
			key, err := loadValidationKey(configuration.KeyFile, genesisDigest)
			if err == nil {
				if err = key.saveRecord(configuration.DataDirectory, nil); errors.Is(err, fs.ErrNotExist) {
					return nil
				}
			}
			return err
		})
	}
	return group.Wait()
}
