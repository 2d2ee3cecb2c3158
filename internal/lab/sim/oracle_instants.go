package sim

import (
	"errors"

	"laketon.example/laketon/internal/protocol"
)

// PropertyInstant is that the batch that an honest member names for an instant is final.
const PropertyInstant Property = "one answer for each instant"

var errNoChild = errors.New("the member holds no later batch")

// recordAnswers finds the latest instant for which p names header, the latest that it holds.
func (o *oracle) recordAnswers(p *process, header *protocol.Header) {
	instant := header.TimeUnixMillis
	for step := int64(1 << 12); step > 0; step /= 2 {
		if isLast, _ := p.membership.trust.IsLastAt(header, instant+step, func() (*protocol.Header, error) { return nil, errNoChild }); isLast {
			instant += step
		}
	}
	o.recordAnswer(header.Batch, instant)
}

func (o *oracle) recordAnswer(batch uint64, instantUnixMillis int64) {
	answered := &o.chain[batch]
	answered.lastInstantUnixMillis = max(answered.lastInstantUnixMillis, instantUnixMillis)
	o.checkAnswers(batch)
}

func (o *oracle) checkAnswers(batch uint64) {
	if instant := o.chain[batch].lastInstantUnixMillis; batch < o.getCommittedCount() && o.chain[batch+1].header.TimeUnixMillis <= instant {
		o.reportViolation(PropertyInstant, "batch=%d was the answer for instant=%d, but the next batch has time=%d", batch, instant, o.chain[batch+1].header.TimeUnixMillis)
	}
}
