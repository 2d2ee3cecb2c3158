package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// The owner repeats a chunk after minTimeoutPeriodCount periods without a new certificate, and backs off to maxTimeoutPeriodCount.
	minTimeoutPeriodCount = 4
	maxTimeoutPeriodCount = 64
	// Repeating up to smallWeight congests no network, so its timeout stays within smallTimeoutPeriodCount.
	smallWeight             = 32 << 10
	smallTimeoutPeriodCount = 8
	// renewalAge is the age of Tip.Batch at which an undelivered chunk needs a new certificate.
	renewalAge = lane.ExpiryBatchCount - 8
	// overdueBatchCount is added to the seal lag for the age at which a chunk has missed the cuts that would normally deliver it.
	overdueBatchCount = 3
)

// certifier obtains certificates for the owner's chunks, and renews them until those are delivered.
type certifier struct {
	// timeout is 0 unless the newest chunk awaits a certificate, until timeoutTime. Further slots and renewals do not extend that.
	timeout, timeoutTime time.Duration
	// renewedBatch is the latest batch in which renewCertificates ran.
	renewedBatch uint64
}

// collection gathers the acknowledgements of one tip.
type collection struct {
	tip       lane.Tip
	view      *batchView
	keys      *storageKeys
	startTime time.Duration
	// answered holds the index of each member whose share was taken, valid or not.
	answered      protocol.Bitmap
	shares        []protocol.MemberShare
	isAggregating bool
}

// selectTipBatch returns the oldest undecided batch of the latest member set, which every later cut accepts.
func (m *Machine) selectTipBatch() (batch uint64, canCertify bool) {
	batch = max(m.latest.number+1-min(m.latest.number, uint64(m.latest.parameters.SealLag)), m.latest.minBatch)
	// An owner whose stream trails uses the last batch whose keys it knows.
	for ; m.latest.isCurrent(batch) && batch+renewalAge > m.latest.number; batch-- {
		if keys := m.findKeys(m.latest, batch); keys != nil {
			return batch, keys.keyCount >= m.latest.getThreshold()
		}
	}
	return 0, false
}

// requestAcks starts a collection for chunk, unless too few members have storage keys.
func (m *Machine) requestAcks(chunk *ownChunk) {
	batch, canCertify := m.selectTipBatch()
	chunk.collection = nil
	if !canCertify {
		return
	}
	chunk.collection = &collection{
		tip: chunk.header.BuildTip(batch), view: m.latest, keys: m.findKeys(m.latest, batch), startTime: m.now,
		answered: protocol.NewBitmap(m.latest.verifier.GetMemberCount()),
	}
	m.broadcastMessage(&lane.AckRequest{Tip: chunk.collection.tip})
}

func (m *Machine) handleAck(sender *peerState, ack *lane.Ack) {
	if m.owner == nil || m.isIgnored(sender) {
		return
	}
	chunk := m.owner.findChunk(ack.Height)
	if chunk == nil || chunk.collection == nil || chunk.collection.tip != ack.Tip {
		return
	}
	c := chunk.collection
	index, isMember := c.view.verifier.MemberSet.FindIndex(sender.member)
	if isMember && !c.answered.Contains(index) {
		c.answered.Add(index)
		c.shares = append(c.shares, protocol.MemberShare{SignerIndex: index, Share: ack.Share})
		m.aggregateAcks(chunk)
	}
}

func (o *owner) findChunk(height uint64) *ownChunk {
	if height > o.head.Height || o.head.Height-height >= uint64(len(o.undelivered)) {
		return nil
	}
	return o.undelivered[len(o.undelivered)-1-int(o.head.Height-height)]
}

// aggregateShares returns the certificate of shares, or nil if their sum is invalid. It may run in a job.
func (c *collection) aggregateShares(message []byte, shares []protocol.MemberShare) *lane.Certified {
	keySet, signers, points := c.keys.getKeySet(), protocol.NewBitmap(len(c.keys.list)), make([]protocol.VoteShare, len(shares))
	for index, share := range shares {
		signers.Add(share.SignerIndex)
		points[index] = share.Share
	}
	sum, isPoint := keySet.AggregateShares(points)
	if !isPoint || !keySet.VerifyAggregates([]protocol.Aggregate{{Message: message, Signers: signers, Signature: sum}}) {
		return nil
	}
	return &lane.Certified{Tip: c.tip, Signers: signers, Signature: sum}
}

// aggregateAcks verifies the sum of enough shares, and looks for single invalid ones only if that fails.
func (m *Machine) aggregateAcks(chunk *ownChunk) {
	o, c := m.owner, chunk.collection
	if c.isAggregating || len(c.shares) < c.view.getThreshold() {
		return
	}
	c.isAggregating = true
	shares, message := slices.Clone(c.shares), c.tip.BuildMessage(m.networkID)
	var invalid []protocol.MemberShare
	startJob(m, func() *lane.Certified {
		certified := c.aggregateShares(message, shares)
		if certified == nil {
			invalid = listInvalid(shares, func(group []protocol.MemberShare) bool { return c.aggregateShares(message, group) != nil })
		}
		return certified
	}, func(certified *lane.Certified) {
		c.isAggregating = false
		for _, share := range invalid {
			m.ignorePeer(m.getPeer(c.view.verifier.MemberSet.Members[share.SignerIndex].ID))
		}
		if m.owner != o || chunk.collection != c {
			return
		}
		if certified != nil {
			m.publishCertificate(chunk, certified)
			return
		}
		c.shares = slices.DeleteFunc(c.shares, func(share protocol.MemberShare) bool { return slices.Contains(invalid, share) })
		m.aggregateAcks(chunk)
	})
}

