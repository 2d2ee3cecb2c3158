package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// askNodes returns the first successful result of askNode, starting at the
// preferred node. If every node fails, it returns all the errors.
func askNodes[T any](ctx context.Context, client *Client, askNode func(nodeURL string) (*T, error)) (*T, error) {
	var failures []error
	firstIndex := int(client.preferredIndex.Load())
	for offset := range client.nodeURLs {
		index := (firstIndex + offset) % len(client.nodeURLs)
		answer, err := askNode(client.nodeURLs[index])
		if err == nil {
			client.preferredIndex.Store(int64(index))
			return answer, nil
		}
		failures = append(failures, client.wrapNodeError(index, err))
		if ctx.Err() != nil {
			break
		}
	}
	return nil, errors.Join(failures...)
}

func (client *Client) wrapNodeError(index int, err error) error {
	return fmt.Errorf("node %s: %w", client.nodeURLs[index], err)
}

// apiCall is one HTTP request. body and token may be empty.
type apiCall struct {
	// preference is the value of the Prefer header, if any.
	preference         string
	method, url, token string
	body               []byte
	maxResponseSize    int
}

func newGetCall(requestURL string) apiCall {
	return apiCall{method: http.MethodGet, url: requestURL, maxResponseSize: MaxResponseSize}
}

func fetchDocument[T any](ctx context.Context, client *Client, documentURL string, verify func(*protocol.TrustStore, []byte) (*T, error)) (*T, error) {
	return exchangeDocument(ctx, client, newGetCall(documentURL), verify)
}

func exchangeDocument[T any](ctx context.Context, client *Client, call apiCall, verify func(*protocol.TrustStore, []byte) (*T, error)) (*T, error) {
	data, err := client.readResponse(ctx, call)
	if err != nil {
		return nil, err
	}
	// Every path of the API starts with /v1/, and no query contains a slash.
	return verifyAnswer(ctx, client, call.url[:strings.LastIndex(call.url, "/v1/")], data, verify)
}

func (client *Client) readResponse(ctx context.Context, call apiCall) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, client.RequestTimeout)
	defer cancel()
	body, err := client.sendCall(ctx, call)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	return readLimited(body, call.maxResponseSize)
}

// sendCall returns the body of a response with status 200.
func (client *Client) sendCall(ctx context.Context, call apiCall) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, call.method, call.url, bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	if call.body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if call.token != "" {
		request.Header.Set("Authorization", "Bearer "+call.token)
	}
	if call.preference != "" {
		request.Header.Set("Prefer", call.preference)
	}
	response, err := client.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	var problem document.Problem
	if data, err := readLimited(response.Body, MaxResponseSize); err != nil || json.Unmarshal(data, &problem) != nil || problem.Type == "" {
		return nil, fmt.Errorf("HTTP status=%d without a problem document, expected a Laketon API", response.StatusCode)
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
