// Package testnet makes deterministic networks with real keys, and documents
// signed by them, for tests and benchmarks.
package testnet

import (
	"fmt"
	"math/rand/v2"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// StartTimeUnixMillis is the start time of every test network: 2027-01-01T00:00:00Z.
const StartTimeUnixMillis = 1_798_761_600_000

// Network holds a genesis and all its secret keys, indexed by member.
type Network struct {
	Genesis  *protocol.Genesis
	Trust    *protocol.TrustStore
	Verifier *protocol.Verifier
	Owners   []*signer.OwnerKey
	Keys     []*signer.OnlineKeys

	// start is the handover that named Verifier's member set, or nil, and history is the tree up to it.
	start   *protocol.Handover
	history protocol.Frontier
}

// New returns the network that memberCount, seed and parameters determine.
func New(memberCount int, seed byte, parameters protocol.Parameters) *Network {
	random := rand.NewChaCha8([32]byte{seed})
	return NewWithKeys(memberCount, parameters, func(protocol.MemberID) (*signer.OwnerKey, signer.OnlineSeeds) {
		return signer.NewOwnerKey(requireValue(signer.GenerateSeed(random))), requireValue(signer.GenerateOnlineSeeds(random))
	})
}

// NewWithKeys is like [New], with the keys that getKeys returns for each member in turn.
func NewWithKeys(memberCount int, parameters protocol.Parameters, getKeys func(protocol.MemberID) (*signer.OwnerKey, signer.OnlineSeeds)) *Network {
	network := &Network{}
	records := make([]protocol.MemberRecord, memberCount)
	for index := range records {
		owner, seeds := getKeys(protocol.MemberID(index))
		keys := signer.NewOnlineKeys(seeds)
		network.Owners, network.Keys = append(network.Owners, owner), append(network.Keys, keys)
		records[index] = owner.SignMemberRecord(fmt.Sprintf("member-%04d", index), 0, keys)
	}
	network.Genesis = protocol.NewGenesis(StartTimeUnixMillis, parameters, records)
	network.Trust = requireValue(protocol.NewTrustStore(network.Genesis))
	network.Verifier = network.Trust.GetLatestVerifier()
	return network
}

// ListQuorum returns the lowest member indexes that form a quorum.
func (network *Network) ListQuorum() []int {
	indexes := make([]int, network.Verifier.QuorumSize)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// SignStatement signs statement with the keys at signerIndexes. A proposal or seal takes one index.
func (network *Network) SignStatement(statement protocol.Statement, signerIndexes ...int) *protocol.SignedStatement {
	signed := &protocol.SignedStatement{Statement: statement, Signers: protocol.NewBitmap(len(network.Keys), signerIndexes...)}
	message := statement.BuildMessage(network.Verifier.NetworkID)
	if !statement.Type.IsVote() {
		signed.Signature = network.Keys[signerIndexes[0]].SignIdentity(message)
		return signed
	}
	shares := make([]protocol.VoteShare, len(signerIndexes))
	for position, index := range signerIndexes {
		shares[position] = network.Keys[index].SignVote(message)
	}
	signed.VoteSignature, _ = network.Verifier.Scheme.AggregateShares(shares)
	return signed
}

// CertifyHeader returns header with the commit votes of signerIndexes.
func (network *Network) CertifyHeader(header *protocol.Header, signerIndexes ...int) *protocol.LeaderCertificate {
	certificate := &protocol.LeaderCertificate{Header: *header, VoteRound: header.Round}
	commit := network.SignStatement(certificate.BuildCommit().Statement, signerIndexes...)
	certificate.Signers, certificate.Signature = commit.Signers, commit.VoteSignature
	return certificate
}

// BuildChain returns certificates for the member set's first batchCount batches, in
// consecutive slots and rounds. If editHeader is not nil, it may change each header before it is certified.
func (network *Network) BuildChain(batchCount int, editHeader func(*protocol.Header)) []*protocol.LeaderCertificate {
	verifier := network.Verifier
	parent, previous, frontier := verifier.BuildGenesisHeader(), verifier, network.history
	if network.start != nil {
		parent, previous = &network.start.Certificate.Header, network.Trust.GetVerifier(verifier.MemberSet.Number-1)
	}
	chain := make([]*protocol.LeaderCertificate, batchCount)
	for index := range chain {
		header := verifier.DeriveChild(parent, previous)
		leaderIndex := index % len(network.Keys)
		header.Round = parent.Round + 1
		header.TimeUnixMillis = verifier.ComputeNextSlotStart(parent) + 1
		header.HistoryRoot = frontier.ComputeRoot()
		header.Leader = verifier.MemberSet.Members[leaderIndex].ID
		header.TicketProof = network.Keys[leaderIndex].ProveTicket(verifier.BuildTicketInput(header.Seed, header.Batch))
		claim := protocol.TicketClaim{Member: header.Leader, Proof: header.TicketProof}
		header.SeedMix = verifier.ComputeSeedMix(header, requireValue(verifier.VerifyTicket(header.Seed, header.Batch, claim)))
		if editHeader != nil {
			editHeader(header)
		}
		chain[index] = network.CertifyHeader(header, network.ListQuorum()...)
		parent, previous, frontier = header, verifier, frontier.AppendHeader(header.ComputeHash())
	}
	return chain
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
