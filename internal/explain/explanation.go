package explain

import (
	"cmp"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Subject holds the verified facts about a batch.
type Subject struct {
	// Verifier is that of the batch's member set.
	Verifier *protocol.Verifier
	Parent   *protocol.Header
	// Certificate is nil while the batch is not certified.
	Certificate *protocol.LeaderCertificate
	// FirstRound follows the round that committed Parent.
	FirstRound uint64

	epochStart uint64
	order      protocol.CoordinatorOrder
}

// NewSubject describes the child of parent, which is nil for batch 1. trust must have authenticated parent, and certificate unless that is nil.
func NewSubject(trust *protocol.TrustStore, parent, certificate *protocol.LeaderCertificate) (*Subject, error) {
	subject, err := (*Subject)(nil).DeriveSubject(trust, parent)
	if err == nil {
		subject.Certificate = certificate
	}
	return subject, err
}

// DeriveSubject is [NewSubject] for an uncertified batch. Within an epoch it reuses the coordinator order of subject, which may be nil.
func (subject *Subject) DeriveSubject(trust *protocol.TrustStore, parent *protocol.LeaderCertificate) (*Subject, error) {
	if parent == nil {
		genesis := trust.GetGenesis()
		parent = &protocol.LeaderCertificate{Header: *protocol.NewVerifierWithScheme(genesis, &genesis.MemberSet, nil).BuildGenesisHeader()}
	}
	previous, err := trust.FindVerifier(parent.Header.MemberSetHash)
	if err != nil {
		return nil, err
	}
	next := &Subject{Verifier: previous, Parent: &parent.Header, FirstRound: parent.VoteRound + 1}
	if previous.IsHandover(next.Parent) {
		if next.Verifier, err = trust.FindVerifier(parent.Header.NextMemberSetHash); err != nil {
			return nil, err
		}
		next.FirstRound = parent.Header.Round + 1
	}
	child := next.Verifier.DeriveChild(next.Parent, previous)
	if next.epochStart = child.EpochStart; subject != nil && subject.epochStart == next.epochStart {
		next.order = subject.order
	} else {
		next.order = next.Verifier.ComputeCoordinatorOrder(child)
	}
	return next, nil
}

// GetCoordinator returns the coordinator of the batch in round.
func (subject *Subject) GetCoordinator(round uint64) protocol.MemberID {
	return subject.order.GetCoordinator(subject.Parent.Batch+1, round)
}

// Explanation combines a [Subject] with traces. The coordinators follow from certificates. A step or round
// counts if most traces have it, and each duration is a median, so a minority of the traces can invent nothing.
type Explanation struct {
	Batch         uint64 `json:"batch"`
	DueUnixMillis int64  `json:"due_unix_ms"`
	IsCertified   bool   `json:"certified"`
	// MissedSlotCount and LeaderlessRoundCount are proved by the certificate, and 0 without one. No slot before batch 1 is missed.
	MissedSlotCount      int64  `json:"missed_slot_count"`
	LeaderlessRoundCount uint64 `json:"leaderless_round_count"`
	// NodeCount nodes have answered, and TraceCount of their traces count. Unless those are most, WaitMillis and LateStep are unknown.
	NodeCount  int            `json:"node_count"`
	TraceCount int            `json:"trace_count"`
	WaitMillis *int64         `json:"wait_ms"`
	IsLate     bool           `json:"late"`
	LateStep   *LateStep      `json:"late_step"`
	Rounds     []*Round       `json:"rounds"`
	Missing    []MissingEntry `json:"missing"`
	// PausedNodeCount nodes report that their own process did not run, for a median of PausedMillis.
	PausedNodeCount int   `json:"paused_node_count"`
	PausedMillis    int64 `json:"paused_ms"`
	// Names holds the name of each member that the other fields mention.
	Names map[protocol.MemberID]string `json:"names"`

	subject            *Subject
	restsOnPausedNodes bool
}

// MissingEntry is a member that WitnessCount traces report as missing, most often for Cause.
type MissingEntry struct {
	Member       protocol.MemberID `json:"member"`
	Cause        Cause             `json:"cause"`
	WitnessCount int               `json:"witness_count"`
	// IsConfirmed is set if the witnesses are most of the nodes that have answered.
	IsConfirmed bool `json:"confirmed"`
}

func computeMedian(values []int64) int64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// findMode returns the lowest of the most frequent values, of which there is at least one.
func findMode[T cmp.Ordered](values []T) T {
	counts := make(map[T]int)
	for _, value := range values {
		counts[value]++
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b T) int { return counts[a] - counts[b] })
}

