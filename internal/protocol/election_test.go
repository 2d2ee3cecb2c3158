package protocol_test

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// newShortEpochNetwork returns 7 members with epochs of 8 batches.
func newShortEpochNetwork() *testnet.Network {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 8
	return testnet.New(7, 1, parameters)
}

func TestRefuseAlteredTicketProof(t *testing.T) {
	network, seed := getSmallNetwork(), protocol.Hash{1}
	verifyProof := func(proof []byte) error {
		_, err := network.Verifier.VerifyTicket(seed, 5, protocol.TicketClaim{Member: 2, Proof: protocol.TicketProof(proof)})
		return err
	}
	proof := network.Keys[2].ProveTicket(network.Verifier.BuildTicketInput(seed, 5))
	require.NoError(t, verifyProof(proof[:]))
	for offset, mutated := range iterateMutations(proof[:], 0x01, 0x80) {
		require.ErrorIs(t, verifyProof(mutated), protocol.ErrInvalidTicket, "offset=%d", offset)
	}

	// The last 32 bytes are a little-endian scalar; adding the group order keeps its residue.
	response, order := proof[48:], make([]byte, scalar.ScalarSize)
	require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(order))
	slices.Reverse(response)
	slices.Reverse(order)
	new(big.Int).Add(new(big.Int).SetBytes(response), new(big.Int).SetBytes(order)).FillBytes(response)
	slices.Reverse(response)
	require.ErrorIs(t, verifyProof(proof[:]), protocol.ErrInvalidTicket)
}

func TestDifferentProofsGiveOneTicket(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	verifier, err := protocol.NewVerifier(editRecord(getSmallNetwork(), 0, func(record *protocol.MemberRecord) {
		record.TicketKey = protocol.PublicKey(key[ed25519.SeedSize:])
	}))
	require.NoError(t, err)
	proofs, tickets := make(map[protocol.TicketProof]bool), make(map[protocol.Ticket]bool)
	random := rand.NewChaCha8([32]byte{})
	for range 3 {
		proof, err := ecvrf.ProveWithAddedRandomness(random, key, verifier.BuildTicketInput(protocol.Hash{}, 1))
		require.NoError(t, err)
		ticket, err := verifier.VerifyTicket(protocol.Hash{}, 1, protocol.TicketClaim{Proof: protocol.TicketProof(proof)})
		require.NoError(t, err)
		unverified, isWellFormed := verifier.Scheme.ReadTicket(protocol.TicketProof(proof))
		require.True(t, isWellFormed)
		require.Equal(t, ticket, unverified)
		proofs[protocol.TicketProof(proof)], tickets[ticket] = true, true
	}
	require.Len(t, proofs, 3)
	require.Len(t, tickets, 1)
}

func TestEpochBoundaries(t *testing.T) {
	network := newShortEpochNetwork()
	verifier := network.Verifier
	parent := verifier.BuildGenesisHeader()
	require.False(t, verifier.IsEpochEnd(parent))
	for index, certificate := range network.BuildChain(25, nil) {
		header, offset := &certificate.Header, index%8
		require.Equal(t, parent.ComputeHash(), header.ParentHash)
		require.EqualValues(t, index+1, header.Batch)
		require.EqualValues(t, index+1-offset, header.EpochStart)
		require.Equal(t, offset == 7, verifier.IsEpochEnd(header))
		require.Equal(t, offset < 2, verifier.CanNameNextSet(header))
		require.Equal(t, offset < 4, header.SeedMix != parent.SeedMix)
		require.Equal(t, offset == 0 && index > 0, header.Seed != parent.Seed)
		require.False(t, verifier.IsHandover(header))
		parent = header
	}
}

