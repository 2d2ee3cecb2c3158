package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// roundTimes holds when the messages of one round were first sent. A time of 0 means never.
type roundTimes struct {
	proposedAt, complainedAt time.Duration
	// votedAt holds the votes of the honest members, by type.
	votedAt [protocol.TypeAbstain + 1]map[protocol.MemberID]time.Duration
}

// findVoteTime returns when voteCount honest members had sent their votes of voteType, or 0.
func (times *roundTimes) findVoteTime(voteType protocol.StatementType, voteCount int) time.Duration {
	sorted := slices.Sorted(maps.Values(times.votedAt[voteType]))
	if len(sorted) < voteCount {
		return 0
	}
	return sorted[voteCount-1]
}

// phaseRecorder is indexed by round.
type phaseRecorder map[uint64]*roundTimes

func (recorder phaseRecorder) getRound(round uint64) *roundTimes {
	if recorder[round] == nil {
		recorder[round] = new(roundTimes)
	}
	return recorder[round]
}

func (recorder phaseRecorder) recordSend(sender *process, message *wire.Message) {
	now := sender.simulation.now
	switch body := message.Body.(type) {
	case *wire.Proposal:
		times := recorder.getRound(body.Statement.Round)
		times.proposedAt = cmp.Or(times.proposedAt, now)
	case *wire.ComplaintCertificate:
		if sender.isHonest() {
			times := recorder.getRound(body.Complaint.Round)
			times.complainedAt = cmp.Or(times.complainedAt, now)
		}
	case *wire.Vote:
		if sender.isHonest() {
			votedAt := &recorder.getRound(body.Statement.Round).votedAt[body.Statement.Type]
			if *votedAt == nil {
				*votedAt = make(map[protocol.MemberID]time.Duration)
			}
			(*votedAt)[sender.id] = cmp.Or((*votedAt)[sender.id], now)
		}
	}
}

type namedInstant struct {
	name    string
	instant time.Duration
}

// listInstants returns the steps that have occurred in round, in the order of the protocol.
func (meter *paceMeter) listInstants(round uint64) []namedInstant {
	times, quorumSize := meter.phases.getRound(round), meter.simulation.verifier.QuorumSize
	return slices.DeleteFunc([]namedInstant{
		{"proposal", times.proposedAt}, {"complaints", times.complainedAt},
		{"firstSkip", times.findVoteTime(protocol.TypeSkip, 1)}, {"skipQuorum", times.findVoteTime(protocol.TypeSkip, quorumSize)},
		{"prepareQuorum", times.findVoteTime(protocol.TypePrepare, quorumSize)},
		{"commitQuorum", times.findVoteTime(protocol.TypeCommit, quorumSize)},
	}, func(step namedInstant) bool { return step.instant == 0 })
}

// recordPhases adds the steps of a batch, relative to the start of the first slot after its parent's. A batch
// with one round is a sample of each step, and any other is described round by round.
func (meter *paceMeter) recordPhases(committed committedHeader) {
	s, report, header := meter.simulation, meter.report, committed.header
	start := meter.getSlotStart(meter.getSlot(s.oracle.chain[header.Batch-1].header) + 1)
	report.addLatency("lead", time.Duration(header.LeadMillis)*time.Millisecond)
	// The oracle numbers the rounds of all member sets together.
	voteRound := committed.voteRound - s.oracle.getRound(protocol.Statement{MemberSetHash: header.MemberSetHash})
	if voteRound == header.ParentRound+1 {
		for _, step := range meter.listInstants(header.Round) {
			report.addLatency(step.name, step.instant-start)
		}
		return
	}
	order, text := s.verifier.ComputeCoordinatorOrder(header), fmt.Sprintf("seed=%d batch=%d", s.scenario.Seed, header.Batch)
	for round := header.ParentRound + 1; round <= voteRound; round++ {
		text += fmt.Sprintf(" | isLiar=%t", s.members[order.GetCoordinator(header.Batch, round)].isLiar)
		for _, step := range meter.listInstants(round) {
			text += fmt.Sprintf(" %s=%d", step.name, (step.instant - start).Milliseconds())
		}
	}
	report.retries = append(report.retries, text)
}

func (report *paceReport) describePhases() string {
	const maxListedRetryCount = 12
	latencies := report.latencies
	summary := fmt.Sprintf("sent after the slot's start, p50/p99: proposal=%s prepareQuorum=%s commitQuorum=%s; lead=%s\n"+
		"retriedBatches=%d, in ms:",
		latencies["proposal"], latencies["prepareQuorum"], latencies["commitQuorum"], latencies["lead"], len(report.retries))
	return strings.Join(append([]string{summary}, report.retries[:min(len(report.retries), maxListedRetryCount)]...), "\n")
}
