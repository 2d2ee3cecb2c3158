package aged

import (
	"crypto/rand"
	"math/big"
	mathrand "math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/curve"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// firm holds the secrets of one member.
type firm struct {
	owner *signer.OwnerKey
	seeds signer.OnlineSeeds
	keys  *signer.OnlineKeys
	// voteSecret lets one multiplication sign for a whole quorum.
	voteSecret fr.Element
}

func (f *firm) setSeeds(seeds signer.OnlineSeeds) {
	f.seeds, f.keys = seeds, signer.NewOnlineKeys(seeds)
	f.voteSecret.SetBytes(blst.KeyGen(seeds.Vote[:]).Serialize())
}

// chainBuilder extends a history in which every round succeeds and members only rotate keys.
type chainBuilder struct {
	trust *protocol.TrustStore
	firms []*firm
	// firstSignedBatch is the first of the batches that all have valid tickets and signatures.
	firstSignedBatch    uint64
	firstTimeUnixMillis int64

	head         *protocol.Header
	headVerifier *protocol.Verifier
	history      protocol.Frontier
	// recentHistories holds the history before each of the last batches, indexed by batch modulo its length.
	recentHistories [protocol.MaxSealLag]protocol.Frontier
}

// buildEpoch returns the next batchCount certificates, which start an epoch. With isHandover they end it, and the next member in turn rotates its keys.
func (b *chainBuilder) buildEpoch(batchCount int, isHandover bool) ([]protocol.LeaderCertificate, error) {
	verifier := b.trust.GetLatestVerifier()
	next, rotatingIndex, seeds := verifier, int(verifier.MemberSet.Number)%len(b.firms), signer.OnlineSeeds{}
	if isHandover {
		var err error
		if seeds, err = signer.GenerateOnlineSeeds(rand.Reader); err != nil {
			return nil, err
		}
		if next, err = b.rotateKeys(verifier, rotatingIndex, seeds); err != nil {
			return nil, err
		}
	}
	first, certificates := verifier.DeriveChild(b.head, b.headVerifier), make([]protocol.LeaderCertificate, batchCount)
	firstSignedIndex := int(min(max(b.firstSignedBatch, first.Batch)-first.Batch, uint64(batchCount-1)))
	forEachIndex(firstSignedIndex, batchCount, func(index int) {
		batch := first.Batch + uint64(index)
		certificates[index].Header.TicketProof = b.firms[b.getLeader(batch)].keys.ProveTicket(verifier.BuildTicketInput(first.Seed, batch))
	})
	for index := range certificates {
		header := verifier.DeriveChild(b.head, b.headVerifier)
		header.Round, header.TimeUnixMillis = header.Batch, b.firstTimeUnixMillis+int64(header.Batch-1)*int64(verifier.MemberSet.Parameters.PeriodMillis)
		header.Leader, header.TicketProof = b.getLeader(header.Batch), certificates[index].Header.TicketProof
		header.HistoryRoot, header.NextMemberSetHash = b.history.ComputeRoot(), next.MemberSetHash
		if index >= firstSignedIndex {
			ticket, _ := verifier.Scheme.ReadTicket(header.TicketProof)
			header.SeedMix = verifier.ComputeSeedMix(header, ticket)
		}
		certificates[index] = protocol.LeaderCertificate{Header: *header, VoteRound: header.Round, Signers: protocol.NewBitmap(len(b.firms))}
		b.recentHistories[header.Batch%protocol.MaxSealLag] = b.history
		b.head, b.headVerifier, b.history = header, verifier, b.history.AppendHeader(header.ComputeHash())
	}
	forEachIndex(firstSignedIndex, batchCount, func(index int) { b.signCertificate(verifier, &certificates[index]) })
	if isHandover {
		b.trust.AddVerifiedHandover(&certificates[batchCount-1], next)
		b.firms[rotatingIndex].setSeeds(seeds)
	}
	return certificates, nil
}

func (b *chainBuilder) getLeader(batch uint64) protocol.MemberID {
	return protocol.MemberID(batch % uint64(len(b.firms)))
}

func (b *chainBuilder) rotateKeys(verifier *protocol.Verifier, index int, seeds signer.OnlineSeeds) (*protocol.Verifier, error) {
	set := *verifier.MemberSet
	set.Number, set.PreviousHash, set.Members = set.Number+1, verifier.MemberSetHash, slices.Clone(set.Members)
	member := &set.Members[index]
	member.MemberRecord = b.firms[index].owner.SignMemberRecord(member.Name, member.KeySequence+1, signer.NewOnlineKeys(seeds))
	return verifier.NewSuccessor(&set)
}

// signCertificate draws a new quorum each time, which is the most expensive case for a batch check.
func (b *chainBuilder) signCertificate(verifier *protocol.Verifier, certificate *protocol.LeaderCertificate) {
	var secret fr.Element
	for _, index := range mathrand.Perm(len(b.firms))[:verifier.QuorumSize] {
		certificate.Signers.Add(index)
		secret.Add(&secret, &b.firms[index].voteSecret)
	}
	point := &curve.HashToG1(protocol.VoteCiphersuite, certificate.BuildCommit().BuildMessage(verifier.NetworkID))[0]
	certificate.Signature = point.ScalarMultiplication(point, secret.BigInt(new(big.Int))).Bytes()
}

func forEachIndex(begin, end int, task func(index int)) {
	var workers sync.WaitGroup
	workerCount := min(runtime.GOMAXPROCS(0), end-begin)
	for worker := range workerCount {
		workers.Go(func() {
			for index := begin + worker; index < end; index += workerCount {
				task(index)
			}
		})
	}
	workers.Wait()
}
