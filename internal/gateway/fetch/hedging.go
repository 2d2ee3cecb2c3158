package fetch

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// latencyHalfLife lets a peer that was slow or failed be tried again.
const latencyHalfLife = 30 * time.Second

// latencyTable holds the duration of each peer's last answer. It is safe for concurrent use.
type latencyTable struct {
	mutex   sync.Mutex
	samples map[protocol.MemberID]latencySample
}

type latencySample struct {
	latency    time.Duration
	measuredAt time.Time
}

func (table *latencyTable) recordLatency(member protocol.MemberID, latency time.Duration) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.samples[member] = latencySample{latency, time.Now()}
}

// sortMembers returns the members of set: first self, then those without a sample in random order, and then the fastest.
func (table *latencyTable) sortMembers(set *protocol.MemberSet, self protocol.MemberID) (members []protocol.MemberID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now, scores, indexes := time.Now(), make([]float64, len(set.Members)), rand.Perm(len(set.Members))
	for index := range set.Members {
		if member := set.Members[index].ID; member == self {
			scores[index] = -1
		} else if sample, exists := table.samples[member]; exists {
			scores[index] = sample.latency.Seconds() * math.Exp2(-now.Sub(sample.measuredAt).Seconds()/latencyHalfLife.Seconds())
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	for _, index := range indexes {
		members = append(members, set.Members[index].ID)
	}
	return members
}

// query asks the members of set for answerCount valid answers.
type query[Answer any] struct {
	set *protocol.MemberSet
	// formerMembers are asked after all members of set.
	formerMembers []protocol.MemberID
	body          []byte
	route         peer.Route
	batch         uint64
	answerCount   int
	maxAnswerSize int
	// maxRequestCount, unless it is 0, limits the members that are asked.
	maxRequestCount int
	// verifyAnswer may run concurrently.
	verifyAnswer func(sender protocol.MemberID, encoded []byte) (Answer, error)
	// After each hedgeDelay, twice the missing number of further members are asked.
	hedgeDelay, timeout time.Duration
	// medianLatency, unless it is nil, receives the time until half of the answers had arrived.
	medianLatency *atomic.Int64
}

// listMembers returns the members to ask, in order.
func (query query[Answer]) listMembers(fetcher *Fetcher) []protocol.MemberID {
	members := append(fetcher.latencies.sortMembers(query.set, fetcher.Member), query.formerMembers...)
	if index := slices.Index(members, fetcher.Member); index > 0 {
		members[0], members[index] = members[index], members[0] // All other members may refuse a former member's superseded gateway.
	}
	return members
}

// collectAnswers replaces each failed request at once. Its error is that of summarizeFailures.
func (query query[Answer]) collectAnswers(ctx context.Context, fetcher *Fetcher) (answers []Answer, err error) {
	type reply struct {
		member protocol.MemberID
		answer Answer
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	unasked := query.listMembers(fetcher)
	requestCount := min(len(unasked), cmp.Or(query.maxRequestCount, len(unasked)))
	unasked, replies := unasked[:requestCount], make(chan reply, requestCount)
	askMembers := func(count int) {
		for ; count > 0 && len(unasked) > 0; count, unasked = count-1, unasked[1:] {
			member := unasked[0]
			fetcher.Goroutines.Go(func() {
				answer, err := query.askMember(ctx, fetcher, member)
				replies <- reply{member, answer, err}
			})
		}
	}
	hedges := time.NewTicker(query.hedgeDelay)
	defer hedges.Stop()
	var failures []memberFailure
	for askMembers(query.answerCount); len(answers) < query.answerCount; {
		select {
		case <-hedges.C:
			askMembers(2 * (query.answerCount - len(answers)))
		case reply := <-replies:
			if reply.err == nil {
				if answers = append(answers, reply.answer); query.medianLatency != nil && len(answers) == (query.answerCount+1)/2 {
					query.medianLatency.Store(int64(time.Since(startTime)))
				}
			} else if failures = append(failures, memberFailure{reply.member, reply.err}); requestCount-len(failures) < query.answerCount {
				return nil, query.summarizeFailures(fetcher, failures)
			} else {
				askMembers(1)
			}
		}
	}
	return answers, nil
}

// collectAnswer is collectAnswers for an answerCount of 1.
func (query query[Answer]) collectAnswer(ctx context.Context, fetcher *Fetcher) (answer Answer, err error) {
	answers, err := query.collectAnswers(ctx, fetcher)
	if err != nil {
		return answer, err
	}
	return answers[0], nil
}

func (query query[Answer]) askMember(ctx context.Context, fetcher *Fetcher, member protocol.MemberID) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, query.timeout)
	defer cancel()
	// Until it has given a valid answer, the member counts as timed out, so concurrent queries prefer others.
	fetcher.latencies.recordLatency(member, query.timeout)
	startTime := time.Now()
	encoded, err := fetcher.Peers.CallMember(ctx, member, query.route, query.batch, query.body, query.maxAnswerSize)
	if err != nil {
		return answer, err
	}
	latency := time.Since(startTime)
	if answer, err = query.verifyAnswer(member, encoded); err == nil {
		fetcher.latencies.recordLatency(member, latency)
	}
	return answer, err
}
