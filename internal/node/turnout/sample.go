package turnout

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

const (
	// With a third of the members faulty, they are half of a window's aggregators with probability below 1/1000.
	aggregatorCount = 24
	// A stall has one round, and so one draw.
	stallAggregatorCount = aggregatorCount * windowLength
)

// sampledTypes lists the votes with which a member ends a round.
var sampledTypes = []protocol.StatementType{protocol.TypeCommit, protocol.TypeSkip}

// sample is one count of the votes of a round.
type sample struct {
	verifier *protocol.Verifier
	round    uint64
	// age counts the ticks since startTick, until the sample is complete.
	startTick, age int
	// pendingAggregators holds those aggregators whose sum has not arrived.
	aggregators, pendingAggregators []protocol.MemberID
	// sums holds the verified sums, and voteCounts the number of them that contain each member index.
	sums       []*wire.VoteSum
	voteCounts []int
}

func (current *sample) containsVote(statement *protocol.Statement) bool {
	return statement.MemberSetHash == current.verifier.MemberSetHash && statement.Round == current.round && slices.Contains(sampledTypes, statement.Type)
}

// computeStride returns the number of rounds between two samples.
func computeStride(verifier *protocol.Verifier) uint64 {
	return uint64(max(1, sampleTickCount*tickInterval/verifier.MemberSet.Parameters.GetPeriod()))
}

