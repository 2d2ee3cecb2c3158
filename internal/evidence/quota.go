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

// referencePeriod is the period for which the senders' rates are stated. A shorter period raises them in proportion.
const referencePeriod = 500 * time.Millisecond

// entryRate is for one sender's entries outside recentDistance, and those that need a check before they are stored.
var entryRate = admission.Rate{PerSecond: 16, Burst: 256}

// forwardingRate is for one signer's gossiped statements about old rounds, which fill its quota whoever sends them.
var forwardingRate = admission.Rate{PerSecond: 0.25, Burst: 256}

// newSenderQuota takes a rate for referencePeriod.
func newSenderQuota(rate admission.Rate, period time.Duration) *admission.Quota {
	return admission.NewQuota(admission.Rate{PerSecond: rate.PerSecond * max(1, float64(referencePeriod)/float64(period)), Burst: rate.Burst}, admission.Rate{})
}

// ComputeQuotas returns how many entries a table of limitSize bytes holds for each of memberCount senders, and for the node.
func ComputeQuotas(limitSize int64, memberCount int) (senderQuota, nodeQuota int) {
	nodeQuota = int(limitSize / int64(entrySize+memberCount/8) / 4)
	return max(1, 3*nodeQuota/memberCount), max(1, nodeQuota)
}

// retention deletes the entries that exceed a quota, or can convict nobody.
type retention struct {
	*environment
	store  *store
	proofs *proofTable
}

// enforceQuota follows the addition of an entry. It deletes up to two, so that a table above a lowered limit shrinks.
// A sender exceeds its quota while the others leave room, and is the first to lose entries once they do not.
func (policy *retention) enforceQuota() {
	usedSize, limitSize := policy.config.Table.GetSizes()
	memberCount := policy.proofs.latest.GetMemberCount()
	senderQuota, nodeQuota := ComputeQuotas(limitSize, memberCount)
	computeLoad := func(o *owner) float64 {
		if o.id == nodeOwner {
			return float64(o.entryCount) / float64(nodeQuota)
		}
		return float64(o.entryCount) / float64(senderQuota)
	}
	// usedSize lags the deletions, so only a clear excess causes the second.
	for _, maxUsedSize := range []int64{limitSize, limitSize + limitSize/64} {
		loser := policy.store.getOwner(nodeOwner)
		if loser.entryCount <= nodeQuota {
			isSendersPartFull := policy.store.entryCount-loser.entryCount > senderQuota*memberCount
			if !isSendersPartFull && usedSize <= maxUsedSize {
				return
			}
			loser = slices.MaxFunc(policy.store.ownerList, func(a, b *owner) int { return cmp.Compare(computeLoad(a), computeLoad(b)) })
			// Former members' quotas are additional, until they, large entries or sparse pages have filled the table.
			if computeLoad(loser) <= 1 && usedSize <= maxUsedSize {
				return
			}
		}
		// A small disk leaves each sender less than its quota.
		policy.evictOldest(loser.id, min(senderQuota, (policy.store.entryCount-policy.store.getOwner(nodeOwner).entryCount)/memberCount))
	}
}

// findOldEntry returns an entry whose time of arrival satisfies isOld, or a nil key: the oldest
// entry of the sender that holds the most, if that is over minEntryCount.
func (policy *retention) findOldEntry(isOld func(unixMillis int64) bool, minEntryCount int) (ownerID protocol.MemberID, key []byte) {
	store := policy.store
	candidates := slices.DeleteFunc(slices.Clone(store.ownerList), func(o *owner) bool {
		return o.id == nodeOwner || o.entryCount <= minEntryCount || !isOld(o.oldestAtUnixMillis)
	})
	slices.SortStableFunc(candidates, func(a, b *owner) int { return b.entryCount - a.entryCount })
	for _, o := range candidates {
		if key := store.findOldestKey(o.id); key != nil {
			if o.oldestAtUnixMillis = store.readEntry(key).receivedAtUnixMillis; isOld(o.oldestAtUnixMillis) {
				return o.id, key
			}
		}
	}
	return 0, nil
}

// evictOldest spares a sender's entry of the last protocol.RetentionTime while findOldEntry has a result.
// A liar must thus fill half of the senders' part within that time before it reaches its own half of a conflict.
func (policy *retention) evictOldest(id protocol.MemberID, senderQuota int) {
	store := policy.store
	key := store.findOldestKey(id)
	if key == nil {
		return
	}
	nowUnixMillis := policy.config.ReadUnixMillis()
	isOld := func(unixMillis int64) bool { return nowUnixMillis-unixMillis >= protocol.RetentionTime.Milliseconds() }
	isEarly := !isOld(store.readEntry(key).receivedAtUnixMillis)
	if isEarly && id != nodeOwner {
		if oldID, oldKey := policy.findOldEntry(isOld, senderQuota/2); oldKey != nil {
			id, key, isEarly = oldID, oldKey, false
		}
	}
	if store.removeEntry(id, key); !isEarly {
		return
	}
	policy.statistics.EarlyEvictionCount++
	if id != nodeOwner && !slices.Contains(policy.output.OverQuota, id) {
		policy.output.OverQuota = append(policy.output.OverQuota, id)
	}
}

// expireEntries deletes the oldest entries of each owner while they can convict nobody.
func (policy *retention) expireEntries() {
	for _, o := range policy.store.ownerList {
		for count := 0; count < maxExpiredCount && o.entryCount > 0; count++ {
			oldest := policy.store.findRecord(policy.store.findOldestKey(o.id))
			if oldest == nil || !policy.proofs.isExpired(oldest) {
				break
			}
			policy.store.removeRecord(oldest)
		}
	}
}
