package explain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

type steps = map[explain.Step]int64

func buildTrace(waitMillis int64, rounds ...steps) *explain.Trace {
	trace := &explain.Trace{Batch: 1, WaitMillis: waitMillis}
	for index, round := range rounds {
		trace.Rounds = append(trace.Rounds, &explain.Round{Round: uint64(index + 1), StepMillis: round})
		_, trace.IsDelivered = round[explain.StepDelivery]
	}
	return trace
}

func TestFindLateStep(t *testing.T) {
	for expected, trace := range map[explain.LateStep]*explain.Trace{
		{Round: 1, Step: "proposal", DurationMillis: 237}: buildTrace(300,
			steps{"anchor": -200, "skip_vote": 37, "skip_certificate": 94}, steps{"anchor": 7, "proposal": 197, "commit_certificate": 290, "delivery": 300}),
		{Round: 1, Step: "prepare_certificate", DurationMillis: 400}: buildTrace(250, steps{"proposal": -190, "prepare_vote": -180, "skip_vote": 220}),
		{Round: 1, Step: "skip_certificate", DurationMillis: 5990}:   buildTrace(6000, steps{"anchor": -200, "skip_vote": 10}, steps{"anchor": -10}),
		{Round: 1, Step: "delivery", DurationMillis: 150}:            buildTrace(160, steps{"commit_vote": -190, "commit_certificate": 10, "delivery": 160}),
	} {
		require.Equal(t, &expected, trace.FindLateStep(protocol.GetDefaultParameters()))
	}
}

func newSubject(t testing.TB) *explain.Subject {
	subject, err := explain.NewSubject(testnet.New(4, 1, protocol.GetDefaultParameters()).Trust, nil, nil)
	require.NoError(t, err)
	return subject
}

func TestMinorityOfTracesChangesNoFinding(t *testing.T) {
	subject := newSubject(t)
	honest := buildTrace(3000, steps{"anchor": -200, "skip_vote": 10})
	honest.Missing = map[explain.Cause][]protocol.MemberID{explain.CauseUnresponsive: {2}}
	byzantine := buildTrace(1<<40, steps{"anchor": 1 << 30, "proposal": 1 << 35}, steps{"anchor": 0})
	byzantine.Rounds[0].Coordinator, byzantine.Rounds[0].LeaderlessReason = 77, "invalid_proposal"
	byzantine.Missing = map[explain.Cause][]protocol.MemberID{explain.CauseUnlinked: {1, 1, 99}, explain.CauseNoAnchor: {1}}

	expected, actual := subject.CombineTraces(honest), subject.CombineTraces(byzantine, honest, honest)
	require.Equal(t, expected.Rounds, actual.Rounds)
	require.Equal(t, expected.LateStep, actual.LateStep)
	require.Equal(t, []explain.MissingEntry{
		{Member: 1, Cause: explain.CauseNoAnchor, WitnessCount: 1}, {Member: 2, Cause: explain.CauseUnresponsive, WitnessCount: 2, IsConfirmed: true},
	}, actual.Missing)
}

func TestFirstBatchBlamesNoCoordinatorForTimeBeforeStart(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	first := network.BuildChain(1, func(header *protocol.Header) { header.TimeUnixMillis += 1e9 })[0]
	subject, err := explain.NewSubject(network.Trust, nil, first)
	require.NoError(t, err)
	actual := subject.CombineTraces(buildTrace(1e9, steps{"proposal": 1e9, "delivery": 1e9}))
	require.Zero(t, actual.MissedSlotCount)
	require.Contains(t, actual.ListLines()[0].Text, "waited for the members to start")
	require.NotContains(t, string(document.Encode(actual.ListLines())), "late step")
}

func FuzzParseTrace(f *testing.F) {
	subject := newSubject(f)
	f.Add(document.Encode(buildTrace(3000, steps{"anchor": -200, "skip_vote": 10})))
	f.Add([]byte(`{"batch":1,"rounds":[null]}`))
	f.Add([]byte(`{"batch":1,"rounds":[{"round":1,"leaderless_reason":"\u001b[2J"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if trace, err := explain.ParseTrace(data, 1); err == nil {
			for _, line := range subject.CombineTraces(trace).ListLines() {
				require.NotRegexp(t, `[[:cntrl:]]`, line.Text)
			}
		}
	})
}

func newCertifiedSubject(t *testing.T) *explain.Subject {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(2, nil)
	subject, err := explain.NewSubject(network.Trust, chain[0], chain[1])
	require.NoError(t, err)
	return subject
}

func buildDeliveredTrace(waitMillis, pausedMillis int64, missing ...protocol.MemberID) *explain.Trace {
	trace := buildTrace(waitMillis, steps{"commit_vote": -190, "commit_certificate": waitMillis, "delivery": waitMillis})
	trace.Rounds[0].Round, trace.PausedMillis = 2, pausedMillis
	trace.Missing = map[explain.Cause][]protocol.MemberID{explain.CauseUnlinked: missing}
	return trace
}

func TestMinorityOfAnswersBlamesNobody(t *testing.T) {
	accusing, paused, healthy := buildDeliveredTrace(3000, 0, 1, 2), buildDeliveredTrace(3000, 2900), buildDeliveredTrace(10, 0)
	for name, answers := range map[string][]*explain.Trace{
		"others have no trace": {accusing, nil, nil}, "others were paused": {accusing, accusing, paused, paused, healthy}, "one of two was paused": {paused, healthy},
	} {
		actual := newCertifiedSubject(t).CombineTraces(answers...)
		require.False(t, actual.IsLate, name)
		require.NotContains(t, string(document.Encode(actual)), `"confirmed":true`, name)
	}
}

func TestOwnPauseIsNamedAsCause(t *testing.T) {
	paused := buildDeliveredTrace(3000, 2900)
	paused.Rounds[0].LeaderlessReason = "timeout"
	text := string(document.Encode(newCertifiedSubject(t).CombineTraces(paused).ListLines()))
	require.Contains(t, text, "the nodes asked did not run, so")
	require.NotRegexp(t, "commit votes|reported leaderless", text)
}
