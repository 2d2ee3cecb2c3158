package handoverlog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	sourceTag = "laketon/handover-source\x00"
	// genesisRecordFileName holds a validation record without handovers.
	genesisRecordFileName = "genesis.mac"
)

// Cache remembers the handovers that a user's commands have verified, as a log with a validation record.
// It reads as empty if either is damaged, or was written for another genesis or under another secret.
// Any number of processes may share its directory. See journal/decisions/old-networks.md.
type Cache struct {
	directory  string
	key        *validationKey
	saveSecret func() error
	// ListVerified implements [protocol.TrustHooks]. Its first call reads the files.
	ListVerified func() []*protocol.Handover
}

// NewCache returns the cache of genesis under parentDirectory. It accesses no file. saveSecret is called before each write.
func NewCache(parentDirectory string, secret []byte, saveSecret func() error, genesis *document.Genesis) *Cache {
	cache := &Cache{directory: filepath.Join(parentDirectory, genesis.NetworkID.String()), key: newValidationKey(secret, genesis), saveSecret: saveSecret}
	cache.ListVerified = sync.OnceValue(func() []*protocol.Handover {
		stored, _ := ReadHandovers(cache.directory)
		if validated, isRecorded := cache.key.findValidated(cache.directory, stored); isRecorded {
			return validated
		}
		return nil
	})
	return cache
}

func (cache *Cache) prepareWrite() error {
	if err := cache.saveSecret(); err != nil {
		return err
	}
	return os.MkdirAll(cache.directory, 0o700)
}

// SaveGenesis records that the cache's genesis has passed [document.Genesis.NewTrustStore].
func (cache *Cache) SaveGenesis() error {
	if err := cache.prepareWrite(); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(cache.directory, genesisRecordFileName), cache.key.buildRecord(nil), 0o600)
}

// HasGenesis reports whether the record of SaveGenesis is present and valid.
func (cache *Cache) HasGenesis() bool {
	_, isRecorded := findRecordedPrefix(filepath.Join(cache.directory, genesisRecordFileName), nil, cache.key.buildRecord)
	return isRecorded
}

// SaveHandovers stores verified, all handovers of a trust store, unless the cache starts with the same headers.
func (cache *Cache) SaveHandovers(verified []*protocol.Handover) error {
	cached := cache.ListVerified()
	if len(verified) <= len(cached) && slices.EqualFunc(verified, cached[:len(verified)], (*protocol.Handover).HasSameHeader) {
		return nil
	}
	if err := cache.prepareWrite(); err != nil {
		return err
	}
	if err := atomicfile.WriteStream(filepath.Join(cache.directory, FileName), 0o600, func(file io.Writer) error { return writeRecords(file, verified) }); err != nil {
		return err
	}
	return cache.key.saveRecord(nil, cache.directory, verified)
}

// buildSourceRecord states that the files with the given digest add exactly the headers of handovers to the genesis.
func (cache *Cache) buildSourceRecord(digest protocol.Hash, handovers []*protocol.Handover) []byte {
	mac := hmac.New(sha256.New, cache.key.secret)
	mac.Write(slices.Concat([]byte(sourceTag), []byte{validationVersion}, cache.key.genesisDigest, digest[:]))
	for _, handover := range handovers {
		hash := handover.Certificate.Header.ComputeHash()
		mac.Write(hash[:])
	}
	return mac.Sum(binary.BigEndian.AppendUint32([]byte{validationVersion}, uint32(len(handovers))))
}

// getSourcePath uses one byte of digest, which bounds the number of files.
func (cache *Cache) getSourcePath(digest protocol.Hash) string {
	return filepath.Join(cache.directory, "source-"+hex.EncodeToString(digest[:1])+".mac")
}

// SaveSource records that the files with the given digest are valid and hold handovers.
func (cache *Cache) SaveSource(digest protocol.Hash, handovers []*protocol.Handover) error {
	if err := cache.prepareWrite(); err != nil {
		return err
	}
	return os.WriteFile(cache.getSourcePath(digest), cache.buildSourceRecord(digest, handovers), 0o600)
}

// FindSource returns the argument of SaveSource for digest, if the cache still holds those handovers.
func (cache *Cache) FindSource(digest protocol.Hash) ([]*protocol.Handover, bool) {
	return findRecordedPrefix(cache.getSourcePath(digest), cache.ListVerified(), func(prefix []*protocol.Handover) []byte {
		return cache.buildSourceRecord(digest, prefix)
	})
}
