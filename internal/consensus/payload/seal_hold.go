package payload

import (
	"maps"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// Invariant: no coordinator can shorten a leader's time to seal, by ending the leader's batch late or by raising the lead.
// So an anchor that could void a batch waits for minSealHold after that batch's certificate, and for the seal deadline.
// See journal/decisions/seal-hold.md and format-version-3.md.

// minSealHold, in periods, is the least time from a batch's certificate to an anchor that can void it.
const minSealHold = 0.7

// sealHold describes one batch. The zero value, for a batch that was never the head, delays nothing.
type sealHold struct {
	// certifiedAt is the monotonic time of the certificate's arrival, and minEndsAt is minSealHold later.
	certifiedAt, minEndsAt time.Duration
	slotStartUnixMillis    int64
}

// startHold follows a new head.
func (s *Seals) startHold() {
	m, head := s.member, s.member.Head
	s.holds[head.Header.Batch] = sealHold{
		certifiedAt: m.Now.Monotonic, minEndsAt: m.Now.Monotonic + m.ScalePeriod(minSealHold),
		slotStartUnixMillis: head.Verifier.ComputeSlotStart(head.Header.TimeUnixMillis),
	}
	maps.DeleteFunc(s.holds, func(batch uint64, _ sealHold) bool { return batch+protocol.MaxSealLag <= head.Header.Batch })
}

// getHoldEnd returns when batch, which is the next one or its child, may be anchored.
func (s *Seals) getHoldEnd(batch uint64) time.Duration {
	m, parameters := s.member, s.member.GetParameters()
	dueBatch := batch - min(batch, uint64(parameters.SealLag))
	var endsAt time.Duration
	switch {
	case parameters.Format < protocol.FormatV3 && (!m.IsPipelined || parameters.SealLag < 2):
		return s.holds[batch-2].minEndsAt
	case dueBatch > m.Head.Header.Batch:
		return local.Never
	case batch == m.Child.Batch && s.isDueSealFinal(), m.Child.FindEarlySeal(dueBatch) != nil:
		return 0
	case parameters.SealLag > 1:
		endsAt = s.holds[dueBatch].minEndsAt
	}
	endsAt = max(endsAt, s.getDeadline(dueBatch))
	// An anchor that cites the seal cannot void it.
	if heldSince, isHeld := s.heldSince[dueBatch]; isHeld {
		return min(heldSince, endsAt)
	}
	return endsAt
}

// getDeadline returns the seal deadline of batch, or 0 if the lead is constant, so that no opening precedes it.
// The certificate proves that its slot had begun, so a slow clock cannot postpone the deadline.
func (s *Seals) getDeadline(batch uint64) time.Duration {
	m, parameters := s.member, s.member.GetParameters()
	hold, exists := s.holds[batch]
	if !exists || batch == 0 || parameters.Format < protocol.FormatV3 {
		return 0
	}
	return min(m.ConvertToMonotonic(hold.slotStartUnixMillis), hold.certifiedAt) + parameters.ComputeSealDeadline()
}
