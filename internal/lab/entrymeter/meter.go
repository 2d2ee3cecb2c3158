package entrymeter

import (
	"slices"
	"sort"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// sampleSpan bounds the due instants of the entries in one sample, all of which count from the earliest.
const sampleSpan = 5 * time.Millisecond

// Firm is one honest member with a gateway.
type Firm struct {
	Member protocol.MemberID
	// Schedule is nil for a firm that only reads.
	Schedule *Schedule
	// Records holds the Entries of the firm's applications, in the order of their times.
	Records []history.Record
	// Exclusions holds the periods in which the firm is left out because of a fault, in ascending order.
	Exclusions []Period
}

// Period is the time from Start to just before End.
type Period struct{ Start, End history.Instant }

func (period Period) contains(instant history.Instant) bool {
	return period.Start <= instant && instant < period.End
}

// findExclusion returns the first instant from at on at which firm is left out.
func (firm *Firm) findExclusion(at history.Instant) (start history.Instant, exists bool) {
	index := slices.IndexFunc(firm.Exclusions, func(exclusion Period) bool { return exclusion.End > at })
	if index < 0 {
		return 0, false
	}
	return max(at, firm.Exclusions[index].Start), true
}

// batchArrival says when the streams showed one batch. A stream that never did counts with the end of the observation.
type batchArrival struct {
	status                       document.SealStatus
	certifiedTime                history.Instant
	first, half, ninetieth, last history.Instant
	lastMember                   protocol.MemberID
	isMissing                    bool
}

// sample is count consecutive entries of one sender. An instant is 0 if the entries never reached that step.
type sample struct {
	count                 int
	due, posted, answered history.Instant
	// delivered is when the last stream showed the entries, or else the end of the observation.
	delivered history.Instant
	// batch is nil unless the sender's own stream showed the entries.
	batch *batchArrival
	// isLeftOut marks entries that are not in the stream of a sender that is left out when the observation ends.
	isLeftOut bool
}

func (s *sample) isFinal() bool { return s.batch != nil && !s.batch.isMissing }

// Meter holds the samples of one run.
type Meter struct {
	observation Period
	firms       []Firm
	batches     map[uint64]*batchArrival
	// samples is indexed like firms.
	samples [][]sample
}

// NewMeter returns the meter of a run whose schedules count from observation.Start, and whose streams were read until observation.End.
func NewMeter(observation Period, firms []Firm) *Meter {
	meter := &Meter{observation: observation, firms: firms, batches: make(map[uint64]*batchArrival)}
	meter.collectArrivals()
	for index := range firms {
		meter.samples = append(meter.samples, meter.collectSamples(&firms[index]))
	}
	return meter
}

func (meter *Meter) collectArrivals() {
	shownAt := make([]map[uint64]history.Instant, len(meter.firms))
	for index, firm := range meter.firms {
		shownAt[index] = make(map[uint64]history.Instant)
		for _, record := range slices.Backward(firm.Records) {
			streamed := record.Entries.Streamed
			if streamed == nil {
				continue
			}
			shownAt[index][streamed.Batch] = record.At
			if known := meter.batches[streamed.Batch]; known == nil || record.At < known.first {
				meter.batches[streamed.Batch] = &batchArrival{status: streamed.Status, certifiedTime: streamed.CertifiedTime, first: record.At}
			}
		}
	}
	for number, batch := range meter.batches {
		var instants []history.Instant
		for index, firm := range meter.firms {
			instant, isShown := shownAt[index][number]
			if !isShown {
				instant = max(meter.observation.End, batch.first)
			}
			// A firm that is left out counts until its fault began.
			if exclusion, exists := firm.findExclusion(batch.first); exists && exclusion < instant {
				instant, isShown = exclusion, true
			}
			if instant > batch.last {
				batch.last, batch.lastMember = instant, firm.Member
			}
			batch.isMissing = batch.isMissing || !isShown
			if instant > batch.first || shownAt[index][number] == batch.first {
				instants = append(instants, instant)
			}
		}
		slices.Sort(instants)
		batch.half, batch.ninetieth = instants[(len(instants)-1)/2], instants[(9*len(instants)-1)/10]
	}
}

// milestone says that the entries with numbers below count had reached some step by at.
type milestone struct {
	count int
	at    history.Instant
	batch *batchArrival
}

// progress holds the milestones of one step, in ascending order of count.
type progress []milestone

func (list progress) appendMilestone(next milestone) progress {
	if next.count == 0 || len(list) > 0 && next.count <= list[len(list)-1].count {
		return list
	}
	return append(list, next)
}

// findMilestone returns the first milestone that covers number, or one without a time that covers totalCount entries.
func (list progress) findMilestone(number, totalCount int) milestone {
	if index := sort.Search(len(list), func(index int) bool { return list[index].count > number }); index < len(list) {
		return list[index]
	}
	return milestone{count: totalCount}
}

func (meter *Meter) collectSamples(firm *Firm) (samples []sample) {
	if firm.Schedule == nil {
		return nil
	}
	var posts, answers, arrivals progress
	for _, record := range firm.Records {
		posts = posts.appendMilestone(milestone{count: record.Entries.PostedCount, at: record.At})
		answers = answers.appendMilestone(milestone{count: record.Entries.AcknowledgedCount, at: record.At})
		if streamed := record.Entries.Streamed; streamed != nil {
			for _, own := range streamed.Own {
				arrivals = arrivals.appendMilestone(milestone{own.First + own.Count, record.At, meter.batches[streamed.Batch]})
			}
		}
	}
	end, totalCount := meter.observation.End, firm.Schedule.CountEntries()
	isAbsentAtEnd := slices.ContainsFunc(firm.Exclusions, func(exclusion Period) bool { return exclusion.contains(end) })
	for number := 0; number < totalCount; {
		offset := firm.Schedule.GetDueOffset(number)
		post, answer := posts.findMilestone(number, totalCount), answers.findMilestone(number, totalCount)
		arrival := arrivals.findMilestone(number, totalCount)
		nextNumber := min(max(number+1, firm.Schedule.CountDueEntries(offset+sampleSpan)), post.count, answer.count, arrival.count)
		next := sample{
			count: nextNumber - number, due: meter.observation.Start.Add(offset), posted: post.at, answered: answer.at,
			delivered: end, batch: arrival.batch, isLeftOut: arrival.batch == nil && isAbsentAtEnd,
		}
		if arrival.batch != nil {
			next.delivered = max(arrival.at, arrival.batch.last)
		}
		samples, number = append(samples, next), nextNumber
	}
	return samples
}
