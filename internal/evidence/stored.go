package evidence

import "slices"

// FlushTable writes everything that the machine has taken to Config.Table.
func (m *Machine) FlushTable() { m.store.flushChanges() }

// RestoreTable resumes the classification and the announcement of the entries of earlier processes. It follows [Machine.RestoreProof].
func (m *Machine) RestoreTable() {
	m.store.flushChanges()
	m.intake.hasUnrestored = false
	for key, entryKey := range scanPrefix(m.config.Table, []byte{activeIndex}) {
		if m.store.active[parseLastNumber(key)] != nil {
			continue
		}
		r := m.store.findRecord(entryKey)
		if r == nil {
			m.intake.hasUnrestored = true
			continue
		}
		m.store.active[r.sequence] = r
		m.compareRecord(r)
		// No restored record is late, because a new process reads all claims.
		m.queuePending(r, false)
	}
}

// RestoreRecord takes a record that an earlier release stored, and counts it against no rate. It returns false if the member set is unknown.
func (m *Machine) RestoreRecord(stored *Record) (isKnown bool) {
	verifier, err := m.config.Trust.FindVerifier(stored.Statement.MemberSetHash)
	if err != nil {
		return false
	}
	r := stored.buildRecord(verifier)
	if r == nil || m.isExpired(r) {
		return true
	}
	isHeld := slices.ContainsFunc(m.store.getRecords(r.getSubject()).selectSigner(r.signerIndex), func(other *record) bool {
		return other.signature == r.signature && *other.statement == *r.statement && (r.signerIndex != noSigner || other.includesSigned(r.verified))
	})
	if isHeld {
		return true
	}
	m.holdRecord(r)
	if stored.IsUnexpected {
		m.store.setState(r, stateAnnounced)
	}
	// An accepted statement was stored before its classification. A seal can be classified only while its batch is recent.
	if stored.IsUnexpected || r.class == ClassAccepted && m.chain.isWithin(r.getSubject(), recentDistance) {
		m.queuePending(r, false)
	} else {
		m.store.setState(r, stateExpected)
	}
	return true
}

// RestoreReceived is like RestoreRecord for an entry of an earlier release's log of received statements.
func (m *Machine) RestoreReceived(received *Received) {
	m.intake.source = sourceRestored
	m.addReceived(received)
}

// retryUnknown takes one statement of a member set that the node has learned since its arrival.
func (m *Machine) retryUnknown() (hasMore bool) {
	verifier := m.config.Trust.GetVerifier(m.intake.retriedSetNumber)
	if verifier == nil {
		return false
	}
	m.scheduler.cost += scanCost
	received := m.store.takeUnknown(verifier.MemberSetHash)
	if received == nil {
		m.intake.retriedSetNumber++
		return true
	}
	m.intake.source = sourceRequested
	m.addReceived(received)
	return true
}
