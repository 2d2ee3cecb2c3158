package membership

import (
	"math"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

type storedCandidate struct {
	hash        protocol.Hash
	windowStart uint64
	requests    wire.SetRequests
}

func (stored *storedCandidate) Transcode(c *codec.Codec) {
	stored.hash.Transcode(c)
	c.Uint64(&stored.windowStart)
	stored.requests.Transcode(c)
}

type storedReadiness struct {
	candidateHash protocol.Hash
	proof         wire.SetReadiness
}

func (stored *storedReadiness) Transcode(c *codec.Codec) {
	stored.candidateHash.Transcode(c)
	stored.proof.Transcode(c)
}

// storedState is everything but the handovers that a manager keeps across a restart.
type storedState struct {
	candidates []storedCandidate
	named      *protocol.LeaderCertificate
	submitted  []wire.SetRequests
	addresses  []wire.MemberAddress
	// readiness holds that of each candidate that has any. Version 1 lacks it.
	readiness []storedReadiness
}

func (state *storedState) Transcode(c *codec.Codec) {
	version := uint8(1 + min(1, len(state.readiness)))
	if c.Uint8(&version); version != 1 && version != 2 {
		c.Fail("version=%d, expected 1 or 2", version)
	}
	codec.Slice(c, &state.candidates, math.MaxUint16)
	codec.Optional(c, &state.named)
	codec.Slice(c, &state.submitted, math.MaxUint16)
	codec.Slice(c, &state.addresses, math.MaxUint16)
	if version == 2 {
		codec.Slice(c, &state.readiness, math.MaxUint16)
	}
}

func (n *negotiator) saveState() error {
	state := storedState{named: n.named, submitted: n.pool.listRequests(func(held *requestState) bool { return held.isLocal }), addresses: append(n.addresses.listRecords(), n.addresses.unmatched...)}
	for _, held := range n.candidates {
		state.candidates = append(state.candidates, storedCandidate{held.MemberSetHash, held.windowStart, held.requests})
		if held.readiness != nil {
			state.readiness = append(state.readiness, storedReadiness{held.MemberSetHash, *held.readiness})
		}
	}
	err := n.config.SaveState(codec.Encode(&state))
	n.isStateDirty, n.hasSaveFailed = err != nil, err != nil
	return err
}

// restoreState ignores each part that fails verification, as all do that a later member set supersedes.
func (m *Manager) restoreState(encoded []byte) {
	var state storedState
	if codec.Decode(encoded, &state) != nil {
		return
	}
	for _, stored := range state.candidates {
		if steps, err := m.negotiator.planCandidate(&stored.requests, stored.hash, stored.windowStart, func(built *candidate) { m.candidates = append(m.candidates, built) }); err == nil {
			_ = runSteps(steps)
		}
	}
	for _, stored := range state.readiness {
		held, table := m.candidates.findCandidate(stored.candidateHash), newReadinessTable(stored.proof.Readiness)
		if held == nil {
			continue
		}
		_, err := table.addSignatures(m.config.Checker, m.verifier.NetworkID, stored.proof.Signatures, m.negotiator.pool.isReadinessSigner)
		if err == nil && table.checkChange(m.verifier.MemberSet, held.requests.Change) == nil {
			held.attachReadiness(&table)
		}
	}
	if state.named != nil {
		_ = m.applyNamedCertificate(state.named)
	}
	for _, requests := range state.submitted {
		if change := requests.Change; change != nil {
			if _, err := m.negotiator.addLocalChange(change); err != nil {
				m.negotiator.notices.recordChangeEnd(m.config.Trust, &change.Change, err)
			}
		}
		for _, rotation := range requests.Rotations {
			if err := m.negotiator.pool.addLocalRotation(&rotation); err != nil {
				m.negotiator.notices.recordRotationEnd(m.config.Trust, &rotation, err)
			}
		}
	}
	m.addresses.restoreAddresses(state.addresses)
	m.isStateDirty = false
}
