package document

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

// GatewaySignature is a node's answer to a [protocol.GatewayStatement].
type GatewaySignature struct {
	// Signature is a [protocol.VoteShare] for the kind storage, and a [protocol.Signature] otherwise.
	Signature HexBytes `json:"signature"`
}

// ParseGatewayStatement decodes the body of a gateway's request for a signature.
func ParseGatewayStatement(data []byte) (*protocol.GatewayStatement, error) {
	statement := new(protocol.GatewayStatement)
	return statement, decodeStrictly(data, "", statement)
}

// ParseGatewaySignature returns the signature in data, which must have the size for kind. It does not verify it.
func ParseGatewaySignature(data []byte, kind protocol.GatewayKind) ([]byte, error) {
	var answer GatewaySignature
	if err := decodeStrictly(data, "", &answer); err != nil {
		return nil, err
	}
	expectedSize := len(protocol.Signature{})
	if kind == protocol.GatewayStorage {
		expectedSize = len(protocol.VoteShare{})
	}
	if len(answer.Signature) != expectedSize {
		return nil, fmt.Errorf("%w: signatureSize=%d, expected %d", ErrInvalidDocument, len(answer.Signature), expectedSize)
	}
	return answer.Signature, nil
}
