package restart

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// Renewal is a reservation that a member sends without a request.
type Renewal struct {
	Member   protocol.MemberID
	LogNonce uint64
	protocol.Reservation
	// NeedsSignature is set if the log is a remote signer's.
	NeedsSignature bool
}

// relayRepeatInterval separates a relayed renewal from its repetition for a further request. It may have been lost while the round stands still.
const relayRepeatInterval = 2 * time.Second

// Relay is a member that passes renewals on to the log of another, which has LogNonce.
type Relay struct {
	ID        protocol.MemberID
	LogNonce  uint64
	ExpiresAt time.Duration
}

// AddRelay makes TakeRenewals include member without a link. A batch first reads that member's ballots, if this process lacks them.
// A relay replaces only its own earlier request. The caller limits the rate of each, and so the renewals that go through it.
func (r *Registrar) AddRelay(member protocol.MemberID, relay Relay) {
	entry := r.getRegistration(member)
	others := slices.DeleteFunc(entry.relays, func(held Relay) bool { return held.ID == relay.ID })
	entry.relays, r.hasDueRenewals = append(others, relay), true
	if entry.isRelayRequested = true; !entry.hasBallots && len(entry.queue) == 0 {
		r.AddClaim(Claim{Presentation: Presentation{Member: member, Kind: KindQuery}, isBallotRead: true})
	}
}

// selectRelayedNonces returns one or two of the nonces that the relays name. A faulty relay can forge any, so the first is the one that the member
// has presented itself. The member may have rebooted since, so a random other one follows.
func (r *Registrar) selectRelayedNonces(entry *registration) (nonces []uint64) {
	presented := cmp.Or(entry.ownerNonce, entry.record)
	others := slices.DeleteFunc(slices.Clone(entry.relays), func(relay Relay) bool {
		return presented >= signer.MinLogNonce && presented <= relay.LogNonce && signer.AreNoncesRelated(presented, relay.LogNonce)
	})
	if len(others) < len(entry.relays) {
		nonces = append(nonces, presented)
	}
	if len(others) > 0 {
		nonces = append(nonces, others[r.random.IntN(len(others))].LogNonce)
	}
	return nonces
}

// ListRelays returns the members through which a signed renewal for member goes, besides its link.
func (r *Registrar) ListRelays(now time.Duration, member protocol.MemberID) []Relay {
	entry := r.getRegistration(member)
	if len(entry.relays) > 0 {
		entry.relays = slices.DeleteFunc(entry.relays, func(held Relay) bool { return held.ExpiresAt <= now })
	}
	return entry.relays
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
// offset spreads the renewals that one member receives over the interval. It returns signed ones for at most maxSignatureCount members.
func (r *Registrar) TakeRenewals(now time.Duration, lastRound, interval uint64, offset, maxSignatureCount int) (renewals []Renewal) {
	if !r.hasDueRenewals && lastRound == r.renewedRound {
		return nil
	}
	r.hasDueRenewals, r.renewedRound = false, lastRound
	for _, entry := range r.ordered {
		phase, renewal := uint64(entry.member)+uint64(offset), Renewal{Member: entry.member}
		isDue := func(renewedRound uint64) bool {
			return entry.hasBallots && (lastRound+phase)/interval != (renewedRound+phase)/interval
		}
		isRelayed, isRepeatDue := false, entry.hasBallots && entry.isRelayRequested && now >= entry.relayedAt+relayRepeatInterval
		switch claim := entry.renewalClaim; {
		case claim != nil:
			renewal.LogNonce, renewal.NeedsSignature = claim.LogNonce, claim.HasRemoteSigner
		case entry.ownerID != 0 && isDue(entry.renewedRound):
			renewal.LogNonce, renewal.NeedsSignature = entry.ownerNonce, entry.hasRemoteSigner
		case len(entry.relays) > 0 && (isDue(entry.relayedRound) || isRepeatDue) && len(r.ListRelays(now, entry.member)) > 0:
			renewal.NeedsSignature, isRelayed = true, true
		default:
			continue
		}
		if maxSignatureCount -= countFlag(renewal.NeedsSignature); renewal.NeedsSignature && maxSignatureCount < 0 {
			r.hasDueRenewals = true
			continue
		}
		nonces := []uint64{renewal.LogNonce}
		switch entry.renewalClaim = nil; {
		case isRelayed:
			nonces = r.selectRelayedNonces(entry)
			entry.relayedRound, entry.relayedAt, entry.isRelayRequested = lastRound, now, false
		case renewal.LogNonce == entry.ownerNonce:
			entry.renewedRound = lastRound
		}
		// A link can look open while its route is broken, so the relayed renewal follows in the next call.
		r.hasDueRenewals = r.hasDueRenewals || !isRelayed && len(entry.relays) > 0
		for _, logNonce := range nonces {
			renewal.LogNonce, renewal.Reservation = logNonce, r.ReserveRounds(entry.member, logNonce, lastRound)
			renewals = append(renewals, renewal)
		}
	}
	return renewals
}

// HasDueRenewals reports whether TakeRenewals has left any.
func (r *Registrar) HasDueRenewals() bool { return r.hasDueRenewals }
