package trace

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestTimeBeforeStartCountsAsPauseOfEveryBatchDueInIt(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(3, nil)
	now := protocol.Instant{Monotonic: time.Second, UnixNanos: (chain[1].Header.TimeUnixMillis + 25_000) * 1e6}
	var pauses []int64
	tracer := NewTracer(Config{
		Logger: slog.New(slog.DiscardHandler), Trust: network.Trust, DataDirectory: t.TempDir(), Head: chain[0], ReadClock: func() protocol.Instant { return now },
		IsLinked: func(protocol.MemberID) bool { return true }, IsVoteMissing: func(protocol.MemberID) bool { return false },
		HandleTrace: func(trace *explain.Trace) { pauses = append(pauses, trace.PausedMillis) },
	})
	for _, certificate := range chain[1:] {
		tracer.queueEvent(now, event{round: certificate.VoteRound, step: explain.StepPrepareVote})
		tracer.queueEvent(now, event{round: certificate.VoteRound, step: explain.StepDelivery, certificate: certificate})
	}
	tracer.updateTraces(false)
	require.Len(t, pauses, 2)
	require.InDeltaSlice(t, []int64{25_000, 24_500}, pauses, 250)
}

func TestRepeatOfParentIsNotProposalOfChild(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(3, nil)
	parent, child := chain[1], chain[2]
	var proposalMillis []int64
	var now protocol.Instant
	tracer := NewTracer(Config{
		Logger: slog.New(slog.DiscardHandler), Trust: network.Trust, DataDirectory: t.TempDir(), Head: chain[0],
		ReadClock: func() protocol.Instant { return now },
		IsLinked:  func(protocol.MemberID) bool { return true }, IsVoteMissing: func(protocol.MemberID) bool { return false },
		HandleTrace: func(trace *explain.Trace) {
			proposalMillis = append(proposalMillis, trace.Rounds[len(trace.Rounds)-1].StepMillis[explain.StepProposal])
		},
	})
	// Each offset counts from the start of the child's slot.
	setTime := func(offsetMillis int64) {
		now = protocol.Instant{Monotonic: time.Second, UnixNanos: (network.Verifier.ComputeNextSlotStart(&parent.Header) + offsetMillis) * 1e6}
	}
	receiveProposal := func(offsetMillis int64, round uint64, header *protocol.Header) {
		setTime(offsetMillis)
		statement := protocol.Statement{Type: protocol.TypeProposal, Round: round, HeaderHash: header.ComputeHash()}
		tracer.FollowActions(now, &consensus.Actions{Statements: []*protocol.SignedStatement{{Statement: statement}}}, nil)
	}
	deliver := func(offsetMillis int64, certificate *protocol.LeaderCertificate) {
		setTime(offsetMillis)
		tracer.queueEvent(now, event{round: certificate.VoteRound, step: explain.StepPrepareVote})
		tracer.FollowActions(now, new(consensus.Actions), []consensus.Commit{{Certificate: certificate}})
		tracer.updateTraces(false)
	}
	receiveProposal(-640, parent.VoteRound, &parent.Header)
	receiveProposal(-530, child.VoteRound, &parent.Header)
	deliver(-450, parent)
	receiveProposal(-140, child.VoteRound, &child.Header)
	receiveProposal(-100, child.VoteRound, &child.Header)
	deliver(50, child)
	require.Equal(t, []int64{-140, -140}, proposalMillis)
	require.Empty(t, tracer.proposalHashes)
}