func (m *Machine) publishCertificate(chunk *ownChunk, certified *lane.Certified) {
	o := m.owner
	if chunk.slotWeight > 0 && chunk.certificate == nil && !chunk.isRepeated {
		o.recordCertification(m.latest, chunk.slotWeight, m.now-chunk.collection.startTime)
	}
	if period := m.latest.parameters.GetPeriod(); chunk.isRepeated && m.now < chunk.collection.startTime+period {
		// The network is not congested, so later chunks without a certificate were lost too.
		o.timeout, o.timeoutTime = period, m.now+period
	} else if !m.hasFreshCertificate(chunk) {
		o.timeout = 0
	}
	chunk.certificate, chunk.collection = certified, nil
	m.sendCertificate(certified)
}

// isFresh reports whether tip is valid for the next cuts.
func (m *Machine) isFresh(tip *lane.Tip) bool {
	return m.latest.isCurrent(tip.Batch) && m.latest.number < tip.Batch+renewalAge
}

func (m *Machine) hasFreshCertificate(chunk *ownChunk) bool {
	return chunk.certificate != nil && m.isFresh(&chunk.certificate.Tip)
}

func (m *Machine) isOverdue(batch uint64) bool {
	return m.latest.number >= batch+uint64(m.latest.parameters.SealLag)+overdueBatchCount
}

// findNewestChunk returns the last undelivered chunk that ends a slot, or nil.
func (o *owner) findNewestChunk() *ownChunk {
	for _, chunk := range slices.Backward(o.undelivered) {
		if chunk.slotWeight > 0 {
			return chunk
		}
	}
	return nil
}

func (m *Machine) advanceCertifier() {
	o := m.owner
	newest := o.findNewestChunk()
	if newest == nil {
		o.timeout = 0
		return
	}
	if o.renewedBatch < m.latest.number {
		o.renewedBatch = m.latest.number
		m.renewCertificate(newest)
		// The newest tip may not fit a cut, or signers may lack a chunk below it.
		if oldest := o.undelivered[0]; m.isOverdue(oldest.closedBatch) {
			m.renewCertificate(oldest)
		}
	}
	if newest.collection == nil {
		o.timeout = 0
		return
	}
	if o.timeout == 0 {
		m.startTimeout(2*o.estimateCertificationTime(m.latest.parameters), maxTimeoutPeriodCount)
	} else if m.now >= o.timeoutTime {
		maxPeriodCount := maxTimeoutPeriodCount
		if repeatedWeight := m.repeatChunks(); repeatedWeight <= smallWeight {
			maxPeriodCount = smallTimeoutPeriodCount
		}
		m.startTimeout(2*o.timeout, maxPeriodCount)
		o.recordTimeout()
	}
	m.pollDeadline(o.timeoutTime)
}

func (m *Machine) startTimeout(timeout time.Duration, maxPeriodCount int) {
	period, roundTrip := m.latest.parameters.GetPeriod(), m.latest.parameters.GetMaxRoundTrip()
	m.owner.timeout = max(min(timeout, time.Duration(maxPeriodCount)*period), minTimeoutPeriodCount*period, 2*roundTrip)
	m.owner.timeoutTime = m.now + m.owner.timeout
}

func (m *Machine) repeatRequest(chunk *ownChunk) {
	chunk.isRepeated = true
	m.requestAcks(chunk)
}

// renewCertificate requests a certificate of chunk unless it has or awaits a fresh one.
func (m *Machine) renewCertificate(chunk *ownChunk) {
	isAwaited := chunk.collection != nil && m.isFresh(&chunk.collection.tip)
	if !isAwaited && !m.hasFreshCertificate(chunk) {
		m.repeatRequest(chunk)
	}
}

// repeatChunks broadcasts the first slot above the last fresh certificate again, and requests its acknowledgements and the newest.
// Signers repair earlier chunks once a cut has that certificate. Later ones may only be queued in a congested network.
func (m *Machine) repeatChunks() (weight int) {
	undelivered, newest := m.owner.undelivered, m.owner.findNewestChunk()
	first := len(undelivered)
	for first > 0 && !m.hasFreshCertificate(undelivered[first-1]) {
		first--
	}
	for _, chunk := range undelivered[first:] {
		m.actions.Broadcasts, weight = append(m.actions.Broadcasts, chunk.header), weight+int(chunk.header.Weight)
		if chunk.slotWeight == 0 {
			continue
		}
		if chunk != newest {
			m.repeatRequest(chunk)
		}
		break
	}
	m.repeatRequest(newest)
	return weight
}
