package members

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

// CheckKeyFile returns nil if a node without a remote signer would find its member's current keys after a restart, or that member has left.
func (own *Identity) CheckKeyFile() error {
	if member := own.trust.GetLatestVerifier().MemberSet.FindMember(own.ID); member != nil {
		return own.config.Unlocker.CheckStoredKeys(own.config.KeyFile, &member.MemberRecord)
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
		err = own.config.Unlocker.CheckStoredKeys(own.config.KeyFile, &rotation.Record)
	} else if err == nil && own.FindKeys(rotation.Record.IdentityKey) == nil {
		err = fmt.Errorf("%s lacks the keys with key_sequence=%d", own.Source, rotation.Record.KeySequence)
	}
	if err != nil {
		return fmt.Errorf("%w: this node could not vote after its member's rotation: %w; install the rotated key file and its passphrase, and submit again", protocol.ErrInvalidChange, err)
	}
	return nil
}
