package mesh

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/protocol"
)

// ReadFrames passes the frames of an inbound connection of sender to Options.HandleFrame. It returns the error that ends the
// connection, which the caller closes. The caller also closes it once ctx ends.
func (mesh *Mesh) ReadFrames(ctx context.Context, sender protocol.MemberID, class Class, connection Connection) error {
	key := linkKey{sender, class}
	output := &pacedWriter{ctx, connection, mesh, class}
	return mesh.readFrames(ctx, key, connection, func(reply *Frame) error {
		_, err := output.Write(slices.Concat(append([][]byte{appendFrameHeader(nil, reply.Type, reply.computeBodySize())}, reply.Parts...)...))
		return err
	})
}

func (mesh *Mesh) readFrames(ctx context.Context, key linkKey, connection Connection, writeReply func(*Frame) error) error {
	sender, class := key.member, key.class
	maxRate := mesh.options.MaxFramesPerSecond
	// The limiter outlasts the connection, so that reconnecting gains nothing.
	inputRate, _ := mesh.inputRates.LoadOrStore(key, rate.NewLimiter(rate.Limit(maxRate), maxRate))
	authorization, metrics := authorizationCache{connection: connection}, &mesh.metrics[class]
	for header := make([]byte, frameHeaderSize); ; {
		if _, err := io.ReadFull(connection, header); err != nil {
			return err
		}
		frameType, size := header[0], int64(binary.BigEndian.Uint32(header[1:]))
		if maxSize := mesh.options.GetMaxBodySize(class, frameType); size > int64(maxSize) {
			return fmt.Errorf("%w: %s frame of type=%d has size=%d, expected at most %d", protocol.ErrMalformed, class, frameType, size, maxSize)
		}
		if err := inputRate.(*rate.Limiter).Wait(ctx); err != nil {
			return err
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(connection, body); err != nil {
			return err
		}
		if err := authorization.checkAuthorized(); err != nil {
			return err
		}
		metrics.receivedBytes.Add(float64(frameHeaderSize + size))
		if reply := mesh.options.HandleFrame(sender, frameType, body); reply != nil {
			if err := writeReply(reply); err != nil {
				return err
			}
		}
	}
}
