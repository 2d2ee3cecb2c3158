package proofs

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The interval between two reads of an unread segment doubles between these limits, because a bad sector can hold up the disk for seconds.
const minRereadInterval, maxRereadInterval = 250 * time.Millisecond, time.Minute

// runRereads reads the segments of the log of received statements that a replay could not read, until the table has all their entries.
func (service *Service) runRereads(ctx context.Context) {
	failures := failureLog{logger: service.config.Logger, message: "a segment of received statements is still unreadable; this node keeps it and retries"}
	for log := service.received.log; channels.WaitForSignal(ctx, service.replayFailed); {
		isCommitted := make(map[protocol.Hash]bool)
		for interval := minRereadInterval; len(log.ListUnread()) > 0 && channels.WaitForDelay(ctx, interval); interval = backoff.DoubleDelay(interval, 0, maxRereadInterval) {
			if err := service.rereadSegments(ctx, isCommitted); ctx.Err() == nil {
				failures.reportResult(err)
			}
		}
	}
}

// rereadStatement is a statement of an unread segment, and its sender.
type rereadStatement struct {
	from    protocol.MemberID
	carried evidence.Carried
}

// rereadSegments omits the entries whose hashes are in isCommitted, and adds the others once the table has committed them.
func (service *Service) rereadSegments(ctx context.Context, isCommitted map[protocol.Hash]bool) (err error) {
	for _, path := range service.received.log.ListUnread() {
		entries, readErr := service.received.log.RereadSegment(path)
		var statements []rereadStatement
		isPassed := make(map[protocol.Hash]bool)
		for index, entry := range entries {
			if hash := sha256.Sum256(codec.Encode(&entries[index])); !isCommitted[hash] {
				isPassed[hash] = true
				for _, carried := range evidence.ListCarried(entry.Message.Body) {
					statements = append(statements, rereadStatement{entry.From, carried})
				}
			}
		}
		if commitErr := service.commitReread(ctx, statements); commitErr != nil {
			return commitErr
		}
		if maps.Copy(isCommitted, isPassed); readErr == nil {
			readErr = service.received.log.ReleaseUnread(path)
		}
		err = errors.Join(err, readErr)
	}
	return err
}

// commitReread passes statements as delayed ones, which are announced, because the node has read its peers' claims without them.
func (service *Service) commitReread(ctx context.Context, statements []rereadStatement) error {
	if len(statements) == 0 {
		return nil
	}
	machine, err := callMachine(ctx, service, func(machine *evidence.Machine) *evidence.Machine { return machine })
	if err == nil {
		err = passBatches(ctx, service, statements, func(machine *evidence.Machine, next rereadStatement) {
			machine.HandleCarried(service.config.Clock.ReadMonotonic(), evidence.SourceDelayed, next.from, []evidence.Carried{next.carried})
		})
	}
	if err == nil && !service.waitForCommit(ctx, machine) {
		return errUncommitted
	}
	return err
}
