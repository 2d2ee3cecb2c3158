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
	// delayBound is that of the first attempts with the default parameters.
	delayBound = 175 * time.Millisecond
	commitWait = delayBound * 5 / 4
	never      = local.Never
)

// fixture is a fully linked member whose first slot has just opened.
type fixture struct {
	*pacemaker.Pacemaker
	member   *local.Member
	chain    []*protocol.LeaderCertificate
	observed pacemaker.Observation
}

func newFixture() *fixture {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.Now.UnixNanos = time.UnixMilli(testnet.StartTimeUnixMillis).Add(-time.Second).UnixNano()
	m.SetMembers(network.Verifier.MemberSet)
	for _, peer := range m.Members {
		peer.ProcessCount = 1
	}
	m.RefreshSummary()
	f := &fixture{Pacemaker: pacemaker.New(m), member: m, chain: network.BuildChain(2, func(header *protocol.Header) { header.Coordinator = m.GetCoordinator(1) })}
	f.StartRound()
	f.StartBatch(false)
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

func (f *fixture) failAttempts(count uint64, duration time.Duration) {
	for range count {
		f.runFor(duration)
		f.applyCertificate(protocol.TypeSkip, f.member.Round)
	}
}

func TestRulesFireAtTheirDeadlines(t *testing.T) {
	const step = time.Millisecond
	silent := timeline{delayBound, delayBound, 2 * delayBound}
	rejected := timeline{delayBound, delayBound, 0}
	for name, test := range map[string]struct {
		setUp    func(*fixture)
		expected timeline
	}{
		"1: late commit certificate": {func(f *fixture) { f.applyCertificate(protocol.TypePrepare, 1) }, timeline{delayBound, commitWait + delayBound, commitWait + 2*delayBound}},
		"1: precedes rule 4": {func(f *fixture) {
			f.applyCertificate(protocol.TypePrepare, 1)
			f.observed.HasFailed = true
		}, timeline{delayBound, commitWait + delayBound, commitWait}},
		"1: ends on a skip certificate": {func(f *fixture) {
			f.applyCertificate(protocol.TypePrepare, 1)
			f.runFor(delayBound / 2)
			f.applyCertificate(protocol.TypeSkip, 1)
		}, silent},
		"2: no proposal":                      {func(*fixture) {}, silent},
		"2: fourth attempt":                   {func(f *fixture) { f.failAttempts(3, time.Second) }, silent},
		"2: fifth attempt":                    {func(f *fixture) { f.failAttempts(4, time.Second) }, timeline{2 * delayBound, 2 * delayBound, 4 * delayBound}},
		"2: fifth attempt after a quick skip": {func(f *fixture) { f.failAttempts(4, 2*delayBound+step) }, timeline{2 * delayBound, 2 * delayBound, 4 * delayBound}},
		"2: eighth attempt after a quick skip": {func(f *fixture) {
			f.observed.HasFailed = true
			f.failAttempts(7, step)
			f.observed.HasFailed = false
		}, timeline{delayBound + 3*step, delayBound + 3*step, never}},
		"3: no prepare certificate": {func(f *fixture) { f.observed.HasProposal = true }, timeline{2 * delayBound, never, 2 * delayBound}},
		"3: waits for the clock": {
			func(f *fixture) { f.observed = pacemaker.Observation{HasProposal: true, ClockWait: delayBound} }, timeline{3 * delayBound, never, 3 * delayBound},
		},
		"4: complaint certificate":       {func(f *fixture) { f.acceptComplaint(1) }, rejected},
		"4: complaint of the next round": {func(f *fixture) { f.acceptComplaint(2) }, silent},
		"4: failed coordinator":          {func(f *fixture) { f.observed.HasFailed = true }, rejected},
		"4: unlinked at the start":       {(*fixture).unlinkCoordinator, timeline{delayBound, 0, 0}},
		"4: unlinked long before the start": {func(f *fixture) {
			f.unlinkCoordinator()
			f.member.GetCoordinatorPeer().LinkChangedAt -= delayBound
		}, rejected},
		"4: unlinked after the start": {func(f *fixture) {
			f.runFor(step)
			f.unlinkCoordinator()
		}, timeline{delayBound - step, 0, 2*delayBound - step}},
		"4: unlinked from a quorum": {func(f *fixture) {
			f.unlinkCoordinator()
			f.member.HasLinkedQuorum = false
		}, silent},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.setUp(f)
			require.Equal(t, test.expected, f.runFor(time.Second))
		})
	}
}

func TestOnlyFirstAttemptOverTwoDelayBoundsIsSlow(t *testing.T) {
	for _, test := range []struct {
		delay     time.Duration
		voteRound uint64
		expected  bool
	}{{2 * delayBound, 1, false}, {2*delayBound + 1, 1, true}, {time.Second, 2, false}} {
		f := newFixture()
		f.runFor(test.delay)
		f.applyCertificate(protocol.TypeCommit, test.voteRound)
		require.Equal(t, test.expected, f.WasHeadSlow(), "%+v", test)
	}
}

// Both batches end long after their slots, so only the ticket hold delays the third.
func TestSlotOpensAfterTicketHold(t *testing.T) {
	for areTicketsKnown, expected := range map[bool]time.Duration{true: 250 * time.Millisecond, false: 350 * time.Millisecond} {
		f := newFixture()
		f.runFor(2 * time.Second)
		f.applyCertificate(protocol.TypeCommit, 1)
		f.StartBatch(true)
		f.runFor(100 * time.Millisecond)
		f.applyCertificate(protocol.TypeCommit, 2)
		f.StartBatch(areTicketsKnown)
		require.False(t, f.Slot.IsOpen)
		require.Equal(t, expected+delayBound, f.runFor(time.Second).complaint)
		require.Equal(t, expected, f.Slot.OpensAt-f.Slot.HeadAt)
	}
}
