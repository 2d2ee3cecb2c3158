package pacemaker

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// After backoffFailureCount failed rounds within failureWindowBatchCount batches, the backoff lasts for backoffBatchCount batches.
// It covers the delays that no sample shows, such as the coordinator's own work.
const (
	backoffFailureCount     = 4
	failureWindowBatchCount = 16
	backoffBatchCount       = 1024
)

// skipSampleBatchCount is for how many batches the samples of skip votes count after the latest.
const skipSampleBatchCount = 64

// A prepare phase that is outageFactor times shorter than the skip votes' latency shows that those have measured an outage.
const outageFactor = 8

// A restarted member is linked for up to recoveryPeriodCount periods before it votes.
const recoveryPeriodCount = 2

// voteTimes holds when this member's vote of round was requested and sent. sentAt is [local.Never] until then.
type voteTimes struct {
	round               uint64
	requestedAt, sentAt time.Duration
}

// sampler writes [local.Latencies]. It times the quorums of commit and skip votes, whose certificates collectors form
// without the coordinator, and the signing of prepare and skip votes, which no signer holds.
type sampler struct {
	member  *local.Member
	prepare voteTimes
	// commits is indexed by the round modulo its length, because a commit certificate can arrive during a repeat.
	commits [4]voteTimes
	// isSkipQuorumTimed is set only by a complaint certificate or a timeout. A coordinator chooses when and where the other causes of skip occur.
	skip              voteTimes
	isSkipQuorumTimed bool
	// prematureSkipBatch is the latest batch with a round that this member skipped before its prepare certificate arrived.
	prematureSkipBatch uint64
	// failedBatches holds the batch of each of the latest failed rounds.
	failedBatches []uint64
	commitPhases  phaseHistory
}

func (s *sampler) getEntry(voteType protocol.StatementType, round uint64) *voteTimes {
	switch voteType {
	case protocol.TypeCommit:
		return &s.commits[round%uint64(len(s.commits))]
	case protocol.TypePrepare:
		return &s.prepare
	case protocol.TypeSkip:
		return &s.skip
	}
	return new(voteTimes)
}

// NoteRequested starts the samples of this member's vote.
func (s *sampler) NoteRequested(voteType protocol.StatementType, round uint64) {
	*s.getEntry(voteType, round) = voteTimes{round, s.member.Now.Monotonic, local.Never}
}

// NoteSkipAllowed restarts the signing sample of the skip vote at its first request to the signer.
// A member that has just started or resumed withholds that request for up to a second, which is no signing latency.
func (s *sampler) NoteSkipAllowed() { s.skip.requestedAt = s.member.Now.Monotonic }

// NoteSigned samples the signing latency of this member's vote.
func (s *sampler) NoteSigned(vote *protocol.Statement) {
	if m, entry := s.member, s.getEntry(vote.Type, vote.Round); vote.Type != protocol.TypeCommit && entry.round == vote.Round && entry.sentAt == local.Never {
		m.Latencies.Signing.AddSample(m.Now.Monotonic - entry.requestedAt)
	}
}

// NoteSent starts the sample of the quorum latency of this member's vote.
func (s *sampler) NoteSent(vote *protocol.Statement) {
	if entry := s.getEntry(vote.Type, vote.Round); entry.round == vote.Round {
		entry.sentAt = min(entry.sentAt, s.member.Now.Monotonic)
	}
}

func (s *sampler) noteCertificate(voteType protocol.StatementType, round uint64) {
	m, entry := s.member, s.getEntry(voteType, round)
	if entry.round != round || voteType == protocol.TypeSkip && (!s.isSkipQuorumTimed || s.needsNewLinks()) {
		return
	}
	switch latency := max(0, m.Now.Monotonic-entry.sentAt); {
	case voteType == protocol.TypeSkip:
		// One slow sample may be an outage, but not after a late prepare certificate has shown that the timeout is too short.
		if s.addSkipSample(latency); s.prematureSkipBatch == m.Head.Header.Batch+1 {
			s.addSkipSample(latency)
		}
	case m.IsLocalNetwork:
		// Only the coordinator collects commit votes there, so it must not raise the estimate.
		m.Latencies.Quorum.AddSample(min(latency, max(m.Latencies.Quorum.Estimate, m.GetSkipLatency())))
	default:
		m.Latencies.Quorum.AddSample(latency)
		s.commitPhases.addSample(latency)
	}
}

// needsNewLinks reports whether the quorum of the skip vote may have waited for restarted members. That is an outage, and no latency.
// Faulty members cannot cause it, because the honest ones are a quorum.
func (s *sampler) needsNewLinks() bool {
	m, linkedAfter := s.member, max(0, s.skip.requestedAt-s.member.ScalePeriod(recoveryPeriodCount))
	settled := local.FilterPeers(m.Members, func(peer *local.Peer) bool { return peer.IsLinked() && peer.LinkChangedAt <= linkedAfter })
	return len(settled) < m.Verifier.QuorumSize
}

func (s *sampler) addSkipSample(latency time.Duration) {
	latencies, batch := &s.member.Latencies, s.member.Head.Header.Batch+1
	if batch >= latencies.SkipEndBatch {
		latencies.Skip = local.LatencyWindow{}
	}
	latencies.SkipEndBatch = batch + skipSampleBatchCount
	latencies.Skip.AddSample(latency)
	latencies.Quorum.AddSample(latency)
}

// notePrepared discards the skip samples of an outage, which both windows hold. Members without them would skip each round
// during this member's commit wait, and then no commit or skip certificate would supply new samples.
func (s *sampler) notePrepared(round uint64) {
	if m := s.member; s.prepare.round == round && outageFactor*(m.Now.Monotonic-s.prepare.requestedAt) < m.GetSkipLatency() {
		m.Latencies.Skip, m.Latencies.Quorum = local.LatencyWindow{}, local.LatencyWindow{}
	}
}

// discardPending keeps an outage out of the samples.
func (s *sampler) discardPending() { s.commits, s.skip = [len(s.commits)]voteTimes{}, voteTimes{} }

func (s *sampler) noteFailedRound() {
	batch := s.member.Head.Header.Batch + 1
	s.failedBatches = local.AppendBounded(s.failedBatches, batch, backoffFailureCount)
	if len(s.failedBatches) == backoffFailureCount && batch < s.failedBatches[0]+failureWindowBatchCount {
		s.member.Latencies.BackoffEndBatch = batch + backoffBatchCount
	}
}
