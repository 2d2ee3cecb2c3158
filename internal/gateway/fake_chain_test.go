package gateway_test

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// fakeChain certifies one batch in each period, and applies the node's rules for gateway signatures and seals with real keys.
type fakeChain struct {
	latest channels.Watermark
	// namingDelay is the number of headers of an epoch that precede the one that names the next member set.
	namingDelay atomic.Uint64

	mutex sync.Mutex
	// sets[i] holds the keys of member set i, and handovers[i] retires it.
	sets         []*testnet.Network
	handovers    []*protocol.Handover
	certificates []*protocol.LeaderCertificate
	random       *rand.Rand
	seals        map[uint64]*protocol.Hash
	signed       map[signatureKey]protocol.Hash
}

type signatureKey struct {
	member protocol.MemberID
	kind   protocol.GatewayKind
	batch  uint64
}

// newFakeChain returns a chain that applies one of edits after each epoch. The header of a handover is fixed in advance, and records no seal.
func newFakeChain(memberCount int, seed uint64, parameters protocol.Parameters, edits []testnet.Edit) *fakeChain {
	chain := &fakeChain{
		sets: []*testnet.Network{testnet.New(memberCount, 1, parameters)}, random: rand.New(rand.NewPCG(seed, 1)),
		seals: map[uint64]*protocol.Hash{}, signed: map[signatureKey]protocol.Hash{},
	}
	for index, edit := range edits {
		_, next := chain.sets[index].HandOver(edit, nil)
		chain.sets = append(chain.sets, next)
	}
	chain.handovers = chain.sets[0].Trust.ListHandovers()
	return chain
}

func (chain *fakeChain) findSetNumber(batch uint64) int {
	return min(len(chain.handovers), int(batch-1)/int(chain.sets[0].Verifier.MemberSet.Parameters.EpochLength))
}

func (chain *fakeChain) findHandover(batch uint64) *protocol.Handover {
	if number := chain.findSetNumber(batch); number != chain.findSetNumber(batch+1) {
		return chain.handovers[number]
	}
	return nil
}

func (chain *fakeChain) certifyBatch() {
	chain.mutex.Lock()
	defer chain.mutex.Unlock()
	batch := uint64(len(chain.certificates) + 1)
	defer chain.latest.RaiseValue(batch)
	if handover := chain.findHandover(batch); handover != nil {
		chain.certificates = append(chain.certificates, &handover.Certificate)
		return
	}
	set := chain.sets[chain.findSetNumber(batch)]
	verifier, leaderIndex, parameters := set.Verifier, chain.random.IntN(len(set.Keys)), set.Verifier.MemberSet.Parameters
	header := verifier.BuildGenesisHeader()
	header.Batch, header.Round, header.TimeUnixMillis = batch, batch, testnet.StartTimeUnixMillis+int64(batch-1)*parameters.GetPeriod().Milliseconds()+1
	header.Leader, header.TicketProof = verifier.MemberSet.Members[leaderIndex].ID, set.Keys[leaderIndex].ProveTicket(verifier.BuildTicketInput(header.Seed, batch))
	header.EpochStart = batch - (batch-1)%uint64(parameters.EpochLength)
	if number := chain.findSetNumber(batch); number < len(chain.handovers) && batch >= header.EpochStart+chain.namingDelay.Load() {
		header.NextMemberSetHash = chain.sets[number+1].Verifier.MemberSetHash
	}
	if batch > 1 {
		header.ParentHash = chain.certificates[batch-2].Header.ComputeHash()
	}
	header.SealDigest = chain.seals[batch-uint64(parameters.SealLag)]
	if parameters.CountEarlySeals() > 0 && chain.findHandover(batch+1) == nil && chain.random.IntN(2) == 0 {
		header.EarlySeals[0] = chain.seals[batch-1]
	}
	chain.certificates = append(chain.certificates, set.CertifyHeader(header, set.ListQuorum()...))
}

// fakeNode is one member's view of a fakeChain.
type fakeNode struct {
	*fakeChain
	member protocol.MemberID
	trust  *protocol.TrustStore
	// lastBatch, unless it is 0, is the last certificate that the node receives, as after its member has left.
	lastBatch uint64
	// firstBatch is the first certificate that the node retains.
	firstBatch *atomic.Uint64
	// missedBatch, unless it is 0, is a certificate that the node has never received.
	missedBatch uint64
	// delay is the time.Duration after which the node passes on a certificate.
	delay *atomic.Int64
	// fenceDelay precedes GetFreshBatch.
	fenceDelay time.Duration
}

