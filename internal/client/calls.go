package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// isPermanent reports whether err, the failure of one node, would recur if the request were repeated.
func isPermanent(err error) bool {
	return errors.Is(err, ErrInvalidAnswer) || hasProblemType(err, document.ProblemBatchPruned, document.ProblemInvalidParameter, document.ProblemUnknownRoute)
}

func hasProblemType(err error, expected ...document.ProblemType) bool {
	var problem *document.Problem
	return errors.As(err, &problem) && slices.Contains(expected, problem.Type)
}

func (client *Client) wrapNodeError(index int, err error) error {
	return fmt.Errorf("node %s: %w", client.nodeURLs[index], err)
}

// apiCall is one HTTP request. body and token may be empty.
type apiCall struct {
	// preference is the value of the Prefer header, if any.
	preference string
	// responseHeader, unless nil, receives the header of a response with status 200.
	responseHeader     *http.Header
	method, url, token string
	body               []byte
	maxResponseSize    int
	// timeout, if not 0, replaces the client's.
	timeout time.Duration
	// closesConnection keeps later requests off the call's connection, so that a load balancer selects their node again.
	closesConnection bool
}

// statusError is a response without a problem document, such as a proxy's.
type statusError int

func (status statusError) Error() string {
	return fmt.Sprintf("HTTP status=%d without a problem document, expected a Laketon API", int(status))
}

// getNodeURL relies on every path of the API starting with /v1/, and on no query containing a slash.
func (call apiCall) getNodeURL() string { return call.url[:strings.LastIndex(call.url, "/v1/")] }

func newGetCall(requestURL string) apiCall {
	return apiCall{method: http.MethodGet, url: requestURL, maxResponseSize: MaxResponseSize}
}

func fetchDocument[T any](ctx context.Context, client *Client, documentURL string, verify func(*protocol.TrustStore, []byte) (*T, error)) (*T, error) {
	return exchangeDocument(ctx, client, newGetCall(documentURL), verify)
}

func exchangeDocument[T any](ctx context.Context, client *Client, call apiCall, verify func(*protocol.TrustStore, []byte) (*T, error)) (*T, error) {
	ctx, _ = getNodeWait(ctx)
	data, err := client.readResponse(ctx, call)
	if err != nil {
		return nil, err
	}
	return verifyAnswer(ctx, client, call.getNodeURL(), data, verify)
}

func (client *Client) readResponse(ctx context.Context, call apiCall) ([]byte, error) {
	ctx, waited := getNodeWait(ctx)
	startedAt := time.Now().Add(-*waited)
	defer func() { *waited = time.Since(startedAt) }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	rule := timeoutRule{cmp.Or(call.timeout, client.RequestTimeout), computeRequestTimeout}
	defer client.startTimer(ctx, call.getNodeURL(), rule, startedAt, func(timeout time.Duration) { cancel(newTimeoutError(timeout)) })()
	var data []byte
	body, err := client.sendCall(ctx, call)
	if err == nil {
		defer func() { _ = body.Close() }()
		data, err = readLimited(body, call.maxResponseSize)
	}
	if err != nil && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		client.closeIdleConnections()
	}
	if errors.Is(err, context.Canceled) {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return data, err
}

// sendCall returns the body of a response with status 200, or with 202 if call prefers that.
func (client *Client) sendCall(ctx context.Context, call apiCall) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, call.method, call.url, bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	if call.body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if call.token != "" {
		request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(document.DecodeText([]byte(call.token)))))
	} else if user := client.credentials[call.getNodeURL()]; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	if call.preference != "" {
		request.Header.Set("Prefer", call.preference)
	}
	request.Close = call.closesConnection || call.token != "" && client.isTokenCallRefused.Load()
	response, err := client.getHTTPClient().Do(request)
	if err != nil {
		return nil, err
	}
	if call.token != "" {
		client.isTokenCallRefused.Store(response.StatusCode == http.StatusServiceUnavailable)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusAccepted && call.preference == document.PreferRespondAsync {
		if call.responseHeader != nil {
			*call.responseHeader = response.Header
		}
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	var problem document.Problem
	if data, err := readLimited(response.Body, MaxResponseSize); err != nil || json.Unmarshal(data, &problem) != nil || problem.Type == "" {
		return nil, statusError(response.StatusCode)
	}
	if call.token != "" && problem.Type == document.ProblemNotVoting {
		client.closeIdleConnections()
	}
	problem.Status = response.StatusCode
	return nil, &problem
}

func readLimited(body io.Reader, maxSize int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, int64(maxSize)+1))
	if len(data) > maxSize {
		return nil, fmt.Errorf("%w: size exceeds the limit of %d bytes", ErrInvalidAnswer, maxSize)
	}
	return data, err
}