// CombineTraces takes the answer of each node, which is nil if that has no trace. A finding needs most of all answers.
// Paused nodes support none, unless too few others have a trace; the pause is then the cause.
func (subject *Subject) CombineTraces(answers ...*Trace) *Explanation {
	var pauses []int64
	majorityCount := len(answers)/2 + 1
	traces := slices.DeleteFunc(slices.Clone(answers), func(trace *Trace) bool { return trace == nil })
	for _, trace := range traces {
		if trace.PausedMillis > 0 {
			pauses = append(pauses, trace.PausedMillis)
		}
	}
	witnesses := slices.DeleteFunc(slices.Clone(traces), func(trace *Trace) bool { return trace.PausedMillis > 0 })
	restsOnPausedNodes := len(witnesses) < majorityCount
	if restsOnPausedNodes {
		witnesses = traces
	}
	// Nodes keep only the late traces of an old batch, so a few traces say nothing about the other nodes.
	if len(traces) < majorityCount {
		traces = nil
	}
	verifier, parameters := subject.Verifier, subject.Verifier.MemberSet.Parameters
	result := &Explanation{
		Batch: subject.Parent.Batch + 1, DueUnixMillis: verifier.ComputeNextSlotStart(subject.Parent), IsCertified: subject.Certificate != nil,
		NodeCount: len(answers), TraceCount: len(witnesses), Rounds: subject.combineRounds(traces, majorityCount), Missing: subject.combineMissing(witnesses, majorityCount),
		Names: make(map[protocol.MemberID]string), subject: subject, restsOnPausedNodes: restsOnPausedNodes,
	}
	if result.PausedNodeCount = len(pauses); len(pauses) > 0 {
		result.PausedMillis = computeMedian(pauses)
	}
	if result.IsCertified {
		header := &subject.Certificate.Header
		if result.Batch > 1 {
			result.MissedSlotCount = (verifier.ComputeSlotStart(header.TimeUnixMillis) - result.DueUnixMillis) / int64(parameters.PeriodMillis)
		}
		result.LeaderlessRoundCount = header.Round - header.ParentRound - 1
	}
	combined := Trace{Rounds: result.Rounds, IsDelivered: result.IsCertified}
	if len(traces) > 0 {
		var waits []int64
		for _, trace := range witnesses {
			waits = append(waits, trace.WaitMillis)
		}
		// Most nodes report at least this wait.
		combined.WaitMillis = slices.Sorted(slices.Values(waits))[len(waits)-majorityCount]
		result.WaitMillis, result.LateStep = &combined.WaitMillis, combined.FindLateStep(parameters)
	}
	result.IsLate = result.MissedSlotCount > 0 || combined.IsLate(parameters)
	for _, round := range result.Rounds {
		result.Names[round.Coordinator] = verifier.MemberSet.FindMember(round.Coordinator).Name
	}
	for _, entry := range result.Missing {
		result.Names[entry.Member] = verifier.MemberSet.FindMember(entry.Member).Name
	}
	return result
}

// listRoundNumbers returns the rounds that the certificate proves, or else those that majorityCount traces have.
func (subject *Subject) listRoundNumbers(reports map[uint64][]*Round, majorityCount int) (numbers []uint64) {
	certificate := subject.Certificate
	if certificate == nil {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(reports)), func(number uint64) bool { return len(reports[number]) < majorityCount })
	}
	for number := min(subject.FirstRound, certificate.Header.Round); number <= certificate.VoteRound; number++ {
		if len(numbers) == MaxRoundCount/2 {
			number = max(number, certificate.VoteRound+1-MaxRoundCount/2)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func (subject *Subject) combineRounds(traces []*Trace, majorityCount int) []*Round {
	reports := make(map[uint64][]*Round)
	for _, trace := range traces {
		for _, round := range trace.Rounds {
			reports[round.Round] = append(reports[round.Round], round)
		}
	}
	rounds := []*Round{}
	for _, number := range subject.listRoundNumbers(reports, majorityCount) {
		combined := &Round{Round: number, Coordinator: subject.GetCoordinator(number), StepMillis: make(map[Step]int64)}
		offsets, reasons := make(map[Step][]int64), []string(nil)
		for _, report := range reports[number] {
			for step, offset := range report.StepMillis {
				offsets[step] = append(offsets[step], offset)
			}
			if report.LeaderlessReason != "" {
				reasons = append(reasons, report.LeaderlessReason)
			}
		}
		for _, step := range orderedSteps {
			if 2*len(offsets[step]) > len(traces) {
				// A trace without the step counts as infinitely late, so this is the median of all traces.
				combined.StepMillis[step] = slices.Sorted(slices.Values(offsets[step]))[len(traces)/2]
			}
		}
		if len(reasons) >= majorityCount {
			combined.LeaderlessReason = findMode(reasons)
		}
		rounds = append(rounds, combined)
	}
	return rounds
}

func (subject *Subject) combineMissing(traces []*Trace, majorityCount int) []MissingEntry {
	causes := make(map[protocol.MemberID][]Cause)
	for _, trace := range traces {
		isCounted := make(map[protocol.MemberID]bool)
		for _, cause := range slices.Sorted(maps.Keys(causeDescriptions)) {
			for _, id := range trace.Missing[cause] {
				if !isCounted[id] {
					isCounted[id], causes[id] = true, append(causes[id], cause)
				}
			}
		}
	}
	entries := []MissingEntry{}
	for _, member := range subject.Verifier.MemberSet.Members {
		if reported := causes[member.ID]; len(reported) > 0 {
			entries = append(entries, MissingEntry{member.ID, findMode(reported), len(reported), len(reported) >= majorityCount})
		}
	}
	return entries
}
