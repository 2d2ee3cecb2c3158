package lane

import (
	"fmt"
	"reflect"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// MaxHeaderCount bounds a [Headers] message, and the undelivered chunks of an honest owner.
	MaxHeaderCount = 256
	// MaxMessageSize bounds the result of [EncodeMessage].
	MaxMessageSize = 1 + 2 + MaxHeaderCount*HeaderSize
	// HeadersIndex is the Index of a [NotFound] that answers a [GetHeaders].
	HeadersIndex = 0xFFFF
)

// Message is a pointer to one of the types in messageTypes. A receiver knows the sender's member from the connection.
type Message interface{ codec.Value }

// messageTypes has the type of each message at the index that is its first byte.
var messageTypes = []reflect.Type{
	1: reflect.TypeFor[AckRequest](), 2: reflect.TypeFor[Ack](), 3: reflect.TypeFor[Certified](), 4: reflect.TypeFor[Open](),
	5: reflect.TypeFor[GetHeaders](), 6: reflect.TypeFor[Headers](), 7: reflect.TypeFor[GetPiece](), 8: reflect.TypeFor[Piece](),
	9: reflect.TypeFor[NotFound](), 10: reflect.TypeFor[Heartbeat](), 11: reflect.TypeFor[GetHeartbeat](),
	12: reflect.TypeFor[HeartbeatReport](),
}

// EncodeMessage returns the type byte and the encoding of message.
func EncodeMessage(message Message) []byte {
	index := slices.Index(messageTypes, reflect.TypeOf(message).Elem())
	if index < 0 {
		panic(fmt.Sprintf("encode message: type=%T, expected one in messageTypes", message))
	}
	return codec.Append([]byte{byte(index)}, message)
}

// DecodeMessage reverses EncodeMessage. It verifies no signature, and does not retain encoded.
func DecodeMessage(encoded []byte) (Message, error) {
	if len(encoded) == 0 || len(encoded) > MaxMessageSize {
		return nil, fmt.Errorf("%w: message has %d bytes, expected 1 to %d", protocol.ErrMalformed, len(encoded), MaxMessageSize)
	} else if encoded[0] == 0 || int(encoded[0]) >= len(messageTypes) {
		return nil, fmt.Errorf("%w: messageType=%d, expected 1 to %d", protocol.ErrMalformed, encoded[0], len(messageTypes)-1)
	}
	message := reflect.New(messageTypes[encoded[0]]).Interface().(Message)
	if err := codec.Decode(encoded[1:], message); err != nil {
		return nil, err
	}
	return message, nil
}

// AckRequest asks, for the lane's owner, for an [Ack] of Tip.
type AckRequest struct{ Tip }

// Ack states that the sender has synced the chunk of Tip and all its undelivered ancestors.
type Ack struct {
	Tip
	Share protocol.VoteShare
}

// Transcode implements [codec.Value].
func (ack *Ack) Transcode(c *codec.Codec) {
	ack.Tip.Transcode(c)
	c.Fixed(ack.Share[:])
}

// GetHeaders asks for the header with ID and its ancestors above BaseHeight.
type GetHeaders struct {
	ID         protocol.Hash
	BaseHeight uint64
}

// Transcode implements [codec.Value].
func (request *GetHeaders) Transcode(c *codec.Codec) {
	request.ID.Transcode(c)
	c.Uint64(&request.BaseHeight)
}

// Headers answers a [GetHeaders] with one or more headers, each of which is the parent of the one before it.
type Headers struct{ Chain []Header }

// Transcode implements [codec.Value].
func (headers *Headers) Transcode(c *codec.Codec) {
	codec.Slice(c, &headers.Chain, MaxHeaderCount)
	if len(headers.Chain) == 0 {
		c.Fail("headerCount=0, expected at least 1")
	}
	for index := 1; index < len(headers.Chain); index++ {
		if id, expected := headers.Chain[index].ID, headers.Chain[index-1].Previous; id != expected {
			c.Fail("header %d has id=%s, expected %s", index, id, expected)
		}
	}
}

// GetPiece asks for the [Piece] at Index of the chunk with ID.
type GetPiece struct {
	ID    protocol.Hash
	Index uint16
}

// Transcode implements [codec.Value].
func (request *GetPiece) Transcode(c *codec.Codec) {
	request.ID.Transcode(c)
	c.Uint16(&request.Index)
}

// NotFound answers a [GetPiece] with the same fields, or a [GetHeaders].
type NotFound GetPiece

// Transcode implements [codec.Value].
func (answer *NotFound) Transcode(c *codec.Codec) { (*GetPiece)(answer).Transcode(c) }

// Heartbeat shows that the process with ChunkKey was running and healthy after Batch was certified.
type Heartbeat struct {
	ChunkKey  protocol.PublicKey
	Batch     uint64
	Signature protocol.Signature
}

// Transcode implements [codec.Value].
func (heartbeat *Heartbeat) Transcode(c *codec.Codec) {
	heartbeat.ChunkKey.Transcode(c)
	c.Uint64(&heartbeat.Batch)
	heartbeat.Signature.Transcode(c)
}

// BuildMessage returns the bytes that the chunk key signs.
func (heartbeat *Heartbeat) BuildMessage() []byte {
	return domainHeartbeat.BuildMessage(&GetHeartbeat{ChunkKey: heartbeat.ChunkKey, Batch: heartbeat.Batch})
}

// GetHeartbeat asks, for a standby whose latest batch is Batch, for the latest heartbeat of its own member with ChunkKey.
type GetHeartbeat struct {
	ChunkKey protocol.PublicKey
	Batch    uint64
}

// Transcode implements [codec.Value].
func (request *GetHeartbeat) Transcode(c *codec.Codec) {
	request.ChunkKey.Transcode(c)
	c.Uint64(&request.Batch)
}

// HeartbeatReport answers Request. Heartbeat is nil if the sender has none.
type HeartbeatReport struct {
	Request   GetHeartbeat
	Heartbeat *Heartbeat
}

// Transcode implements [codec.Value].
func (report *HeartbeatReport) Transcode(c *codec.Codec) {
	report.Request.Transcode(c)
	codec.Optional(c, &report.Heartbeat)
}
