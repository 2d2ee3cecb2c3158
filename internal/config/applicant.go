//go:build cgo

package config

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// ErrApplicantUnknown reports that [CheckApplicant] has nothing to compare with.
var ErrApplicantUnknown = fmt.Errorf("comparing the keys needs this firm's %s beside key_file", MemberFileName)

// CheckApplicant returns nil if keys and the vote log can vote as the member whose record has the expected checksums.
// If expected is nil, that record is the member file beside keyFile. needsMarker is as in a readiness request.
func CheckApplicant(keys *signer.OnlineKeys, expected *protocol.KeyChecksums, needsMarker bool, keyFile string, logPaths [2]string) error {
	if expected == nil {
		member, err := loadAdjacentMember(keyFile)
		if err != nil || member.IdentityKey != keys.GetIdentityKey() {
			return ErrApplicantUnknown
		}
		expected = new(member.ComputeKeyChecksums())
	}
	if keys.ComputeChecksum() != expected.OnlineKeys {
		return fmt.Errorf("the newest keys in %s are not those of the joining firm's record: restore the file if a seed is damaged", keyFile)
	}
	if needsMarker && !signer.HasApplicantMarker(expected.OwnerKey, logPaths[1]) {
		return errors.New("this machine has no restart marker from keygen, so it needs a quorum of other members of the next set, and fewer are ready: wait for the absent ones, or run laketon recover if these keys have never signed")
	}
	return signer.CheckLogOwnerChecksum(expected.OwnerKey, logPaths)
}
