package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

type idList = []protocol.MemberID

var mixedEdit = testnet.Edit{JoinCount: 2, Leaving: idList{1}, Rotating: idList{0, 4}, Reinstated: idList{3}}

func newGenesisStore(t *testing.T, network *testnet.Network) *protocol.TrustStore {
	store, err := protocol.NewTrustStore(network.Genesis)
	require.NoError(t, err)
	return store
}

func TestVerifyAcrossHandovers(t *testing.T) {
	first := newShortEpochNetwork()
	firstChain, second := first.HandOver(mixedEdit, nil)
	secondChain, third := second.HandOver(testnet.Edit{Rotating: idList{0, 8}}, nil)
	latest, handovers := third.BuildChain(1, nil)[0], first.Trust.ListHandovers()

	store := newGenesisStore(t, first)
	_, err := store.VerifyCertificate(latest)
	require.ErrorIs(t, err, protocol.ErrUnknownMemberSet)
	_, err = store.AddHandover(handovers[1])
	require.ErrorIs(t, err, protocol.ErrUnknownMemberSet)
	for _, handover := range slices.Concat(handovers, handovers) {
		_, err = store.AddHandover(handover)
		require.NoError(t, err)
	}
	require.Len(t, store.ListHandovers(), 2)
	for _, certificate := range slices.Concat(firstChain, secondChain, []*protocol.LeaderCertificate{latest}) {
		_, err = store.VerifyCertificate(certificate)
		require.NoError(t, err)
	}
	term := store.GetTerm(store.GetVerifier(1))
	retirementTime, isRetired := term.GetRetirementTime()
	require.True(t, isRetired)
	require.Equal(t, secondChain[7].Header.TimeUnixMillis, retirementTime)
	require.EqualValues(t, 9, term.FirstBatch)
}

func TestRejectCertificatesOutsideTerm(t *testing.T) {
	retired := newShortEpochNetwork()
	chain, current := retired.HandOver(mixedEdit, nil)
	lateTime := chain[2].Header
	lateTime.TimeUnixMillis += 3_600_000
	early := current.BuildChain(1, func(header *protocol.Header) { header.Batch = 8 })[0]
	forgedChain := retired.BuildChain(9, nil)
	for _, forged := range []*protocol.LeaderCertificate{forgedChain[7], forgedChain[8], retired.CertifyHeader(&lateTime, retired.ListQuorum()...), early} {
		_, err := retired.Trust.VerifyCertificate(forged)
		require.ErrorIs(t, err, protocol.ErrOutsideTerm)
	}

	other := newShortEpochNetwork()
	other.HandOver(testnet.Edit{Leaving: idList{2}}, nil)
	_, err := retired.Trust.AddHandover(other.Trust.ListHandovers()[0])
	require.ErrorIs(t, err, protocol.ErrConflictingHandover)
	require.Same(t, current.Verifier, retired.Trust.GetLatestVerifier())
}

func TestRejectEveryAlteredHandoverByte(t *testing.T) {
	network := newShortEpochNetwork()
	network.HandOver(testnet.Edit{Leaving: idList{1}, Rotating: idList{0}, Reinstated: idList{3}}, nil)
	encoded, store := codec.Encode(network.Trust.ListHandovers()[0]), newGenesisStore(t, network)
	for position := range encoded {
		altered := slices.Clone(encoded)
		altered[position] ^= 1
		var handover protocol.Handover
		if codec.Decode(altered, &handover) == nil {
			_, err := store.AddHandover(&handover)
			require.Error(t, err, "position=%d", position)
		}
	}
}

func TestRejectHandoverBeforeEpochEndOrWithRedundantUpdate(t *testing.T) {
	network := newShortEpochNetwork()
	chain, _ := network.HandOver(testnet.Edit{Rotating: idList{0}}, nil)
	valid, store := network.Trust.ListHandovers()[0], newGenesisStore(t, network)
	_, err := store.AddHandover(&protocol.Handover{Certificate: *chain[6], Update: valid.Update})
	require.ErrorIs(t, err, protocol.ErrInvalidMemberSet)
	redundant := *valid
	redundant.Update.Updated = append(slices.Clone(valid.Update.Updated), network.Verifier.MemberSet.Members[5])
	_, err = store.AddHandover(&redundant)
	require.ErrorIs(t, err, protocol.ErrMalformed)
}

