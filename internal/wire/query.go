package wire

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol/codec"
)

// The first byte of a query is its kind.
const (
	queryApplicant     = 'A'
	queryHandoverChain = 'C'
	queryDirectory     = 'D'
	queryHead          = 'H'
	queryClaims        = 'L'
	queryNodes         = 'N'
	queryHandover      = 'V'
)

// queryTypes lists the requests that a caller without a link may send to a peer port.
var queryTypes = map[byte]func() codec.Value{
	queryApplicant:     func() codec.Value { return new(ApplicantRequest) },
	queryHandoverChain: func() codec.Value { return new(HandoverChainRequest) },
	queryDirectory:     func() codec.Value { return new(DirectoryRequest) },
	queryHead:          func() codec.Value { return new(HeadRequest) },
	queryClaims:        func() codec.Value { return new(ClaimsRequest) },
	queryNodes:         func() codec.Value { return new(NodesRequest) },
	queryHandover:      func() codec.Value { return new(HandoverRequest) },
}

// DecodeQuery returns the request that the first byte of encoded selects.
func DecodeQuery(encoded []byte) (codec.Value, error) {
	if len(encoded) == 0 {
		return nil, errors.New("decode query: length=0, expected at least 1")
	}
	newRequest, isKnown := queryTypes[encoded[0]]
	if !isKnown {
		return nil, fmt.Errorf("decode query: kind=%d is unknown", encoded[0])
	}
	request := newRequest()
	if err := codec.Decode(encoded, request); err != nil {
		return nil, err
	}
	return request, nil
}

// ClaimsRequest is a query for the evidence claims that the process Session has announced, from the cursors Start and StatementsStart.
// Any other process answers from its first entries.
type ClaimsRequest struct{ Session, Start, StatementsStart uint64 }

// Transcode implements [codec.Value].
func (request *ClaimsRequest) Transcode(c *codec.Codec) {
	c.Constant("queryType", queryClaims)
	c.Uint64(&request.Session)
	c.Uint64(&request.Start)
	c.Uint64(&request.StatementsStart)
}
