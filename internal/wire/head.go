package wire

import "laketon.example/laketon/internal/protocol/codec"

// HeadRequest is a query by a standby, which has no links. The response is the
// receiver's latest leader certificate if that is for a batch after AfterBatch, and otherwise empty.
type HeadRequest struct{ AfterBatch uint64 }

// Transcode implements [codec.Value].
func (m *HeadRequest) Transcode(c *codec.Codec) {
	c.Constant("queryType", queryHead)
	c.Uint64(&m.AfterBatch)
}