func TestSuccessorRules(t *testing.T) {
	network := newShortEpochNetwork()
	for expected, edit := range map[string]func(*protocol.MemberSet){
		"fixed before version 3": func(set *protocol.MemberSet) { set.Parameters.SealLag++ },
		"never reused":           func(set *protocol.MemberSet) { set.Members[7].ID, set.NextMemberID = 9, 10 },
		"nextMemberID=10":        func(set *protocol.MemberSet) { set.NextMemberID++ },
		"reinstated id=1":        func(set *protocol.MemberSet) { set.Reinstated = idList{1} },
		"reinstated id=7":        func(set *protocol.MemberSet) { set.Reinstated = idList{7} },
		"reinstated id=3":        func(set *protocol.MemberSet) { set.Reinstated = idList{3, 3} },
		"changeCounter=0":        func(set *protocol.MemberSet) { set.ChangeCounter-- },
		"key_sequence=0":         func(set *protocol.MemberSet) { set.Members[0].KeySequence = 0 },
		`name="other"`:           func(set *protocol.MemberSet) { set.Members[0].Name = "other" },
	} {
		set := network.BuildSuccession(mixedEdit).MemberSet
		edit(set)
		_, err := network.Verifier.NewSuccessor(set)
		require.ErrorIs(t, err, protocol.ErrInvalidMemberSet)
		require.ErrorContains(t, err, expected)
	}

	_, next := network.HandOver(mixedEdit, nil)
	set := next.BuildSuccession(testnet.Edit{JoinCount: 1}).MemberSet
	joined := set.Members[8]
	joined.ID = 1
	set.Members = slices.Insert(set.Members[:8], 1, joined)
	_, err := next.Verifier.NewSuccessor(set)
	require.ErrorContains(t, err, "never reused")
}

func TestApprovalsSurviveRotationsAndNothingIsReplayed(t *testing.T) {
	network := newShortEpochNetwork()
	removal := network.BuildSuccession(testnet.Edit{Leaving: idList{0}}).Change
	rotations := network.BuildSuccession(testnet.Edit{Rotating: idList{0}}).Rotations
	require.ErrorIs(t, network.Verifier.CheckApprovers(removal.Approvals[1:]), protocol.ErrNoQuorum)
	require.ErrorIs(t, network.Verifier.CheckApprovers(append(slices.Clone(removal.Approvals[1:]), removal.Approvals[1])), protocol.ErrInvalidChange)

	_, rotated := network.HandOver(testnet.Edit{Rotating: idList{0}}, nil)
	require.NoError(t, rotated.Verifier.CheckApprovers(removal.Approvals))
	_, err := rotated.Verifier.BuildNextSet(&removal.Change, nil)
	require.NoError(t, err)
	require.ErrorIs(t, rotated.Verifier.CheckRotation(rotations[0]), protocol.ErrInvalidChange)

	_, changed := rotated.HandOver(testnet.Edit{JoinCount: 1}, nil)
	_, err = changed.Verifier.BuildNextSet(&removal.Change, nil)
	require.ErrorContains(t, err, "change_counter=0, expected 1")

	foreign := removal.Change
	foreign.NetworkID[0]++
	require.ErrorIs(t, removal.Approvals[0].Verify(foreign.BuildApprovalMessage()), protocol.ErrInvalidSignature)
}

func TestRotationProvesPossessionOfEveryKey(t *testing.T) {
	network := newShortEpochNetwork()
	valid := network.BuildSuccession(testnet.Edit{Rotating: idList{0}}).Rotations[0]
	require.NoError(t, valid.VerifySignatures())
	for _, edit := range []func(*protocol.Rotation){
		func(rotation *protocol.Rotation) { rotation.OwnerSignature[0]++ },
		func(rotation *protocol.Rotation) { rotation.IdentitySignature[0]++ },
		func(rotation *protocol.Rotation) { rotation.TicketProof[40]++ },
		func(rotation *protocol.Rotation) { rotation.NetworkID[0]++ },
		func(rotation *protocol.Rotation) { rotation.Member++ },
	} {
		rotation := *valid
		edit(&rotation)
		require.ErrorIs(t, rotation.VerifySignatures(), protocol.ErrInvalidSignature)
	}
}
