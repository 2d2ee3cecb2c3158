// Package local holds what all parts of a member's engine share: its clocks, its certificates, its peers and its pending actions.
package local

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// Never is a monotonic time that no deadline reaches, and to which a timeout can be added.
const Never = time.Duration(math.MaxInt64 / 2)

// Member is the local member.
type Member struct {
	*safety.State
	Peers
	Now       Instant
	Random    *rand.Rand
	Latencies Latencies
	Activity  Activity
	// HasKeys is set while this node has the keys that the current member set lists for it.
	HasKeys bool
	// KeyedSets holds, for each unretired generation of keys that this node has, the latest trusted member set or a candidate that lists it.
	KeyedSets []*protocol.Verifier
	// HaltReason, once set, stops all signing.
	HaltReason Reason
	Actions    Actions
	// Loopback holds messages from this member to itself.
	Loopback []*wire.Message
	// Continuations holds what follows each outstanding job.
	Continuations map[verify.Job]func()
}

// ReasonSecondProcess halts a process whose key another process uses.
const ReasonSecondProcess Reason = "second_process"

// HasReached reports whether deadline has come, and otherwise schedules a step for it.
func (m *Member) HasReached(deadline time.Duration) bool {
	if m.Now.Monotonic >= deadline {
		return true
	}
	m.Actions.Deadline = min(m.Actions.Deadline, deadline)
	return false
}

// ScheduleAfter returns the deadline that is delay from now, and schedules a step for it.
func (m *Member) ScheduleAfter(delay time.Duration) time.Duration {
	m.HasReached(m.Now.Monotonic + delay)
	return m.Now.Monotonic + delay
}

// ConvertToMonotonic returns when the wall clock shows unixMillis, but at most two periods from now.
func (m *Member) ConvertToMonotonic(unixMillis int64) time.Duration {
	remaining, limit := time.UnixMilli(unixMillis).Sub(time.Unix(0, m.Now.UnixNanos)), m.ScalePeriod(2)
	return m.Now.Monotonic + max(-limit, min(remaining, limit))
}

// ScalePeriod returns factor periods.
func (m *Member) ScalePeriod(factor float64) time.Duration {
	return time.Duration(factor * float64(m.GetParameters().GetPeriod()))
}

// GetCoordinatorPeer returns the coordinator of the current round.
func (m *Member) GetCoordinatorPeer() *Peer { return m.GetPeer(m.GetCoordinator(m.Round)) }

// StartJob has the caller run job, and then calls continuation.
func (m *Member) StartJob(job verify.Job, continuation func()) {
	m.Actions.Jobs, m.Continuations[job] = append(m.Actions.Jobs, job), continuation
}

// RequestSignature has the caller log and sign a statement.
func (m *Member) RequestSignature(request signer.Request) {
	m.Actions.SignRequests = append(m.Actions.SignRequests, request)
}

// RequestUnlogged has the caller sign request with the keys of the current member set.
func (m *Member) RequestUnlogged(request signer.UnloggedRequest) {
	request.MemberSetHash = m.Verifier.MemberSetHash
	m.Actions.UnloggedRequests = append(m.Actions.UnloggedRequests, request)
}

// BuildMessage adds this member's progress to body.
func (m *Member) BuildMessage(body wire.Body) *wire.Message {
	return &wire.Message{Progress: m.GetProgress(), Body: body}
}

// SendStream sends body over the TLS links of recipients, which may include this member.
func (m *Member) SendStream(body wire.Body, recipients ...*Peer) {
	m.SendMessage(m.BuildMessage(body), wire.DeliveryStream, recipients, nil)
}

// SendMessage sends message to those recipients that satisfy isSelected, which may be nil.
func (m *Member) SendMessage(message *wire.Message, delivery wire.Delivery, recipients []*Peer, isSelected func(*Peer) bool) {
	var ids []protocol.MemberID
	for _, peer := range recipients {
		switch {
		case isSelected != nil && !isSelected(peer):
		case peer == m.Self:
			m.Loopback = append(m.Loopback, message)
		default:
			ids = append(slices.Grow(ids, len(recipients)-len(ids)), peer.ID)
		}
	}
	if len(ids) > 0 {
		m.Actions.Sends = append(m.Actions.Sends, Send{To: ids, Message: message, Delivery: delivery})
	}
}

// AppendBounded appends value to queue, and drops the oldest values beyond maxCount.
func AppendBounded[T any](queue []T, value T, maxCount int) []T {
	return append(queue[max(0, len(queue)+1-maxCount):], value)
}

// GetEarlyAnchorLifetime returns a third of the time bound. Voters need the rest for the proposal's delay.
func (m *Member) GetEarlyAnchorLifetime() time.Duration {
	return time.Duration(m.GetParameters().MaxTimeErrorMillis) * time.Millisecond / 3
}

// getMaxLifetimeExtension returns how much longer than GetEarlyAnchorLifetime an early anchor may last on a slow network.
func (m *Member) getMaxLifetimeExtension() time.Duration {
	return min(2*m.GetEarlyAnchorLifetime(), m.ScalePeriod(1.0/3))
}

// IsEarlyAnchorExpired reports whether an anchor for the current attempt that was taken in the previous round, at takenAt, is too old.
// One for a batch's first attempt supports a header that is dated at its slot's start, so its age counts from then.
func (m *Member) IsEarlyAnchorExpired(takenAt time.Duration) bool {
	if m.IsPipelined && m.GetAttempt() == 1 {
		takenAt = max(takenAt, m.ConvertToMonotonic(m.Verifier.ComputeNextSlotStart(m.Tip.Header)))
	}
	if m.IsPipelined {
		// The anchor accompanies a prepare or skip vote, and then waits for the last vote of a quorum.
		takenAt += min(m.getMaxLifetimeExtension(), max(0, m.GetPhaseTimeout(1)-m.GetEarlyAnchorLifetime()))
	}
	return takenAt < m.Now.Monotonic-m.GetEarlyAnchorLifetime()
}

// lateCommitRoundCount is the number of later rounds in which commit votes still count.
// The wait for a commit certificate has no backoff, so repeats follow each other until slow votes arrive.
const lateCommitRoundCount = 64

// IsVoteUseful reports whether a quorum for vote could move this member.
func (m *Member) IsVoteUseful(vote *protocol.Statement) bool {
	return m.IsNew(vote) && vote.Round <= m.Round+1 && (vote.Round >= m.Round || vote.Type == protocol.TypeCommit && vote.Round+lateCommitRoundCount >= m.Round)
}
