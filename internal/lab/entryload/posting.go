package entryload

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// postInterval is the least time between two posts of one firm. An entry's latency includes its wait for the next.
	postInterval     = 20 * time.Millisecond
	defaultEntrySize = 200
	// maxFramingSize bounds the bytes of an entry in a request, apart from its data.
	maxFramingSize = 128
	// maxUnansweredPartCount covers the posts of over a minute.
	maxUnansweredPartCount = 4096
)

// appendData appends the incompressible data of the entry with number, which no other run, firm or number has.
func (a *Application) appendData(data []byte, number int) []byte {
	var random rand.PCG
	random.Seed(xxhash.Sum64String(a.KeyPrefix)+uint64(a.Member.ID), uint64(number))
	end := len(data) + computeSize(a.Sizes, float64(random.Uint64())/math.MaxUint64)
	for len(data) < end {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:end]
}

// computeSize returns the size at quantile, from 0 to 1, of a power distribution with the least, mean and greatest value of sizes.
func computeSize(sizes *history.EntrySizes, quantile float64) int {
	if sizes == nil {
		return defaultEntrySize
	}
	if sizes.Min == sizes.Max {
		return sizes.Min
	}
	width := float64(sizes.Max - sizes.Min)
	return sizes.Min + int(math.Round(width*math.Pow(quantile, width/float64(sizes.Mean-sizes.Min)-1)))
}

func (a *Application) buildEntry(number int) document.PostedEntry {
	data := make([]byte, 0, defaultEntrySize)
	return document.PostedEntry{Key: a.KeyPrefix + strconv.Itoa(number), Data: a.appendData(data, number)}
}

// postDueEntries calls post with the entries from number on, as they fall due, in parts that fit into one request.
// endNumber follows the last of entries. It returns nil once all are posted.
func (a *Application) postDueEntries(ctx context.Context, number int, post func(entries []document.PostedEntry, endNumber int) error) error {
	var earliestOffset time.Duration
	for totalCount := a.Schedule.CountEntries(); number < totalCount; {
		if err := devnet.SleepFor(ctx, max(earliestOffset, a.Schedule.GetDueOffset(number))-time.Since(a.Start)); err != nil {
			return err
		}
		offset := time.Since(a.Start)
		dueCount := max(number+1, a.Schedule.CountDueEntries(offset))
		var entries []document.PostedEntry
		// Half of the size limit leaves room for the entry that exceeds it.
		for size := 0; number < dueCount && len(entries) < document.MaxEntryCount && size < document.MaxEntriesRequestSize/2; number++ {
			entries = append(entries, a.buildEntry(number))
			size += 2*len(entries[len(entries)-1].Data) + maxFramingSize
		}
		if number == dueCount {
			earliestOffset = offset + postInterval
		}
		if err := post(entries, number); err != nil {
			return err
		}
	}
	return nil
}

// findFirstAttemptBatch returns a batch before which no entry from number on is final. It advances *position, which is such a
// position, so that the entries stay recognizable in a run that outlasts the gateway's keys.
func (a *Application) findFirstAttemptBatch(position *streamPosition, number int) uint64 {
	if shown := *a.shown.Load(); shown.entryCount <= number {
		*position = shown
	}
	return max(1, position.nextBatch-1)
}

// queueEntries sends one request at a time, whose answer does not wait for finality.
func (a *Application) queueEntries(ctx context.Context, position streamPosition) error {
	return a.postDueEntries(ctx, position.entryCount, func(entries []document.PostedEntry, endNumber int) error {
		a.writeRecord(history.Entries{PostedCount: endNumber})
		firstAttemptBatch := a.findFirstAttemptBatch(&position, endNumber-len(entries))
		states, err := a.gateway.QueueEntries(ctx, document.EntriesRequest{Entries: entries, FirstAttemptBatch: &firstAttemptBatch})
		if err == nil {
			a.recordAnswer(states[len(states)-1], endNumber)
		}
		return err
	})
}

// produceEntries sends the unshown entries through one [client.Producer], until that or ctx ends.
func (a *Application) produceEntries(ctx context.Context) error {
	producer, err := client.NewProducer(client.ProducerOptions{Gateways: []*client.Gateway{a.gateway}})
	if err != nil {
		return err
	}
	defer producer.Close()
	type sentPart struct {
		last      client.PendingEntry
		endNumber int
	}
	sent, position := make(chan sentPart, maxUnansweredPartCount), *a.shown.Load()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return a.postDueEntries(ctx, position.entryCount, func(entries []document.PostedEntry, endNumber int) (err error) {
			part, firstAttemptBatch := sentPart{endNumber: endNumber}, a.findFirstAttemptBatch(&position, endNumber-len(entries))
			for _, posted := range entries {
				part.last, err = producer.SendEntry(ctx, posted, firstAttemptBatch)
				if err != nil {
					return err
				}
			}
			a.writeRecord(history.Entries{PostedCount: endNumber})
			channels.TrySend(sent, part) // The answer to a later part also covers this one.
			return nil
		})
	})
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case part := <-sent:
				state, err := part.last.WaitForFinality(ctx)
				if err != nil {
					return err
				}
				a.recordAnswer(state, part.endNumber)
			}
		}
	})
	return group.Wait()
}

// recordAnswer records the state of the entry before endNumber.
func (a *Application) recordAnswer(state document.EntryState, endNumber int) {
	answer := history.Entries{AcknowledgedCount: endNumber}
	if state.Batch != nil {
		answer.FinalBatch = *state.Batch
	}
	a.writeRecord(answer)
}
