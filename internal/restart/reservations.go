package restart

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// Matches show that no other machine has had witnesses so far. One can get them later, while this process runs behind a partition.
// So a process signs, abstentions aside, only in rounds that q-1 other members have reserved for its log.
//
// A fencing request carries a ballot, and a witness durably accepts only one above those of the member's other logs, its rivals. The log's ballot is
// the one that q witnesses have accepted. A reservation states the highest ballot of a rival, and counts only if that is lower. A witness states the last round
// that it has reserved for a rival, and the horizon is above that. Of two logs, the q witnesses of the higher ballot and the q-1 members that reserve a round
// for the lower one have an honest member in common. It has reserved that round before it accepted the ballot, so the round is below the horizon.
//
// A member reserves a fixed number of rounds after its latest logged vote. So it need not store what it has reserved, and no liar can postpone a horizon further.
// A reservation that includes the round of a handover extends over as many rounds of the next member set, and every horizon in that set is above them.

const (
	// A member renews the reservations of renewalsPerRound others in each round, or of more if that would take over maxRenewalInterval rounds.
	renewalsPerRound   = 8
	maxRenewalInterval = 48
	// A ballot is at least the round of its request shifted by ballotShift, so that it exceeds those of earlier rounds.
	ballotShift = 16
	// Each member set adds ballotRoundsPerSet to that round. Witnesses of two sets may share no honest member, so a later set's ballots must exceed every plausible earlier one.
	ballotRoundsPerSet = 1 << 20
	// The claim of a single member raises a ballot to that of claimedRoundCount rounds ahead, and from there by maxBallotStep in each request.
	claimedRoundCount, maxBallotStep = 4, 16
	// maxBallotLead is the number of rounds by which a ballot may be ahead of its receiver. It bounds the time for which a compromised node can lock its member out.
	maxBallotLead = 1024
)

// ComputeRenewalInterval returns the number of rounds between two reservations from one member to another.
func ComputeRenewalInterval(memberCount int) uint64 {
	return uint64(min(maxRenewalInterval, max(1, (memberCount+renewalsPerRound-2)/renewalsPerRound)))
}

// CountReservedRounds returns the number of rounds after its latest vote that a member reserves. It leaves a renewal at least two rounds to arrive.
func CountReservedRounds(memberCount int) uint64 {
	interval := ComputeRenewalInterval(memberCount)
	return interval + 1 + interval/renewalsPerRound
}

// ComputeLastReservedRound returns the last round of member set setNumber that a member reserves after a logged vote at voted.
func ComputeLastReservedRound(trust *protocol.TrustStore, setNumber uint32, voted signer.Position) (round uint64) {
	if setNumber > 0 {
		round = trust.ListHandovers()[setNumber-1].Certificate.Header.Round
	}
	if voted.SetNumber == setNumber {
		round = max(round, voted.Round)
	}
	return round + CountReservedRounds(trust.GetSetSummary(setNumber).MemberCount)
}

func computeBallotRound(position signer.Position) uint64 {
	return uint64(position.SetNumber)*ballotRoundsPerSet + position.Round
}

// ComputeMinBallot returns the lowest ballot that witnesses of member set setNumber can give a log.
func ComputeMinBallot(setNumber uint32) uint64 {
	return max(1, computeBallotRound(signer.Position{SetNumber: setNumber})<<ballotShift)
}

// IsBallotPlausible reports whether a member at position may accept ballot.
func IsBallotPlausible(ballot uint64, position signer.Position) bool {
	return ballot>>ballotShift <= computeBallotRound(position)+maxBallotLead
}

// isSuperseded reports whether a rival with rivalBallot may have had witnesses after the log with ballot.
func isSuperseded(ballot, rivalBallot uint64) bool {
	return ballot == signer.NoBallot || rivalBallot != 0 && rivalBallot >= ballot
}

// selectHighest returns the highest value that count of values reach, or 0. It reorders values.
func selectHighest(values []uint64, count int) uint64 {
	if len(values) < count {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-count]
}

// Window is the range of positions in which a remote signer signs more than abstentions.
type Window struct {
	// RivalHorizon is the position after the last one that is reserved for a rival, or zero.
	RivalHorizon signer.Position
	// LastReserved is the last position that is reserved for the signer's log.
	LastReserved signer.Position
	// Ballot is that of the signer's log.
	Ballot uint64
}

// reservations holds what the members of one set have reserved for a log.
type reservations struct {
	latest map[protocol.MemberID]protocol.Reservation
	// ballot is that of the log, or the one that it adopts with its floor.
	ballot     uint64
	quorumSize int
	// lastRound is reserved by q-1 members. It may be higher if isOutdated is set.
	lastRound  uint64
	isOutdated bool
}

