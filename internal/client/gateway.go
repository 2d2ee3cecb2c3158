package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

// Gateway calls the firm's own gateway, and is safe for concurrent use. Of its answers, only a proof is verified.
type Gateway struct {
	// connection has the gateway as its only URL. nodes supplies the handovers that a proof needs.
	connection, nodes *Client
}

// NewGateway returns a client of the gateway at gatewayURL, with the HTTPClient, RequestTimeout and AllowsCleartextToken of client.
// token may be the unmodified content of the gateway's token file.
func (client *Client) NewGateway(gatewayURL, token string) (*Gateway, error) {
	connection, err := New(client.trust, gatewayURL)
	if err != nil {
		return nil, err
	}
	connection.HTTPClient, connection.RequestTimeout = client.HTTPClient, client.RequestTimeout
	connection.Token, connection.AllowsCleartextToken = token, client.AllowsCleartextToken
	if err := connection.CheckTokenTransport(); err != nil {
		return nil, err
	}
	return &Gateway{connection: connection, nodes: client}, nil
}

// CheckTokenTransport returns the error with which every call that needs Token would refuse to send it, or nil.
func (client *Client) CheckTokenTransport() error {
	_, err := client.getTokenNodeURL()
	return err
}

func (gateway *Gateway) buildCall(path string) apiCall {
	return apiCall{method: http.MethodGet, url: gateway.connection.nodeURLs[0] + path, token: gateway.connection.Token, maxResponseSize: document.MaxEntriesRequestSize}
}

func exchangeReport[T any](ctx context.Context, gateway *Gateway, call apiCall) (*T, error) {
	data, err := gateway.connection.readResponse(ctx, call)
	if err != nil {
		return nil, err
	}
	report := new(T)
	if err := json.Unmarshal(data, report); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
	}
	return report, nil
}

// retryGatewayCall repeats call until it succeeds, is refused with a status below 500, gets an invalid answer, or ctx ends.
func retryGatewayCall(ctx context.Context, call func() error) error {
	for {
		err := call()
		if problem, isProblem := errors.AsType[*document.Problem](err); err == nil || errors.Is(err, ErrInvalidAnswer) || isProblem && problem.Status < http.StatusInternalServerError {
			return err
		}
		if sleepUntil(ctx, time.Now().Add(minRetryDelay)) != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// PostEntries returns the state of each entry once all are on the gateway's disk. It repeats the request, which the keys make
// idempotent, while the gateway is unreachable or overloaded and ctx lasts. Entries of concurrent calls have no defined order.
func (gateway *Gateway) PostEntries(ctx context.Context, request document.EntriesRequest) ([]document.EntryState, error) {
	call := gateway.buildCall("/v1/entries")
	call.method, call.body = http.MethodPost, document.Encode(&request)
	var response *document.EntriesResponse
	if err := retryGatewayCall(ctx, func() (err error) {
		response, err = exchangeReport[document.EntriesResponse](ctx, gateway, call)
		return err
	}); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(request.Entries, response.Entries, func(posted document.PostedEntry, state document.EntryState) bool { return posted.Key == state.Key }) {
		return nil, fmt.Errorf("%w: entryCount=%d, expected the %d posted keys in their order", ErrInvalidAnswer, len(response.Entries), len(request.Entries))
	}
	return response.Entries, nil
}

// GetEntry returns the state of the firm's own entry with key.
func (gateway *Gateway) GetEntry(ctx context.Context, key string) (*document.EntryState, error) {
	return exchangeReport[document.EntryState](ctx, gateway, gateway.buildCall("/v1/entries?key="+url.QueryEscape(key)))
}

// GetStatus returns the gateway's report about itself.
func (gateway *Gateway) GetStatus(ctx context.Context) (*document.GatewayStatus, error) {
	return exchangeReport[document.GatewayStatus](ctx, gateway, gateway.buildCall("/v1/status"))
}

// GetProof returns the verified proof of the entry at index of batch. A proof exists about four periods after its entry is final,
// and the gateway waits for it for up to wait.
func (gateway *Gateway) GetProof(ctx context.Context, batch uint64, index uint32, wait time.Duration) (*document.EntryProof, error) {
	call := gateway.buildCall(fmt.Sprintf("/v1/batches/%d/entries/%d/proof%s", batch, index, formatWait(wait)))
	call.timeout = wait + gateway.connection.getRequestTimeout()
	data, err := gateway.connection.readResponse(ctx, call)
	if err != nil {
		return nil, err
	}
	proof, err := verifySaved(ctx, gateway.nodes, data, document.VerifyEntryProof)
	if err == nil && (proof.Batch != batch || proof.Index != index) {
		return nil, fmt.Errorf("%w: batch=%d index=%d, expected %d and %d", ErrInvalidAnswer, proof.Batch, proof.Index, batch, index)
	}
	return proof, err
}
