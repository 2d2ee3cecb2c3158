package handoverlog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/statefile"
)

// ValidationFileName is the name of the validation record inside the data directory. The record
// states that this member has validated a genesis and the first handovers of its log:
//
//	version u8 || handoverCount u32 || HMAC-SHA256(secret, tag || version || genesis digest || those records of the log)
//
// Only a holder of the secret can write a valid one. Without one, a start validates everything,
// so the file is never synced. See journal/decisions/start-up-validation.md.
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

func newValidationKey(secret []byte, genesis *document.Genesis) *validationKey {
	return &validationKey{secret: secret, genesisDigest: computeGenesisDigest(genesis)}
}

func (key *validationKey) buildRecord(handovers []*protocol.Handover) []byte {
	mac := hmac.New(sha256.New, key.secret)
	mac.Write(append(append([]byte(validationTag), validationVersion), key.genesisDigest...))
	_ = writeRecords(mac, handovers) // A hash returns no error.
	return mac.Sum(binary.BigEndian.AppendUint32([]byte{validationVersion}, uint32(len(handovers))))
}

// findValidated returns the prefix of handovers that the record in directory covers. It reports false unless there is a valid record.
func (key *validationKey) findValidated(directory string, handovers []*protocol.Handover) ([]*protocol.Handover, bool) {
	return findRecordedPrefix(filepath.Join(directory, ValidationFileName), handovers, key.buildRecord)
}

func findRecordedPrefix(path string, handovers []*protocol.Handover, buildRecord func([]*protocol.Handover) []byte) ([]*protocol.Handover, bool) {
	file, err := os.Open(path)
	if err != nil {
		return nil, false
	}
	defer func() { _ = file.Close() }()
	record, err := io.ReadAll(io.LimitReader(file, validationHeaderSize+sha256.Size+1))
	if err != nil || len(record) < validationHeaderSize {
		return nil, false
	}
	handovers = handovers[:min(int64(len(handovers)), int64(binary.BigEndian.Uint32(record[1:])))]
	return handovers, hmac.Equal(record, buildRecord(handovers))
}

func (key *validationKey) saveRecord(monitor *statefile.Monitor, directory string, handovers []*protocol.Handover) error {
	return monitor.WriteUnsyncedFile(filepath.Join(directory, ValidationFileName), key.buildRecord(handovers), 0o600)
}

// RecordValidatedGenesis saves a node from validating genesis at its first start. genesis must have passed
// [document.Genesis.NewTrustStore], and handovers must be in that store. It does nothing if dataDirectory is missing or has a validation record.
func RecordValidatedGenesis(dataDirectory string, secret []byte, genesis *document.Genesis, handovers ...*protocol.Handover) error {
	if _, err := os.Stat(filepath.Join(dataDirectory, ValidationFileName)); err == nil {
		return nil
	}
	if err := newValidationKey(secret, genesis).saveRecord(nil, dataDirectory, handovers); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// HasValidatedHandovers reports whether the validation record in dataDirectory, which it does not authenticate, counts any handover.
func HasValidatedHandovers(dataDirectory string) bool {
	record, err := os.ReadFile(filepath.Join(dataDirectory, ValidationFileName))
	return err == nil && len(record) == validationHeaderSize+sha256.Size && record[0] == validationVersion && binary.BigEndian.Uint32(record[1:]) > 0
}
