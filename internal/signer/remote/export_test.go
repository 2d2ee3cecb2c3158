package remote

import (
	"io"

	"laketon.example/laketon/internal/wire"
)

// ListProtocolNames is for a proxy that ends the channel's TLS.
var ListProtocolNames = listProtocolNames

// CopyCalls forwards calls until an error. While dropsChains returns true, it removes their certificates.
func CopyCalls(target io.Writer, source io.Reader, dropsChains func() bool) {
	for call := new(request); readFrame(source, call) == nil; call = new(request) {
		if call.method == methodAddChain && dropsChains() {
			call.chain = new(wire.Chain)
		}
		if _, err := target.Write(encodeFrame(call)); err != nil {
			return
		}
	}
}
