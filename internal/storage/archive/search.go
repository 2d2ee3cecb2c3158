package archive

import (
	"errors"
	"fmt"
	"math"

	"laketon.example/laketon/internal/protocol"
)

// FindByRound returns the certificate with ParentRound < round <= Round, which
// proves round certified or leaderless. It returns ErrNotFound if round is 0 or
// after the latest batch, and ErrIncomplete if the certificate is in a gap.
func (a *Archive) FindByRound(round uint64) (*protocol.LeaderCertificate, error) {
	if round == 0 {
		return nil, fmt.Errorf("round 0: %w", ErrNotFound)
	}
	found, err := a.searchBoundary(round-1, func(header *protocol.Header) uint64 { return header.Round })
	switch {
	case err != nil:
		return nil, err
	case found.upper != nil && found.upper.Header.ParentRound < round:
		return found.upper, nil
	case found.hasGap:
		return nil, fmt.Errorf("round %d: %w", round, a.explainGap(found))
	}
	return nil, fmt.Errorf("round %d: %w", round, ErrNotFound)
}

// FindByTime returns the latest batch whose time is at most unixMillis. For a
// time after the latest batch that is the latest batch, which a later PutCertificate may
// supersede. It returns ErrNotFound for a time before batch 1, and ErrIncomplete
// if a batch in a gap could be the answer.
func (a *Archive) FindByTime(unixMillis int64) (*protocol.LeaderCertificate, error) {
	// Inverting the sign bit maps int64 to uint64 in order.
	convertTime := func(value int64) uint64 { return uint64(value ^ math.MinInt64) }
	found, err := a.searchBoundary(convertTime(unixMillis), func(header *protocol.Header) uint64 { return convertTime(header.TimeUnixMillis) })
	switch {
	case err != nil:
		return nil, err
	case found.lower != nil && (!found.hasGap || found.lower.Header.TimeUnixMillis == unixMillis):
		return found.lower, nil
	case found.hasGap:
		return nil, fmt.Errorf("unixMillis=%d: %w", unixMillis, a.explainGap(found))
	}
	return nil, fmt.Errorf("unixMillis=%d: %w", unixMillis, ErrNotFound)
}

// explainGap returns ErrPruned if no batch in the gap of found is retained, and otherwise ErrIncomplete.
func (a *Archive) explainGap(found boundary) error {
	if found.upper != nil && found.upper.Header.Batch <= a.getRetentionStart() {
		return a.explainMissing(found.upper.Header.Batch - 1)
	}
	return ErrIncomplete
}

// boundary holds the stored certificates on both sides of a key.
type boundary struct {
	// lower is the last with at most the key, and upper the first with a higher one. Either may be nil.
	lower, upper *protocol.LeaderCertificate
	// hasGap reports whether batches are missing between them.
	hasGap bool
}

// searchBoundary finds the boundary of target for a key that strictly increases
// with the batch. Rounds and times are nearly linear in the batch, so it
// interpolates; every third probe bisects, which keeps the worst case logarithmic.
func (a *Archive) searchBoundary(target uint64, getKey func(*protocol.Header) uint64) (boundary, error) {
	a.stateMutex.RLock()
	lowerBatch, upperBatch := uint64(0), a.state.highestBatch+1
	a.stateMutex.RUnlock()

	var found boundary
	for probeCount := 1; lowerBatch+1 < upperBatch; probeCount++ {
		width := upperBatch - lowerBatch
		estimate := lowerBatch + width/2
		switch {
		case found.upper == nil:
			estimate = upperBatch - 1
		case found.lower == nil:
			estimate = lowerBatch + 1
		case probeCount%3 != 0:
			lowerKey, upperKey := getKey(&found.lower.Header), getKey(&found.upper.Header)
			fraction := float64(target-lowerKey) / float64(upperKey-lowerKey)
			estimate = lowerBatch + min(max(uint64(fraction*float64(width)), 1), width-1)
		}
		a.stateMutex.RLock()
		batch := a.state.stored.findNext(estimate)
		if batch == 0 || batch >= upperBatch {
			batch = a.state.stored.findPrevious(estimate)
		}
		a.stateMutex.RUnlock()
		if batch <= lowerBatch {
			found.hasGap = true
			break
		}
		certificate, err := a.ReadCertificate(batch)
		switch {
		case errors.Is(err, ErrNotFound): // The batch is now a gap and is not probed again.
		case err != nil:
			return boundary{}, err
		case getKey(&certificate.Header) <= target:
			found.lower, lowerBatch = certificate, batch
		default:
			found.upper, upperBatch = certificate, batch
		}
	}
	return found, nil
}
