package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const proofRetryDelay = time.Second

func (server *Server) getProof(response http.ResponseWriter, request *http.Request) error {
	query, queryErr := api.ParseQuery(request, "wait")
	wait, waitErr := api.ParseWait(query, 0)
	number, numberErr := api.ParseNumber("batch", request.PathValue("batch"), 1)
	index, indexErr := api.ParseNumber("index", request.PathValue("index"), 0)
	if err := cmp.Or(queryErr, waitErr, numberErr, indexErr, server.checkStreamStarted()); err != nil {
		return err
	} else if !server.proofReads.TryAcquire(1) {
		return errTooManyReads
	}
	defer server.proofReads.Release(1)
	proof, err := server.waitForProof(request.Context(), wait, number, index)
	if err != nil {
		return err
	}
	return writeJSON(response, document.NewEntryProof(proof))
}

// waitForProof asks the peers if the member leaves before the batches that the proof needs are final.
func (server *Server) waitForProof(ctx context.Context, wait time.Duration, number, index uint64) (*entry.Proof, error) {
	deadline := time.Now().Add(wait)
	waitCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if lastRunBatch := server.LastRunBatch.Load(); lastRunBatch != nil {
		// The wait ends at the handover, after which the gateway may never apply another batch.
		server.Goroutines.Go(func() {
			defer cancel()
			_ = server.Batches.WaitForBatch(waitCtx, *lastRunBatch)
			_, _ = server.Chain.WaitForLatest(waitCtx, *lastRunBatch+uint64(server.Chain.GetLatest().Parameters.SealLag))
		})
	}
	proof, err := server.buildProof(ctx, waitCtx, number, index)
	if err == nil || server.GetState() != document.GatewayLeft {
		return proof, err
	}
	outcome, outcomeErr := server.waitForOutcome(waitCtx, number)
	if outcomeErr != nil || index >= uint64(outcome.Link.EntryCount) {
		return nil, err
	}
	for {
		if proof, err = server.FetchProof(ctx, outcome.Link, uint32(index)); err == nil {
			return proof, nil
		} else if time.Until(deadline) < proofRetryDelay || !channels.WaitForDelay(ctx, proofRetryDelay) {
			return nil, api.NewProblem(document.ProblemCatchingUp, "the member has left, and no peer has supplied the proof: %v", err)
		}
	}
}

// BuildProof returns the proof of an entry from the gateway's own stores, and waits for the batches that this needs until ctx ends.
func (server *Server) BuildProof(ctx context.Context, number, index uint64) (*entry.Proof, error) {
	return server.buildProof(ctx, ctx, number, index)
}

// buildProof waits for batches until waitCtx ends, and for the node's answers until ctx ends.
func (server *Server) buildProof(ctx, waitCtx context.Context, number, index uint64) (*entry.Proof, error) {
	proof, err := server.buildInclusion(waitCtx, number, index)
	if err != nil {
		return nil, err
	}
	if sealLag := server.Chain.FindVerifier(number).MemberSet.Parameters.SealLag; proof.Descriptor.Batch+uint64(sealLag) > server.Chain.GetLatestNumber() {
		ctx = waitCtx // After a restart, the node of a former member may never report that certificate again.
	}
	recording, _, err := server.Chain.WaitForSeal(ctx, proof.Descriptor.Batch)
	if errors.As(err, new(*peer.PrunedError)) {
		return nil, api.NewProblem(document.ProblemBatchPruned, "no node or gateway retains the seal: %v", err)
	} else if err != nil {
		return nil, api.NewProblem(document.ProblemCatchingUp, "the node did not supply the seal: %v", err)
	}
	proof.Seal = protocol.BuildSealProof(recording.Certificate, proof.Descriptor.Batch)
	return proof, nil
}

// buildInclusion returns a proof without its Seal. It ends at the first sealed descriptor whose state includes the batch with the given number.
func (server *Server) buildInclusion(ctx context.Context, number, index uint64) (*entry.Proof, error) {
	outcome, err := server.waitForOutcome(ctx, number)
	if err != nil {
		return nil, err
	} else if index >= uint64(outcome.Link.EntryCount) {
		return nil, api.NewProblem(document.ProblemEntryNotFound, "index=%d, expected less than %d, the entry_count of batch %d", index, outcome.Link.EntryCount, number)
	}
	getStateBatch := func(batch uint64) uint64 {
		return chain.ComputeStateBatch(batch, server.Chain.FindVerifier(batch).MemberSet.Parameters)
	}
	proof := new(entry.Proof)
	for getStateBatch(outcome.Batch) < number || outcome.Descriptor == nil {
		if outcome.Link.EntryCount > 0 {
			proof.Links = append(proof.Links, outcome.Link)
		}
		if outcome, err = server.waitForOutcome(ctx, outcome.Batch+1); err != nil {
			return nil, err
		}
	}
	proof.Descriptor = *outcome.Descriptor
	proof.Links = slices.DeleteFunc(proof.Links, func(link entry.Link) bool { return link.Batch > getStateBatch(outcome.Batch) })
	if err := server.proofLoads.Acquire(server.Lifetime, 1); err != nil { // ctx limits only the wait for batches, and may have ended.
		return nil, err
	}
	defer server.proofLoads.Release(1)
	batch, batchErr := server.Batches.ReadBatch(number)
	previous, previousErr := server.ReadState(number - 1)
	if err := cmp.Or(batchErr, previousErr); err != nil {
		return nil, err
	}
	proof.Delivery, proof.Path, proof.PreviousHash = batch.Deliveries[index], batch.GetTree().BuildPath(int(index)), previous.StreamHash
	proof.Entry = slices.Clone(proof.Entry) // The caller must not retain the batch's buffer while it waits for the node.
	return proof, nil
}

func (server *Server) waitForOutcome(ctx context.Context, number uint64) (*stream.Outcome, error) {
	if server.Batches.WaitForBatch(ctx, number) != nil {
		return nil, api.NewProblem(document.ProblemEntryNotFound, "the proof needs batch %d, but applied_batch=%d; repeat the request with wait=5s", number, server.Batches.GetAppliedBatch())
	} else if err := server.Batches.CheckRetained(number); err != nil {
		return nil, err
	}
	return server.Batches.ReadOutcome(number)
}
