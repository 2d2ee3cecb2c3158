package proofs

import (
	"context"
	"crypto/sha256"
	"sync/atomic"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// maxAdoptedCount bounds Exchange.adopted.
const maxAdoptedCount = 1 << 18

// Exchange shares evidence with the member's other nodes. It is not safe for concurrent use.
type Exchange struct {
	service  *Service
	hasLinks *atomic.Bool
	claims   *standbyClaims
	// adopted holds the hashes of the proofs and statements that the evidence machine has been given.
	adopted map[protocol.Hash]bool
}

// SharedEvidence is what a node publishes to the member's other nodes.
type SharedEvidence struct {
	Fork *evidence.Fork
	// Transfers holds the node's proofs and, while it has no links on which to announce them, its statements.
	Transfers []evidence.Transfer
	// Claims holds those that the node has read or announced on its links.
	Claims []evidence.RecentClaims
}

// NewExchange returns the exchange of a node that holds the lease while hasLinks is set.
func (service *Service) NewExchange(hasLinks *atomic.Bool) *Exchange {
	return &Exchange{service: service, hasLinks: hasLinks, claims: newStandbyClaims(service.uploader, hasLinks), adopted: make(map[protocol.Hash]bool)}
}

// WaitForWorkers returns once the contexts of all earlier calls have ended.
func (exchange *Exchange) WaitForWorkers() { exchange.claims.workers.Wait() }

// CollectEvidence returns nothing once ctx has ended. It also starts the queries to new leavers, and for claims that need another comparison.
func (exchange *Exchange) CollectEvidence(ctx context.Context, hasOtherNode bool) SharedEvidence {
	exchange.claims.startLeaverQueries(ctx)
	exchange.claims.rereadOutdatedClaims()
	hasLinks := exchange.hasLinks.Load()
	shared, _ := callMachine(ctx, exchange.service, func(machine *evidence.Machine) SharedEvidence {
		shared := SharedEvidence{Fork: machine.GetFork(), Transfers: machine.ListSharedTransfers(!hasLinks)}
		if hasOtherNode && hasLinks {
			shared.Claims = machine.ListRecentClaims()
		}
		return shared
	})
	return shared
}

// AdoptClaims takes an element of [SharedEvidence.Claims] of the node at publisherAddress. It does not block.
func (exchange *Exchange) AdoptClaims(ctx context.Context, publisherAddress wire.NodeAddress, recent *evidence.RecentClaims) {
	exchange.claims.adoptClaims(ctx, publisherAddress, recent)
}

// AdoptTransfer verifies on the caller's goroutine, so that a large page does not delay the evidence machine.
func (exchange *Exchange) AdoptTransfer(transfer *evidence.Transfer) {
	for _, proof := range transfer.Proofs {
		exchange.adoptEvidence(&proof, proof.First.MemberSetHash,
			func(verifier *protocol.Verifier) bool {
				return verifier.VerifyEvidenceBatch([]*protocol.Evidence{&proof})
			},
			func(machine *evidence.Machine) { machine.HandleProof(&proof) })
	}
	for _, signed := range transfer.Statements {
		exchange.adoptEvidence(&signed, signed.MemberSetHash,
			func(verifier *protocol.Verifier) bool { return verifier.VerifyStatement(&signed) == nil },
			func(machine *evidence.Machine) { machine.AdoptStatement(&signed) })
	}
}

func (exchange *Exchange) adoptEvidence(value codec.Value, memberSetHash protocol.Hash, isValid func(*protocol.Verifier) bool, apply func(*evidence.Machine)) {
	hash := sha256.Sum256(codec.Encode(value))
	if verifier, err := exchange.service.config.Trust.FindVerifier(memberSetHash); exchange.adopted[hash] || err != nil || !isValid(verifier) {
		return
	}
	if len(exchange.adopted) == maxAdoptedCount {
		clear(exchange.adopted)
	}
	exchange.adopted[hash] = true
	exchange.service.inbox.pushCall(apply)
	channels.SendSignal(exchange.service.wake)
}
