package document

import (
	"bytes"
	"encoding/hex"
	"sync"
)

// A node writes receipts exactly as Encode does. Such text needs no JSON parser: it is valid
// if it equals the text that its verified field "encoded" yields. Any other text, and
// any that fails here, goes to the strict parser, which also names the error.

// maxCompactReceiptSize bounds the buffers in compactBuffers. It exceeds a receipt of the largest member set.
const maxCompactReceiptSize = 16 << 10

var compactBuffers = sync.Pool{New: func() any { return new([]byte) }}

// verifyCompact returns the valid receipt at the start of data and the text after it, or a nil receipt.
func (v *ReceiptVerifier) verifyCompact(data []byte) (receipt *Receipt, rest []byte) {
	_, field, _ := bytes.Cut(data[:min(len(data), maxCompactReceiptSize)], []byte(`"encoded":"`))
	field, _, _ = bytes.Cut(field, []byte(`"`))
	buffer, _ := compactBuffers.Get().(*[]byte)
	defer compactBuffers.Put(buffer)
	*buffer, _ = hex.AppendDecode((*buffer)[:0], field) // Invalid hex fails the comparison.
	decoded, certificate, err := v.decodeAndVerify(*buffer)
	if err != nil {
		return nil, nil
	}
	receipt = NewReceipt(certificate.Certificate, decoded.Leaf, decoded.Paths)
	*buffer = append(hex.AppendEncode(appendReadableFields((*buffer)[:0], decoded.Leaf, certificate.sharedFields), receipt.Encoded), `"}`...)
	rest, isEqual := bytes.CutPrefix(data, *buffer)
	if !isEqual {
		return nil, nil
	}
	return receipt, rest
}

// verifyCompactList returns the valid list in data, or nil.
func (v *ReceiptVerifier) verifyCompactList(data []byte) *ReceiptList {
	list := &ReceiptList{Type: TypeReceiptList}
	rest, hasNext := bytes.CutPrefix(data, []byte(`{"type":"`+TypeReceiptList+`","receipts":[`))
	for hasNext && len(list.Receipts) < MaxDigestCount && len(data) <= MaxSize {
		var receipt *Receipt
		if receipt, rest = v.verifyCompact(rest); receipt == nil {
			break
		}
		if list.Receipts = append(list.Receipts, receipt); isLineEnd(rest, "]}") {
			return list
		}
		rest, hasNext = bytes.CutPrefix(rest, []byte(","))
	}
	return nil
}

// isLineEnd reports whether rest is expected, with or without a line feed.
func isLineEnd(rest []byte, expected string) bool {
	return string(bytes.TrimSuffix(rest, []byte("\n"))) == expected
}
