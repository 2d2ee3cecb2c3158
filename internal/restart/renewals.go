package restart

import (
	"laketon.example/laketon/internal/protocol"
)

// Renewal is a reservation that a member sends without a request.
type Renewal struct {
	Member   protocol.MemberID
	LogNonce uint64
	protocol.Reservation
	// NeedsSignature is set if the log is a remote signer's.
	NeedsSignature bool
}

// SetEarlierReservations notes that an earlier process, or an earlier holder of the lease, can have reserved the rounds up to lastRound for any log.
// It must precede the first batch after NewRegistrar or ReloadRecords.
func (r *Registrar) SetEarlierReservations(lastRound uint64) { r.earlierLastRound = lastRound }

// ReserveRounds reserves the rounds up to lastRound for the log of member with logNonce. FinishBatch has returned a response for member.
func (r *Registrar) ReserveRounds(member protocol.MemberID, logNonce, lastRound uint64) protocol.Reservation {
	entry, reservation := r.members[member], protocol.Reservation{LastRound: lastRound}
	entry.reservedRounds = entry.reservedRounds.AddValue(logNonce, lastRound)
	reservation.Ballot, reservation.RivalBallot = entry.ballots.GetValues(logNonce)
	_, reservation.RivalRound = entry.reservedRounds.GetValues(logNonce)
	reservation.RivalRound = max(reservation.RivalRound, r.earlierLastRound)
	return reservation
}

// RequestRenewal makes TakeRenewals include the sender of claim, whose response has no reservation that its log can count.
func (r *Registrar) RequestRenewal(claim Claim) {
	entry := r.members[claim.Member]
	entry.renewalClaim, r.hasDueRenewals = &claim, true
}

// TakeRenewals returns the reservations up to lastRound that are due: those of RequestRenewal, and one for each owner in each interval of rounds.
// offset spreads the renewals that one member receives over the interval. It returns at most maxSignatureCount that need a signature.
func (r *Registrar) TakeRenewals(lastRound, interval uint64, offset, maxSignatureCount int) (renewals []Renewal) {
	if !r.hasDueRenewals && lastRound == r.renewedRound {
		return nil
	}
	r.hasDueRenewals, r.renewedRound = false, lastRound
	for _, entry := range r.ordered {
		phase, renewal := uint64(entry.member)+uint64(offset), Renewal{Member: entry.member}
		isDue := entry.ownerID != 0 && (lastRound+phase)/interval != (entry.renewedRound+phase)/interval
		switch claim := entry.renewalClaim; {
		case claim != nil:
			renewal.LogNonce, renewal.NeedsSignature = claim.LogNonce, claim.HasRemoteSigner
		case isDue && entry.hasBallots:
			renewal.LogNonce, renewal.NeedsSignature = entry.ownerNonce, entry.hasRemoteSigner
		default:
			continue
		}
		if maxSignatureCount -= countFlag(renewal.NeedsSignature); renewal.NeedsSignature && maxSignatureCount < 0 {
			r.hasDueRenewals = true
			continue
		}
		if entry.renewalClaim = nil; renewal.LogNonce == entry.ownerNonce {
			entry.renewedRound = lastRound
		}
		renewal.Reservation = r.ReserveRounds(entry.member, renewal.LogNonce, lastRound)
		renewals = append(renewals, renewal)
	}
	return renewals
}

// HasDueRenewals reports whether TakeRenewals has left any.
func (r *Registrar) HasDueRenewals() bool { return r.hasDueRenewals }
