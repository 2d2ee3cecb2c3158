package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	maxTraceSize = 1 << 20
	// explainHedgeDelay is how long ExplainBatch waits for one node's certificate before it also asks the next.
	explainHedgeDelay = 100 * time.Millisecond
)

var errSkippedNode = errors.New("not asked, because it has not answered the request for its trace")

// NodeFailure is why one node has contributed nothing.
type NodeFailure struct {
	URL   string `json:"url"`
	Error string `json:"error"`
}

// listDistinctIndexes returns the first index of each node URL.
func (client *Client) listDistinctIndexes() (indexes []int) {
	for index, nodeURL := range client.nodeURLs {
		if slices.Index(client.nodeURLs, nodeURL) == index {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (client *Client) fetchTrace(ctx context.Context, nodeURL string, batch uint64, timeout time.Duration) (*explain.Trace, error) {
	call := newGetCall(nodeURL + "/v1/traces/" + strconv.FormatUint(batch, 10))
	call.maxResponseSize, call.timeout = maxTraceSize, timeout
	data, err := client.readResponse(ctx, call)
	if err != nil {
		return nil, err
	}
	trace, err := explain.ParseTrace(data, batch)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
	}
	return trace, nil
}

// ExplainBatch asks all nodes at once for their unsigned traces of batch, waits up to traceTimeout for them, and combines
// them with the verified certificates of batch and its parent. It fails only if no node serves the parent.
func (client *Client) ExplainBatch(ctx context.Context, batch uint64, traceTimeout time.Duration) (*explain.Explanation, []NodeFailure, error) {
	traces, traceErrors := make([]*explain.Trace, len(client.nodeURLs)), make([]error, len(client.nodeURLs))
	var requests sync.WaitGroup
	for _, index := range client.listDistinctIndexes() {
		requests.Go(func() {
			traces[index], traceErrors[index] = client.fetchTrace(ctx, client.nodeURLs[index], batch, traceTimeout)
		})
	}
	requests.Wait()
	failures, responsiveIndexes := []NodeFailure{}, []int(nil)
	for _, index := range client.listDistinctIndexes() {
		if traceErrors[index] != nil {
			failures = append(failures, NodeFailure{client.nodeURLs[index], traceErrors[index].Error()})
		}
		if traceErrors[index] == nil || hasProblemType(traceErrors[index], document.ProblemTraceNotFound, document.ProblemUnknownRoute) {
			responsiveIndexes = append(responsiveIndexes, index)
		}
	}
	if len(responsiveIndexes) == 0 {
		return nil, nil, client.wrapNodeError(0, traceErrors[0])
	}

	var certificates [2]*protocol.LeaderCertificate
	var certificateErrors [2]error
	for offset := range min(2, batch) {
		requests.Go(func() {
			certificate, err := askNodesHedged(ctx, client, explainHedgeDelay, func(ctx context.Context, nodeURL string) (*document.Certificate, error) {
				if index := slices.Index(client.nodeURLs, nodeURL); !slices.Contains(responsiveIndexes, index) {
					return nil, errSkippedNode
				}
				return client.fetchBatch(ctx, nodeURL, batch-offset)
			})
			if certificateErrors[offset] = err; err == nil {
				certificates[offset] = certificate.GetDecoded()
			}
		})
	}
	if requests.Wait(); certificateErrors[1] != nil {
		return nil, nil, fmt.Errorf("fetch batch %d, which precedes batch %d: %w", batch-1, batch, certificateErrors[1])
	}
	// If the parent is a handover, this fetches the next member set.
	subject, err := verifyAnswer(ctx, client, client.nodeURLs[responsiveIndexes[0]], nil, func(trust *protocol.TrustStore, _ []byte) (*explain.Subject, error) {
		return explain.NewSubject(trust, certificates[1], certificates[0])
	})
	if err != nil {
		return nil, nil, err
	}
	var answers []*explain.Trace
	for _, index := range responsiveIndexes {
		answers = append(answers, traces[index])
	}
	return subject.CombineTraces(answers...), failures, nil
}
