package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const maxSealBodySize = 4 << 10

// The final errors of [Config.SignSeal].
var (
	ErrSealConflict = errors.New("the member has sealed another digest")
	ErrSealTooLate  = errors.New("no header can record the seal")
)

func (server *Server) handleGetSeal(response http.ResponseWriter, request *http.Request) error {
	batch, err := parseBatch(request)
	if err != nil {
		return err
	}
	return server.serveLookup(response, request, nil, func(status nodeView, _ url.Values) answer {
		seal, err := server.config.Feed.FindSeal(batch)
		if err == nil && !seal.IsFinal && !status.mayAnswer() {
			err = feed.ErrNotFetched
		}
		if err != nil {
			return server.buildErrorAnswer(err, status, fmt.Sprintf("batch=%d", batch))
		}
		return answer{body: encodeLine(seal), isProvisional: !seal.IsFinal}
	})
}

func (server *Server) handlePutSeal(response http.ResponseWriter, request *http.Request) error {
	if err := server.authorizeCall(PrivilegeSeal, response, request); err != nil {
		return err
	}
	batch, err := parseBatch(request)
	if err != nil {
		return err
	}
	body, err := parseBody(request, maxSealBodySize, document.ParseSealRequest)
	if err != nil {
		return err
	}
	addLogAttributes(response, "digest", body.Digest.String())
	server.extendWriteDeadline(response, server.getRequestTimeout())
	ctx, cancel := context.WithTimeout(request.Context(), server.getRequestTimeout())
	defer cancel()
	seal, err := server.sealAndAwaitCurrent(ctx, batch, body.Digest, body.Availability)
	if err != nil {
		return err
	}
	server.writeJSON(response, encodeLine(seal))
	return nil
}

// sealAndAwaitCurrent delays a stale node's refusal until ctx ends. After a stall, the caller may have
// learned the first batch from another node, and an immediate refusal would leave that batch void.
func (server *Server) sealAndAwaitCurrent(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) (*document.Seal, error) {
	for {
		changed := server.config.Feed.GetSnapshot().Changed
		wasStale := server.getView().IsStale
		seal, err := server.sealAndCheckCurrent(ctx, batch, digest, availability)
		problem, isProblem := errors.AsType[*document.Problem](err)
		status := server.getView()
		mayWait := (wasStale || status.IsStale) && !status.IsDetached
		if !isProblem || problem.Type != document.ProblemCatchingUp || !mayWait {
			return seal, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, err
		}
	}
}

// sealAndCheckCurrent is sealBatch, but refuses to call a seal open that may already be final.
func (server *Server) sealAndCheckCurrent(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) (*document.Seal, error) {
	seal, err := server.sealBatch(ctx, batch, digest, availability)
	if err != nil {
		return nil, err
	}
	// A node that may be behind has still signed, because the cluster may be late too.
	if status := server.getView(); !seal.IsFinal && (status.IsStale || status.IsCatchingUp && server.isSealOverdue(seal, status.ClockOffsetMillis)) {
		return nil, status.explainUnavailable(fmt.Sprintf("the outcome of batch=%d", batch))
	}
	return seal, nil
}

// isSealOverdue reports whether the batch that records an open seal is due by the wall clock or, if that is slow, by the peers' clocks.
func (server *Server) isSealOverdue(seal *document.Seal, clockOffsetMillis int64) bool {
	parameters := server.getParameters()
	return time.Since(time.UnixMilli(seal.GetCertificate().TimeUnixMillis+min(clockOffsetMillis, 0))) > time.Duration(parameters.SealLag)*parameters.GetPeriod()
}

// sealBatch reaches the signer only for an open batch without a known seal.
func (server *Server) sealBatch(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) (*document.Seal, error) {
	status := server.getView()
	// The sync of a later batch could outlast the time for the seal.
	if _, err := server.config.Feed.GetRecord(batch); err != nil {
		status = server.awaitView(ctx)
	}
	if err := checkFork(status.NodeStatus); err != nil {
		return nil, err
	}
	header, seal, err := server.findOwnSeal(status, batch, digest)
	if err != nil || seal.CoversDigest(digest) {
		return seal, err
	}
	if err := server.checkAvailability(header, digest, availability); err != nil {
		return nil, err
	}
	claim, err := server.config.SignSeal(ctx, batch, digest, availability)
	if errors.Is(err, ErrSealTooLate) {
		return server.awaitFinalSeal(ctx, batch, digest)
	} else if err != nil {
		return nil, explainSigningError(err, status)
	}
	server.config.Feed.PublishSeal(batch, claim)
	return document.NewOpenSeal(seal.GetCertificate(), &claim), nil
}

// findOwnSeal returns the header and the seal of batch, if this member leads it and the seal is for digest or open without one.
func (server *Server) findOwnSeal(status nodeView, batch uint64, digest protocol.Hash) (*protocol.Header, *document.Seal, error) {
	var seal *document.Seal
	r, err := server.config.Feed.GetRecord(batch)
	if err == nil {
		seal, err = server.config.Feed.FindSeal(batch)
	}
	switch {
	case err != nil:
		return nil, nil, server.buildErrorAnswer(err, status, fmt.Sprintf("batch=%d", batch)).err
	case r.Header.Leader != status.Member:
		return nil, nil, newProblem(document.ProblemNotLeader, "batch=%d has leader=%d, and this node is member %d", batch, r.Header.Leader, status.Member)
	case status.IsDetached && !seal.IsFinal:
		return nil, nil, status.explainUnavailable(fmt.Sprintf("the seal of batch=%d", batch))
	case seal.CoversDigest(digest):
	case seal.Digest != nil:
		return nil, nil, newProblem(document.ProblemSealConflict, "batch=%d is sealed with digest=%s", batch, seal.Digest)
	case seal.IsFinal:
		return nil, nil, newProblem(document.ProblemSealTooLate, "batch=%d is void: the header of batch %d records no seal", batch, seal.CertificateBatch)
	}
	return r.Header, seal, nil
}

// awaitFinalSeal answers for a batch that the engine has closed before the feed. Only the header that records the seal shows whether the batch is void.
func (server *Server) awaitFinalSeal(ctx context.Context, batch uint64, digest protocol.Hash) (*document.Seal, error) {
	server.config.Feed.WaitForBatch(ctx, batch+uint64(server.getParameters().SealLag))
	status := server.getView()
	_, seal, err := server.findOwnSeal(status, batch, digest)
	if err == nil && !seal.IsFinal {
		return nil, status.explainUnavailable(fmt.Sprintf("the outcome of batch=%d", batch))
	}
	return seal, err
}

// explainSigningError returns the problem for an error of [Config.SignSeal] or a [GatewaySigner].
func explainSigningError(err error, status nodeView) error {
	switch {
	case errors.Is(err, ErrSealConflict):
		return newProblem(document.ProblemSealConflict, "%v", err)
	case errors.Is(err, ErrSealTooLate):
		return newProblem(document.ProblemSealTooLate, "%v", err)
	}
	return newProblem(document.ProblemNotVoting, "state=%s reason=%q: %v", status.State, status.Reason, err)
}
