package hosttuning

import (
	"context"
	"errors"
	"os"
	"time"
)

// StartBarrierVariable names the environment variable with the first of two inherited descriptors: the read and the write end of a pipe
// that all nodes of one host share. It is unset by default. Without it, the handshakes of the first of 1,000 nodes take the cores
// and delay the syncs of the others, so that the last one started after 110 s (journal/measurements/thousand-on-one-host.md).
const StartBarrierVariable = "LAKETON_START_BARRIER_FD"

// startBarrierTimeout bounds the wait for a node that waits for something else.
const startBarrierTimeout = time.Minute

// WaitAtStartBarrier returns once every process that shares the barrier has called it or exited, or when ctx ends.
func (settings Settings) WaitAtStartBarrier(ctx context.Context) error {
	if settings.StartBarrierDescriptor == 0 {
		return nil
	}
	descriptor := uintptr(settings.StartBarrierDescriptor)
	return waitForOtherWriters(ctx, os.NewFile(descriptor, StartBarrierVariable), os.NewFile(descriptor+1, StartBarrierVariable))
}

// waitForOtherWriters closes both ends of a pipe, and in between waits for the end of file.
func waitForOtherWriters(ctx context.Context, reader, writer *os.File) error {
	err := writer.Close()
	ctx, cancel := context.WithTimeout(ctx, startBarrierTimeout)
	defer cancel()
	go func() {
		_, _ = reader.Read(make([]byte, 1)) // Every outcome ends the wait.
		cancel()
	}()
	<-ctx.Done()
	return errors.Join(err, reader.Close())
}
