package client

import (
	"context"
	"net/http"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// StampRoot returns verified paths from root, the root of the caller's stamp tree, to a certified header.
func (client *Client) StampRoot(ctx context.Context, root protocol.Hash) (*document.VerifiedRoot, error) {
	return client.stampRoot(ctx, root, "")
}

// RelayRoot is StampRoot for an observer. Another observer passes such a root only to members.
func (client *Client) RelayRoot(ctx context.Context, root protocol.Hash) (*document.VerifiedRoot, error) {
	return client.stampRoot(ctx, root, document.PreferMembersOnly)
}

func (client *Client) stampRoot(ctx context.Context, root protocol.Hash, preference string) (*document.VerifiedRoot, error) {
	body := document.Encode(&document.RootRequest{Type: document.TypeRootRequest, Root: &root})
	return askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*document.VerifiedRoot, error) {
		call := apiCall{preference: preference, method: http.MethodPost, url: nodeURL + "/v1/stamps/roots" + client.formatStampWait(ctx, "?"), body: body, maxResponseSize: MaxResponseSize}
		return exchangeDocument(ctx, client, call, func(_ *protocol.TrustStore, data []byte) (*document.VerifiedRoot, error) {
			return client.receipts.VerifyRootInclusion(root, data)
		})
	})
}

// GetFirstNodeURL returns the first of the client's node URLs, without user information.
func (client *Client) GetFirstNodeURL() string { return client.nodeURLs[0] }
