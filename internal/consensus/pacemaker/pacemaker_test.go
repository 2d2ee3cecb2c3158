package pacemaker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// phase is the declared phase timeout of the fixture, and credit what an early anchor takes from a round.
	phase         = 90 * time.Millisecond
	credit        = 500 * time.Millisecond / 6
	commitWait    = phase * 7 / 4
	maxCommitWait = phase * 5 / 2
	never         = local.Never
)

// fixture is a fully linked member whose first slot has just opened.
type fixture struct {
	*pacemaker.Pacemaker
	member   *local.Member
	chain    []*protocol.LeaderCertificate
	observed pacemaker.Observation
}

func buildParameters() protocol.Parameters {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.RoundLeadMillis = 0
	return parameters
}

func newFixture() *fixture { return newFixtureWithChain(2) }

// newFixtureWithChain returns a fixture that can certify batchCount batches.
func newFixtureWithChain(batchCount int) *fixture {
	network := testnet.New(4, 1, buildParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.Now.UnixNanos = time.UnixMilli(testnet.StartTimeUnixMillis).Add(-time.Second).UnixNano()
	m.SetMembers(network.Verifier.MemberSet)
	for _, peer := range m.Members {
		peer.ProcessCount = 1
	}
	m.RefreshSummary()
	f := &fixture{Pacemaker: pacemaker.New(m), member: m, chain: network.BuildChain(batchCount, func(header *protocol.Header) {
		header.Coordinator, header.TimeUnixMillis = m.GetCoordinator(1), network.Verifier.ComputeSlotStart(header.TimeUnixMillis)
	})}
	f.StartRound()
	f.StartBatch(0)
	f.runFor(time.Second)
	return f
}

// timeline holds when each action was first due.
type timeline struct{ request, complaint, skip time.Duration }

// runFor wakes the pacemaker only at the deadlines that it schedules. The result counts from the call.
func (f *fixture) runFor(duration time.Duration) timeline {
	m, start, actual := f.member, f.member.Now.Monotonic, timeline{never, never, never}
	for m.Now.Monotonic < start+duration {
		m.Actions.Deadline = start + duration
		f.AdvanceSlot()
		decision := f.ApplyRules(f.observed)
		for dueAt, isDue := range map[*time.Duration]bool{&actual.request: decision.RequestNumber > 0, &actual.complaint: decision.Complain, &actual.skip: decision.SkipNumber > 0} {
			if isDue {
				*dueAt = min(*dueAt, m.Now.Monotonic-start)
			}
		}
		m.Now = local.Instant{Monotonic: m.Actions.Deadline, UnixNanos: m.Now.UnixNanos + int64(m.Actions.Deadline-m.Now.Monotonic)}
	}
	return actual
}

func (f *fixture) applyCertificate(voteType protocol.StatementType, round uint64) {
	m, previous := f.member, f.member.GetProgress()
	var certificate wire.Certificate
	if certificate.Statement = (protocol.Statement{Type: voteType, MemberSetHash: m.Verifier.MemberSetHash, Round: round}); voteType != protocol.TypeSkip {
		certificate.Header = &f.chain[previous.Batch].Header
		certificate.HeaderHash = certificate.Header.ComputeHash()
	}
	if m.RestoreChain(&wire.Chain{Certificates: []wire.Certificate{certificate}}); m.Round != previous.Round {
		f.StartRound()
	}
}

func (f *fixture) acceptComplaint(round uint64) {
	f.AcceptComplaint(protocol.Complaint{MemberSetHash: f.member.Verifier.MemberSetHash, Round: round})
}

func (f *fixture) unlinkCoordinator() {
	coordinator := f.member.GetCoordinatorPeer()
	coordinator.ProcessCount, coordinator.LinkChangedAt = 0, f.member.Now.Monotonic
}

// failAttempts ends count rounds by a complaint certificate, and a skip certificate skipLatency later.
func (f *fixture) failAttempts(count uint64, skipLatency time.Duration) {
	for range count {
		f.acceptComplaint(f.member.Round)
		f.ApplyRules(f.observed)
		f.NoteSent(new(f.member.BuildStatement(protocol.TypeSkip, protocol.Hash{})))
		f.runFor(skipLatency)
		f.applyCertificate(protocol.TypeSkip, f.member.Round)
	}
}

// failAttemptsWithSlowCommits ends count rounds quickly, and then adds the samples that faulty members can cause.
func (f *fixture) failAttemptsWithSlowCommits(count uint64) {
	f.failAttempts(count, time.Millisecond)
	for range 2 {
		f.member.Latencies.Quorum.AddSample(time.Second)
	}
}

// skipPreparedRound lets the prepare certificate of the first round arrive after this member's skip vote.
func (f *fixture) skipPreparedRound() {
	f.acceptComplaint(1)
	f.ApplyRules(f.observed)
	f.applyCertificate(protocol.TypePrepare, 1)
}

// commitBatch certifies the next batch in the current round.
func (f *fixture) commitBatch(signingLatency, quorumLatency time.Duration) {
	vote := f.member.BuildStatement(protocol.TypePrepare, protocol.Hash{})
	f.NoteRequested(vote.Type, vote.Round)
	f.runFor(signingLatency)
	f.NoteSigned(&vote)
	f.applyCertificate(protocol.TypePrepare, vote.Round)
	vote.Type = protocol.TypeCommit
	f.NoteSent(&vote)
	f.runFor(quorumLatency)
	f.applyCertificate(protocol.TypeCommit, vote.Round)
	f.MeasureHead()
	f.StartBatch(0)
}

func TestRulesFireAtTheirDeadlines(t *testing.T) {
	const step = time.Millisecond
	buildSilent := func(timeout time.Duration) timeline { return timeline{2 * timeout, 2 * timeout, 5 * timeout} }
	silent, rejected := buildSilent(phase), timeline{2 * phase, 2 * phase, 0}
	for name, test := range map[string]struct {
		setUp    func(*fixture)
		expected timeline
	}{
		"1: late commit certificate": {
			func(f *fixture) { f.applyCertificate(protocol.TypePrepare, 1) },
			timeline{commitWait - phase/4, commitWait + 2*phase, commitWait + 5*phase},
		},
		"1: late prepare certificate": {func(f *fixture) {
			f.runFor(3 * phase)
			f.applyCertificate(protocol.TypePrepare, 1)
		}, timeline{maxCommitWait - phase/4, maxCommitWait + 2*phase, maxCommitWait + 5*phase}},
		"1: slow prepare certificate": {func(f *fixture) {
			f.runFor(2 * phase)
			f.applyCertificate(protocol.TypePrepare, 1)
		}, timeline{2*phase - phase/4, 4 * phase, 7 * phase}},
		"1: precedes rule 4": {func(f *fixture) {
			f.applyCertificate(protocol.TypePrepare, 1)
			f.observed.HasFailed = true
		}, timeline{commitWait - phase/4, commitWait + 2*phase, commitWait}},
		"1: ends on a skip certificate": {func(f *fixture) {
			f.applyCertificate(protocol.TypePrepare, 1)
			f.runFor(phase)
			f.applyCertificate(protocol.TypeSkip, 1)
		}, silent},
		"2: no proposal":            {func(*fixture) {}, silent},
		"2: no prepare certificate": {func(f *fixture) { f.observed.HasProposal = true }, timeline{3 * phase, 3 * phase, 5 * phase}},
		"2: early anchor": {func(f *fixture) {
			f.failAttempts(1, time.Second)
			f.observed.HasAnchoredEarly = true
		}, timeline{2*phase - credit, 2*phase - credit, 5*phase - credit}},
		"one slow sample":           {func(f *fixture) { f.failAttempts(1, time.Second) }, silent},
		"two slow samples":          {func(f *fixture) { f.failAttempts(2, 100*step) }, buildSilent(140 * step)},
		"limit of a fourth attempt": {func(f *fixture) { f.failAttemptsWithSlowCommits(3) }, buildSilent(250 * step)},
		"limit of a sixth attempt":  {func(f *fixture) { f.failAttemptsWithSlowCommits(5) }, buildSilent(350 * step)},
		"slow skips lift the limit": {func(f *fixture) { f.failAttempts(3, time.Second) }, buildSilent(1400 * step)},
		"limit of slow skips":       {func(f *fixture) { f.failAttempts(3, time.Minute) }, buildSilent(2000 * step)},
		"long estimate decays": {func(f *fixture) {
			f.failAttempts(4, time.Second)
			f.failAttempts(2, 150*step)
		}, buildSilent(420 * step)},
		"slow skip after a premature one": {func(f *fixture) {
			f.skipPreparedRound()
			f.failAttempts(1, time.Second)
		}, timeline{2800 * step, 2800 * step, 7000 * step}},
		"1: not after a skip vote":       {(*fixture).skipPreparedRound, timeline{0, 2 * phase, 5 * phase}},
		"unestimated fifth attempt":      {func(f *fixture) { f.failAttempts(4, step) }, buildSilent(250 * step)},
		"quick skips of a stall":         {func(f *fixture) { f.failAttempts(7, step) }, silent},
		"4: complaint certificate":       {func(f *fixture) { f.acceptComplaint(1) }, rejected},
		"4: complaint of the next round": {func(f *fixture) { f.acceptComplaint(2) }, silent},
		"4: failed coordinator":          {func(f *fixture) { f.observed.HasFailed = true }, rejected},
		"4: unlinked at the start":       {(*fixture).unlinkCoordinator, timeline{2 * phase, 0, 0}},
		"4: unlinked long before the start": {func(f *fixture) {
			f.unlinkCoordinator()
			f.member.GetCoordinatorPeer().LinkChangedAt -= 2 * phase
		}, rejected},
		"4: unlinked after the start": {func(f *fixture) {
			f.runFor(step)
			f.unlinkCoordinator()
		}, timeline{2*phase - step, 0, 5*phase - step}},
		"4: unlinked from a quorum": {func(f *fixture) {
			f.unlinkCoordinator()
			f.member.HasLinkedQuorum = false
		}, silent},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.setUp(f)
			require.Equal(t, test.expected, f.runFor(11*time.Second))
		})
	}
}

