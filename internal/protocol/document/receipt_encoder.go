package document

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// ReceiptEncoder writes the JSON of receipts that differ only in their leaf and
// first path. It encodes everything else once. It is safe for concurrent use.
type ReceiptEncoder struct {
	pathCount    uint16
	sharedFields []byte
	// sharedSuffix is the hex of the later paths and the certificate, and the end of the object.
	sharedSuffix []byte
}

// NewReceiptEncoder returns an encoder for receipts whose first path is followed by sharedPaths.
func NewReceiptEncoder(certificate *Certificate, sharedPaths protocol.PathChain) *ReceiptEncoder {
	var suffix []byte
	for index := range sharedPaths {
		suffix = codec.Append(suffix, &sharedPaths[index])
	}
	return &ReceiptEncoder{
		pathCount:    uint16(1 + len(sharedPaths)),
		sharedFields: encodeSharedFields(certificate),
		sharedSuffix: append(hex.AppendEncode(nil, append(suffix, certificate.Encoded...)), `"}`...),
	}
}

// encodeSharedFields returns the JSON between the leaf's field and the value of "encoded".
func encodeSharedFields(certificate *Certificate) []byte {
	template := NewReceipt(certificate, protocol.NewNonceLeaf(nil), nil)
	template.Encoded = nil
	return bytes.TrimSuffix(bytes.TrimPrefix(Encode(template), []byte(`{"type":"receipt"`)), []byte(`"}`))
}

// appendReadableFields appends the JSON of a receipt up to the value of "encoded".
func appendReadableFields(buffer []byte, leaf protocol.StampLeaf, sharedFields []byte) []byte {
	if leaf.Kind == protocol.LeafDigest {
		buffer = append(buffer, `{"type":"receipt","digest":"`...)
	} else {
		buffer = append(buffer, `{"type":"receipt","nonce":"`...)
	}
	return append(append(hex.AppendEncode(buffer, []byte(leaf.Value)), '"'), sharedFields...)
}

// AppendReceipt appends the same bytes to buffer as [Encode] returns for the receipt of leaf.
func (encoder *ReceiptEncoder) AppendReceipt(buffer []byte, leaf protocol.StampLeaf, firstPath protocol.Path) []byte {
	prefix := codec.Append(append(make([]byte, 0, 512), byte(protocol.KindReceipt), protocol.Version), &leaf)
	prefix = codec.Append(binary.BigEndian.AppendUint16(prefix, encoder.pathCount), &firstPath)
	return append(hex.AppendEncode(appendReadableFields(buffer, leaf, encoder.sharedFields), prefix), encoder.sharedSuffix...)
}
