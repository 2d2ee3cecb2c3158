package payload

import (
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
)

// maxGatewayLag is the number of batches by which a gateway's latest signature may precede a verified seal. A leader
// chooses its storers, so faulty members need this many consecutive batches to keep an idle firm out of the lottery.
const maxGatewayLag = 12

// sealKey identifies what an availability certificate signs.
type sealKey struct {
	batch  uint64
	digest protocol.Hash
}

// AddAvailability returns nil if digest needs no availability in sealed, has a cached one, or availability is valid.
// It caches a valid one. An honest member signs one digest for each batch, which bounds the cache.
func (s *Seals) AddAvailability(sealed *safety.Batch, digest protocol.Hash, availability *protocol.Availability) error {
	key := sealKey{sealed.Header.Batch, digest}
	if !sealed.Verifier.MemberSet.Parameters.HasGateway() || s.available[key] != nil {
		return nil
	}
	err := sealed.Verifier.VerifyAvailability(key.batch, digest, availability)
	if err == nil {
		s.available[key] = availability
	}
	return err
}

// checkAvailability is AddAvailability for a message of sender, which causes at most one failed pairing check while it is an offender.
func (s *Seals) checkAvailability(sender *local.Peer, sealed *safety.Batch, digest protocol.Hash, availability *protocol.Availability) bool {
	if s.member.IsOffender(sender) {
		return s.AddAvailability(sealed, digest, nil) == nil
	}
	err := s.AddAvailability(sealed, digest, availability)
	if err != nil {
		s.member.MarkOffender(sender)
	}
	return err == nil
}

// FindAvailability returns the verified availability of batch and digest, or nil. A member sends no other.
func (s *Seals) FindAvailability(batch uint64, digest protocol.Hash) *protocol.Availability {
	return s.available[sealKey{batch, digest}]
}

// FindDueAvailability is FindAvailability for a claim, which may be nil, of the batch whose seal the next header records.
func (s *Seals) FindDueAvailability(claim *protocol.SealClaim) *protocol.Availability {
	if claim == nil {
		return nil
	}
	return s.FindAvailability(s.getDueBatch(), claim.Digest)
}

// FindCitedAvailability is FindAvailability for the seal that anchor cites, if any.
func (s *Seals) FindCitedAvailability(anchor *protocol.Anchor) *protocol.Availability {
	if anchor.Seal == nil {
		return nil
	}
	return s.FindAvailability(anchor.Batch-uint64(s.member.GetParameters().SealLag), anchor.Seal.Digest)
}

// IsGatewayAbsent reports whether other gateways certify recent batches without this member's.
// It is false while none do, so that an outage of all gateways leaves the announcement of tickets unchanged.
func (s *Seals) IsGatewayAbsent() bool {
	for key := range s.available {
		if s.GatewayBatch == 0 || key.batch > s.GatewayBatch+maxGatewayLag {
			return true
		}
	}
	return false
}
