package client

import (
	"context"
	"net/http"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// ExchangeLottery returns the lottery setting of the first node, after replacing it with setting unless that is nil.
func (client *Client) ExchangeLottery(ctx context.Context, setting *document.Lottery) (*document.Lottery, error) {
	call := newGetCall(client.nodeURLs[0] + "/v1/lottery")
	if setting != nil {
		if _, err := client.getTokenNodeURL(); err != nil {
			return nil, err
		}
		call.method, call.token, call.body = http.MethodPut, client.Token, document.Encode(setting)
	}
	actual, err := exchangeDocument(ctx, client, call, func(_ *protocol.TrustStore, data []byte) (*document.Lottery, error) {
		return document.ParseLottery(data)
	})
	if err != nil {
		return nil, client.wrapNodeError(0, err)
	}
	return actual, nil
}
