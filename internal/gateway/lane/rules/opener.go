package rules

import (
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// maxOpeningLag is the number of batches by which the stream may trail the latest batch while a process opens the lane.
	maxOpeningLag = 16
	// openRenewalAge is the age, in batches, at which an Open that has not applied is signed again.
	openRenewalAge = lane.ExpiryBatchCount / 2
)

// opener holds the role of the process.
type opener struct {
	role Role
	// chunkKey is new in each Opening phase, and nil in the phase Standby.
	chunkKey lane.ChunkKey
	// generation is the one that chunkKey opens or holds.
	generation uint64
	// hasOpened is set from the first Active phase on. It ends the effect of Config.OpensAtOnce.
	hasOpened bool
	// signed is the Open of this phase, or nil. requestedBatch is the last batch for which a signature was requested.
	signed         *lane.Open
	requestedBatch uint64
}

// GetRole returns the last element of Actions.Roles.
func (m *Machine) GetRole() Role { return m.opener.role }

func (m *Machine) setRole(role Role) {
	m.opener.role, m.opener.signed, m.owner = role, nil, nil
	m.actions.Roles, m.actions.Close = append(m.actions.Roles, role), nil
}

// startOpening lets the process sign only the generation after the applied one. If another process gets that, this one is superseded.
func (m *Machine) startOpening() {
	m.setRole(Role{Phase: Opening})
	m.opener.chunkKey, m.opener.generation = m.config.Crypto.GenerateChunkKey(), m.getAppliedLane(m.config.Member).Generation+1
}

func (m *Machine) enterStandby() {
	m.setRole(Role{Phase: Standby})
	m.opener.chunkKey, m.standby = nil, standby{isUnhealthy: m.standby.isUnhealthy}
}

// updateRole follows the change of the applied state by outcome. Apart from a lost own chunk, nothing else ends a phase but Standby.
func (m *Machine) updateRole(outcome *lane.Outcome) {
	o, state := &m.opener, outcome.Lanes.GetLane(m.config.Member)
	switch o.role.Phase {
	case Opening:
		if state.ChunkKey == o.chunkKey.GetPublicKey() {
			m.setRole(Role{Phase: Active, Generation: state.Generation})
			o.hasOpened, m.owner = true, m.newOwner(state)
		} else if state.Generation >= o.generation {
			m.enterStandby()
		}
	case Active:
		hasOnlyOwnChunks := m.owner.removeDelivered(outcome)
		if state.Generation != o.generation || !hasOnlyOwnChunks {
			m.enterStandby()
		} else if !state.IsOpen {
			m.startOpening()
		}
	}
}

// canOpen reports whether the process would be able to serve its member.
func (m *Machine) canOpen() bool {
	return m.latest.hasMember(m.config.Member) && m.latest.number <= m.history.appliedBatch+maxOpeningLag && !m.standby.isUnhealthy
}

func (m *Machine) advanceOpener() {
	o := &m.opener
	if o.role.Phase == Active || !m.canOpen() {
		return
	}
	if o.role.Phase == Standby {
		isUnopened := m.getAppliedLane(m.config.Member).Generation == 0
		if !isUnopened && (o.hasOpened || !m.config.OpensAtOnce) && !m.pollWitnesses() {
			return
		}
		m.startOpening()
	}
	isSigned := o.signed != nil && m.latest.isCurrent(o.signed.Batch) && m.latest.number < o.signed.Batch+openRenewalAge
	if isSigned || o.requestedBatch == m.latest.number {
		return
	}
	// The node signs one Open for each batch.
	o.requestedBatch = m.latest.number
	crypto, networkID := m.config.Crypto, m.networkID
	open := &lane.Open{
		Member: m.config.Member, Generation: o.generation, Batch: m.latest.number,
		ChunkKey: o.chunkKey.GetPublicKey(), StorageKey: crypto.GetStorageKey(),
	}
	provePossession := func() protocol.VoteSignature { return crypto.ProvePossession(open.BuildPossessionMessage(networkID)) }
	startJob(m, provePossession, func(possession protocol.VoteSignature) {
		open.Possession, m.actions.SignOpen = possession, open
	})
}

// HandleOpenSignature takes the node's signature of an earlier Actions.SignOpen.
func (m *Machine) HandleOpenSignature(now time.Duration, open *lane.Open, signature protocol.Signature) {
	m.now = now
	o := &m.opener
	if o.role.Phase != Opening || open.ChunkKey != o.chunkKey.GetPublicKey() || o.signed != nil && o.signed.Batch >= open.Batch {
		return
	}
	o.signed = new(*open)
	o.signed.Signature = signature
	m.broadcastMessage(o.signed)
}

// repeatOpen covers the loss of the broadcast on its way to the leader of batch.
func (m *Machine) repeatOpen(batch Batch) {
	if m.opener.signed != nil {
		m.sendMessage(batch.Leader, m.opener.signed)
	}
}
