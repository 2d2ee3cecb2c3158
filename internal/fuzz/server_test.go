package fuzz

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

// requestTimeout ends streams and waits. A response that it cuts short must be well-formed too.
const requestTimeout = 5 * time.Millisecond

// The batches below firstPublishedBatch are only in the archive.
const firstPublishedBatch = 20

var statuses = []api.NodeStatus{
	{State: document.StateVoting},
	{State: document.StateStalled, Reason: "no_quorum", LeaderlessReason: "no_quorum"},
	{State: document.StateRecovering, Reason: "catching_up", IsCatchingUp: true},
	{State: document.StateHalted, Reason: "fork", IsForked: true},
}

type encodingMembership struct{}

// SubmitRequests encodes requests, as a node does to spread them.
func (encodingMembership) SubmitRequests(requests *wire.SetRequests) error {
	return fmt.Errorf("%w: size=%d", protocol.ErrInvalidChange, len(codec.Encode(requests)))
}

func (encodingMembership) BuildReport() (*document.Membership, error) {
	return &document.Membership{}, nil
}

// certifyStamps covers the pending requests of pool with a new version of the last header.
func certifyStamps(pool *stamp.Pool) {
	history := getHistory()
	header, network := history.Chain[batchCount-1].Header, history.Networks[len(history.Networks)-1]
	root, _ := pool.CutTree(header.Batch)
	tree := protocol.NewStampsTree([]protocol.Hash{*root})
	header.StampsRoot = tree.GetRoot()
	commit := stamp.Commit{Certificate: network.CertifyHeader(&header, network.ListQuorum()...), StampPath: new(tree.BuildPath(0))}
	for _, group := range pool.HandleCommits([]stamp.Commit{commit}).Covered {
		group.PublishInclusion()
	}
}

func openArchive(f *testing.F) *archive.Archive {
	store, err := archive.Open(f.TempDir(), archive.Options{NetworkID: getHistory().Genesis.NetworkID})
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, store.Close()) })
	for _, certificate := range getHistory().Chain {
		require.NoError(f, store.PutCertificate(certificate))
	}
	return store
}

// newServer returns a server with every route, of the member that leads the last batch.
func newServer(store *archive.Archive, status api.NodeStatus) *api.Server {
	history := getHistory()
	last, network := &history.Chain[batchCount-1].Header, history.Networks[len(history.Networks)-1]
	status.Member, status.Batch, status.Round = last.Leader, last.Batch, last.Round+1
	var pool *stamp.Pool
	pool = stamp.NewPool(stamp.Config{DrawSalt: func() protocol.Hash { return protocol.Hash{} }, WakeEngine: func() { certifyStamps(pool) }})
	events := feed.New(history.Trust, store)
	proofs := accused.NewTable(history.Trust, events)
	server := api.NewServer(api.Config{
		Trust: history.Trust, GenesisDocument: history.Genesis, Feed: events, Accused: proofs, Stamps: pool, GetCredential: apitest.GetCredential,
		GetStatus: func() api.NodeStatus { return status }, Logger: slog.New(slog.DiscardHandler),
		SignSeal: func(_ context.Context, batch uint64, digest protocol.Hash, _ *protocol.Availability) (protocol.SealClaim, error) {
			leaderIndex, _ := network.Verifier.MemberSet.FindIndex(last.Leader)
			signed := network.SignStatement(history.Chain[batch-1].Header.BuildSealStatement(digest), leaderIndex)
			return protocol.SealClaim{Digest: digest, Signature: signed.Signature}, nil
		},
	})
	server.AddMembershipRoutes(encodingMembership{})
	server.AddMetricsRoute(prometheus.NewRegistry())
	server.AddPageRoutes(api.OverviewSource{IsLinked: func(protocol.MemberID) bool { return true }, ReadWallClock: time.Now})
	for _, certificate := range history.Chain[firstPublishedBatch-1:] {
		events.PublishCertificate(certificate)
	}
	proofs.PublishEvidence(history.Evidence, []protocol.MemberID{samples.ConvictedMember})
	return server
}

func serveRequest(t *testing.T, server *api.Server, request *http.Request) (response *httptest.ResponseRecorder) {
	// Like a real request's, ctx has no deadline. A rate limiter would fail ahead of one, while ctx.Err is still nil.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(requestTimeout, cancel).Stop()
	request = request.WithContext(ctx)
	request.RemoteAddr = "127.0.0.1:1"
	response = httptest.NewRecorder()
	defer func() {
		// An export that requestTimeout cuts short aborts its response.
		if cause := recover(); cause != nil && (cause != any(http.ErrAbortHandler) || request.URL.Path != "/v1/export" || ctx.Err() == nil) {
			panic(cause)
		}
	}()
	server.ServeHTTP(response, request)
	return response
}

// checkDocument requires that content verifies if its type has a proof.
func checkDocument(t *testing.T, content []byte) {
	require.True(t, json.Valid(content), "%s", content)
	if _, err := document.Verify(getHistory().Trust, content); err != nil && !errors.Is(err, document.ErrNoProof) {
		require.ErrorContains(t, err, "expected one of", "%s", content)
	}
}