func (r *reservations) listFields(getField func(protocol.Reservation) uint64) []uint64 {
	fields := make([]uint64, 0, len(r.latest))
	for _, reservation := range r.latest {
		fields = append(fields, getField(reservation))
	}
	return fields
}

func (r *reservations) addReservation(member protocol.MemberID, reservation protocol.Reservation) {
	if held := r.latest[member]; reservation.LastRound < held.LastRound && reservation.RivalBallot <= held.RivalBallot {
		// A round counts only with its own RivalBallot, because a relay can replay a renewal from before a rival's ballot.
		reservation.LastRound, reservation.RivalBallot = held.LastRound, held.RivalBallot
	}
	r.latest[member], r.isOutdated = reservation, true
}

func (r *reservations) setBallot(ballot uint64) {
	if ballot != r.ballot {
		r.ballot, r.lastRound, r.isOutdated = ballot, 0, true
	}
}

func (r *reservations) computeLastRound() uint64 {
	if r.isOutdated && len(r.latest)+1 >= r.quorumSize {
		r.lastRound, r.isOutdated = max(r.lastRound, selectHighest(r.listFields(func(reservation protocol.Reservation) uint64 {
			return reservation.LastRound * uint64(countFlag(!isSuperseded(r.ballot, reservation.RivalBallot)))
		}), r.quorumSize-1)), false
	}
	return r.lastRound
}

// AddReservation takes a reservation for this log from another member of the current member set.
func (f *Fence) AddReservation(member protocol.MemberID, reservation protocol.Reservation) {
	r := &f.reservations
	r.addReservation(member, reservation)
	if f.log.IsRiskAccepted() && f.log.MatchesMarker() {
		// The operator's decision replaces the last witness.
		if ballot := selectHighest(r.listFields(func(held protocol.Reservation) uint64 { return held.Ballot }), r.quorumSize-1); ballot > r.ballot {
			r.setBallot(ballot)
			f.log.SetBallot(ballot, signer.Position{})
		}
	} else if f.isConfirmed && reservation.Ballot > r.ballot {
		f.raiseBallot()
	}
}

// raiseBallot takes a higher ballot of a confirmed log from q witnesses. It needs no wait once the old ballot has reserved every round that they have reserved
// for a rival: the horizon of a rival between the two ballots is then above all of that rival's rounds.
func (f *Fence) raiseBallot() {
	r := &f.reservations
	lastRound := r.computeLastRound()
	ballot := selectHighest(r.listFields(func(held protocol.Reservation) uint64 {
		return held.Ballot * uint64(countFlag(held.RivalRound <= lastRound))
	}), f.GetWitnessThreshold())
	if ballot > r.ballot && ballot != signer.NoBallot && lastRound > 0 {
		r.ballot, r.isOutdated = ballot, true
		f.log.SetBallot(ballot, signer.Position{})
	}
}

// GetBallot returns the ballot under which reservations count.
func (f *Fence) GetBallot() uint64 { return f.reservations.ballot }

// HasSupersedingRival reports whether some member's reservations do not count under ballot, as after an abandoned move.
func (f *Fence) HasSupersedingRival(ballot uint64) bool {
	for _, reservation := range f.reservations.latest {
		if isSuperseded(ballot, reservation.RivalBallot) {
			return true
		}
	}
	return false
}

// IsReserved reports whether position is at most the last one that is reserved for this log.
func (f *Fence) IsReserved(position signer.Position) bool {
	if position.SetNumber != f.setNumber {
		return position.SetNumber < f.setNumber
	}
	return position.Round <= f.reservations.lastRound || position.Round <= f.reservations.computeLastRound()
}

// HasReservationFor reports whether the reservations allow a statement at position. An accepted risk covers skip votes.
func (f *Fence) HasReservationFor(statementType protocol.StatementType, position signer.Position) bool {
	return statementType == protocol.TypeAbstain || f.IsReserved(position) || statementType == protocol.TypeSkip && f.log.IsRiskAccepted()
}

// GetWindow returns what the node of a remote signer passes to AdoptWindow.
func (f *Fence) GetWindow() Window {
	return Window{f.rivalHorizon, signer.Position{SetNumber: f.setNumber, Round: f.reservations.computeLastRound()}, f.reservations.ballot}
}

// AdoptWindow follows the fence of the member's remote signer, which counts only signed reservations.
func (f *Fence) AdoptWindow(window Window) {
	if window.LastReserved.SetNumber != f.setNumber {
		return
	}
	// A signer with an accepted risk requests no reports, so the node keeps the result of TakeRivalHorizon.
	if f.reservations.lastRound = window.LastReserved.Round; !f.hasOwnRivalHorizon {
		f.rivalHorizon = window.RivalHorizon
	}
}

