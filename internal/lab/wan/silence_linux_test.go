package wan

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectProcess returns the end of a connection whose other end, with the local port port, only process holds.
func connectProcess(t *testing.T) (peer net.Conn, port int, process *exec.Cmd) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	file, err := accepted.File()
	require.NoError(t, err)
	process = exec.CommandContext(t.Context(), "sleep", "600")
	process.ExtraFiles = []*os.File{file}
	require.NoError(t, errors.Join(process.Start(), file.Close(), accepted.Close(), listener.Close()))
	return peer, listener.Addr().(*net.TCPAddr).Port, process
}

func readByte(t *testing.T, peer net.Conn, timeout time.Duration) error {
	require.NoError(t, peer.SetReadDeadline(time.Now().Add(timeout)))
	_, err := peer.Read(make([]byte, 1))
	return err
}

func TestSilencedConnectionIsResetOnlyAtItsNextPacket(t *testing.T) {
	peer, _, process := connectProcess(t)
	release, err := SilenceSockets(process.Process.Pid)
	if errors.Is(err, syscall.EPERM) {
		t.Skipf("this user may not repair sockets: %v", err)
	}
	require.NoError(t, errors.Join(err, process.Process.Kill()))
	require.Error(t, process.Wait())
	require.NoError(t, release())
	require.ErrorIs(t, readByte(t, peer, 100*time.Millisecond), os.ErrDeadlineExceeded)
	_, err = peer.Write([]byte{1})
	require.NoError(t, err)
	require.ErrorIs(t, readByte(t, peer, time.Minute), syscall.ECONNRESET)
}

func TestConnectionOnKeptPortEndsWithItsProcess(t *testing.T) {
	peer, port, process := connectProcess(t)
	release, err := SilenceSockets(process.Process.Pid, port)
	if errors.Is(err, syscall.EPERM) {
		t.Skipf("this user may not copy a child's sockets: %v", err)
	}
	require.NoError(t, errors.Join(err, process.Process.Kill()))
	require.Error(t, process.Wait())
	require.ErrorIs(t, readByte(t, peer, time.Minute), io.EOF)
	require.NoError(t, release())
}
