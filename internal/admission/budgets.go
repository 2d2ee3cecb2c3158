package admission

import "time"

const (
	// referencePeriod is the period for which the rates are stated. A shorter period raises them in proportion.
	referencePeriod = 500 * time.Millisecond

	// A peer floods the voting lane above totalVotingFloodRate frames a second divided by the member count, and at least
	// minVotingFloodRate, which is twice a coordinator's rate. The burst covers the backlog of a link that TCP repairs.
	totalVotingFloodRate    = 16_384
	minVotingFloodRate      = 24
	votingFloodBurstSeconds = 8
)

// A share covers what an honest member sends in any role. A pool covers small networks, where one peer does the work
// of many, and the backlog after a pause.
var receiveBudgets = [classCount]struct{ frames, pooledFrames, bytes, pooledBytes Rate }{
	ClassVoting:   {Rate{32, 256}, Rate{1024, 8192}, Rate{64 << 10, 256 << 10}, Rate{1 << 20, 8 << 20}},
	ClassSync:     {Rate{8, 64}, Rate{256, 4096}, Rate{32 << 10, 256 << 10}, Rate{1 << 20, 8 << 20}},
	ClassEvidence: {Rate{16, 128}, Rate{256, 1024}, Rate{64 << 10, 512 << 10}, Rate{1 << 20, 8 << 20}},
	classResponse: {frames: Rate{256, 4096}, bytes: Rate{512 << 10, 6 << 20}},
}

// Between two members that are no collectors, an honest one sends tickets, seals, requests and, as a relay, a round's last
// certificates. The pools cover a node that does not yet know the collectors, and a peer that fetches history.
var (
	ordinaryRate, pooledOrdinaryRate = Rate{4, 32}, Rate{256, 2048}
	// ordinaryBulkRate is for the other lanes together. It covers a backlog of evidence, whose pages are paced by their size.
	ordinaryBulkRate = Rate{4, 128}
	// excessRate is for the frames above those rates, and separately for the datagrams. Its burst is 8 s of a voter's, for a collector that has yet to catch up.
	excessRate = Rate{8, 336}
	// The pool exceeds what a few accused members send that run the honest software again.
	restrictedRate, pooledRestrictedRate = Rate{0.25, 4}, Rate{16, 128}
	// batchRate admits the pauses of a link above ordinaryRate. It leaves 25 ms between two, in which the backlog is read.
	batchRate = Rate{1.9, 1}
)

// sendRates keep the bulk lanes below three quarters of the receiver's budget, so that it never stops reading an honest
// peer, whose votes are on the same stream.
var sendRates = [classCount]Rate{ClassSync: {336 << 10, 4224 << 10}, ClassEvidence: {48 << 10, 384 << 10}}

// minSendCosts is the least that a chunk counts against a send rate, which keeps the sender within the frame budget too.
var minSendCosts = [classCount]int{ClassSync: 2 << 10, ClassEvidence: 4 << 10}

// DatagramVerdict classifies a datagram by its sender's rate. The values are in ascending order of that rate.
type DatagramVerdict uint8

const (
	// DatagramOrdinary is to be delivered.
	DatagramOrdinary DatagramVerdict = iota
	// DatagramFrequent is to be delivered too, but its sender is not worth a wake-up for each.
	DatagramFrequent
	// DatagramExcess is to be dropped.
	DatagramExcess
	// DatagramFlood is to be dropped, and has expelled its sender for FloodPenalty.
	DatagramFlood
)

var (
	inboundHandshakeRate  = Rate{0.5, 16}
	outboundHandshakeRate = Rate{0.25, 16}
)

// budgets holds the quotas for one period and member count.
type budgets struct {
	period      time.Duration
	memberCount int

	receivedFrames, receivedBytes, sentBytes [classCount]*Quota
	datagrams                                [DatagramFlood]*Quota
	invalidDatagrams, votingFlood            *Quota
	ordinaryFrames                           [classResponse]*Quota
	ordinaryDatagrams, excessDatagrams       *Quota
	excessFrames, restrictedFrames, batches  *Quota
	// restrictedPeaks holds each restricted member to ordinaryRate, so that none keeps its links by taking the pool of restrictedFrames.
	restrictedPeaks *Quota
	// The directions are separate, so that replayed preambles cannot prevent a dial.
	inboundHandshakes, outboundHandshakes *Quota
}

func newBudgets(period time.Duration, memberCount int) *budgets {
	factor := max(1, float64(referencePeriod)/float64(period))
	newQuota := func(share, pool Rate) *Quota {
		return NewQuota(Rate{share.PerSecond * factor, share.Burst}, Rate{pool.PerSecond * factor, pool.Burst})
	}
	newShare := func(perSecond, burst float64) *Quota { return newQuota(Rate{perSecond, int(burst * factor)}, Rate{}) }
	divisor := float64(max(1, memberCount))
	floodRate := max(minVotingFloodRate, totalVotingFloodRate/divisor)
	b := &budgets{
		period: period, memberCount: memberCount, votingFlood: newShare(floodRate, votingFloodBurstSeconds*floodRate),
		ordinaryDatagrams: newQuota(ordinaryRate, pooledOrdinaryRate),
		excessFrames:      newShare(excessRate.PerSecond, float64(excessRate.Burst)), excessDatagrams: newShare(excessRate.PerSecond, float64(excessRate.Burst)),
		restrictedFrames: newQuota(restrictedRate, pooledRestrictedRate), restrictedPeaks: newQuota(ordinaryRate, Rate{}), batches: newQuota(batchRate, Rate{}),
		inboundHandshakes: newQuota(inboundHandshakeRate, Rate{}), outboundHandshakes: newQuota(outboundHandshakeRate, Rate{}),
	}
	ordinaryBulk := newQuota(ordinaryBulkRate, pooledOrdinaryRate)
	b.ordinaryFrames = [...]*Quota{ClassVoting: newQuota(ordinaryRate, pooledOrdinaryRate), ClassSync: ordinaryBulk, ClassEvidence: ordinaryBulk}
	for class, budget := range receiveBudgets {
		b.receivedFrames[class] = newQuota(budget.frames, budget.pooledFrames)
		b.receivedBytes[class] = newQuota(budget.bytes, budget.pooledBytes)
		b.sentBytes[class] = newQuota(sendRates[class], Rate{})
	}
	retransmissionRate := float64(time.Second) / float64(computeBudgetInterval(memberCount))
	newDatagramShare := func(multiple Rate) *Quota {
		return newShare(multiple.PerSecond*retransmissionRate, float64(multiple.Burst)*retransmissionRate)
	}
	for verdict, multiple := range datagramRates {
		b.datagrams[verdict] = newDatagramShare(multiple)
	}
	b.invalidDatagrams = newDatagramShare(invalidDatagramRate)
	return b
}
