package client

import (
	"context"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/protocol/document"
)

// Gateway calls the firm's own gateway, and is safe for concurrent use. Of its answers, only a proof is verified.
type Gateway client.Gateway

// EntryBatch is one final Batch of the stream, with its Time, Status, StreamHash and Entries.
type EntryBatch = client.EntryBatch

// NewGateway returns a client of the gateway at gatewayURL, with the settings of c. token is the content of the gateway's token file.
func (c *Client) NewGateway(gatewayURL, token string) (*Gateway, error) {
	gateway, err := (*client.Client)(c).NewGateway(gatewayURL, token)
	return (*Gateway)(gateway), err
}

// WaitForNextBatch returns the batch after the last one in the stream, once the gateway has caught up.
// Store it with a new entry before the first post, and pass it as the FirstAttemptBatch of every attempt.
func (g *Gateway) WaitForNextBatch(ctx context.Context) (uint64, error) {
	return (*client.Gateway)(g).WaitForNextBatch(ctx)
}

// PostEntries returns the position of each entry once all are final, which takes about a second. It repeats the request, which
// the keys make idempotent, while the gateway is unreachable or refuses temporarily and ctx lasts. For a flow of entries, use a [Producer].
func (g *Gateway) PostEntries(ctx context.Context, request document.EntriesRequest) ([]document.EntryState, error) {
	return (*client.Gateway)(g).PostEntries(ctx, request)
}

// QueueEntries is like PostEntries, but returns once the gateway has queued the entries. Those that are not final can still be lost.
func (g *Gateway) QueueEntries(ctx context.Context, request document.EntriesRequest) ([]document.EntryState, error) {
	return (*client.Gateway)(g).QueueEntries(ctx, request)
}

// ReadStream calls handleBatch for every batch from fromBatch on, in order, exactly once and without gaps. It reconnects
// until ctx ends, and returns the error of ctx or of handleBatch, ErrInvalidAnswer, or a refusal such as that of a pruned batch.
func (g *Gateway) ReadStream(ctx context.Context, fromBatch uint64, handleBatch func(*EntryBatch) error) error {
	return (*client.Gateway)(g).ReadStream(ctx, fromBatch, handleBatch)
}

// GetEntry returns the state of the firm's own entry with key.
func (g *Gateway) GetEntry(ctx context.Context, key string) (*document.EntryState, error) {
	return (*client.Gateway)(g).GetEntry(ctx, key)
}

// GetProof returns the verified proof of the entry at index of batch. A proof exists about four periods after its entry is final,
// and the gateway waits for it for up to wait.
func (g *Gateway) GetProof(ctx context.Context, batch uint64, index uint32, wait time.Duration) (*document.EntryProof, error) {
	return (*client.Gateway)(g).GetProof(ctx, batch, index, wait)
}

// GetStatus returns the gateway's report about itself.
func (g *Gateway) GetStatus(ctx context.Context) (*document.GatewayStatus, error) {
	return (*client.Gateway)(g).GetStatus(ctx)
}
