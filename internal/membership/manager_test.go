package membership

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

type idList = []protocol.MemberID

// testManager runs member self of a network with real keys.
type testManager struct {
	*Manager
	network *testnet.Network
	state   []byte
	saveErr error
}

func newTestManager(self protocol.MemberID) *testManager { return newTestManagerWithEpoch(self, 8) }

func newTestManagerWithEpoch(self protocol.MemberID, epochLength uint32) *testManager {
	m := &testManager{network: testnet.New(7, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: epochLength, SealLag: 2})}
	config := Config{
		Trust: m.network.Trust, Self: self, Random: rand.New(rand.NewPCG(1, 1)), AdvertisedAddress: "127.0.0.1:1",
		SignAddress: func(protocol.PublicKey, uint64) (protocol.AddressRecord, bool) {
			return protocol.AddressRecord{}, false
		},
		SignReadiness: func(_ protocol.PublicKey, statement protocol.Readiness) (protocol.Signature, bool) {
			return m.network.Keys[self].SignReadiness(m.network.Verifier.NetworkID, statement), true
		},
		SaveState: func(state []byte) error {
			m.state = state
			return m.saveErr
		},
	}
	for _, keys := range m.network.Keys {
		config.GenesisAddresses = append(config.GenesisAddresses, keys.SignAddress(config.AdvertisedAddress, 0))
	}
	m.Manager = New(config, consensus.Instant{UnixNanos: (testnet.StartTimeUnixMillis + 250) * int64(time.Millisecond)}, nil)
	return m
}

func (m *testManager) advanceClock(head *protocol.LeaderCertificate) {
	m.SetHead(consensus.Instant{Monotonic: m.now.Monotonic + m.scalePeriod(1), UnixNanos: m.now.UnixNanos + int64(m.scalePeriod(1))}, head)
}

// advanceSlot runs the manager one period later, and returns the offer steps that it sends.
func (m *testManager) advanceSlot() (steps []wire.OfferStep) {
	m.advanceClock(nil)
	for _, send := range m.AdvanceState().Sends {
		if offer, isOffer := send.Message.Body.(*wire.SetOffer); isOffer {
			steps = append(steps, offer.Step)
		}
	}
	return steps
}

func (m *testManager) signReadiness(signers ...*signer.OnlineKeys) *wire.SetReadiness {
	m.negotiator.updateWindow()
	readiness := &wire.SetReadiness{Readiness: m.negotiator.readiness.Readiness}
	for _, keys := range signers {
		readiness.Signatures = append(readiness.Signatures,
			wire.ReadinessSignature{IdentityKey: keys.GetIdentityKey(), Signature: keys.SignReadiness(m.verifier.NetworkID, readiness.Readiness)})
	}
	return readiness
}

func TestIdleManagerSchedulesNothing(t *testing.T) {
	m := newTestManager(0)
	for id := range protocol.MemberID(6) {
		m.HandleLinkState(id+1, true)
	}
	actions := m.AdvanceState()
	require.Empty(t, actions.Sends)
	require.Equal(t, NoDeadline, actions.Deadline)
}

func TestAcknowledgeOfferOnlyOnceVerifiedAndStored(t *testing.T) {
	for name, isAccepted := range map[string]bool{"valid": true, "forged approval": false, "forged rotation": false, "other set": false, "full disk": false, "no readiness": false} {
		m := newTestManager(NoMember - 1)
		succession := m.network.BuildSuccession(testnet.Edit{JoinCount: 1, Rotating: idList{1}})
		offer := wire.SetOffer{MemberSetHash: succession.MemberSet.ComputeHash()}
		requests := wire.SetRequests{Change: succession.Change, Rotations: []protocol.Rotation{*succession.Rotations[0]}}
		switch name {
		case "forged approval":
			requests.Change.Approvals[4].Signature[0]++
		case "forged rotation":
			requests.Rotations[0].OwnerSignature[0]++
		case "other set":
			requests.Rotations = nil
		case "full disk":
			m.saveErr = errors.New(name)
		}
		if m.negotiator.updateWindow(); name != "no readiness" {
			m.HandleMessage(0, m.signReadiness(succession.Keys[7], m.network.Keys[2], m.network.Keys[3], m.network.Keys[4], m.network.Keys[5], m.network.Keys[6]))
		}
		m.HandleMessage((m.negotiator.window.namer+1)%7, &offer)
		require.Empty(t, m.advanceSlot(), "only the coordinator may offer")
		m.HandleMessage(m.negotiator.window.namer, &offer)
		require.Equal(t, []wire.OfferStep{wire.StepFetch}, m.advanceSlot())
		m.HandleMessage(m.negotiator.window.namer, &wire.SetOffer{Step: wire.StepSupply, MemberSetHash: offer.MemberSetHash, Requests: requests})
		require.Equal(t, isAccepted, slices.Contains(m.advanceSlot(), wire.StepAcknowledge), name)
		require.Equal(t, isAccepted, len(m.ListCandidates()) == 1, name)
		if isAccepted {
			require.Equal(t, offer.MemberSetHash, New(m.config, m.now, m.state).ListCandidates()[0].Verifier.MemberSetHash)
		}
	}
}

func TestRetiredKeyCannotOverrideAddressOfItsSuccessor(t *testing.T) {
	m := newTestManager(0)
	_, next := m.network.HandOver(testnet.Edit{Rotating: idList{1}}, nil)
	m.advanceSlot()
	forged := next.Keys[1].SignAddress("forged.example:1", 9)
	forged.Signature[0]++
	for sender, record := range []protocol.AddressRecord{
		m.network.Keys[1].SignAddress("retired.example:1", 1), next.Keys[1].SignAddress("expected.example:1", 2),
		next.Keys[1].SignAddress("replayed.example:1", 1), m.network.Keys[1].SignAddress("leaked.example:1", 99),
		next.Keys[2].SignAddress("other.example:1", 99), forged,
	} {
		m.HandleMessage(protocol.MemberID(sender+1), &wire.MemberAddress{Member: 1, Record: record})
		m.advanceSlot()
	}
	require.Equal(t, "expected.example:1", New(m.config, m.now, m.state).GetAddress(1))
}

func TestAcceptRetiredKeysOnlyDuringGracePeriod(t *testing.T) {
	m := newTestManager(0)
	m.network.HandOver(testnet.Edit{Leaving: idList{2}, Rotating: idList{1}}, nil)
	for range gracePeriodCount {
		m.advanceSlot()
		require.Len(t, m.ListPeers(), 8)
	}
	m.advanceSlot()
	require.Len(t, m.ListPeers(), 6)
}

func TestJoiningNodeRepeatsQueriesThatHadMoreHandovers(t *testing.T) {
	responder, joining := newTestManager(0), newTestManager(NoMember)
	responder.network.HandOver(testnet.Edit{Rotating: idList{1}}, nil)
	for index := range joining.config.GenesisAddresses {
		joining.config.GenesisAddresses[index].Address = fmt.Sprintf("member-%d.invalid:1", index)
	}
	joining.advanceClock(nil)
	joining.AdvanceState()
	joining.advanceClock(nil)
	expected := joining.AdvanceState().Queries[1]
	page := responder.BuildDirectory(expected.Request)
	page.HasMore = true
	joining.HandleQueryResponse(expected.Address, page)
	actual := joining.AdvanceState().Queries
	require.Len(t, actual, 1)
	require.Equal(t, expected.Address, actual[0].Address)
	require.EqualValues(t, 1, actual[0].Request.SetNumber)
}
