package document

import (
	"bytes"
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

// StampRequest is the body of a request for receipts.
type StampRequest struct {
	Digests []protocol.Hash `json:"digests"`
}

// SealRequest is the body of a request to seal a batch.
type SealRequest struct {
	Digest protocol.Hash `json:"digest"`
	// Availability is required if the batch's member set has max_batch_mib > 0.
	Availability *protocol.Availability `json:"availability,omitempty"`
}

// ParseStampRequest decodes data, which must name 1 to MaxDigestCount digests.
func ParseStampRequest(data []byte) (*StampRequest, error) {
	request := &StampRequest{Digests: parseCompactDigests(data)}
	if request.Digests == nil {
		if err := decodeStrictly(data, "", request); err != nil {
			return nil, err
		}
	}
	if len(request.Digests) == 0 || len(request.Digests) > MaxDigestCount {
		return nil, fmt.Errorf("%w: digestCount=%d, expected 1 to %d", ErrInvalidDocument, len(request.Digests), MaxDigestCount)
	}
	return request, nil
}

// ParseSealRequest decodes data.
func ParseSealRequest(data []byte) (*SealRequest, error) {
	request := new(SealRequest)
	return request, decodeStrictly(data, "", request)
}

// parseCompactDigests returns the digests of a StampRequest without white space or escapes, and nil for any other data.
func parseCompactDigests(data []byte) (digests []protocol.Hash) {
	rest, hasNext := bytes.CutPrefix(data, []byte(`{"digests":["`))
	for hasNext && len(digests) < MaxDigestCount {
		var digest protocol.Hash
		textSize := 2 * len(digest)
		if len(rest) < textSize || digest.UnmarshalText(rest[:textSize]) != nil {
			break
		}
		if digests = append(digests, digest); isLineEnd(rest[textSize:], `"]}`) {
			return digests
		}
		rest, hasNext = bytes.CutPrefix(rest[textSize:], []byte(`","`))
	}
	return nil
}
