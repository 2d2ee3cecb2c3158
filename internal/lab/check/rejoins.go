package check

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// listVotingInstants returns, by member, when it sent each prepare or commit vote for the first time. Only that counts, because a
// restarted node repeats its logged votes before it may sign. For a member that records no statements, its status stands in.
func (c *meter) listVotingInstants() map[protocol.MemberID][]history.Instant {
	type voteKey struct {
		member    protocol.MemberID
		statement history.Statement
	}
	instants, isSent := make(map[protocol.MemberID][]history.Instant), make(map[voteKey]bool)
	for _, record := range c.Records {
		if sent := record.Sent; sent != nil && (sent.Statement.Type == protocol.TypePrepare || sent.Statement.Type == protocol.TypeCommit) {
			if key := (voteKey{sent.Member, sent.Statement}); !isSent[key] {
				isSent[key], instants[sent.Member] = true, append(instants[sent.Member], record.At)
			}
		} else if answer := record.Answer; answer != nil && answer.Kind == history.RequestStatus {
			if answer.State == string(document.StateVoting) && slices.Contains(c.run.Shipped, answer.Member) {
				instants[answer.Member] = append(instants[answer.Member], record.At)
			}
		}
	}
	return instants
}

// listRejoins returns the time from each start of a stopped member in window until it voted. If the member
// could then reach no quorum, the time begins once it can.
func (c *meter) listRejoins(window span, members []protocol.MemberID) (rejoins []catchUp) {
	votingInstants := c.listVotingInstants()
	for _, member := range members {
		starts := c.faults.listFaults(member, history.FaultDown)
		for _, outage := range c.faults.listOutages(member) {
			if !window.contains(outage.end) || !starts.overlaps(outage) {
				continue
			}
			votedAt, nextOutageAt := maxInstant, c.end
			if index, _ := slices.BinarySearch(votingInstants[member], outage.end); index < len(votingInstants[member]) {
				votedAt = votingInstants[member][index]
			}
			for _, later := range c.faults.listOutages(member) {
				if later.start > outage.start {
					nextOutageAt = min(nextOutageAt, later.start)
				}
			}
			rejoins = append(rejoins, catchUp{member, outage.end, min(votedAt, nextOutageAt).Sub(outage.end), votedAt > nextOutageAt})
		}
	}
	return rejoins
}

// Rejoins describes the times from a stopped member's start until it voted.
type Rejoins struct {
	Latency
	MaxMillis float64 `json:"max_ms"`
	// UnfinishedCount further starts led to no vote before the member's next outage or the end of the recording.
	UnfinishedCount int `json:"unfinished_count"`
}

func (c *meter) summarizeRejoins(window span, members []protocol.MemberID) (rejoins Rejoins) {
	var durations []time.Duration
	for _, rejoin := range c.listRejoins(window, members) {
		if rejoin.isInterrupted {
			rejoins.UnfinishedCount++
		} else {
			durations = append(durations, rejoin.duration)
		}
	}
	rejoins.Latency, rejoins.MaxMillis = summarizeLatencies(durations), measure.ComputePercentileMillis(durations, 100)
	return rejoins
}

func (rejoins *Rejoins) formatLines() []string {
	if rejoins.SampleCount+rejoins.UnfinishedCount == 0 {
		return nil
	}
	return []string{formatLine("time to vote", "p50 %.1f ms, max %.1f ms after %d starts of a member; %d more led to no vote",
		rejoins.P50Millis, rejoins.MaxMillis, rejoins.SampleCount, rejoins.UnfinishedCount)}
}
