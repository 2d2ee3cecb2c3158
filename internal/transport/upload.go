package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
)

// An upload is a query whose request size is uploadMarker. The preamble continues with
// the size of a body, which follows it. The response is one byte if the node has taken the body.
const (
	uploadMarker = 0xff
	// MaxUploadSize limits the body of an upload, in bytes.
	MaxUploadSize = 256 << 10
)

// ErrUploadUnconfirmed reports a node that was reached, and may confirm a repetition.
var ErrUploadUnconfirmed = errors.New("upload is not confirmed")

// SendUpload passes body to Config.HandleUpload of the node at address. It fails unless that node confirms it.
func SendUpload(ctx context.Context, address string, networkID [32]byte, body []byte) error {
	response, err := exchangeQuery(ctx, address, binary.BigEndian.AppendUint32(append(buildQueryPrefix(networkID), uploadMarker), uint32(len(body))), body)
	if err == nil && len(response) != 1 {
		err = fmt.Errorf("%w by %s: responseSize=%d, expected 1", ErrUploadUnconfirmed, address, len(response))
	}
	return err
}

func (s *queryServer) readUpload(connection net.Conn, size uint32) {
	if size > MaxUploadSize {
		return
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(connection, body); err == nil && s.handleUpload(body) {
		_, _ = connection.Write([]byte{1}) // The caller sends it again.
	}
}
