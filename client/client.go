// Package client calls the HTTP API of Laketon nodes and verifies their answers against a genesis.
//
// A node is not trusted. It can withhold or delay an answer, which the client counters by asking
// the next node, but it cannot make the client accept a leader or a time that no quorum signed.
package client

import (
	"context"
	"time"

	"laketon.example/laketon/internal/client"
	internalprotocol "laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// Client is safe for concurrent use. These fields may be set before its first call:
//
//	Token                string        // the content of the first node's token file, for SealBatch
//	AllowsCleartextToken bool          // lets SealBatch use http beyond loopback
//	HTTPClient           *http.Client  // the default follows no redirect
//	RequestTimeout       time.Duration // for one call at one node; 0 follows the current period
type Client client.Client

type (
	// Event is one item of a watch: a Certificate with the final Seal that it records, a Leaderless round, or Evidence.
	Event = client.Event
	// WatchOptions has the optional FromBatch, StallTimeout, OnRetry and OnStatus.
	WatchOptions = client.WatchOptions
	// TimeAnswer is a receipt of the client's own nonce, with the local times of the request and the response.
	TimeAnswer = client.TimeAnswer
	// Interval has the Earliest and Latest possible reading of the honest members' median clock.
	Interval = client.Interval
)

// A node's refusal is a *document.Problem instead of one of these.
var (
	// ErrInvalidAnswer reports an answer that fails verification or belongs to another request.
	ErrInvalidAnswer = client.ErrInvalidAnswer
	// ErrInconsistentHistory reports valid certificates that contradict each other.
	ErrInconsistentHistory = client.ErrInconsistentHistory
	// ErrStalled is passed to WatchOptions.OnRetry for a stream that fell behind.
	ErrStalled = client.ErrStalled
	// ErrNoRecentTime reports that the client holds no time answer, or only an expired one.
	ErrNoRecentTime = client.ErrNoRecentTime
	// ErrMissingProof reports a convicted member against which no node presented a proof.
	ErrMissingProof = client.ErrMissingProof
)

// New returns a client that asks nodeURLs, the firm's own node first, until one gives an answer that
// verifies against trust. It adds the handovers that it fetches to trust.
func New(trust *protocol.TrustStore, nodeURLs ...string) (*Client, error) {
	created, err := client.New((*internalprotocol.TrustStore)(trust), nodeURLs...)
	return (*Client)(created), err
}

// Watch calls handleEvent for every batch from options.FromBatch on, in order, exactly once and without gaps.
// It returns the error of ctx or of handleEvent, ErrInconsistentHistory, or the permanent failures of all nodes.
func (c *Client) Watch(ctx context.Context, options WatchOptions, handleEvent func(Event) error) error {
	return (*client.Client)(c).Watch(ctx, options, handleEvent)
}

// ConfirmCurrent tells a current certificate from a replayed one: it returns false if it is certainly
// too late to seal that batch, or if only delayed time answers suggest otherwise. Without a recent time
// answer that decides this, it requests one, which takes about a period.
func (c *Client) ConfirmCurrent(ctx context.Context, certificate *document.Certificate) (bool, error) {
	return (*client.Client)(c).ConfirmCurrent(ctx, certificate)
}

// SealBatch asks the first node to seal batch with digest, and may be repeated. Settle only on a final seal.
func (c *Client) SealBatch(ctx context.Context, batch uint64, digest protocol.Hash) (*document.Seal, error) {
	return (*client.Client)(c).SealBatch(ctx, batch, digest)
}

// WaitForSeal returns the final seal of batch. It retries until ctx ends or every node has failed permanently.
func (c *Client) WaitForSeal(ctx context.Context, batch uint64) (*document.Seal, error) {
	return (*client.Client)(c).WaitForSeal(ctx, batch)
}

// GetSeal returns the seal of batch. An open one means only that no node presented a final one.
func (c *Client) GetSeal(ctx context.Context, batch uint64) (*document.Seal, error) {
	return (*client.Client)(c).GetSeal(ctx, batch)
}

// GetBatch returns the certificate of batch.
func (c *Client) GetBatch(ctx context.Context, batch uint64) (*document.Certificate, error) {
	return (*client.Client)(c).GetBatch(ctx, batch)
}

// GetLatestBatch returns a node's latest certificate, which is never lower than an earlier result. Nothing proves that no later one exists.
func (c *Client) GetLatestBatch(ctx context.Context) (*document.Certificate, error) {
	return (*client.Client)(c).GetLatestBatch(ctx)
}

// GetBatchAt returns the last batch whose certified time is at most instant. In an outage, that is the batch before it.
func (c *Client) GetBatchAt(ctx context.Context, instant time.Time) (*document.Certificate, error) {
	return (*client.Client)(c).GetBatchAt(ctx, instant)
}

// GetRound returns the outcome of round. Unless it is final, it is one node's claim and names no leader.
func (c *Client) GetRound(ctx context.Context, round uint64) (*document.Round, error) {
	return (*client.Client)(c).GetRound(ctx, round)
}

// GetTime returns a time that was certified after the call began.
func (c *Client) GetTime(ctx context.Context) (*TimeAnswer, error) {
	return (*client.Client)(c).GetTime(ctx)
}

// RefreshTime keeps the time answer recent until ctx ends. onError may be nil.
func (c *Client) RefreshTime(ctx context.Context, onError func(error)) {
	(*client.Client)(c).RefreshTime(ctx, onError)
}

// GetInterval returns bounds on the present time without a request, or ErrNoRecentTime. Earliest never decreases.
func (c *Client) GetInterval() (Interval, error) {
	return (*client.Client)(c).GetInterval()
}

// StampDigests returns a receipt for each of 1 to 1,024 SHA-256 digests, in their order.
// A node receives them only after the earlier nodes have failed or exceeded RequestTimeout, whatever the deadline of ctx.
func (c *Client) StampDigests(ctx context.Context, digests ...protocol.Hash) ([]*document.Receipt, error) {
	return (*client.Client)(c).StampDigests(ctx, digests...)
}

// ListEvidence returns the union of the nodes' proofs, and beside it ErrMissingProof if that lacks a convicted member.
func (c *Client) ListEvidence(ctx context.Context) (*document.EvidenceList, error) {
	return (*client.Client)(c).ListEvidence(ctx)
}

// GetEvidence asks every node, and returns the proof against member from the latest member set.
func (c *Client) GetEvidence(ctx context.Context, member protocol.MemberID) (*document.Evidence, error) {
	return (*client.Client)(c).GetEvidence(ctx, member)
}

// GetStatus returns a node's unsigned report about itself. Only its network id and form are checked.
func (c *Client) GetStatus(ctx context.Context) (*document.Status, error) {
	return (*client.Client)(c).GetStatus(ctx)
}

// FollowHandovers adds the handovers of all nodes that answer, and fails unless one is of the client's network.
// Other calls fetch them when they need them. Calling it first also makes the client refuse what retired keys have signed since.
func (c *Client) FollowHandovers(ctx context.Context) error {
	return (*client.Client)(c).FollowHandovers(ctx)
}

// VerifyCertificate verifies data, a saved certificate. It sends a request only if that needs later handovers.
func (c *Client) VerifyCertificate(ctx context.Context, data []byte) (*document.Certificate, error) {
	return (*client.Client)(c).VerifyCertificate(ctx, data)
}

// VerifySeal is like VerifyCertificate for a final seal.
func (c *Client) VerifySeal(ctx context.Context, data []byte) (*document.Seal, error) {
	return (*client.Client)(c).VerifySeal(ctx, data)
}