func checkResponse(t *testing.T, response *httptest.ResponseRecorder) {
	body := response.Body.Bytes()
	switch contentType := response.Header().Get("Content-Type"); {
	case response.Code >= http.StatusBadRequest && contentType == document.ProblemMediaType:
		var problem document.Problem
		require.NoError(t, json.Unmarshal(body, &problem))
		require.Equal(t, response.Code, problem.Status)
		require.NotEqual(t, http.StatusInternalServerError, response.Code, "%s", body)
		require.Less(t, len(body), 4<<10, "a refusal quotes a bounded part of the request")
	case response.Code == http.StatusTemporaryRedirect:
		require.Regexp(t, `^/([^/\\]|$)`, response.Header().Get("Location"), "a redirect stays on this node")
	case response.Code != http.StatusOK:
		t.Fatalf("status=%d contentType=%q, expected 200 or a problem document", response.Code, contentType)
	case contentType == "application/json":
		checkDocument(t, body)
	case strings.HasPrefix(contentType, "text/event-stream"):
		require.Error(t, sse.ReadEvents(bytes.NewReader(body), func(_ string, data []byte) error {
			require.True(t, json.Valid(data), "%s", data)
			return nil
		}))
	}
}

// fuzzRoutes runs a target whose seeds are requests, each a request line with optional headers and a body.
func fuzzRoutes(f *testing.F, requests ...string) {
	store := openArchive(f)
	fuzzServer(f, func(status api.NodeStatus) *api.Server { return newServer(store, status) }, requests...)
}

func fuzzServer(f *testing.F, createServer func(api.NodeStatus) *api.Server, requests ...string) {
	for index, request := range requests {
		head, body, _ := strings.Cut(request, "\n\n")
		requestLine, headers, _ := strings.Cut(head, "\n")
		f.Add(uint8(0), requestLine, headers, []byte(body))
		f.Add(uint8(1+index%(len(statuses)-1)), requestLine, headers, []byte(body))
	}
	f.Fuzz(func(t *testing.T, statusIndex uint8, requestLine, headers string, body []byte) {
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(requestLine + " HTTP/1.1\nHost: node\n" + headers + "\n\n")))
		// An http.Server answers the other requests itself.
		if err != nil || !strings.HasPrefix(request.URL.Path, "/") {
			return
		}
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		checkResponse(t, serveRequest(t, createServer(statuses[int(statusIndex)%len(statuses)]), request))
	})
}

const authorization = "\nAuthorization: Bearer " + apitest.Token + "\n\n"

var sampleDigest = `"` + strings.Repeat("ab", 32) + `"`

func FuzzHistoryRoutes(f *testing.F) {
	fuzzRoutes(f, "GET /v1/batches/3", "GET /v1/batches/33?wait=1s", "GET /v1/batches/latest", "GET /v1/batches?at=2027-01-01T00:00:03Z",
		"GET /v1/rounds/4", "GET /v1/rounds/35", "HEAD /v1/rounds/18446744073709551615", "GET /v1/batches/9/seal", "GET /v1/batches/32/seal?wait=1ms",
		"GET /v1/batches/18446744073709551615/seal", "GET /v1/handovers?after=1", "GET /v1/evidence?proofs=false", "GET /v1/evidence/3")
}

func FuzzStreamRoutes(f *testing.F) {
	fuzzRoutes(f, "GET /v1/events", "GET /v1/events?from_batch=2", "GET /v1/events\nLast-Event-ID: 30",
		"GET /v1/export?from=2&to=9&checkpoint_batch=30", "GET /v1/export?at=2027-01-01T00:00:03Z", "HEAD /v1/export")
}

func FuzzSubmissionRoutes(f *testing.F) {
	fuzzRoutes(f, "GET /v1/time?nonce=01ff", "POST /v1/stamps\n\n{\"digests\": ["+sampleDigest+"]}",
		"PUT /v1/batches/32/seal"+authorization+`{"digest": `+sampleDigest+"}",
		"POST /v1/members/changes"+authorization+string(readFrozenFile(f, "requests/change.json")),
		"POST /v1/members/rotations"+authorization+string(readFrozenFile(f, "requests/rotation.json")))
}

func FuzzStatusRoutes(f *testing.F) {
	fuzzRoutes(f, "GET /", "GET /page/page.css", "GET /v1/overview", "GET /v1/status", "GET /v1/genesis", "GET /v1/members",
		"GET /healthz", "GET /readyz", "GET /metrics\nAccept: application/openmetrics-text", "DELETE /v1/status", "GET /v1//status")
}

func FuzzStatusOnlyRoutes(f *testing.F) {
	fuzzServer(f, func(api.NodeStatus) *api.Server {
		status := api.NodeStatus{State: document.StateRecovering, Reason: string(consensus.ReasonNotMember), IsCatchingUp: true}
		return api.NewStatusOnlyServer(api.Config{Trust: getHistory().Trust, GetStatus: func() api.NodeStatus { return status }})
	}, "GET /v1/status", "GET /healthz", "GET /readyz", "GET /v1/batches/latest", "POST /v1/status", "GET /v1//status")
}
