package client

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

// An HTTP/2 connection gets a ping after pingDelay without a frame, and is closed after pingTimeout without its answer.
const (
	pingDelay   = 2 * time.Second
	pingTimeout = 3 * time.Second
)

var getDefaultTransport = sync.OnceValue(func() http.RoundTripper { return enablePings(http.DefaultTransport) })

// enablePings returns a transport that closes dead HTTP/2 connections. A request's timeout resets only its stream,
// so after a firewall has dropped a connection, every retry would use it until TCP gives up, about 15 minutes later.
func enablePings(original http.RoundTripper) http.RoundTripper {
	transport, isStandard := original.(*http.Transport)
	if !isStandard || transport.HTTP2 != nil && transport.HTTP2.SendPingTimeout > 0 {
		return original
	}
	transport = transport.Clone()
	transport.HTTP2 = cmp.Or(transport.HTTP2, new(http.HTTP2Config))
	transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = pingDelay, pingTimeout
	return transport
}

// enableHTTP1 returns original, or a copy if its transport speaks only unencrypted HTTP/2, which nodes accept and gateways do not.
func enableHTTP1(original *http.Client) *http.Client {
	transport, isStandard := original.Transport.(*http.Transport)
	if !isStandard || transport.Protocols == nil || transport.Protocols.HTTP1() || !transport.Protocols.UnencryptedHTTP2() {
		return original
	}
	transport = transport.Clone()
	transport.Protocols.SetHTTP1(true)
	transport.Protocols.SetUnencryptedHTTP2(false)
	transport.MaxConnsPerHost = 0 // A stream occupies an HTTP/1 connection.
	enabled := *original
	enabled.Transport = transport
	return &enabled
}

func (client *Client) getHTTPClient() *http.Client {
	client.prepareHTTPClient.Do(func() {
		checked := *client.HTTPClient
		checked.Transport = enablePings(cmp.Or(checked.Transport, getDefaultTransport()))
		client.checkedHTTPClient = &checked
	})
	return client.checkedHTTPClient
}

// closeIdleConnections follows a timeout. A firewall that has dropped one HTTP/1.1 connection
// has probably dropped the idle ones too, and each would cost another timeout.
func (client *Client) closeIdleConnections() { client.getHTTPClient().CloseIdleConnections() }
