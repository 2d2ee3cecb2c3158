package document

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The types of a [RootRequest] and a [RootInclusion].
const (
	TypeRootRequest   Type = "root_request"
	TypeRootInclusion Type = "root_inclusion"
)

// RootRequest asks a node to stamp the root of the caller's own stamp tree.
type RootRequest struct {
	Type Type           `json:"type"`
	Root *protocol.Hash `json:"root"`
}

// ParseRootRequest decodes data.
func ParseRootRequest(data []byte) (*RootRequest, error) {
	request := new(RootRequest)
	if err := decodeStrictly(data, TypeRootRequest, request); err != nil {
		return nil, err
	}
	if request.Root == nil {
		return nil, errors.New("root is missing, expected 32 bytes in hex")
	}
	return request, nil
}

// RootInclusion is the answer to a [RootRequest]: the end of the receipt of each leaf under that root.
type RootInclusion struct {
	Type Type `json:"type"`
	// Paths is the canonical encoding of a protocol.PathChain, and Certificate that of a protocol.LeaderCertificate.
	Paths       HexBytes `json:"paths"`
	Certificate HexBytes `json:"certificate"`
}

// NewRootInclusion returns the document for paths, which link a root to the header of certificate.
func NewRootInclusion(certificate *protocol.LeaderCertificate, paths protocol.PathChain) *RootInclusion {
	return &RootInclusion{Type: TypeRootInclusion, Paths: codec.Encode(&paths), Certificate: codec.Encode(certificate)}
}

// VerifiedRoot is the content of a valid [RootInclusion].
type VerifiedRoot struct {
	Paths       protocol.PathChain
	Certificate protocol.LeaderCertificate
}

// VerifyRootInclusion decodes data and returns its content if the certificate is valid and the paths lead from root to its header.
func (v *ReceiptVerifier) VerifyRootInclusion(root protocol.Hash, data []byte) (*VerifiedRoot, error) {
	var inclusion RootInclusion
	if err := decodeStrictly(data, TypeRootInclusion, &inclusion); err != nil {
		return nil, err
	}
	decoded := new(VerifiedRoot)
	if err := errors.Join(codec.Decode(inclusion.Paths, &decoded.Paths), codec.Decode(inclusion.Certificate, &decoded.Certificate)); err != nil {
		return nil, fmt.Errorf("decode fields \"paths\" and \"certificate\": %w", err)
	}
	if err := decoded.Paths.VerifyInclusion(protocol.LeafRoot.HashLeaf(root), &decoded.Certificate.Header); err != nil {
		return nil, err
	}
	if _, err := v.verifyCertificate(&decoded.Certificate); err != nil {
		return nil, err
	}
	return decoded, nil
}