// drawAggregators returns the same members at every node. A higher count extends the list.
func drawAggregators(verifier *protocol.Verifier, round uint64, count int) (ids []protocol.MemberID) {
	members := verifier.MemberSet.Members
	generator := rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clone(verifier.MemberSetHash[:]), round)))
	for len(ids) < min(count, len(members)) {
		if id := members[generator.Uint64()%uint64(len(members))].ID; !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (tracker *Tracker) advanceTick() {
	tracker.startDueSample(tracker.config.GetVerifier())
	current := tracker.sample
	if current == nil || current.age >= sampleTickCount {
		return
	}
	for _, voteType := range sampledTypes {
		switch current.age {
		case repeatTick:
			if message := tracker.findVote(tracker.config.Self, voteType); message != nil {
				tracker.sendToPeers(message, current.aggregators)
			}
		case aggregateTick:
			if slices.Contains(current.aggregators, tracker.config.Self) {
				tracker.aggregateVotes(voteType)
			}
		}
	}
	current.age++
	current.pendingAggregators = slices.DeleteFunc(current.pendingAggregators, tracker.processSum)
	if current.age == sampleTickCount {
		tracker.completeSample()
	}
}

// completeSample adds the current sample to the window.
func (tracker *Tracker) completeSample() {
	complete := tracker.sample
	if len(complete.sums) > 0 && tracker.config.RecordVote != nil {
		for index, voteCount := range complete.voteCounts {
			tracker.config.RecordVote(complete.verifier.MemberSet.Members[index].ID, 2*voteCount > len(complete.sums))
		}
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.window = append(tracker.window[max(0, len(tracker.window)+1-windowLength):], complete)
}

// startDueSample samples the round in which this member is stalled, or else the latest certified multiple of the stride.
func (tracker *Tracker) startDueSample(verifier *protocol.Verifier) {
	tracker.mutex.Lock()
	tracker.tick++
	tracker.skipAge++
	tracker.commitAge++
	isStalled := tracker.commitAge >= stallTickCount
	certificate, skip, skipAge := tracker.certificate, tracker.votes[voteKey{tracker.config.Self, protocol.TypeSkip}], tracker.skipAge
	tracker.mutex.Unlock()

	var certifiedRound uint64
	if certificate != nil && certificate.MemberSetHash == verifier.MemberSetHash {
		certifiedRound = certificate.Round
		// While batches go on, a skip vote does not show that its signer votes for them.
		if certificate.Type == protocol.TypeCommit || certificate.Type == protocol.TypeSkip && isStalled {
			tracker.recordSigners(verifier, certificate.Signers)
		}
	}
	previous := tracker.sample
	if skip != nil && skipAge >= stallTickCount {
		if statement := getVote(skip).Statement; statement.MemberSetHash == verifier.MemberSetHash && statement.Round > certifiedRound {
			if previous == nil || previous.age >= sampleTickCount {
				tracker.startSample(verifier, statement.Round, stallAggregatorCount)
			}
			return
		}
	}
	round := certifiedRound - certifiedRound%computeStride(verifier)
	if round > 0 && (previous == nil || previous.verifier.MemberSetHash != verifier.MemberSetHash || previous.round < round) {
		tracker.startSample(verifier, round, aggregatorCount)
	}
}

func (tracker *Tracker) startSample(verifier *protocol.Verifier, round uint64, count int) {
	aggregators := drawAggregators(verifier, round, count)
	if previous := tracker.sample; previous != nil && previous.age < sampleTickCount {
		tracker.completeSample()
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.sample = &sample{
		verifier: verifier, round: round, startTick: tracker.tick,
		aggregators: aggregators, pendingAggregators: slices.Clone(aggregators), voteCounts: make([]int, verifier.GetMemberCount()),
	}
	certificateTicks := make(map[protocol.MemberID]int, verifier.GetMemberCount())
	for _, member := range verifier.MemberSet.Members {
		certificateTicks[member.ID] = cmp.Or(tracker.certificateTicks[member.ID], tracker.tick)
	}
	tracker.certificateTicks = certificateTicks
}

func getVote(message *wire.Message) *wire.Vote { return message.Body.(*wire.Vote) }

// findVote returns the message with the vote of sender in the current sample, or nil. It returns a commit vote only once that is certified.
func (tracker *Tracker) findVote(sender protocol.MemberID, voteType protocol.StatementType) *wire.Message {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	message := tracker.votes[voteKey{sender, voteType}]
	if message == nil || !tracker.sample.containsVote(&getVote(message).Statement) || voteType == protocol.TypeCommit && getVote(message).Statement != tracker.sampledCommit {
		return nil
	}
	return message
}

func (tracker *Tracker) sendToPeers(message *wire.Message, ids []protocol.MemberID) {
	tracker.config.SendMessage(message, slices.DeleteFunc(slices.Clone(ids), func(id protocol.MemberID) bool { return id == tracker.config.Self })...)
}

// aggregateVotes sends everyone the sum of the valid votes that equal this member's own vote of voteType, if it has one.
func (tracker *Tracker) aggregateVotes(voteType protocol.StatementType) {
	own, verifier := tracker.findVote(tracker.config.Self, voteType), tracker.sample.verifier
	if own == nil {
		return
	}
	job := verify.AggregationJob{Verifier: verifier, Vote: getVote(own).Statement}
	var ids []protocol.MemberID
	for index, member := range verifier.MemberSet.Members {
		ids = append(ids, member.ID)
		if message := tracker.findVote(member.ID, voteType); message != nil && getVote(message).Statement == job.Vote {
			job.Shares = append(job.Shares, protocol.MemberShare{SignerIndex: index, Share: getVote(message).Share})
		}
	}
	for job.ValidCount < len(job.Shares) {
		job.Run()
	}
	if sum, isValid := verifier.AggregateVotes(job.Vote, job.Shares); isValid {
		message := &wire.Message{Progress: own.Progress, Body: &wire.VoteSum{SignedStatement: *sum}}
		tracker.ObserveMessage(tracker.config.Self, message)
		tracker.sendToPeers(message, ids)
	}
}

// processSum reports whether aggregator has sent a sum for the current sample. It verifies equal sums once.
func (tracker *Tracker) processSum(aggregator protocol.MemberID) bool {
	tracker.mutex.Lock()
	sum, current := tracker.sums[aggregator], tracker.sample
	tracker.mutex.Unlock()
	if sum == nil || !current.containsVote(&sum.Statement) || sum.Signers.GetSize() != len(current.voteCounts) {
		return false
	}
	isVerified := slices.ContainsFunc(current.sums, func(other *wire.VoteSum) bool { return other.Signers.Equal(sum.Signers) })
	if isVerified || current.verifier.VerifyStatement(&sum.SignedStatement) == nil {
		current.sums = append(current.sums, sum)
		for index := range sum.Signers.IterateIndexes() {
			current.voteCounts[index]++
		}
	}
	return true
}
