package document

import (
	"encoding/json"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Frontier is a batch with the frontier of the history tree before it. The pair suffices to continue the chain.
type Frontier struct {
	Certificate *Certificate `json:"certificate"`
	// Encoded is the canonical encoding of a protocol.Frontier.
	Encoded HexBytes `json:"encoded_frontier"`

	decoded protocol.Frontier
}

// GetDecoded returns the frontier of a result of VerifyFrontier.
func (frontier *Frontier) GetDecoded() protocol.Frontier { return frontier.decoded }

// VerifyFrontier decodes data, and returns it if its certificate is valid and has the frontier's root as its history root.
func VerifyFrontier(trust *protocol.TrustStore, data []byte) (*Frontier, error) {
	var unverified struct {
		Certificate json.RawMessage `json:"certificate"`
		Encoded     HexBytes        `json:"encoded_frontier"`
	}
	if err := json.Unmarshal(data, &unverified); err != nil {
		return nil, err
	}
	certificate, err := VerifyCertificate(trust, unverified.Certificate)
	if err != nil {
		return nil, err
	}
	frontier := &Frontier{Certificate: certificate, Encoded: unverified.Encoded}
	if err := codec.Decode(frontier.Encoded, &frontier.decoded); err != nil {
		return nil, fmt.Errorf("encoded_frontier: %w", err)
	}
	header, size, root := &certificate.decoded.Header, frontier.decoded.GetSize(), frontier.decoded.ComputeRoot()
	if size != header.Batch-1 || root != header.HistoryRoot {
		return nil, fmt.Errorf("%w: frontierSize=%d frontierRoot=%s, expected %d and %s", protocol.ErrInvalidPath, size, root, header.Batch-1, header.HistoryRoot)
	}
	return frontier, nil
}
