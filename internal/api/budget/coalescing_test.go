package budget

import (
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newPipeWriter returns a writer whose client receives at most one write with each read.
func newPipeWriter() (writer *coalescingWriter, client net.Conn) {
	server, client := net.Pipe()
	return &coalescingWriter{destination: server, closeDestination: func() { _ = server.Close() }, writeTimeout: time.Second}, client
}

func TestCoalescingWriterJoinsOutputInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		lastOutput    string
		mayDelay      bool
		expectedDelay time.Duration
	}{
		"delayed":     {"c", true, coalescingDelay},
		"immediate":   {"c", false, 0},
		"full buffer": {strings.Repeat("c", outputBufferSize), true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				writer, client := newPipeWriter()
				startedAt, received, expected := time.Now(), make([]byte, 2*outputBufferSize), "ab"+test.lastOutput
				go func() {
					for index, output := range []string{"a", "b", test.lastOutput} {
						_, err := writer.writeOutput([]byte(output), index < 2 || test.mayDelay)
						assert.NoError(t, err)
					}
				}()
				count, err := client.Read(received)
				require.NoError(t, err)
				assert.Equal(t, min(len(expected), outputBufferSize), count)
				assert.Equal(t, test.expectedDelay, time.Since(startedAt))
				_, err = io.ReadFull(client, received[count:len(expected)])
				require.NoError(t, err)
				assert.Equal(t, expected, string(received[:len(expected)]))
			})
		})
	}
}

func TestCoalescingWriterClosesClientThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, client := newPipeWriter()
		_, err := writer.writeOutput([]byte("a"), true)
		require.NoError(t, err)
		time.Sleep(2 * writer.writeTimeout)
		_, err = client.Read(make([]byte, 1))
		assert.ErrorIs(t, err, io.EOF)
	})
}

func TestCloseSendsDelayedOutput(t *testing.T) {
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = tcpListener.Close() }()
	listener, err := NewListener(t.Context(), tcpListener, Config{MaxHeapSize: 1 << 20, MaxConnections: 1, ReadTimeout: time.Minute, WriteTimeout: time.Minute, WaitToAccept: func() {}})
	require.NoError(t, err)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	defer func() { _ = listener.Close() }()
	_, err = io.WriteString(client, http2Preface)
	require.NoError(t, err)
	connection, err := listener.Accept()
	require.NoError(t, err)
	_, err = connection.(*Connection).output.writeOutput([]byte("last"), true)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	received, err := io.ReadAll(client)
	require.NoError(t, err)
	assert.Equal(t, "last", string(received))
}
