// Package samples builds a small network's history, a valid document of every
// type, and a corpus of mutants for comparing verifiers. Its tests read the
// frozen files in testdata/. None of it links into the product.
package samples

import (
	"slices"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// memberNames is in ascending order of bytes. The last two are in the opposite order in UTF-16.
var memberNames = []string{"=1+1", `Bank "Nord" <AG>`, "Crédit du Lac", "Harbour, Ltd", "湖银行", "Ａ Trust", "𝐋ake"}

// Events in a [History].
const (
	// ConvictedMember is convicted in ConvictionBatch, and reinstated by member set 3.
	ConvictedMember = 3
	ConvictionBatch = 6
	// RetriedBatch follows two leaderless rounds.
	RetriedBatch = 4
	// stampedBatch covers stampedLeaves.
	stampedBatch = 5
)

// History is 32 or more batches of seven members, with a handover after batches 8, 16 and 24.
type History struct {
	Genesis *document.Genesis
	// Networks is indexed by member set number. They share Trust, which holds every handover.
	Networks []*testnet.Network
	Trust    *protocol.TrustStore
	// Chain holds the certificate of batch b at index b-1.
	Chain []*protocol.LeaderCertificate
	// Evidence is against ConvictedMember.
	Evidence *protocol.Evidence
}

// BuildHistory returns the same history for every call with batchCount.
func BuildHistory(batchCount int) *History {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2}
	network := testnet.New(len(memberNames), 1, parameters)
	records := make([]protocol.MemberRecord, len(memberNames))
	for index, name := range memberNames {
		records[index] = network.Owners[index].SignMemberRecord(name, 0, network.Keys[index])
	}
	network.Genesis = protocol.NewGenesis(testnet.StartTimeUnixMillis, parameters, records)
	network.Trust = requireValue(protocol.NewTrustStore(network.Genesis))
	network.Verifier = network.Trust.GetLatestVerifier()

	history := &History{Genesis: apitest.BuildGenesis(network), Networks: []*testnet.Network{network}, Trust: network.Trust}
	history.Evidence = BuildEquivocation(network, ConvictedMember)
	parameters.PeriodMillis, parameters.MaxTimeErrorMillis = 300, 150
	for _, edit := range []testnet.Edit{
		{JoinCount: 2, Leaving: []protocol.MemberID{1}, Rotating: []protocol.MemberID{2, 5}},
		{Rotating: []protocol.MemberID{0}},
		{Reinstated: []protocol.MemberID{ConvictedMember}, Parameters: &parameters},
	} {
		var epoch []*protocol.LeaderCertificate
		epoch, network = network.HandOver(edit, addEvents)
		history.Chain, history.Networks = append(history.Chain, epoch...), append(history.Networks, network)
	}
	history.Chain = slices.Concat(history.Chain, network.BuildChain(batchCount-len(history.Chain), addEvents))
	return history
}

// ComputeSealDigest returns the digest that batch is sealed with, or nil if it is void, as every third is.
func ComputeSealDigest(batch uint64) *protocol.Hash {
	if batch%3 == 0 {
		return nil
	}
	return &protocol.Hash{0xd1, byte(batch)}
}

func addEvents(header *protocol.Header) {
	if header.Format >= protocol.FormatV3 {
		addVersion3Events(header)
		return
	}
	if header.Batch > 2 {
		header.SealDigest = ComputeSealDigest(header.Batch - 2)
	}
	if header.Format != protocol.FormatV1 && header.Batch%4 != 0 {
		header.EarlySeals[0] = ComputeSealDigest(header.Batch - 1)
	}
	switch header.Batch {
	case RetriedBatch:
		header.Round += 2
		header.TimeUnixMillis += 1007
	case stampedBatch:
		_, stamps := buildStampTrees()
		header.StampsRoot = stamps.GetRoot()
	case ConvictionBatch:
		header.Convicted.Add(ConvictedMember)
	}
}

// BuildEquivocation returns two prepare votes for different headers by the member at signerIndex.
func BuildEquivocation(network *testnet.Network, signerIndex int) *protocol.Evidence {
	signVote := func(headerHash protocol.Hash) *protocol.SignedStatement {
		vote := protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: network.Verifier.MemberSetHash, Round: 5, HeaderHash: headerHash}
		return network.SignStatement(vote, signerIndex)
	}
	return protocol.NewEvidence(signVote(protocol.Hash{1}), signVote(protocol.Hash{2}))
}

var stampedLeaves = []protocol.StampLeaf{
	protocol.NewDigestLeaf(protocol.Hash{0xa1}), protocol.NewNonceLeaf([]byte{0xff}), protocol.NewDigestLeaf(protocol.Hash{0xa2}),
	protocol.NewNonceLeaf(make([]byte, protocol.MaxNonceSize)), protocol.NewDigestLeaf(protocol.Hash{0xa3}),
}

// buildStampTrees returns one node's tree over stampedLeaves, and the header's tree, in which that is leaf 2.
func buildStampTrees() (own, stamps *protocol.Tree) {
	leafHashes := make([]protocol.Hash, len(stampedLeaves))
	for index, leaf := range stampedLeaves {
		leafHashes[index] = leaf.ComputeHash()
	}
	own = protocol.NewTree(leafHashes)
	return own, protocol.NewStampsTree([]protocol.Hash{{1}, {2}, own.GetRoot()})
}

// cloneValue returns a deep copy of value.
func cloneValue[T any, P codec.Pointer[T]](value P) P {
	clone := P(new(T))
	return requireValue(clone, codec.Decode(codec.Encode(value), clone))
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
