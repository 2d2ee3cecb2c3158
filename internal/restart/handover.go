package restart

import (
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// CoversHandover reports whether position, a horizon or a floor, is of an earlier member set than state's and reaches
// that set's handover. An earlier process may then have signed in a later set.
func CoversHandover(state *safety.State, position signer.Position) bool {
	return position.SetNumber < state.Verifier.MemberSet.Number && position.Round >= state.Trust.ListHandovers()[position.SetNumber].Certificate.Header.Round
}

// FollowHandover moves the fence to the current member set. handover ended the set GetSetNumber, and startUnixMillis is the time of the
// start or pause by the present wall clock. If that set may have retired before then, holders of its keys can have forged every reply, so no horizon is kept.
func (f *Fence) FollowHandover(handover *protocol.Header, startUnixMillis int64) {
	// The margin covers the errors of the certified time and of the local clock.
	marginMillis := 2 * int64(f.state.Trust.GetVerifier(f.setNumber).MemberSet.Parameters.MaxTimeErrorMillis)
	// Below the minimum set number, retired keys can have signed the handover again with a later time.
	isDateTrusted := f.setNumber >= f.log.GetMinSetNumber()
	// Without a reservation for the handover's round, another machine may have had witnesses of that set, and have signed there.
	lastRound, isCarried := f.carryReservation()
	next := NewFence(f.state, f.log, f.self)
	if f.isConfirmed && isDateTrusted && handover.TimeUnixMillis > startUnixMillis-marginMillis {
		// The set was in office until about the start, so its matches have excluded its witnesses. Only those of the next set remain.
		if isCarried {
			f.log.SetConfirmedSet(handover.NextMemberSetHash)
		} else if next.setNumber == f.setNumber+1 {
			next.unreserved = &unreservedHandover{f.reservations, handover}
		}
	}
	if wasInOffice := isDateTrusted && handover.TimeUnixMillis > startUnixMillis+marginMillis; wasInOffice && isCarried {
		next.isConfirmed = f.isConfirmed && !CoversHandover(f.state, f.log.GetFloor())
		if f.IsAboveHorizon(signer.Position{SetNumber: f.setNumber, Round: handover.Round}) {
			next.horizon, next.confirmingFloor = f.GetHorizon(), f.confirmingFloor
		}
		if next.isConfirmed || next.HasHorizon() {
			next.reservations.ballot, next.reservations.lastRound = f.reservations.ballot, lastRound
		}
	}
	*f = *next
}

// unreservedHandover is the handover to the current member set, whose certificate has overtaken the reservations for its round.
type unreservedHandover struct {
	reservations
	header *protocol.Header
}

// InheritHandover makes the fence accept the late reservations that previous, which it replaces, has accepted.
func (f *Fence) InheritHandover(previous *Fence) {
	if previous != nil && previous.setNumber == f.setNumber {
		f.unreserved = previous.unreserved
	}
}

// AwaitsLateReservations reports whether AddLateReservation can have an effect.
func (f *Fence) AwaitsLateReservations() bool { return f.unreserved != nil && !f.isConfirmed }

// AddLateReservation takes a reservation from another member of the previous set. Once they cover the handover's round, matches count only in the current set.
func (f *Fence) AddLateReservation(member protocol.MemberID, reservation protocol.Reservation) {
	if !f.AwaitsLateReservations() {
		return
	}
	if f.unreserved.addReservation(member, reservation); f.unreserved.computeLastRound() < f.unreserved.header.Round {
		return
	}
	f.log.SetConfirmedSet(f.unreserved.header.NextMemberSetHash)
	f.unreserved, f.thresholds = nil, nil
	for replier, stored := range f.replies {
		if stored.IsMatch {
			f.addMatch(replier)
		}
	}
	f.UpdateConfirmation()
}

// IsReplyKeyValid reports whether an unsigned reply of member counts on a link with identityKey. named is the latest named member set, or nil.
// A retired key keeps its link for a while after a handover, whose time its holders can forge.
func IsReplyKeyValid(latest, named *protocol.Verifier, member protocol.MemberID, identityKey protocol.PublicKey) bool {
	return hasKey(latest, member, identityKey) || named != nil && named.MemberSet.Number > latest.MemberSet.Number && hasKey(named, member, identityKey)
}

// IsKeyRetired reports whether the latest handover in trust has replaced identityKey as that of member.
func IsKeyRetired(trust *protocol.TrustStore, member protocol.MemberID, identityKey protocol.PublicKey) bool {
	latest := trust.GetLatestVerifier()
	return latest.MemberSet.Number > 0 && !hasKey(latest, member, identityKey) && hasKey(trust.GetVerifier(latest.MemberSet.Number-1), member, identityKey)
}

func hasKey(verifier *protocol.Verifier, member protocol.MemberID, identityKey protocol.PublicKey) bool {
	listed := verifier.MemberSet.FindMember(member)
	return listed != nil && listed.IdentityKey == identityKey
}
