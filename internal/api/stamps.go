package api

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/stamp"
)

const (
	// maxStampBodySize admits document.MaxDigestCount digests, indented and in UTF-16.
	maxStampBodySize = 256 << 10
	maxRootBodySize  = 1 << 10
	// maxWaitingLeafCount applies to each of two listeners. The other half of the pool is for revoked requests that have yet to cancel.
	maxWaitingLeafCount = stamp.MaxPendingLeafCount / 4
	// minEncodedDigestSize is that of a digest in a request body: hex, two quotes and a comma.
	minEncodedDigestSize = 2*len(protocol.Hash{}) + 3
	// nodeNonceSize is the size of the nonce for a time request that has none.
	nodeNonceSize = 16
	// maxPooledBufferSize keeps the buffers of long receipt lists out of responseBuffers.
	maxPooledBufferSize = 16 << 10
)

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// stampAdmission enforces the limits that time and stamp requests share.
type stampAdmission struct {
	rate             perListener[*fairshare.RateLimiter]
	rateRefusal      *refusalError
	requests, leaves requestLimit
	// These are apart from the routes' queues, so that a refusal does not wait for the receipts of a batch.
	receiptQueue, refusalQueue perListener[*workQueue]
}

func (server *Server) addStampRoutes() {
	limits := server.config.Limits
	server.stampAdmission = stampAdmission{
		rate: newPerListener(func() *fairshare.RateLimiter {
			return fairshare.NewRateLimiter(limits.MaxStampRate, max(1, limits.MaxStampRate/2))
		}),
		rateRefusal:  newRefusal("the limit of %d time and stamp requests per second is reached", limits.MaxStampRate),
		requests:     newRequestLimit(limits.MaxStampRequests, "waiting time and stamp requests"),
		leaves:       newRequestLimit(maxWaitingLeafCount, "waiting digests and nonces"),
		receiptQueue: newPerListener(func() *workQueue { return &workQueue{scheduler: &server.scheduler, yieldsToBroadcasts: true} }),
		refusalQueue: newPerListener(server.newWorkQueue),
	}
	server.addRoutes("/v1/time", routes{http.MethodGet: server.admitStampRequests(server.handleTime)})
	server.addRoutes("/v1/stamps", routes{http.MethodPost: server.admitStampRequests(server.handleStamps)})
	server.addRoutes("/v1/stamps/roots", routes{http.MethodPost: server.admitStampRequests(server.handleRoot)})
}

// admittedRequest is a time or stamp request that holds a lease.
type admittedRequest struct {
	ctx    context.Context
	caller fairshare.Caller
	lease  *fairshare.Lease
	// revoked signals that another caller has taken one of the request's leases.
	revoked revocation
	// isRelayed marks the root of an observer.
	isRelayed bool
	// timeout is how long the request waits for a header.
	timeout time.Duration
}

// revocation is apart from its request, which a lease must not keep in memory after it has ended.
type revocation chan struct{}

func (revoked revocation) sendSignal() {
	select {
	case revoked <- struct{}{}:
	default:
	}
}

// admitStampRequest applies the limits before anything is read or parsed. Unless it fails, the caller releases the lease.
func (server *Server) admitStampRequest(ctx context.Context, remoteAddress string) (admittedRequest, error) {
	admission, request := &server.stampAdmission, admittedRequest{ctx: ctx, caller: fairshare.ParseCaller(remoteAddress)}
	refusal := admission.requests.refusal
	// A request that is refused for one limit takes nothing from another.
	switch {
	case !budget.GetConnection(ctx).HasHeadroom(0):
		refusal = errMemoryExhausted
	// A caller displaces a waiting request only if another holds twice as many.
	// Similar callers would otherwise displace each other, and learn of those refusals late.
	case !admission.requests.getValue(ctx).HasHeadroom(request.caller, 1, 0):
	case !admission.rate.getValue(ctx).AdmitRequest(request.caller):
		refusal = admission.rateRefusal
	default:
		request.revoked = make(revocation, 1)
		if request.lease = admission.requests.getValue(ctx).TryAcquireWithCallback(request.revoked.sendSignal, request.caller, 1); request.lease != nil {
			return request, nil
		}
	}
	server.scheduler.notifyOverload()
	return request, refusal
}

func (server *Server) admitStampRequests(handle func(http.ResponseWriter, *http.Request, admittedRequest) error) handler {
	return func(response http.ResponseWriter, request *http.Request) error {
		admitted, err := server.admitStampRequest(request.Context(), request.RemoteAddr)
		if err != nil {
			return err
		}
		defer admitted.lease.Release()
		return handle(response, request, admitted)
	}
}

// parseStampQuery sets request.timeout.
func (server *Server) parseStampQuery(request *admittedRequest, rawQuery string, otherNames ...string) (url.Values, error) {
	query, err := parseRawQuery(rawQuery, append(otherNames, "wait")...)
	if err == nil {
		request.timeout, err = parseWait(query, server.getRequestTimeout())
	}
	return query, err
}

