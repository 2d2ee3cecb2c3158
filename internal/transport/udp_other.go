//go:build unix && !linux

package transport

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// socketGroup is one socket outside Linux, with neither batches nor a filter in the kernel.
type socketGroup struct{ connection *net.UDPConn }

type batchWriter struct{}

func openSocketGroup(_ int, listen func(prepare func(syscall.RawConn) error) (*net.UDPConn, error)) (socketGroup, error) {
	connection, err := listen(func(syscall.RawConn) error { return nil })
	return socketGroup{connection}, err
}

func (g *socketGroup) closeSockets() error {
	if g.connection == nil {
		return nil
	}
	return g.connection.Close()
}

func (*socketGroup) steerTokens([]uint32) error { return nil }

// writeBatch does not block, because the BSD kernels drop a packet that they cannot queue.
func (g *socketGroup) writeBatch(batch *datagramBatch) {
	for index := 0; index < batch.packetCount && g.connection != nil; index++ {
		_, _ = g.connection.WriteToUDPAddrPort(batch.packets[index], batch.destinations[index]) // A failure is a lost packet.
	}
}

func (g *socketGroup) startReaders(goroutines *sync.WaitGroup, handle func(receivedPacket) time.Duration) {
	goroutines.Go(func() {
		for buffer := make([]byte, maxPacketSize); ; {
			byteCount, source, err := g.connection.ReadFromUDPAddrPort(buffer)
			if err == nil {
				handle(receivedPacket{buffer[:byteCount], unmapAddress(source), time.Now()})
			} else if errors.Is(err, net.ErrClosed) {
				return
			}
		}
	})
}
