// Package runkeys derives the members' keys from the seed of a lab run. They are not secret.
package runkeys

import (
	"crypto/sha256"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

func deriveSeed(seed uint64, id protocol.MemberID, purpose string, keySequence uint32) signer.Seed {
	if keySequence > 0 {
		purpose = fmt.Sprint(purpose, " ", keySequence)
	}
	return sha256.Sum256(fmt.Appendf(nil, "laketon-lab %d %d %s", seed, id, purpose))
}

// DeriveOwnerKey returns the owner key of member id.
func DeriveOwnerKey(seed uint64, id protocol.MemberID) *signer.OwnerKey {
	return signer.NewOwnerKey(deriveSeed(seed, id, "owner", 0))
}

// DeriveOnlineSeeds returns the online keys of member id after keySequence rotations.
func DeriveOnlineSeeds(seed uint64, id protocol.MemberID, keySequence uint32) signer.OnlineSeeds {
	return signer.OnlineSeeds{
		Vote: deriveSeed(seed, id, "vote", keySequence), Ticket: deriveSeed(seed, id, "ticket", keySequence), Identity: deriveSeed(seed, id, "identity", keySequence),
	}
}
