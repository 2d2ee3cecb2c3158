//go:build cgo

package config

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// ErrApplicantUnknown reports that [CheckApplicant] has nothing to compare with.
var ErrApplicantUnknown = fmt.Errorf("comparing the keys needs this firm's %s beside key_file", MemberFileName)

// CheckApplicant returns nil if keys and the vote log can vote as the member whose record has the expected checksums.
// If expected is nil, that record is the member file beside keyFile.
func CheckApplicant(keys *signer.OnlineKeys, expected *protocol.KeyChecksums, keyFile string, logPaths [2]string) error {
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
	return signer.CheckLogOwnerChecksum(expected.OwnerKey, logPaths)
}
