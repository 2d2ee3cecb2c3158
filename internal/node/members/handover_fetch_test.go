package members

import (
	"net"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// buildHandovers rotates member 0 in each of count handovers, and member 1 too in the one with the number variedNumber.
func buildHandovers(count, variedNumber int) *testnet.Network {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 8
	network := testnet.New(4, 1, parameters)
	for number := 1; number <= count; number++ {
		edit := testnet.Edit{Rotating: []protocol.MemberID{0}}
		if number == variedNumber {
			edit.Rotating = append(edit.Rotating, 1)
		}
		_, network = network.HandOver(edit, nil)
	}
	return network
}

func serveSource(t *testing.T, trust *protocol.TrustStore, answerQuery func(request codec.Value) []byte) *handoverSource {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		transport.ServeQueries(t.Context(), listener, 8, trust.GetLatestVerifier().NetworkID, func(_ string, encoded []byte) []byte {
			decoded, _ := wire.DecodeQuery(encoded)
			return answerQuery(decoded)
		})
	})
	return &handoverSource{address: listener.Addr().String()}
}

// serveCertificates returns a source that declines every query for a page.
func serveCertificates(t *testing.T, trust *protocol.TrustStore) []*handoverSource {
	return []*handoverSource{serveSource(t, trust, func(decoded codec.Value) []byte {
		if request, isHandoverRequest := decoded.(*wire.HandoverRequest); isHandoverRequest {
			return codec.Encode(membership.BuildHandoverResponse(trust, request.MaxNumber))
		}
		return nil
	})}
}

// The slow source answers only once the other has been asked for its last page. If the other waited for it, its query would time out.
func TestSlowSourceDelaysNoOther(t *testing.T) {
	const count = 3
	trust, isLastPageAsked := buildHandovers(count, 0).Trust, make(chan struct{})
	quick := serveSource(t, trust, func(decoded codec.Value) []byte {
		number := decoded.(*wire.DirectoryRequest).SetNumber + 1
		if number == count {
			close(isLastPageAsked)
		}
		return codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*trust.GetHandover(number)}, HasMore: number < count})
	})
	slow := serveSource(t, trust, func(codec.Value) []byte {
		<-isLastPageAsked
		return codec.Encode(new(wire.Directory))
	})
	require.NoError(t, fetchPages(t.Context(), buildHandovers(0, 0).Trust, []*handoverSource{quick, slow}))
	require.NotNil(t, slow.page)
}

func TestComparisonWithDecliningSourceFindsEachDifference(t *testing.T) {
	const heldCount = 5
	held := buildHandovers(heldCount, 0).Trust
	compareWith := func(count, variedNumber int) error {
		return fetchAndCompare(t.Context(), held, serveCertificates(t, buildHandovers(count, variedNumber).Trust))
	}
	for number := 1; number <= heldCount; number++ {
		require.NoError(t, compareWith(number, 0), "the source has %d of the same handovers", number)
		require.ErrorIs(t, compareWith(number, number), protocol.ErrConflictingHandover, "its last handover %d differs", number)
		require.ErrorIs(t, compareWith(heldCount+2, number), protocol.ErrConflictingHandover, "its handovers differ from %d", number)
	}
	ahead := serveCertificates(t, buildHandovers(heldCount+2, 0).Trust)
	require.NoError(t, fetchAndCompare(t.Context(), held, ahead))
	require.Len(t, listMissingHandoverHolders(held, ahead), 1)
}

func TestRefusedCertificateNeitherConflictsNorIsAwaited(t *testing.T) {
	for heldCount := range 2 {
		held, sources := buildHandovers(heldCount, 0).Trust, serveCertificates(t, buildHandovers(1, 1).Trust)
		held.Hooks.CheckHandovers = func(handovers []*protocol.Handover) error {
			require.EqualValues(t, 1, handovers[0].Update.Number)
			return protocol.ErrUnknownMemberSet
		}
		require.NoError(t, fetchAndCompare(t.Context(), held, sources))
		require.Empty(t, listMissingHandoverHolders(held, sources))
	}
}

// The named set is this node's candidate, or in the page of a member that lacks the handover too.
func TestWithheldHandoverIsCompletedFromNamedSet(t *testing.T) {
	for _, isOwnCandidate := range []bool{true, false} {
		network, authentic := buildHandovers(0, 0), buildHandovers(1, 0).Trust
		manager := membership.New(membership.Config{Trust: network.Trust, SaveState: func([]byte) error { return nil }}, protocol.Instant{}, nil)
		certificate := authentic.GetHandover(1).Certificate
		sources := []*handoverSource{{certifiedNumber: 1, certificate: &certificate}}
		addNamedSet := func(rotating protocol.MemberID) {
			requests := wire.SetRequests{Rotations: []protocol.Rotation{*network.BuildSuccession(testnet.Edit{Rotating: []protocol.MemberID{rotating}}).Rotations[0]}}
			if named := (&wire.NamedSet{Certificate: certificate, Requests: requests}); isOwnCandidate {
				manager.AdoptNamedSet(named)
				manager.AdvanceState()
			} else {
				sources = append(sources, &handoverSource{page: &wire.Directory{Named: named}})
			}
			addHandoverToNamedSet(network.Trust, sources, manager)
		}
		addNamedSet(1)
		require.Nil(t, network.Trust.GetHandover(1), "the certificate names another set")
		addNamedSet(0)
		require.Equal(t, authentic.GetHandover(1), network.Trust.GetHandover(1), "isOwnCandidate=%t", isOwnCandidate)
	}
}

func TestOffersAreBoundedByHost(t *testing.T) {
	offers := newOfferedSources(buildHandovers(1, 0).Trust)
	sendOffer := func(host string, setNumber uint32, port uint16) {
		require.Nil(t, offers.recordOffer(host, codec.Encode(&wire.HandoverRequest{SenderSetNumber: setNumber, SenderPort: port})))
	}
	sendOffer("a", 2, 1)
	sendOffer("a", 2, 2)
	sendOffer("b", 1, 1)
	require.Equal(t, []*handoverSource{{address: "a:2", setNumber: 1}}, offers.listSources())
	for index := range 2 * maxOfferedSourceCount {
		sendOffer(strconv.Itoa(index), 2, 1)
	}
	require.Len(t, offers.listSources(), maxOfferedSourceCount)
}

func TestMinorityExtendsFetchOnlyWithFullPage(t *testing.T) {
	require.True(t, isFetchProgressing(wire.MaxDirectoryHandoverCount, 1, 16))
	require.False(t, isFetchProgressing(wire.MaxDirectoryHandoverCount-1, 8, 16))
	require.True(t, isFetchProgressing(1, 9, 16))
	require.False(t, isFetchProgressing(0, 16, 16))
}
