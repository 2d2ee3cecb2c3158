package evidence

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

// entrySize is the nominal size in bytes of an entry in the table, with its keys, the free space of its pages, and no bitmap.
const entrySize = 480

// maxExpiredCount limits the entries that one review deletes of each owner.
const maxExpiredCount = 256

// referencePeriod is the period for which entryRate is stated. A shorter period raises it in proportion.
const referencePeriod = 500 * time.Millisecond

// entryRate is for one sender's entries outside recentDistance, and those that need a check before they are stored.
var entryRate = admission.Rate{PerSecond: 16, Burst: 256}

func newEntryQuota(period time.Duration) *admission.Quota {
	return admission.NewQuota(admission.Rate{PerSecond: entryRate.PerSecond * max(1, float64(referencePeriod)/float64(period)), Burst: entryRate.Burst}, admission.Rate{})
}

// chargeSender postpones the end of [Machine.IsThrottled] for id, if cost exceeds its share of quota.
func (m *Machine) chargeSender(id protocol.MemberID, quota *admission.Quota, cost int) {
	if delay := quota.ChargeCost(m.now, id, cost); delay > 0 {
		sender := m.getMember(id)
		sender.readyAt = max(sender.readyAt, m.now+delay)
	}
}

// IsThrottled reports whether the caller must postpone the messages of sender id, which
// has exceeded its rate or has too many checks waiting. The machine itself refuses no message.
func (m *Machine) IsThrottled(now time.Duration, id protocol.MemberID) bool {
	sender := m.getMember(id)
	return now < sender.readyAt || len(sender.unverified) > maxUnverifiedCount
}

// ComputeQuotas returns how many entries a table of limitSize bytes holds for each of memberCount senders, and for the node.
func ComputeQuotas(limitSize int64, memberCount int) (senderQuota, nodeQuota int) {
	nodeQuota = int(limitSize / int64(entrySize+memberCount/8) / 4)
	return max(1, 3*nodeQuota/memberCount), max(1, nodeQuota)
}

// enforceQuota follows the addition of an entry of id. It deletes up to two, so that a table above a lowered limit shrinks.
func (m *Machine) enforceQuota(id protocol.MemberID) {
	usedSize, limitSize := m.config.Table.GetSizes()
	senderQuota, nodeQuota := ComputeQuotas(limitSize, m.proofs.latest.GetMemberCount())
	computeLoad := func(o *owner) float64 {
		if o.id == nodeOwner {
			return float64(o.entryCount) / float64(nodeQuota)
		}
		return float64(o.entryCount) / float64(senderQuota)
	}
	// usedSize lags the deletions, so only a clear excess causes the second.
	for _, maxUsedSize := range []int64{limitSize, limitSize + limitSize/64} {
		loser := m.store.getOwner(id)
		if computeLoad(loser) <= 1 {
			if usedSize <= maxUsedSize {
				return
			}
			// Former members, large entries or sparse pages have filled the table, although each owner is within its quota.
			loser = slices.MaxFunc(m.store.ownerList, func(a, b *owner) int { return cmp.Compare(computeLoad(a), computeLoad(b)) })
		}
		m.evictOldest(loser.id)
	}
}

func (m *Machine) evictOldest(id protocol.MemberID) {
	key := m.store.findOldestKey(id)
	if key == nil {
		return
	}
	receivedAtUnixMillis := m.store.removeEntry(id, key)
	if m.config.ReadUnixMillis()-receivedAtUnixMillis >= RetentionTime.Milliseconds() {
		return
	}
	m.statistics.EarlyEvictionCount++
	if id != nodeOwner && !slices.Contains(m.output.OverQuota, id) {
		m.output.OverQuota = append(m.output.OverQuota, id)
	}
}

// expireEntries deletes the oldest entries of each owner while they can convict nobody.
func (m *Machine) expireEntries() {
	for _, o := range m.store.ownerList {
		for count := 0; count < maxExpiredCount && o.entryCount > 0; count++ {
			oldest := m.store.findRecord(m.store.findOldestKey(o.id))
			if oldest == nil || !m.isExpired(oldest) {
				break
			}
			m.store.removeRecord(oldest)
		}
	}
}

// isExpired reports whether each signer of r is proved faulty already, is reinstated, or signed with keys that have expired.
func (m *Machine) isExpired(r *record) bool {
	return !m.proofs.canAccuseAny(r.verifier, listSigners(r))
}
