package client

import (
	"context"
	"fmt"

	"laketon.example/laketon/internal/protocol/document"
)

// GetFrontier returns a verified batch up to maxBatch, with the frontier of the history tree before it.
func (client *Client) GetFrontier(ctx context.Context, maxBatch uint64) (*document.Frontier, error) {
	return askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*document.Frontier, error) {
		return fetchDocument(ctx, client, fmt.Sprintf("%s/v1/frontier?batch=%d", nodeURL, maxBatch), document.VerifyFrontier)
	})
}