func TestNextSeedDependsOnlyOnTickets(t *testing.T) {
	network := newShortEpochNetwork()
	computeNextSeed := func(edit func(*protocol.Header)) protocol.Hash { return network.BuildChain(9, edit)[8].Header.Seed }
	expected := computeNextSeed(nil)
	require.Equal(t, expected, computeNextSeed(func(header *protocol.Header) {
		header.Round += 3
		header.TimeUnixMillis += 7
		header.Coordinator++
		header.TicketProof[79]++
		header.AnchorsRoot, header.StampsRoot, header.SealDigest = protocol.Hash{1}, protocol.Hash{2}, &protocol.Hash{3}
	}))
	require.NotEqual(t, expected, computeNextSeed(func(header *protocol.Header) {
		if header.Batch == 4 {
			header.SeedMix = network.Verifier.ComputeSeedMix(header, protocol.Ticket{1})
		}
	}))
	first := &network.BuildChain(1, nil)[0].Header
	require.NotEqual(t, network.Verifier.ComputeSeedMix(first, protocol.Ticket{1}), network.Verifier.ComputeSeedMix(first, protocol.Ticket{2}))
}

func TestConvictionsFollowMemberIDsAcrossHandover(t *testing.T) {
	network := newShortEpochNetwork()
	previous := network.Verifier
	chain := network.BuildChain(8, func(header *protocol.Header) { header.Convicted = protocol.NewBitmap(7, 1, 3, 5) })
	last := &chain[7].Header
	require.Zero(t, last.Excluded.CountMembers())
	require.Equal(t, last.Convicted, previous.DeriveChild(last, previous).Excluded)

	set := buildSuccessorSet(previous, 1)
	set.Reinstated = []protocol.MemberID{3}
	successor, err := previous.NewSuccessor(set)
	require.NoError(t, err)
	last.NextMemberSetHash = successor.MemberSetHash
	require.True(t, previous.IsHandover(last))
	child := successor.DeriveChild(last, previous)
	require.Equal(t, successor.MemberSetHash, child.MemberSetHash)
	require.Equal(t, protocol.NewBitmap(6, 4), child.Convicted)
	require.ElementsMatch(t, []protocol.MemberID{0, 2, 3, 4, 6}, successor.ComputeCoordinatorOrder(child))
}

func TestCoordinatorOrder(t *testing.T) {
	verifier := getSmallNetwork().Verifier
	header := verifier.BuildGenesisHeader()
	firstCounts := make(map[protocol.MemberID]int)
	for seed := range 7000 {
		header.Seed = protocol.Hash{byte(seed), byte(seed >> 8)}
		firstCounts[verifier.ComputeCoordinatorOrder(header)[0]]++
	}
	for id := range protocol.MemberID(7) {
		require.InDelta(t, 1000, firstCounts[id], 120, "four standard deviations")
	}

	order := verifier.ComputeCoordinatorOrder(header)
	for failureCount := range uint64(15) {
		for batch := range uint64(3) {
			require.Equal(t, order[failureCount%7], order.GetCoordinator(batch, batch+failureCount))
		}
	}
	header.Excluded = protocol.NewBitmap(7, int(order[0]))
	require.Equal(t, order[1:], verifier.ComputeCoordinatorOrder(header))
	header.Excluded = protocol.NewBitmap(7, listIndexes(0, 7)...)
	require.Equal(t, order, verifier.ComputeCoordinatorOrder(header))
}

func TestSlotArithmetic(t *testing.T) {
	verifier := *getSmallNetwork().Verifier
	verifier.StartTimeUnixMillis += 123
	start := verifier.StartTimeUnixMillis
	require.Equal(t, start, verifier.ComputeNextSlotStart(verifier.BuildGenesisHeader()))
	for slotStart := start - 1000; slotStart <= start+1000; slotStart += 500 {
		for offset := range int64(500) {
			require.Equal(t, slotStart, verifier.ComputeSlotStart(slotStart+offset))
			require.Equal(t, slotStart+500, verifier.ComputeNextSlotStart(&protocol.Header{TimeUnixMillis: slotStart + offset}))
		}
	}
}
