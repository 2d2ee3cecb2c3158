package membership

import "laketon.example/laketon/internal/wire"

// ListSubmittedRequests returns the pending requests that a node of this member has accepted.
func (m *Manager) ListSubmittedRequests() []wire.SetRequests {
	return m.negotiator.pool.listRequests(func(held *requestState) bool { return held.isLocal })
}

// AdoptRequests verifies the requests that another node of this member has accepted, and stores and
// forwards them as if they had been submitted here. It ignores those that are invalid or out of date.
func (m *Manager) AdoptRequests(requests *wire.SetRequests) {
	pending := &m.negotiator.pool
	if change := requests.Change; change != nil {
		if held := pending.findChange(change.ComputeHash()); held == nil || !held.isLocal {
			_, err := m.negotiator.addLocalChange(change)
			m.isStateDirty = m.isStateDirty || err == nil
		}
	}
	for _, rotation := range requests.Rotations {
		if held := pending.rotations[rotation.Member]; held == nil || !held.isLocal || held.Record.KeySequence < rotation.Record.KeySequence {
			m.isStateDirty = pending.addLocalRotation(&rotation) == nil || m.isStateDirty
		}
	}
}

// AdoptAddresses verifies and keeps the new ones among the address records of another node of this member, up to the first invalid one.
func (m *Manager) AdoptAddresses(addresses []wire.MemberAddress) {
	_ = applyAddresses(addresses, m.addresses.addAddress)
}

// AdoptNamedSet verifies and keeps the named set of another node of this member. It ignores one that is invalid or out of date.
func (m *Manager) AdoptNamedSet(named *wire.NamedSet) {
	_ = m.applyNamedSet(&peer{id: NoMember}, named)
}

// QueryAddress adds a query for address to the next actions.
func (m *Manager) QueryAddress(address string) { m.directory.sendQuery(address) }
