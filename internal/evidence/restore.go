package evidence

import "slices"

func (c *classifier) restoreTable() {
	c.store.flushChanges()
	c.hasUnrestored = false
	for key, entryKey := range scanPrefix(c.config.Table, []byte{activeIndex}) {
		if c.store.active[parseLastNumber(key)] != nil {
			continue
		}
		r := c.store.findRecord(entryKey)
		if r == nil {
			c.hasUnrestored = true
			continue
		}
		c.store.active[r.sequence] = r
		c.detector.compareRecord(r)
		// No restored record is late, because a new process reads all claims.
		c.queuePending(r, false)
	}
}

func (c *classifier) restoreRecord(stored *Record) (isKnown bool) {
	verifier, err := c.config.Trust.FindVerifier(stored.Statement.MemberSetHash)
	if err != nil {
		return false
	}
	r := stored.buildRecord(verifier)
	if r == nil || c.proofs.isExpired(r) {
		return true
	}
	isHeld := slices.ContainsFunc(c.store.getRecords(r.getSubject()).selectSigner(r.signerIndex), func(other *record) bool {
		return other.signature == r.signature && *other.statement == *r.statement && (r.signerIndex != noSigner || other.includesSigned(r.verified))
	})
	if isHeld {
		return true
	}
	c.detector.holdRecord(r)
	if stored.IsUnexpected {
		c.store.setState(r, stateAnnounced)
	}
	// An accepted statement was stored before its classification. A seal can be classified only while its batch is recent.
	if stored.IsUnexpected || r.class == ClassAccepted && c.chain.isWithin(r.getSubject(), recentDistance) {
		c.queuePending(r, false)
	} else {
		c.store.setState(r, stateExpected)
	}
	return true
}