func (server *Server) parseTimeQuery(request *admittedRequest, rawQuery string) ([]protocol.StampLeaf, error) {
	query, err := server.parseStampQuery(request, rawQuery, "nonce")
	if err != nil {
		return nil, err
	}
	nonce, err := hex.DecodeString(query.Get("nonce"))
	if !query.Has("nonce") {
		nonce = make([]byte, nodeNonceSize)
		_, _ = rand.Read(nonce) // It never fails.
	} else if err != nil || len(nonce) == 0 || len(nonce) > protocol.MaxNonceSize {
		return nil, newProblem(document.ProblemInvalidParameter, "nonce=%.140q, expected 1 to %d bytes in hex", query.Get("nonce"), protocol.MaxNonceSize)
	}
	return []protocol.StampLeaf{protocol.NewNonceLeaf(nonce)}, nil
}

func (server *Server) parseStampBody(request admittedRequest, data []byte) ([]protocol.StampLeaf, error) {
	// A refusal must not cost the parsing of a long list.
	limit := server.stampAdmission.leaves
	if digestCount := min(len(data)/minEncodedDigestSize, document.MaxDigestCount); !limit.getValue(request.ctx).CanAcquire(request.caller, int64(digestCount)) {
		return nil, limit.refusal
	}
	body, err := document.ParseStampRequest(data)
	if err != nil {
		return nil, explainBodyError(err)
	}
	leaves := make([]protocol.StampLeaf, len(body.Digests))
	for index, digest := range body.Digests {
		leaves[index] = protocol.NewDigestLeaf(digest)
	}
	return leaves, nil
}

func (server *Server) handleTime(response http.ResponseWriter, request *http.Request, admitted admittedRequest) error {
	leaves, err := server.parseTimeQuery(&admitted, request.URL.RawQuery)
	if err != nil {
		return err
	}
	return server.serveReceipts(response, admitted, leaves)
}

func (server *Server) handleStamps(response http.ResponseWriter, request *http.Request, admitted admittedRequest) error {
	if _, err := server.parseStampQuery(&admitted, request.URL.RawQuery); err != nil {
		return err
	}
	leaves, err := decodeBody(request, maxStampBodySize, func(data []byte) ([]protocol.StampLeaf, error) { return server.parseStampBody(admitted, data) })
	if err != nil {
		return err
	}
	return server.serveReceipts(response, admitted, leaves)
}

func (server *Server) handleRoot(response http.ResponseWriter, request *http.Request, admitted admittedRequest) error {
	if _, err := server.parseStampQuery(&admitted, request.URL.RawQuery); err != nil {
		return err
	}
	body, err := decodeBody(request, maxRootBodySize, document.ParseRootRequest)
	if err != nil {
		return err
	}
	server.extendWriteDeadline(response, admitted.timeout)
	admitted.isRelayed = request.Header.Get("Prefer") == document.PreferMembersOnly
	pending, err := server.waitForInclusion(admitted, []protocol.StampLeaf{{Kind: protocol.LeafRoot, Value: string(body.Root[:])}})
	if err != nil {
		return err
	}
	inclusion := pending.GetInclusion()
	server.writeJSON(response, encodeLine(document.NewRootInclusion(inclusion.Certificate, append(protocol.PathChain{pending.BuildPath(0)}, inclusion.Paths...))))
	return nil
}

func (server *Server) serveReceipts(response http.ResponseWriter, request admittedRequest, leaves []protocol.StampLeaf) error {
	server.extendWriteDeadline(response, request.timeout)
	return server.sendReceipts(request, leaves, func(body *[]byte) error {
		server.writeJSON(response, *body)
		return nil
	})
}

// sendReceipts waits until a header covers leaves. It passes the receipt of a nonce,
// or the receipt list of digests, to sendBody, which may change but not retain it.
func (server *Server) sendReceipts(request admittedRequest, leaves []protocol.StampLeaf, sendBody func(body *[]byte) error) error {
	pending, err := server.waitForInclusion(request, leaves)
	if err != nil {
		return err
	}
	encoder, err := server.getReceiptEncoder(pending.GetInclusion())
	if err != nil {
		return err
	}
	prefix, suffix := "", "\n"
	if leaves[0].Kind == protocol.LeafDigest {
		prefix, suffix = `{"type":"`+string(document.TypeReceiptList)+`","receipts":[`, "]}\n"
	}
	buffer, _ := responseBuffers.Get().(*[]byte)
	body := append((*buffer)[:0], prefix...)
	for index, leaf := range leaves {
		if index == 1 {
			// No leaf has a longer path than the first, so this is the only allocation.
			size := len(body) * len(leaves)
			if !budget.GetConnection(request.ctx).HasHeadroom(int64(size)) {
				return errMemoryExhausted
			}
			body = slices.Grow(body, size-len(body))
		}
		if index > 0 {
			body = append(body, ',')
		}
		body = encoder.AppendReceipt(body, leaf, pending.BuildPath(index))
	}
	*buffer = append(body, suffix...)
	err = sendBody(buffer)
	if cap(*buffer) <= maxPooledBufferSize {
		responseBuffers.Put(buffer)
	}
	return err
}

