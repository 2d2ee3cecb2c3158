// Package restart decides what a member may sign after a start, a pause or a handover. It does no I/O and reads no clock.
// The engine applies it to local keys, and package guard to a remote signer.
//
// A member's disk may be empty or restored from a backup, so it finds a horizon: a round at or above any that it can have signed in.
// If it signed in round x, it held a certificate for x-1, whose signers held one for x-2. Any quorum of other members includes
// an honest such signer, which is in round x-1 or later. So one more than the highest round among a quorum of replies is at least x.
//
// A confirmed vote log holds every statement above its floor, and so needs one reply fewer. A restart marker shows that the log was
// not rolled back, but not that the keys have signed nowhere else. So the marker holds a log nonce, of which each peer keeps a record.
// A process with another log signs only after q replies to fencing requests, each of which has ended such a record. Among the n-1 other members, those q and any
// q-1 that report a match have 2q-n in common, which is more than f. So q-1 matches confirm a log that matches its marker.
// After a change of members, the same must hold in every member set since the log was last confirmed.
//
// The member's other machine may still run. Reservations, which reservations.go explains, keep the two from signing in the same round.
package restart

import (
	"time"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

const (
	// PauseLimit is the interval without a reading of the clock beyond which a process needs a new [Fence].
	PauseLimit = 5 * time.Second
	// SilenceLimit is the same for an interval without a new round, and without replies from n-q other members.
	// For longer than that, its peers refuse to be another machine's witnesses, unless its links are closed or reset.
	SilenceLimit = 8 * time.Second
)

// VoteLog is what the rules need to know about a vote log. No method waits for the disk.
type VoteLog interface {
	IsLost() bool
	IsRiskAccepted() bool
	MatchesMarker() bool
	GetFloor() signer.Position
	GetMinSetNumber() uint32
	GetConfirmedSet() protocol.Hash
	SetConfirmedSet(memberSetHash protocol.Hash)
	GetBallot() uint64
	SetBallot(ballot uint64, horizon signer.Position)
}

// LogState is what a process has learned about its vote log since its start or pause.
type LogState uint8

const (
	// LogUnconfirmed allows no statement.
	LogUnconfirmed LogState = iota
	// LogWitnessed means that the log may lack statements up to the horizon.
	LogWitnessed
	// LogConfirmed means that the log prevents every conflict.
	LogConfirmed
)

// Reply is another member's response to a request that a process sent after its start or pause.
type Reply struct {
	Round         uint64
	IsPastHorizon bool
	// IsMatch is set if the vote log accepts that member's record, and IsWitness if the request was a fencing one.
	IsMatch, IsWitness bool
	protocol.Reservation
}

type storedReply struct {
	Reply
	// lowestRound is the lowest that the member has claimed.
	lowestRound uint64
}

// isReplacedByWitness reports whether reply takes the place of a witness's reply with another ballot, at a member in round.
// A round counts only with its own ballot. A higher ballot from an unreached round replaces nothing, or a faulty member could withdraw as a witness.
func (stored *storedReply) isReplacedByWitness(reply Reply, round uint64) bool {
	if reply.Ballot > stored.Ballot {
		return reply.Round <= max(round, stored.lowestRound)
	}
	return reply.Ballot < stored.Ballot && reply.Round < stored.lowestRound
}

// Fence collects the replies since one start or pause, and derives from them the horizon and the confirmation of the vote log.
type Fence struct {
	state *safety.State
	log   VoteLog
	self  protocol.MemberID
	// setNumber is the member set of replies.
	setNumber uint32
	replies   map[protocol.MemberID]storedReply
	// thresholds is nil until the first match. hasMatches is set once all are met.
	thresholds []matchThreshold
	hasMatches bool
	horizon    *signer.Position
	// rivalHorizon extends horizon. It is zero, or the position after the last one that a witness has reserved for another log.
	rivalHorizon signer.Position
	// hasOwnRivalHorizon is set by TakeRivalHorizon.
	hasOwnRivalHorizon bool
	reservations       reservations
	// unreserved is usually nil.
	unreserved *unreservedHandover
	// confirmingFloor is the latest result of TakeConfirmingFloor, or zero.
	confirmingFloor signer.Position
	isConfirmed     bool
	// hasReplyQuorum is set once as many members have replied as witnesses are needed.
	hasReplyQuorum bool
	// counts caches CountReplies until the next reply or round. It may be nil.
	counts *replyCounts
}

type replyCounts struct {
	round uint64
	// pastCount is the number of replies from members past their own horizons.
	replyCount, pastCount          int
	witnessCount, pastWitnessCount int
}

// NewFence returns a fence of member self without replies. The caller reports each later change of state's member set through FollowHandover.
func NewFence(state *safety.State, log VoteLog, self protocol.MemberID) *Fence {
	f := &Fence{state: state, log: log, self: self, setNumber: state.Verifier.MemberSet.Number, replies: make(map[protocol.MemberID]storedReply)}
	f.reservations = reservations{latest: make(map[protocol.MemberID]protocol.Reservation), ballot: signer.NoBallot, quorumSize: state.Verifier.QuorumSize}
	if log.MatchesMarker() {
		f.reservations.ballot = log.GetBallot()
	}
	return f
}

// GetSetNumber returns the member set whose replies count.
func (f *Fence) GetSetNumber() uint32 { return f.setNumber }

// AddReply counts the reply of another member of the current member set.
func (f *Fence) AddReply(member protocol.MemberID, reply Reply) {
	stored, hasReplied := f.replies[member]
	// Another machine may have signed between a query and the fencing request, so a witness's earlier rounds do not count.
	if !hasReplied || reply.IsWitness && (!stored.IsWitness || stored.isReplacedByWitness(reply, f.state.Round)) {
		stored = storedReply{Reply{IsMatch: stored.IsMatch, IsWitness: reply.IsWitness, Reservation: reply.Reservation}, reply.Round}
	}
	f.AddReservation(member, reply.Reservation)
	// A process that had not yet noticed a rival can have restored its record.
	if reply.IsMatch && !stored.IsMatch && !isSuperseded(f.log.GetBallot(), reply.RivalBallot) {
		stored.IsMatch = true
		f.addMatch(member)
	}
	// A later round does not replace a claim, or a member that is catching up would never reach one.
	if !stored.IsPastHorizon || stored.Round > max(f.state.Round, reply.Round) {
		if reply.IsWitness == stored.IsWitness {
			stored.Round, stored.IsPastHorizon, stored.lowestRound = reply.Round, reply.IsPastHorizon, min(stored.lowestRound, reply.Round)
		} else if f.isConfirmed && !f.log.IsRiskAccepted() {
			// A confirmed log sends only queries, and any of their replies will do for HasVotingWitnesses.
			stored.Round, stored.IsPastHorizon = reply.Round, reply.IsPastHorizon
		}
	}
	f.replies[member], f.counts = stored, nil
}

// HasReplies reports whether any member has replied.
func (f *Fence) HasReplies() bool { return len(f.replies) > 0 }

// FindReply returns the reply that counts for member.
func (f *Fence) FindReply(member protocol.MemberID) (reply Reply, isFound bool) {
	stored, isFound := f.replies[member]
	return stored.Reply, isFound
}

// isSetRetired reports whether the current member set is known to have handed over. Its keys may have leaked, so its replies do not count.
func (f *Fence) isSetRetired() bool {
	return f.state.End != nil || f.setNumber < f.log.GetMinSetNumber()
}

// countReplies counts the replies whose claimed round the member has verified by reaching it. There are none while fewer than q-1 members have replied.
func (f *Fence) countReplies() replyCounts {
	if f.isSetRetired() || len(f.replies)+1 < f.state.Verifier.QuorumSize {
		return replyCounts{}
	}
	if f.counts != nil && f.counts.round == f.state.Round {
		return *f.counts
	}
	counts := replyCounts{round: f.state.Round}
	for _, stored := range f.replies {
		isReached, isPast := stored.lowestRound <= f.state.Round, stored.IsPastHorizon && stored.Round <= f.state.Round
		counts.replyCount += countFlag(isReached)
		counts.pastCount += countFlag(isPast)
		counts.witnessCount += countFlag(isReached && stored.IsWitness)
		counts.pastWitnessCount += countFlag(isPast && stored.IsWitness)
	}
	f.counts = &counts
	return counts
}

func countFlag(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

// CountReplies returns the number of replies from rounds that the member has reached, or 0 while fewer than q-1 members have replied.
func (f *Fence) CountReplies() int { return f.countReplies().replyCount }

// NeedsFencing reports whether enough members have replied to be witnesses, and have not matched. Before that, fencing
// requests could only end the records on which the member's other machine relies.
func (f *Fence) NeedsFencing() bool {
	f.hasReplyQuorum = f.hasReplyQuorum || f.CountReplies() >= f.GetWitnessThreshold()
	return f.hasReplyQuorum && !f.isConfirmed && (!f.HasMatches() || CoversHandover(f.state, f.log.GetFloor()))
}

// HasWitnesses reports whether a quorum of other members, voting or not, are witnesses. That gives an intact but unconfirmed log its horizon.
func (f *Fence) HasWitnesses() bool { return f.countReplies().witnessCount >= f.GetWitnessThreshold() }

// LacksWitnessesAtRisk reports whether the operator has accepted a risk, which replaces only one witness, and further ones are missing.
func (f *Fence) LacksWitnessesAtRisk() bool {
	return f.log.IsRiskAccepted() && f.countReplies().witnessCount+1 < f.state.Verifier.QuorumSize
}

// HasVotingWitnesses reports whether a quorum of other members that are past their horizons are witnesses. That gives any log its horizon.
// A confirmed log shows that no other machine needs to be fenced, so any of their replies will do.
func (f *Fence) HasVotingWitnesses() bool {
	counts := f.countReplies()
	return counts.pastWitnessCount >= f.GetWitnessThreshold() || f.isConfirmed && counts.pastCount >= f.GetWitnessThreshold() && !f.LacksWitnessesAtRisk()
}

// HasMatches reports whether the log accepts the records of q-1 other members, and enough of those remain of each earlier member set.
func (f *Fence) HasMatches() bool { return f.hasMatches && !f.isSetRetired() }

// TakeHorizon makes the round after the current one the horizon. The caller needs witnesses or a confirmed log.
func (f *Fence) TakeHorizon() signer.Position {
	horizon := f.state.GetPosition()
	horizon.Round++
	f.AdoptHorizon(horizon)
	// A recreated log can have recorded a floor above its rivals' rounds, and have been restarted before that.
	if floor := f.log.GetFloor(); floor.SetNumber == f.setNumber && floor.Round <= ComputeLastReservedRound(f.state.Trust, f.setNumber, horizon) && horizon.IsBefore(floor) {
		f.AdoptHorizon(floor)
	}
	return horizon
}

// GetHorizon returns the horizon, which includes the rounds of the log's rivals, or nil.
func (f *Fence) GetHorizon() *signer.Position {
	if f.horizon != nil && f.horizon.IsBefore(f.rivalHorizon) {
		return new(f.rivalHorizon)
	}
	return f.horizon
}

// AdoptHorizon sets a horizon that the member's remote signer already has, or that this process had before it lost contact.
func (f *Fence) AdoptHorizon(horizon signer.Position) { f.horizon = &horizon }

// HasHorizon is true from TakeHorizon or AdoptHorizon until a handover ends the horizon.
func (f *Fence) HasHorizon() bool { return f.horizon != nil }

// IsAboveHorizon reports whether no earlier process can have signed at position.
func (f *Fence) IsAboveHorizon(position signer.Position) bool {
	return f.horizon != nil && f.horizon.IsBefore(position) && f.rivalHorizon.IsBefore(position)
}

// PermitsStatement reports whether a new statement at position cannot contradict one that an unconfirmed log lacks.
func (f *Fence) PermitsStatement(statementType protocol.StatementType, position signer.Position) bool {
	switch statementType {
	case protocol.TypeSkip:
		// A commit vote in the horizon's round needs a quorum in that round, and one of its members is a witness.
		position.Round++
	case protocol.TypeAbstain:
		// The log may have lost a commit vote in the witnesses' own round, which a stalled cluster must still end, as it must the rivals' rounds.
		position.Round += 2
		return f.horizon != nil && f.horizon.IsBefore(position)
	}
	return f.IsAboveHorizon(position)
}

// IsCoveredByFloor reports whether the vote log refuses a skip vote at position, because it was recreated and may lack any vote there.
func (f *Fence) IsCoveredByFloor(position signer.Position) bool {
	return !f.log.GetFloor().IsBefore(position) && !f.log.IsRiskAccepted()
}

// PermitsLastAbstention reports whether a member whose log is known to be incomplete may abstain in the current round, in which abstentionCount
// members have. It only completes a certificate, so a quorum of intact logs or faulty members still signs each, however many logs are lost.
// Without it, such a member and a rebooted one would wait for each other where a quorum is all but f members.
func (f *Fence) PermitsLastAbstention(abstentionCount int) bool {
	return abstentionCount >= f.state.Verifier.QuorumSize && !f.isSetRetired()
}

// UpdateConfirmation confirms the log once the matches, a durable confirming floor or the operator's accepted risk allow it.
func (f *Fence) UpdateConfirmation() {
	if !f.isConfirmed && f.canConfirmLog() {
		if f.isConfirmed = true; f.HasMatches() {
			f.restoreBallot()
		}
	}
	if f.isConfirmed && f.setNumber == f.state.Verifier.MemberSet.Number {
		f.log.SetConfirmedSet(f.state.Verifier.MemberSetHash)
	}
}

func (f *Fence) canConfirmLog() bool {
	floor := f.log.GetFloor()
	hasFloor := f.confirmingFloor != signer.Position{} && !floor.IsBefore(f.confirmingFloor)
	return f.log.IsRiskAccepted() || (f.HasMatches() || hasFloor) && f.log.MatchesMarker() && !CoversHandover(f.state, floor)
}

// GetLogState returns the state as of the latest UpdateConfirmation.
func (f *Fence) GetLogState() LogState {
	switch {
	case f.isConfirmed || f.log.IsRiskAccepted():
		return LogConfirmed
	case f.horizon != nil:
		return LogWitnessed
	default:
		return LogUnconfirmed
	}
}

// TakeConfirmingFloor returns, once, a floor that covers all that an earlier process can have signed. The caller passes it to
// [signer.Signer.RecordHorizon]. There is none until every batch that the member may have to seal is above the horizon: a quorum has then
// durably passed the floor, and no vote or seal below it is needed.
func (f *Fence) TakeConfirmingFloor() (floor signer.Position, isDue bool) {
	if f.GetLogState() != LogWitnessed || f.log.IsLost() {
		return floor, false
	}
	openBatchCount := uint64(f.state.GetParameters().SealLag)
	if isJoiner := f.self >= f.state.Verifier.MemberSet.NextMemberID; isJoiner {
		openBatchCount = 1
	}
	nextBatch := f.state.Head.Header.Batch + 1
	oldest := f.state.FindBatch(nextBatch - min(nextBatch, openBatchCount))
	if oldest == nil || !f.IsAboveHorizon(oldest.GetPosition()) {
		return floor, false
	}
	floor = *f.GetHorizon()
	if setNumber := oldest.GetPosition().SetNumber; setNumber > floor.SetNumber {
		floor = signer.Position{SetNumber: setNumber}
	}
	if !f.confirmingFloor.IsBefore(floor) {
		return floor, false
	}
	f.confirmingFloor = floor
	f.log.SetBallot(f.reservations.ballot, floor)
	return floor, true
}