func (chain *fakeChain) newNode(member protocol.MemberID) *fakeNode {
	return &fakeNode{fakeChain: chain, member: member, trust: protocol.NewTrustStoreWithVerifier(chain.sets[0].Genesis, chain.sets[0].Verifier)}
}

func (node *fakeNode) GetTrustStore() *protocol.TrustStore { return node.trust }

func (node *fakeNode) GetMember(context.Context) (protocol.MemberID, error) { return node.member, nil }

func (node *fakeNode) WatchCertificates(ctx context.Context, handleCertificate func(*protocol.LeaderCertificate)) error {
	for batch := min(max(1, node.latest.GetValue()), cmp.Or(node.lastBatch, math.MaxUint64)); node.waitForBatch(ctx, batch) == nil; batch++ {
		certificate, err := node.GetCertificate(ctx, batch)
		if err != nil {
			return err
		}
		if batch == node.lastBatch {
			_, _ = node.GetCertificate(ctx, batch+1) // This adds the handover to the trust store.
		}
		channels.WaitForDelay(ctx, time.Duration(node.delay.Load()))
		handleCertificate(certificate)
	}
	return ctx.Err()
}

func (node *fakeNode) GetCertificate(_ context.Context, batch uint64) (*protocol.LeaderCertificate, error) {
	if batch < node.firstBatch.Load() {
		return nil, &document.Problem{Type: document.ProblemBatchPruned}
	} else if batch == node.missedBatch {
		return nil, &document.Problem{Type: document.ProblemCatchingUp}
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	for number := len(node.trust.ListHandovers()); number < node.findSetNumber(batch); number++ {
		if _, err := node.trust.AddHandover(node.handovers[number]); err != nil {
			return nil, err
		}
	}
	if batch > uint64(len(node.certificates)) {
		return nil, errors.New("batch is not certified")
	}
	return node.certificates[batch-1], nil
}

func (node *fakeNode) GetFreshBatch(ctx context.Context) (uint64, error) {
	if node.fenceDelay > 0 {
		channels.WaitForDelay(ctx, node.fenceDelay)
	}
	batch := node.latest.GetValue() + 1
	return batch, node.waitForBatch(ctx, batch)
}

func (node *fakeNode) waitForBatch(ctx context.Context, batch uint64) error {
	if node.lastBatch > 0 && batch > node.lastBatch {
		batch = math.MaxUint64
	}
	return node.latest.WaitForValue(ctx, batch)
}

func (node *fakeNode) IsLeaving(_ context.Context, member protocol.MemberID, nextSetHash protocol.Hash) (bool, error) {
	number, _ := node.sets[0].Trust.FindSetNumber(nextSetHash)
	return node.sets[number].Verifier.MemberSet.FindMember(member) == nil, nil
}

func (node *fakeNode) findOpenSet(batch uint64) (*testnet.Network, error) {
	set, latest := node.sets[node.findSetNumber(batch)], node.latest.GetValue()
	if parameters := set.Verifier.MemberSet.Parameters; !parameters.HasGateway() || batch > latest || latest >= batch+uint64(parameters.SealLag) {
		return nil, errors.New("batch is not open")
	}
	return set, nil
}

func (node *fakeNode) SignForGateway(_ context.Context, kind protocol.GatewayKind, batch uint64, digest protocol.Hash) ([]byte, error) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	set, err := node.findOpenSet(batch)
	if err != nil {
		return nil, err
	}
	index, isMember := set.Verifier.MemberSet.FindIndex(node.member)
	key := signatureKey{node.member, kind, batch}
	if signed, isSigned := node.signed[key]; !isMember || isSigned && signed != digest {
		return nil, errors.New("member is not in the set, or has signed another digest")
	}
	node.signed[key] = digest
	message := kind.BuildMessage(set.Verifier.NetworkID, batch, digest)
	if kind == protocol.GatewayStorage {
		return new(set.Keys[index].SignVote(message))[:], nil
	}
	return new(set.Keys[index].SignIdentity(message))[:], nil
}

func (node *fakeNode) SubmitSeal(_ context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	set, err := node.findOpenSet(batch)
	if err != nil {
		return err
	} else if sealed := node.seals[batch]; node.certificates[batch-1].Header.Leader != node.member || sealed != nil && *sealed != digest {
		return errors.New("member is not the leader, or has sealed another digest")
	} else if err := set.Verifier.VerifyAvailability(batch, digest, availability); err != nil {
		return err
	}
	node.seals[batch] = &digest
	return nil
}

func (chain *fakeChain) getLeader(batch uint64) protocol.MemberID {
	chain.mutex.Lock()
	defer chain.mutex.Unlock()
	return chain.certificates[batch-1].Header.Leader
}
