package membership

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// FuzzMessageAndState gives its input to a manager as a peer's message and as the stored
// state. The manager may adopt only the member sets and addresses that their owners signed.
func FuzzMessageAndState(f *testing.F) {
	const movedAddress = "moved.example:1"
	template, edit := newTestManager(0), testnet.Edit{JoinCount: 1, Rotating: idList{1}}
	network := template.network
	succession := network.BuildSuccession(edit)
	requests := wire.SetRequests{Change: succession.Change, Rotations: []protocol.Rotation{*succession.Rotations[0]}}
	offer := wire.SetOffer{MemberSetHash: succession.MemberSet.ComputeHash()}
	address := wire.MemberAddress{Member: 2, Record: network.Keys[2].SignAddress(movedAddress, 1)}
	readiness := template.signReadiness(succession.Keys[2:]...)
	chain, _ := network.HandOver(edit, nil)
	for _, body := range []wire.Body{
		&requests, &address, readiness, &wire.DirectoryRequest{},
		&wire.SetOffer{Step: wire.StepSupply, MemberSetHash: offer.MemberSetHash, Requests: requests},
		&wire.Directory{Named: &wire.NamedSet{Certificate: *chain[0], Requests: requests}, Addresses: []wire.MemberAddress{address}},
		&wire.Directory{Handovers: []protocol.Handover{*network.Trust.ListHandovers()[0]}, HasMore: true},
	} {
		f.Add(codec.Encode(&wire.Message{Body: body}))
	}
	f.Add(codec.Encode(&storedState{
		candidates: []storedCandidate{{hash: offer.MemberSetHash, requests: requests}}, named: chain[0],
		submitted: []wire.SetRequests{requests}, addresses: []wire.MemberAddress{address},
		readiness: []storedReadiness{{offer.MemberSetHash, *readiness}},
	}))
	changed, changeErr := network.Verifier.BuildNextSet(&requests.Change.Change, nil)
	rotated, rotationErr := network.Verifier.BuildNextSet(nil, succession.Rotations)
	require.NoError(f, errors.Join(changeErr, rotationErr))
	signedHashes := []protocol.Hash{network.Verifier.MemberSetHash, offer.MemberSetHash, changed.ComputeHash(), rotated.ComputeHash()}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		config := template.config
		config.Trust = protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier)
		m := &testManager{Manager: New(config, template.now, encoded)}
		if message, err := wire.Decode(encoded); err == nil {
			m.negotiator.updateWindow()
			sender := m.negotiator.window.namer
			m.HandleLinkState(sender, true)
			m.HandleMessage(sender, &offer)
			m.advanceSlot()
			m.peers.getPeer(sender).isAsked = true
			m.HandleMessage(sender, message.Body)
		}
		for range 3 {
			m.advanceSlot()
		}
		require.Contains(t, signedHashes, config.Trust.GetLatestVerifier().MemberSetHash)
		for _, held := range m.candidates {
			require.Contains(t, signedHashes, held.MemberSetHash)
		}
		require.Contains(t, []string{config.AdvertisedAddress, movedAddress}, m.GetAddress(2))
	})
}
