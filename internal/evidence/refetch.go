package evidence

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// HandleRefetch reports that [Config.ReadCertificates] has further certificates of past rounds.
func (m *Machine) HandleRefetch() { m.chain.hasRefetched = true }

// compareRefetched compares all held statements and all peers' claims with the archive again. A certificate is expected,
// so whatever conflicts with it is announced. Announcing a day of certificates instead would displace the accepted statements.
func (m *Machine) compareRefetched() {
	chain := &m.chain
	if !chain.hasRefetched || m.now < chain.nextComparisonAt {
		return
	}
	chain.hasRefetched, chain.nextComparisonAt = false, m.now+exchangeIntervals[LogClaims]
	chain.reloadCertificates()
	m.uncompared = nil
	for _, sequence := range slices.Sorted(maps.Keys(m.store.active)) {
		m.uncompared = append(m.uncompared, m.store.active[sequence])
	}
	m.scheduler.addJob(&m.comparisonJob)
	for _, peer := range m.members {
		for log := LogClaims; log < logCount; log++ {
			peer.readers[log].needsRewind = peer.readers[log].page.Cursor.End > 0
		}
		m.scheduler.addJob(&peer.exchangeJob)
	}
	m.rewindReaders()
}

func (m *Machine) compareNextRecord() (hasMore bool) {
	if m.scheduler.cost += entryCost; len(m.uncompared) > 0 {
		if r := takeFirst(&m.uncompared); !r.isRemoved {
			m.compareRecord(r)
		}
	}
	return len(m.uncompared) > 0
}

// reloadCertificates drops the cached certificates, except for those of recent rounds, which the archive may still lack.
func (chain *chainView) reloadCertificates() {
	for s, cached := range chain.stored {
		if s.kind != protocol.TypePrepare {
			continue
		}
		if !chain.isWithin(s, recentDistance) {
			delete(chain.stored, s)
			continue
		}
		for _, certificate := range chain.config.ReadCertificates(s.setNumber, s.number) {
			if !slices.ContainsFunc(cached, func(r *record) bool { return r.includesSigned(certificate) }) {
				chain.stored[s] = append(chain.stored[s], newVerifiedRecord(chain.config.Trust.GetVerifier(s.setNumber), certificate, ClassAccepted))
			}
		}
	}
}
