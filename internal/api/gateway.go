package api

import (
	"context"
	"fmt"
	"net/http"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// GatewaySigner returns this member's signature of statement. It is called concurrently, and its errors are those of [Config.SignSeal].
type GatewaySigner func(ctx context.Context, statement protocol.GatewayStatement) ([]byte, error)

// AddGatewayRoute serves the signatures of the firm's gateway. It must be called before Serve.
func (server *Server) AddGatewayRoute(signStatement GatewaySigner) {
	server.addRoutes("/v1/gateway/signatures", routes{http.MethodPost: func(response http.ResponseWriter, request *http.Request) error {
		if err := server.authorizeCall(PrivilegeSeal, response, request); err != nil {
			return err
		}
		statement, err := parseBody(request, maxSealBodySize, document.ParseGatewayStatement)
		if err == nil {
			err = server.checkGatewayBatch(statement.Batch)
		}
		if err != nil {
			return err
		}
		addLogAttributes(response, "kind", statement.Kind.String(), "batch", statement.Batch, "digest", statement.Digest.String())
		server.extendWriteDeadline(response, server.getRequestTimeout())
		// A gateway that abandons its requests must not get further ones into the signer's queue.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), server.getRequestTimeout())
		defer cancel()
		signature, err := signStatement(ctx, *statement)
		if err != nil {
			return explainSigningError(err, server.getView())
		}
		// A gateway signs a run and a shard for each batch. A record or an Open is rare, and lets its keys act for the member.
		response.(*budgetedResponse).outcome.isAuthorized = statement.Kind == protocol.GatewayRecord || statement.Kind == protocol.GatewayOpen
		server.writeJSON(response, encodeLine(&document.GatewaySignature{Signature: signature}))
		return nil
	}})
}

// checkGatewayBatch returns nil if batch is open and its member set has a gateway.
func (server *Server) checkGatewayBatch(batch uint64) error {
	status := server.getView()
	if err := checkFork(status.NodeStatus); err != nil {
		return err
	}
	if latestBatch := server.config.Feed.GetLatestBatch(); batch <= latestBatch && latestBatch-batch >= uint64(server.getParameters().SealLag) {
		return newProblem(document.ProblemSealTooLate, "batch=%d is not open at latestBatch=%d", batch, latestBatch)
	}
	record, err := server.config.Feed.GetRecord(batch)
	if err != nil {
		return server.buildErrorAnswer(err, status, fmt.Sprintf("batch=%d", batch)).err
	}
	verifier, err := server.config.Trust.FindVerifier(record.Header.MemberSetHash)
	if err == nil && !verifier.MemberSet.Parameters.HasGateway() {
		return newProblem(document.ProblemInvalidParameter, "batch=%d has max_batch_mib=0, expected a member set with a gateway", batch)
	}
	return err
}

// checkAvailability returns nil if availability, which may be nil, is what a seal of header with digest requires.
func (server *Server) checkAvailability(header *protocol.Header, digest protocol.Hash, availability *protocol.Availability) error {
	verifier, err := server.config.Trust.FindVerifier(header.MemberSetHash)
	if err != nil {
		return err
	}
	if parameters := verifier.MemberSet.Parameters; parameters.HasGateway() {
		if err := verifier.VerifyAvailability(header.Batch, digest, availability); err != nil {
			return newProblem(document.ProblemInvalidParameter, "max_batch_mib=%d, so only `laketon gateway` can seal: %v", parameters.MaxBatchMiB, err)
		}
	} else if availability != nil {
		return newProblem(document.ProblemInvalidParameter, "batch=%d has max_batch_mib=0, expected no availability", header.Batch)
	}
	return nil
}
