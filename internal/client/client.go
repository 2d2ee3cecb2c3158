// Package client calls the HTTP API of Laketon nodes and verifies their answers
// against a genesis.
//
// A node is not trusted. It can withhold or delay an answer, which the client
// counters by asking the next node, but it cannot make the client accept a
// leader or a time that no quorum signed.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// MaxResponseSize is the size limit of one response, or of each receipt in it, in bytes.
const MaxResponseSize = 64 << 10

// ErrInvalidAnswer reports an answer that fails verification or belongs to
// another question. A node's refusal is a *document.Problem instead.
var ErrInvalidAnswer = errors.New("invalid answer")

// Client is safe for concurrent use. Its exported fields may be changed only before the first call.
type Client struct {
	// HTTPClient sends the requests. The default follows no redirect. If its transport is an
	// *http.Transport without HTTP2.SendPingTimeout, the client uses a copy that detects dead connections.
	HTTPClient *http.Client
	// RequestTimeout limits how long one call waits for one node, over all its requests. 0, the default, means 5 s,
	// or more if the current period is so long that a time request can take more than 3 s. SubmitRotation has at least 30 s by default.
	// A node holds a time or stamp request beyond its default only if this is set or the call's context has a deadline.
	RequestTimeout time.Duration
	// Token is the bearer token of the first node. Only SealBatch, SubmitChange and SubmitRotation need it.
	// It may be the unmodified content of a token file.
	Token string
	// AllowsCleartextToken lets those calls use http with a host other than loopback.
	AllowsCleartextToken bool

	checkedHTTPClient *http.Client
	prepareHTTPClient sync.Once

	trust    *protocol.TrustStore
	receipts *document.ReceiptVerifier
	// nodeURLs have no user information, so errors may contain them. credentials holds it by URL.
	nodeURLs    []string
	credentials map[string]*url.Userinfo
	// handoverFetchers is by URL too.
	handoverFetchers map[string]*handoverFetcher
	// preferredIndex is the index of the node that gave the last valid answer.
	preferredIndex atomic.Int64
	// isTokenCallRefused is set while the last call with the token got 503. Behind a load balancer, its connection may lead to a standby.
	isTokenCallRefused atomic.Bool

	mutex sync.Mutex
	// demotedUntil is, by URL, the time until which askNodesPrivately asks a node last.
	demotedUntil map[string]time.Time
	// latestBatch is the highest batch that GetLatestBatch or GetTime has returned.
	latestBatch uint64
	// seenBatch is the highest batch of any verified certificate, seal or time answer, and seenAt is when it rose.
	seenBatch  uint64
	seenAt     time.Time
	latestTime *TimeAnswer
	// timelyTime is the latest time answer without excess latency, or nil.
	timelyTime *TimeAnswer
	// earliest is the last lower bound that GetInterval has returned.
	earliest time.Time
	// pace is that of the last certificate of a watch.
	pace batchPace
}

// New returns a client that asks nodeURLs, such as "http://127.0.0.1:7001", in
// order until one gives an answer that verifies against trust. A URL's user name and
// password are sent as basic authentication, and appear in no error.
func New(trust *protocol.TrustStore, nodeURLs ...string) (*Client, error) {
	if len(nodeURLs) == 0 {
		return nil, errors.New("nodeURLCount=0, expected at least 1")
	}
	client := &Client{
		HTTPClient:   &http.Client{CheckRedirect: refuseRedirect},
		receipts:     document.NewReceiptVerifier(trust),
		trust:        trust,
		demotedUntil: map[string]time.Time{},
	}
	for index, nodeURL := range nodeURLs {
		if err := client.addNode(nodeURL); err != nil {
			return nil, fmt.Errorf("URL %d of %d: %w", index+1, len(nodeURLs), err)
		}
	}
	return client, nil
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// addNode appends nodeURL to client.nodeURLs. Its error omits nodeURL, any part of which could be a password.
func (client *Client) addNode(nodeURL string) error {
	parsed, err := url.Parse(strings.TrimSpace(nodeURL))
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.ContainsAny(nodeURL, "?#") || strings.Contains(parsed.Path, "@") {
		return errors.New("expected an http or https URL without a query, such as http://127.0.0.1:7001, with any password percent-encoded")
	}
	user := parsed.User
	parsed.User = nil
	nodeURL = strings.TrimRight(parsed.String(), "/")
	if client.credentials == nil {
		client.credentials, client.handoverFetchers = map[string]*url.Userinfo{}, map[string]*handoverFetcher{}
	}
	client.handoverFetchers[nodeURL] = &handoverFetcher{lock: semaphore.NewWeighted(1)}
	client.nodeURLs, client.credentials[nodeURL] = append(client.nodeURLs, nodeURL), user
	return nil
}

// GetStatus returns a node's report about itself. It is unsigned; only its network id and form are checked.
func (client *Client) GetStatus(ctx context.Context) (*document.Status, error) {
	return askNodes(ctx, client, client.fetchStatus)
}

func (client *Client) fetchStatus(ctx context.Context, nodeURL string) (*document.Status, error) {
	call := newGetCall(nodeURL + "/v1/status")
	call.responseHeader = new(http.Header)
	status, err := exchangeDocument(ctx, client, call, parseStatus)
	if err == nil {
		status.IsStale = call.responseHeader.Get(document.CurrentHeader) == "false"
	}
	return status, err
}

func parseStatus(trust *protocol.TrustStore, data []byte) (*document.Status, error) {
	var status document.Status
	if err := json.Unmarshal(data, &status); err != nil {
		return nil, err
	}
	if expected := trust.GetLatestVerifier().NetworkID; status.NetworkID != expected {
		return nil, fmt.Errorf("network_id=%s, expected %s: the node runs another network's genesis", status.NetworkID, expected)
	}
	switch status.State {
	case document.StateVoting, document.StateFollowing, document.StateRecovering, document.StateStalled, document.StateHalted:
		return &status, nil
	}
	return nil, fmt.Errorf("state=%.80q, expected voting, following, recovering, stalled or halted", status.State)
}
