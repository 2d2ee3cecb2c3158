package node

import (
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func TestSurveyReachesMembersWithLocalKeysAndWithoutHead(t *testing.T) {
	queryHandler := func(t *testing.T, handler transport.QueryHandler) (*wire.NodesResponse, error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go transport.ServeQueries(t.Context(), listener, 4, protocol.Hash{}, handler)
		return queryNodes(t.Context(), &reachTarget{member: 2, address: listener.Addr().String()}, protocol.Hash{})
	}
	for name, handler := range map[string]transport.QueryHandler{
		"this release": (&services{membership: &membershipService{identity: &identity{id: 2}}}).answerQuery,
		"earlier release": func(_ string, request []byte) []byte {
			if codec.Decode(request, new(wire.DirectoryRequest)) != nil {
				return nil
			}
			return codec.Encode(new(wire.Directory))
		},
	} {
		actual, err := queryHandler(t, handler)
		require.NoError(t, err, name)
		require.Equal(t, codec.Encode(&wire.NodesResponse{Member: 2, HasLinks: true, HasSigner: true}), codec.Encode(actual), name)
	}
	_, err := queryHandler(t, func(string, []byte) []byte { return nil })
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

func TestIdleLinkAcrossPartitionCountsTowardsNoQuorum(t *testing.T) {
	for _, answerCount := range []protocol.MemberID{3, 4} {
		synctest.Test(t, func(t *testing.T) {
			health, startedAt := newLinkedSurvey(7, protocol.GetDefaultParameters(), new(time.Duration)), time.Now()
			health.clock = core.NewClock(time.Now, func() time.Duration { return time.Since(startedAt) })
			for id := range health.peers {
				health.links.SetLinked(id, true)
			}
			manager := membership.New(membership.Config{Trust: health.trust, Self: membership.NoMember}, health.clock.ReadInstant(), nil)
			survey := &reachSurvey{
				trust: health.trust, links: health.links, health: health, shared: new(sharedState),
				membership: &membershipService{identity: new(identity), clock: health.clock, manager: manager},
			}
			time.AfterFunc(100*time.Millisecond, func() {
				for id := range answerCount {
					health.handleMessage(id+1, &wire.Message{Body: new(wire.HealthReport)})
				}
			})
			reach := survey.measureReach(t.Context(), remote.Status{Role: remote.RoleHolder}, nil)
			require.EqualValues(t, answerCount+1, reach.MemberCount)
			require.Equal(t, answerCount == 4, reach.HasQuorum)
		})
	}
}
