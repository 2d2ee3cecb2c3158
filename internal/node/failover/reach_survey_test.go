package failover

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func TestSurveyReachesNodeButNoEmptyProxy(t *testing.T) {
	queryHandler := func(t *testing.T, handler transport.QueryHandler) (*wire.NodesResponse, error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go transport.ServeQueries(t.Context(), listener, 4, protocol.Hash{}, handler)
		return queryNodes(t.Context(), &reachTarget{member: 2, address: listener.Addr().String()}, protocol.Hash{})
	}
	expected := codec.Encode(&wire.NodesResponse{Member: 2, HasLinks: true, HasSigner: true})
	actual, err := queryHandler(t, func(string, []byte) []byte { return expected })
	require.NoError(t, err)
	require.Equal(t, expected, codec.Encode(actual))
	_, err = queryHandler(t, func(string, []byte) []byte { return nil })
	require.Error(t, err, "a proxy without a node")
}

func TestFirstSurveyQueriesAtRateOfStall(t *testing.T) {
	survey := new(reachSurvey)
	require.Equal(t, stalledQueryInterval, survey.getQueryInterval(0))
	survey.hasSurveyed = true
	require.Equal(t, idleQueryInterval, survey.getQueryInterval(0))
	require.Equal(t, stalledQueryInterval, survey.getQueryInterval(minReachStallDuration))
}

func TestLargestNodeAddressPageFitsInPage(t *testing.T) {
	addresses := slices.Repeat([]wire.NodeAddress{wire.NodeAddress(strings.Repeat("a", protocol.MaxAddressLength))}, wire.MaxNodeCount)
	page := slices.Repeat(nodeAddressPage{{Addresses: addresses}}, maxPageAnswerCount)
	require.LessOrEqual(t, len(codec.Encode(&page)), remote.MaxPageSize)
}

func FuzzNodeAddressPage(f *testing.F) {
	f.Add(codec.Encode(&nodeAddressPage{{Member: 1, Addresses: []wire.NodeAddress{"127.0.0.1:7000", "127.0.0.1:7001"}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if page := new(nodeAddressPage); codec.Decode(encoded, page) == nil {
			require.Equal(t, encoded, codec.Encode(page))
		}
	})
}

type emptyDirectory struct{ addressDirectory }

func (emptyDirectory) GetAddress(protocol.MemberID) string { return "" }

func TestIdleLinkAcrossPartitionCountsTowardsNoQuorum(t *testing.T) {
	for _, answerCount := range []protocol.MemberID{3, 4} {
		synctest.Test(t, func(t *testing.T) {
			trust, links, startedAt := testnet.New(7, 1, protocol.GetDefaultParameters()).Trust, core.NewLinks(), time.Now()
			links.Network, links.Admission = new(core.SwitchedNetwork), admission.NewController(core.GetPeriod(trust), 7)
			clock := core.NewClock(time.Now, func() time.Duration { return time.Since(startedAt) })
			peers := health.NewSurvey(&health.Board{Clock: clock}, trust, links, nil, nil)
			for id := range protocol.MemberID(6) {
				links.SetLinked(id+1, true)
				peers.HandleLinkState(id+1, true)
			}
			survey := &reachSurvey{trust: trust, links: links, health: peers, shared: new(sharedState), membership: emptyDirectory{}}
			time.AfterFunc(100*time.Millisecond, func() {
				for id := range answerCount {
					peers.HandleMessage(id+1, &wire.Message{Body: new(wire.HealthReport)})
				}
			})
			reach := survey.measureReach(t.Context(), remote.Status{Role: remote.RoleHolder}, nil)
			require.EqualValues(t, answerCount+1, reach.MemberCount)
			require.Equal(t, answerCount == 4, reach.HasQuorum)
		})
	}
}

func TestQuickSurveyIsDueOnceInStallAndAtBoundedRate(t *testing.T) {
	survey := &reachSurvey{trust: testnet.New(4, 1, protocol.GetDefaultParameters()).Trust}
	for _, step := range []struct {
		progressMillis, nowMillis int64
		expected                  bool
	}{{0, 999, false}, {0, 1000, true}, {0, 1050, false}, {2000, 3000, false}, {10_000, 11_000, true}, {10_000, 60_000, false}} {
		survey.progressAt = time.UnixMilli(step.progressMillis)
		require.Equal(t, step.expected, survey.takeQuickSurvey(time.UnixMilli(step.nowMillis)), "%+v", step)
	}
}

func TestAddressesAreAnnouncedOnChangeAndToNewLinks(t *testing.T) {
	type ids = []protocol.MemberID
	relay, now := new(addressRelay), time.Unix(1000, 0)
	first, second := []wire.NodeAddress{"a:1", "b:1"}, []wire.NodeAddress{"a:1", "c:1"}
	require.Equal(t, ids{1, 2}, relay.takeRecipients(now, first, ids{1, 2}))
	require.Empty(t, relay.takeRecipients(now, first, ids{1}))
	require.Equal(t, ids{2}, relay.takeRecipients(now, first, ids{1, 2}), "member 2 has linked again")
	require.Equal(t, ids{1, 2}, relay.takeRecipients(now, second, ids{1, 2}))
	require.Equal(t, ids{1, 2}, relay.takeRecipients(now.Add(idleReachInterval), second, ids{1, 2}))
}

func TestAnnouncementsArePublishedOnChangeAndToNewSessions(t *testing.T) {
	relay, session, addresses := new(addressRelay), new(remote.Session), []wire.NodeAddress{"a:1", "b:1"}
	relay.recordAnnouncement(2, addresses)
	require.Equal(t, nodeAddressPage{{Member: 2, Addresses: addresses}}, relay.takeUnpublished(session))
	relay.recordAnnouncement(2, addresses)
	require.Empty(t, relay.takeUnpublished(session))
	relay.recordAnnouncement(1, addresses)
	expected := nodeAddressPage{{Member: 1, Addresses: addresses}, {Member: 2, Addresses: addresses}}
	require.Equal(t, expected, relay.takeUnpublished(session))
	require.Equal(t, expected, relay.takeUnpublished(new(remote.Session)))
}

func TestQuickQueriesEndOneTimeoutAfterLatestAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 600 * time.Millisecond
		delays, startedAt := []time.Duration{500 * time.Millisecond, time.Second, 1500 * time.Millisecond, time.Hour}, time.Now()
		answers := make([]bool, len(delays))
		runQuickQueries(t.Context(), len(delays), timeout, func(ctx context.Context, index int) bool {
			answers[index] = channels.WaitForDelay(ctx, time.Until(startedAt.Add(delays[index])))
			return answers[index]
		})
		require.Equal(t, []bool{true, true, true, false}, answers)
		require.Equal(t, delays[2]+timeout, time.Since(startedAt))
	})
}

func TestOnlyStandbyNearQuorumRetriesQuickSurvey(t *testing.T) {
	for memberCount, expected := range map[int]bool{179: false, 180: true, 199: true, 200: false} {
		require.Equal(t, expected, needsQuickRetry(remote.RoleStandby, memberCount, 200, 1), "memberCount=%d", memberCount)
	}
	require.False(t, needsQuickRetry(remote.RoleHolder, 199, 200, 1))
	require.False(t, needsQuickRetry(remote.RoleStandby, 199, 200, maxQuickAttemptCount))
}