func TestOnlyFirstAttemptOverFourPhaseTimeoutsIsSlow(t *testing.T) {
	const period = 500 * time.Millisecond
	measured, backoff := local.Latencies{}, local.Latencies{BackoffEndBatch: 100}
	for range 2 {
		measured.Quorum.AddSample(150 * time.Millisecond)
	}
	for _, test := range []struct {
		latencies local.Latencies
		delay     time.Duration
		voteRound uint64
		expected  bool
	}{
		{local.Latencies{}, 4 * phase, 1, false}, {local.Latencies{}, 4*phase + 1, 1, true}, {local.Latencies{}, time.Second, 2, false},
		{backoff, period, 1, false}, {backoff, period + 1, 1, true},
		{measured, 840 * time.Millisecond, 1, false}, {measured, 840*time.Millisecond + 1, 1, true},
	} {
		f := newFixture()
		f.member.Latencies = test.latencies
		f.runFor(test.delay)
		f.applyCertificate(protocol.TypeCommit, test.voteRound)
		require.Equal(t, test.expected, f.MeasureHead(), "%+v", test)
	}
}

func TestCommitVotesSetPhaseTimeout(t *testing.T) {
	const latency = 100 * time.Millisecond
	for name, test := range map[string]struct {
		isLocalNetwork                          bool
		signingLatency, quorumLatency, expected time.Duration
	}{
		"slow quorum":                         {false, 0, latency, latency * 14 / 10},
		"slow quorum and signer":              {false, latency, latency, latency * 28 / 10},
		"limits":                              {false, time.Minute, time.Minute, 2250 * time.Millisecond},
		"slow signer on a local network":      {true, latency, 0, latency * 14 / 10},
		"slow coordinator on a local network": {true, 0, latency, phase},
	} {
		f := newFixture()
		f.member.IsLocalNetwork = test.isLocalNetwork
		for range 2 {
			f.commitBatch(test.signingLatency, test.quorumLatency)
		}
		require.Equal(t, test.expected, f.member.GetPhaseTimeout(1), name)
	}
}

