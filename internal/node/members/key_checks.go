package members

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// checkStoredKeys returns nil if a new process would find the keys of record in the local key file.
func (own *Identity) checkStoredKeys(record *protocol.MemberRecord) error {
	if err := own.config.Unlocker.CheckPassphrase(own.config.KeyFile); err != nil {
		return err
	}
	generations, err := own.config.Unlocker.LoadOnlineKeys(own.config.KeyFile)
	if err != nil {
		return err
	}
	for _, generation := range slices.Backward(generations) {
		if signer.NewOnlineKeys(generation.Seeds).MatchesRecord(record) {
			return nil
		}
	}
	return own.newMissingKeysError(record)
}

func (own *Identity) newMissingKeysError(record *protocol.MemberRecord) error {
	return fmt.Errorf("%s lacks the keys with key_sequence=%d", own.Source, record.KeySequence)
}

// CheckKeyFile returns nil if a node without a remote signer would find its member's current keys after a restart, or that member has left.
func (own *Identity) CheckKeyFile() error {
	if member := own.trust.GetLatestVerifier().MemberSet.FindMember(own.ID); member != nil {
		return own.checkStoredKeys(&member.MemberRecord)
	}
	return nil
}

// checkOwnRotation refuses a new rotation of this member unless the node could vote with its keys.
func (own *Identity) checkOwnRotation(rotation *protocol.Rotation) (err error) {
	verifier := own.trust.GetLatestVerifier()
	member := verifier.MemberSet.FindMember(own.ID)
	if member == nil || rotation.NetworkID != verifier.NetworkID || rotation.Member != own.ID || rotation.Record.KeySequence <= member.KeySequence {
		return nil
	}
	if err = own.LoadKeys(); err == nil && own.config.Signer == nil {
		err = own.checkStoredKeys(&rotation.Record)
	} else if err == nil && own.FindKeys(rotation.Record.IdentityKey) == nil {
		err = own.newMissingKeysError(&rotation.Record)
	}
	if err != nil {
		return fmt.Errorf("%w: this node could not vote after its member's rotation: %w; install the rotated key file and its passphrase, and submit again", protocol.ErrInvalidChange, err)
	}
	return nil
}
