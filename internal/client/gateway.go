package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/protocol/document"
)

// maxPostTimeout limits the doubling of the time for the transfer of a POST. A gateway reads a request for at most this long.
const maxPostTimeout = 30 * time.Second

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
	connection.HTTPClient, connection.RequestTimeout = enableHTTP1(client.HTTPClient), client.RequestTimeout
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

func (gateway *Gateway) getURL() string { return gateway.connection.nodeURLs[0] }

func (gateway *Gateway) buildCall(path string) apiCall {
	return apiCall{
		method: http.MethodGet, url: gateway.getURL() + path, token: gateway.connection.Token, maxResponseSize: document.MaxEntriesRequestSize,
	}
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

// isFinalRefusal reports whether err has an HTTP status that a repetition cannot change, from the gateway or from a proxy.
func isFinalRefusal(err error) bool {
	if problem, isProblem := errors.AsType[*document.Problem](err); isProblem {
		return problem.Status < http.StatusInternalServerError
	}
	status, hasStatus := errors.AsType[statusError](err)
	return hasStatus && status < http.StatusInternalServerError && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}

// isPermanentFailure reports whether a repetition of the gateway call that has failed with err cannot succeed.
func isPermanentFailure(err error) bool {
	return errors.Is(err, ErrInvalidAnswer) || isFinalRefusal(err)
}

// retryGatewayCall repeats call until it succeeds, gets a final refusal or an invalid answer, or ctx ends.
func retryGatewayCall(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || isPermanentFailure(err) {
			return err
		}
		if sleepUntil(ctx, time.Now().Add(minRetryDelay)) != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// WaitForNextBatch returns the batch after the last one in the stream, once the gateway has caught up. No entry that is
// first posted afterwards can be in an earlier one, so it is the FirstAttemptBatch of that entry's every attempt.
func (gateway *Gateway) WaitForNextBatch(ctx context.Context) (batch uint64, err error) {
	err = retryGatewayCall(ctx, func() error {
		status, err := gateway.GetStatus(ctx)
		if err != nil {
			return err
		} else if status.State == document.GatewayCatchingUp {
			return fmt.Errorf("gateway has state=%s applied_batch=%d", status.State, status.AppliedBatch)
		}
		batch = status.AppliedBatch + 1
		return nil
	})
	return batch, err
}

// PostEntries returns the position of each entry once all are final. It repeats the request, which the keys make idempotent,
// while the gateway is unreachable or refuses temporarily and ctx lasts. Entries of concurrent calls have no defined order.
func (gateway *Gateway) PostEntries(ctx context.Context, request document.EntriesRequest) ([]document.EntryState, error) {
	return gateway.retryPost(ctx, request, "")
}

// QueueEntries is like PostEntries, but returns once the gateway has queued the entries. Those that are not final can still be lost.
func (gateway *Gateway) QueueEntries(ctx context.Context, request document.EntriesRequest) ([]document.EntryState, error) {
	return gateway.retryPost(ctx, request, document.PreferRespondAsync)
}

func (gateway *Gateway) retryPost(ctx context.Context, request document.EntriesRequest, preference string) ([]document.EntryState, error) {
	var states []document.EntryState
	timeout := gateway.connection.getRequestTimeout()
	err := retryGatewayCall(ctx, func() (err error) {
		states, err = gateway.postOnce(ctx, request, preference, timeout)
		if errors.Is(err, context.DeadlineExceeded) {
			// On a slow link, the upload itself can exceed the timeout.
			timeout = max(timeout, backoff.DoubleDelay(timeout, 0, maxPostTimeout))
		}
		return err
	})
	return states, err
}

// postOnce sends request with the Prefer header preference. It allows transferTimeout beyond the gateway's own waits.
func (gateway *Gateway) postOnce(
	ctx context.Context, request document.EntriesRequest, preference string, transferTimeout time.Duration,
) ([]document.EntryState, error) {
	call, expectsFinal := gateway.buildCall("/v1/entries"), preference != document.PreferRespondAsync
	call.method, call.body, call.preference, call.timeout = http.MethodPost, encodeEntriesRequest(request), preference, transferTimeout
	if expectsFinal {
		call.timeout += document.FinalityTimeout
	}
	if request.After != "" {
		call.timeout += document.PredecessorTimeout
	}
	response, err := exchangeReport[document.EntriesResponse](ctx, gateway, call)
	if err != nil {
		return nil, err
	} else if len(response.Entries) != len(request.Entries) {
		return nil, fmt.Errorf("%w: entryCount=%d, expected %d", ErrInvalidAnswer, len(response.Entries), len(request.Entries))
	}
	for index, state := range response.Entries {
		isFinal := state.Status == document.EntryFinal && state.Batch != nil && state.Index != nil && state.Sequence != nil
		if expected := request.Entries[index].Key; state.Key != expected {
			return nil, fmt.Errorf("%w: entries[%d] has key=%q, expected %q", ErrInvalidAnswer, index, state.Key, expected)
		} else if expectsFinal && !isFinal {
			return nil, fmt.Errorf("%w: key=%q has status=%q, expected final with batch, index and sequence; the gateway may be of an earlier release",
				ErrInvalidAnswer, state.Key, state.Status)
		}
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