func TestSkipVoteAfterRefusalIsTimedFromComplaintCertificate(t *testing.T) {
	const latency = 100 * time.Millisecond
	f := newFixture()
	f.observed.HasFailed = true
	for range 2 {
		f.ApplyRules(f.observed)
		f.NoteSent(new(f.member.BuildStatement(protocol.TypeSkip, protocol.Hash{})))
		f.runFor(time.Second)
		f.failAttempts(1, latency)
	}
	require.Equal(t, latency, f.member.GetSkipLatency())
}

func TestQuickPreparePhaseDiscardsSkipSamplesOfOutage(t *testing.T) {
	const skipLatency = 1600 * time.Millisecond
	for prepareLatency, expected := range map[time.Duration]time.Duration{skipLatency/8 - 1: phase, skipLatency / 8: 2 * time.Second} {
		f := newFixture()
		f.failAttempts(2, skipLatency)
		f.NoteRequested(protocol.TypePrepare, f.member.Round)
		f.runFor(prepareLatency)
		f.applyCertificate(protocol.TypePrepare, f.member.Round)
		require.Equal(t, expected, f.member.GetPhaseTimeout(1), "prepareLatency=%s", prepareLatency)
	}
}

func TestFourFailedRoundsStartBackoff(t *testing.T) {
	for failureCount, expected := range map[uint64]time.Duration{3: phase, 4: 250 * time.Millisecond} {
		f := newFixture()
		f.commitBatch(0, 0)
		f.failAttempts(failureCount, time.Millisecond)
		require.Equal(t, expected, f.member.GetPhaseTimeout(1), "failureCount=%d", failureCount)
	}
}

// The batch ends long after its slot, so only the ticket hold delays the next.
func TestSlotOpensAfterTicketHold(t *testing.T) {
	const hold = 250 * time.Millisecond
	f := newFixture()
	f.runFor(2 * time.Second)
	f.applyCertificate(protocol.TypeCommit, 1)
	f.StartBatch(f.member.Now.Monotonic + hold)
	require.False(t, f.Slot.IsOpen)
	require.Equal(t, hold+2*phase, f.runFor(time.Second).complaint)
	require.Equal(t, hold, f.Slot.OpensAt-f.Slot.TipAt)
}

func TestSkipQuorumThatNeedsNewLinksGivesNoSample(t *testing.T) {
	const latency = 450 * time.Millisecond
	for newLinkCount, expected := range []time.Duration{latency, latency, 0} {
		f := newFixture()
		for range 2 {
			for _, peer := range f.member.Others[:newLinkCount] {
				peer.LinkChangedAt = f.member.Now.Monotonic
			}
			f.failAttempts(1, latency)
		}
		require.Equal(t, expected, f.member.GetSkipLatency(), "newLinkCount=%d", newLinkCount)
	}
}
