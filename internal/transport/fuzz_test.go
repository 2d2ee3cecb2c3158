package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bufferConnection reads what was written to it.
type bufferConnection struct {
	net.Conn
	buffer *bytes.Buffer
}

func (c bufferConnection) Read(data []byte) (int, error)  { return c.buffer.Read(data) }
func (bufferConnection) RemoteAddr() net.Addr             { return new(net.TCPAddr) }
func (c bufferConnection) Write(data []byte) (int, error) { return c.buffer.Write(data) }
func (bufferConnection) SetWriteDeadline(time.Time) error { return nil }

// FuzzPreamble checks that only a member's own preamble admits a connection to TLS.
func FuzzPreamble(f *testing.F) {
	configs := createConfigs(f, 2)
	configs[0].Dial, configs[1].Dial = dialUnreachable, dialUnreachable
	configs[0].AnswerQuery = func(request []byte) []byte { return request }
	acceptor, dialer := startNode(f, configs[0]), startNode(f, configs[1])
	var signed bytes.Buffer
	require.NoError(f, dialer.writePreamble(bufferConnection{buffer: &signed}, dialer.identity.Load(), 0))
	f.Add(signed.Bytes())
	f.Add(slices.Concat(buildQueryPrefix(configs[0].NetworkID), []byte{queryRequestMaxSize}, make([]byte, queryRequestMaxSize)))
	f.Fuzz(func(t *testing.T, input []byte) {
		peer, err := acceptor.readPreamble(bufferConnection{buffer: bytes.NewBuffer(slices.Clone(input))})
		require.Equal(t, bytes.HasPrefix(input, signed.Bytes()), err == nil)
		require.Equal(t, err == nil, peer != nil)
		require.Equal(t, len(input) < preambleSize, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF))
	})
}
