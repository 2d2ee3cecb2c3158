package client

import (
	"context"
	"net/http"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// SignForGateway asks the first of the client's nodes, which must be the firm's own, to sign digest for an open batch.
// The result is a [protocol.VoteShare] for [protocol.GatewayStorage], and a [protocol.Signature] otherwise.
func (client *Client) SignForGateway(ctx context.Context, kind protocol.GatewayKind, batch uint64, digest protocol.Hash) ([]byte, error) {
	nodeURL, err := client.getTokenNodeURL()
	if err != nil {
		return nil, err
	}
	call := apiCall{
		method: http.MethodPost, url: nodeURL + "/v1/gateway/signatures", token: client.Token,
		body: document.Encode(&protocol.GatewayStatement{Kind: kind, Batch: batch, Digest: digest}), maxResponseSize: MaxResponseSize,
	}
	signature, err := exchangeDocument(ctx, client, call, func(_ *protocol.TrustStore, data []byte) (*[]byte, error) {
		signature, err := document.ParseGatewaySignature(data, kind)
		return &signature, err
	})
	if err != nil {
		return nil, client.wrapNodeError(0, err)
	}
	return *signature, nil
}
