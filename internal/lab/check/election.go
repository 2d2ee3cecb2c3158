package check

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

const (
	// judgedTicketRank is below the expected rank up to which a member announces its ticket.
	judgedTicketRank = 6
	// falseAlarmProbability bounds the chance that a statistical check fails on a correct run.
	falseAlarmProbability = 1e-5
)

// isPlausible reports whether up to count successes in trialCount trials with the mean probability are
// within chance, by the Chernoff-Hoeffding bound.
func isPlausible(count, trialCount int, probability float64) bool {
	share := computeShare(count, trialCount)
	if share <= probability {
		return true
	}
	divergence := share * math.Log(share/probability)
	if share < 1 {
		divergence += (1 - share) * math.Log((1-share)/(1-probability))
	}
	return math.Exp(-float64(trialCount)*divergence) >= falseAlarmProbability
}

// electionChecker judges the choice of leaders.
type electionChecker struct{ *gatewayPresence }

// listTimelySpans returns when member reported that it votes, and no fault could have made its ticket late.
func (c *electionChecker) listTimelySpans(member protocol.MemberID) spans {
	var voting spans
	for _, status := range c.statuses[member] {
		if status.state == document.StateVoting {
			voting = append(voting, status.span)
		}
	}
	faults := uniteSpans(c.listIncapacities(member), c.listClockErrors(member, c.period/5), c.listAbsences(member), c.faults.partitioned, c.viable.invertSpans())
	faults = uniteSpans(faults, c.faults.listFaults(member, history.FaultBrokenRoute))
	for index := range faults {
		faults[index].end = faults[index].end.Add(settleDuration)
	}
	return voting.mergeSpans().subtractSpans(uniteSpans(faults, c.faults.stalls[member]))
}

// listTimelyTickets returns, by batch, the tickets that member had the time and the duty to announce, and counts those that only its gateway excuses.
// It returns none if the member's keys do not derive from the run's seed.
func (c *electionChecker) listTimelyTickets(member protocol.MemberID) (tickets map[uint64]protocol.Ticket, excusedCount int) {
	tickets, timely := make(map[uint64]protocol.Ticket), c.listTimelySpans(member)
	keysBySequence := make(map[uint32]*signer.OnlineKeys)
	// A member learns that a batch is next but one from the certificate two batches before it.
	for _, earlier := range c.deliveries[member] {
		header := c.byBatch[earlier.Batch+2]
		if header == nil || c.byBatch[earlier.Batch+1] == nil || !timely.covers(span{earlier.firstSeen, header.firstSeen}) || !c.isEligible(member, header) {
			continue
		}
		verifier := c.getVerifier(header)
		record := verifier.MemberSet.FindMember(member)
		if keysBySequence[record.KeySequence] == nil {
			keysBySequence[record.KeySequence] = signer.NewOnlineKeys(runkeys.DeriveOnlineSeeds(c.run.Seed, member, record.KeySequence))
		}
		proof := keysBySequence[record.KeySequence].ProveTicket(verifier.BuildTicketInput(header.Seed, header.Batch))
		ticket, _ := verifier.Scheme.ReadTicket(proof)
		expectedRank := float64(binary.BigEndian.Uint64(ticket[:])) / math.MaxUint64 * float64(verifier.GetMemberCount())
		if expectedRank > judgedTicketRank || earlier.receivedAt.Sub(earlier.firstSeen) > verifier.MemberSet.Parameters.GetPeriod()/2 {
			continue
		}
		if _, err := verifier.VerifyTicket(header.Seed, header.Batch, protocol.TicketClaim{Member: member, Proof: proof}); err != nil {
			return nil, 0
		}
		if c.mayStandOut(member, header) {
			excusedCount++
		} else {
			tickets[header.Batch] = ticket
		}
	}
	return tickets, excusedCount
}

func (c *electionChecker) checkTickets(result *Result) {
	if roundTrip := time.Duration(c.run.RoundTrip); roundTrip > config.ComputeMaxRoundTrip(c.parameters) {
		result.Status, result.Note = StatusNotApplicable, fmt.Sprintf("the round trip of %s is too long for the period", roundTrip)
		return
	}
	members := c.listObservedMembers()
	tickets := make([]map[uint64]protocol.Ticket, len(members))
	var excusedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, member := range members {
		group.Go(func() error {
			timely, count := c.listTimelyTickets(member)
			tickets[index] = timely
			excusedCount.Add(int64(count))
			return nil
		})
	}
	_ = group.Wait() // No task fails.
	for _, header := range c.batches {
		winning, _ := c.getVerifier(header).Scheme.ReadTicket(header.TicketProof)
		isJudged, lower := false, []protocol.MemberID(nil)
		for index, member := range members {
			if ticket, isTimely := tickets[index][header.Batch]; isTimely {
				if isJudged = true; ticket.IsLower(&winning) {
					lower = append(lower, member)
				}
			}
		}
		if isJudged {
			result.judgeCase(lower == nil, "batch=%d at %s has leader=%d from coordinator=%d, and the members %v had lower tickets",
				header.Batch, c.formatInstant(header.firstSeen), header.Leader, header.Coordinator, lower)
		}
	}
	var notes []string
	if count := excusedCount.Load(); count > 0 {
		notes = append(notes, fmt.Sprintf("%d tickets were not judged, because their gateways may have been silent", count))
	}
	// A ticket whose packets are lost is not timely, and the history does not say which were.
	if result.ViolationCount > 0 && isPlausible(result.ViolationCount, result.CaseCount, c.run.LossShare) {
		notes = append(notes, fmt.Sprintf("%d batches passed over a lower ticket, which a packet loss of %g explains", result.ViolationCount, c.run.LossShare))
		result.ViolationCount = 0
	}
	result.Note = strings.Join(notes, "; ")
}

// checkLeaderBias expects each batch to go to a liar with the liars' share of the eligible members that could announce a ticket.
func (c *electionChecker) checkLeaderBias(result *Result) {
	absences := make(map[protocol.MemberID]spans)
	for member := range c.observed {
		absences[member] = uniteSpans(c.listIncapacities(member), c.listExclusions(member), c.faults.outnumbered[member])
	}
	var batchCount, ledCount int
	var expectedCount float64
	for _, header := range c.batches {
		parent := c.byBatch[header.Batch-1]
		if parent == nil {
			continue
		}
		var liarCount, honestCount int
		for _, member := range c.listGenesisMembers() {
			if absent, isObserved := absences[member]; !c.isEligible(member, header) {
				continue
			} else if c.isLiar[member] {
				liarCount++
			} else if isObserved && !absent.overlaps(span{parent.firstSeen, header.firstSeen}) {
				honestCount++
			}
		}
		if liarCount > 0 {
			if batchCount, expectedCount = batchCount+1, expectedCount+computeShare(liarCount, liarCount+honestCount); c.isLiar[header.Leader] {
				ledCount++
			}
		}
	}
	if batchCount > 0 {
		result.Note = fmt.Sprintf("liars led %d of %d batches, and chance gives them %.1f", ledCount, batchCount, expectedCount)
		result.judgeCase(isPlausible(ledCount, batchCount, expectedCount/float64(batchCount)), "%s", result.Note)
		result.CaseCount = batchCount
	}
}