func (server *Server) getReceiptEncoder(inclusion *stamp.Inclusion) (*document.ReceiptEncoder, error) {
	if encoder, exists := inclusion.Encoding.Load().(*document.ReceiptEncoder); exists {
		return encoder, nil
	}
	certificate, err := document.NewCertificate(server.config.Trust, inclusion.Certificate)
	if err != nil {
		return nil, err
	}
	encoder := document.NewReceiptEncoder(certificate, inclusion.Paths)
	inclusion.Encoding.Store(encoder)
	return encoder, nil
}

func (server *Server) waitForInclusion(request admittedRequest, leaves []protocol.StampLeaf) (stamp.Request, error) {
	status, timeout := server.config.GetStatus(), request.timeout
	if err := checkStampState(status); err != nil {
		return stamp.Request{}, err
	}
	idleDuration := server.config.Feed.ReadClock().Monotonic - server.config.Feed.GetSnapshot().AdvancedAt
	// The requests of the last timeout got no receipt, and nothing suggests that this one would.
	isLongStall := status.State != document.StateVoting && status.Reason != reasonNetworkDelay && idleDuration > max(timeout, server.getRequestTimeout())
	// Only a caller that has raised its wait prefers the end of an outage to another node.
	if isLongStall || lacksQuorum(status) && timeout <= server.getRequestTimeout() {
		return stamp.Request{}, explainMissingReceipt(status, status.Batch, timeout)
	}
	lease := server.stampAdmission.leaves.getValue(request.ctx).TryAcquireWithCallback(request.revoked.sendSignal, request.caller, int64(len(leaves)))
	if lease == nil {
		return stamp.Request{}, server.stampAdmission.leaves.refusal
	}
	if timeout > server.getRequestTimeout() {
		server.config.Stamps.ExtendDeadline(time.Now().Add(timeout))
	}
	addLeaves := server.config.Stamps.AddLeaves
	if request.isRelayed {
		addLeaves = server.config.Stamps.AddRelayedLeaves
	}
	pending, err := addLeaves(leaves...)
	if err != nil {
		lease.Release()
		return pending, newProblem(document.ProblemOverloaded, "%v", err)
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-pending.GetPublished():
		server.stampAdmission.receiptQueue.getValue(request.ctx).waitForTurn(1 + int64(len(leaves)/receiptCountPerCost))
		lease.Release()
		return pending, checkFork(server.config.GetStatus())
	case <-timer.C:
		lease.Release()
		server.config.Stamps.CancelRequest(pending)
		return pending, explainMissingReceipt(server.config.GetStatus(), status.Batch, timeout)
	case <-request.revoked:
		err = errRevoked
	case <-request.ctx.Done():
		err = newProblem(document.ProblemNotVoting, "the node is stopping, or the caller has closed its side of the connection")
	}
	// A caller that cancels its requests must not get more leaves hashed in a period than one that waits.
	time.AfterFunc(server.getParameters().GetPeriod(), lease.Release)
	server.config.Stamps.CancelRequest(pending)
	return pending, err
}

// getRequestTimeout returns how long a request may wait for the cluster.
func (server *Server) getRequestTimeout() time.Duration {
	return server.getParameters().GetStampTimeout()
}

func lacksQuorum(status NodeStatus) bool {
	return status.State == document.StateStalled && status.Reason == reasonNoQuorum
}

// checkStampState refuses at once if waiting cannot succeed, so that the client can ask another node.
func checkStampState(status NodeStatus) error {
	switch {
	case status.IsForked:
		return checkFork(status)
	case status.IsCatchingUp:
		return newProblem(document.ProblemCatchingUp, "reason=%q: the node has not yet learned the current batch from a quorum of its peers", status.Reason)
	case status.State == document.StateHalted || status.Reason == reasonNotMember:
		return newProblem(document.ProblemNotVoting, "state=%s reason=%q: the node takes no part in rounds", status.State, status.Reason)
	}
	return nil
}

// explainMissingReceipt returns the refusal of a request that arrived after firstBatch.
func explainMissingReceipt(status NodeStatus, firstBatch uint64, timeout time.Duration) error {
	if err := checkStampState(status); err != nil {
		return err
	}
	switch {
	case lacksQuorum(status):
		return newProblem(document.ProblemNoQuorum, "reason=%q: round %d has no quorum at peerCount=%d", status.Reason, status.Round, status.PeerCount)
	// On a slow network, batches continue although most rounds fail.
	case status.State == document.StateStalled && status.Batch == firstBatch && status.Reason != reasonNetworkDelay:
		return newProblem(document.ProblemNoQuorum, "reason=%q: batch %d was not certified within %s", status.Reason, status.Batch+1, timeout)
	case status.State == document.StateRecovering:
		return newProblem(document.ProblemNotVoting, "state=%s reason=%q: no header covered the request within %s", status.State, status.Reason, timeout)
	default:
		return newProblem(document.ProblemNotIncluded, "no header up to batch %d covered the request within %s", status.Batch, timeout)
	}
}
