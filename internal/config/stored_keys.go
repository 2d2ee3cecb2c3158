//go:build cgo

package config

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// CheckStoredKeys returns nil if a new process would find the keys of record in the key file at path.
func (unlocker *Unlocker) CheckStoredKeys(path string, record *protocol.MemberRecord) error {
	if err := unlocker.CheckPassphrase(path); err != nil {
		return err
	}
	generations, err := unlocker.LoadOnlineKeys(path)
	if err != nil {
		return err
	}
	for _, generation := range slices.Backward(generations) {
		if signer.NewOnlineKeys(generation.Seeds).MatchesRecord(record) {
			return nil
		}
	}
	return fmt.Errorf("%s lacks the keys with key_sequence=%d", path, record.KeySequence)
}