// IsReservedForRival reports whether position precedes the horizon only because another machine of the member may sign there.
func (f *Fence) IsReservedForRival(position signer.Position) bool {
	return f.horizon != nil && !position.IsBefore(*f.horizon) && position.IsBefore(f.rivalHorizon)
}

// SelectBallot returns the ballot of a fencing request. previous is that of the latest one, or 0.
func (f *Fence) SelectBallot(previous uint64) uint64 {
	rivals := f.reservations.listFields(func(reservation protocol.Reservation) uint64 { return reservation.RivalBallot })
	round := computeBallotRound(f.state.GetPosition())
	ballot := max(previous, round<<ballotShift, selectHighest(rivals, protocol.ComputeFaultLimit(f.state.Verifier.GetMemberCount())+1)+1)
	if highest := selectHighest(rivals, 1); highest >= ballot {
		return min(highest, max(ballot+maxBallotStep, (round+claimedRoundCount)<<ballotShift)) + 1
	}
	return ballot
}

// DropWitnessesBelow precedes the first fencing request with ballot. A faulty member that has claimed a lower one would lower the log's ballot.
func (f *Fence) DropWitnessesBelow(ballot uint64) {
	for member, stored := range f.replies {
		stored.IsWitness = stored.IsWitness && stored.Ballot >= ballot
		f.replies[member], f.counts = stored, nil
	}
}

// TakeWitnessedHorizon is TakeHorizon for a caller that holds the keys. Unless the log is confirmed, it takes the ballot of the witnesses, and waits for its rivals' rounds.
func (f *Fence) TakeWitnessedHorizon() signer.Position {
	f.TakeHorizon()
	if f.GetLogState() != LogConfirmed {
		ballot := selectHighest(f.TakeRivalHorizon(), f.GetWitnessThreshold())
		if ballot < ComputeMinBallot(f.setNumber) {
			// A remote signer's node chooses the ballot, and the witnesses may lack a rival's higher one from an earlier member set.
			ballot = signer.NoBallot
		}
		f.reservations.setBallot(ballot)
	}
	f.log.SetBallot(f.reservations.ballot, *f.GetHorizon())
	return *f.GetHorizon()
}

// TakeRivalHorizon extends the horizon over the rounds that the witnesses have reserved for the log's rivals, and returns their ballots.
func (f *Fence) TakeRivalHorizon() (ballots []uint64) {
	var rivalRound uint64
	for _, stored := range f.replies {
		if stored.IsWitness && stored.lowestRound <= f.state.Round {
			ballots, rivalRound = append(ballots, stored.Ballot), max(rivalRound, stored.RivalRound)
		}
	}
	// An honest witness has voted in no later round than it claims.
	rivalRound = min(rivalRound, ComputeLastReservedRound(f.state.Trust, f.setNumber, f.state.GetPosition()))
	if f.setNumber > 0 {
		rivalRound = max(rivalRound, ComputeLastReservedRound(f.state.Trust, f.setNumber, signer.Position{}))
	}
	f.rivalHorizon = signer.Position{SetNumber: f.setNumber, Round: rivalRound + 1}
	f.hasOwnRivalHorizon = true
	return ballots
}

// PermitsSkipAtRisk reports whether a log with an accepted risk may sign a skip vote at position, which skippingCount other members have skipped or abstained from.
// Where a rival may sign, the vote only completes a certificate. The rival can then have committed only on a prepare certificate that those members lacked.
func (f *Fence) PermitsSkipAtRisk(position signer.Position, skippingCount int) bool {
	return !position.IsBefore(f.rivalHorizon) && f.IsReserved(position) || skippingCount+1 >= f.state.Verifier.QuorumSize
}

// restoreBallot follows the confirmation of the log by matches. No rival has had witnesses, so the log's own ballot needs no wait.
func (f *Fence) restoreBallot() {
	if ballot := f.log.GetBallot(); ballot != f.reservations.ballot {
		f.reservations.setBallot(ballot)
		f.log.SetBallot(ballot, signer.Position{})
		f.rivalHorizon = signer.Position{}
	}
}

// carryReservation reports whether the log could sign in the round of each handover up to the current member set, so that no rival could.
func (f *Fence) carryReservation() (lastRound uint64, isCarried bool) {
	lastRound = f.reservations.computeLastRound()
	for number := f.setNumber; number < f.state.Verifier.MemberSet.Number; number++ {
		if lastRound < f.state.Trust.ListHandovers()[number].Certificate.Header.Round {
			return 0, false
		}
		lastRound = ComputeLastReservedRound(f.state.Trust, number+1, signer.Position{})
	}
	return lastRound, true
}
