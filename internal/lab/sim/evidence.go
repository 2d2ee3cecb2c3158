package sim

import (
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// evidencePieceDuration is the time that one call of the evidence machine takes.
const evidencePieceDuration = 2 * time.Millisecond

// evidenceDisk is the part of the data directory that the evidence machine uses.
type evidenceDisk struct {
	certificates map[uint64][]*protocol.SignedStatement
	proofs       []evidence.Proof
	records      []evidence.Record
}

func (d *evidenceDisk) cloneContent() evidenceDisk {
	return evidenceDisk{certificates: maps.Clone(d.certificates), proofs: slices.Clip(d.proofs), records: slices.Clip(d.records)}
}

// evidenceService does for an evidence machine what the node does.
type evidenceService struct {
	*process
	machine *evidence.Machine
	accused map[protocol.MemberID]bool
	// wakeAt is the time of the earliest scheduled call, or evidence.NoDeadline.
	wakeAt time.Duration
}

// startEvidence returns nil for a liar, which withholds all evidence, and in a scenario without proofs.
func (p *process) startEvidence() *evidenceService {
	s, stored := p.simulation, &p.storage.evidence
	if p.isLiar || !s.scenario.AreProofsShared {
		return nil
	}
	service := &evidenceService{process: p, accused: make(map[protocol.MemberID]bool), wakeAt: evidence.NoDeadline}
	service.machine = evidence.New(evidence.Config{
		Trust: s.trust, Self: p.id, Session: s.random.Uint64() | 1, Secret: s.drawHash(),
		ReadCertificates: func(_ uint32, round uint64) []*protocol.SignedStatement {
			return slices.Clip(stored.certificates[round])
		},
	})
	for _, proof := range stored.proofs {
		service.publishProof(proof.Evidence, service.machine.RestoreProof(proof))
	}
	for index := range stored.records {
		service.machine.RestoreRecord(&stored.records[index])
	}
	return service
}

// passInput does nothing on a nil service.
func (service *evidenceService) passInput(handle func(*evidence.Machine)) {
	if service != nil {
		handle(service.machine)
		service.scheduleAt(service.simulation.now + service.simulation.getPeriod()/16)
	}
}

func (service *evidenceService) handleLinkState(peer protocol.MemberID, processCount int) {
	service.passInput(func(machine *evidence.Machine) { machine.HandleLinkState(peer, processCount > 0) })
}

func (service *evidenceService) handleMessage(from protocol.MemberID, body wire.Body) {
	if evidence.CarriesStatement(body) {
		service.passInput(func(machine *evidence.Machine) {
			service.simulation.recordFirstHand(service.process, from, body)
			machine.HandleMessage(from, body)
		})
	}
}

func (service *evidenceService) handleActions(actions *consensus.Actions) {
	for _, commit := range actions.Commits {
		service.passInput(func(machine *evidence.Machine) { machine.HandleCommit(&commit.Certificate.Header) })
	}
	for _, certificate := range actions.Certificates {
		service.passInput(func(machine *evidence.Machine) {
			service.simulation.recordHeld(service.process, certificate.SignedStatement)
			machine.HandleCertificate(certificate.SignedStatement)
			service.storage.evidence.archiveCertificate(certificate.SignedStatement)
		})
	}
}

// archiveCertificate keeps the first certificate of each type and round, as the archive does.
func (d *evidenceDisk) archiveCertificate(certificate *protocol.SignedStatement) {
	if d.certificates == nil {
		d.certificates = make(map[uint64][]*protocol.SignedStatement)
	}
	stored := d.certificates[certificate.Round]
	if !slices.ContainsFunc(stored, func(other *protocol.SignedStatement) bool { return other.Type == certificate.Type }) {
		d.certificates[certificate.Round] = append(slices.Clip(stored), certificate)
	}
}

func (service *evidenceService) scheduleAt(wakeAt time.Duration) {
	if wakeAt >= service.wakeAt {
		return
	}
	service.wakeAt = wakeAt
	service.runAfter(wakeAt-service.simulation.now, func() {
		if service.wakeAt == wakeAt {
			service.wakeAt = evidence.NoDeadline
			service.advanceMachine()
		}
	})
}

func (service *evidenceService) advanceMachine() {
	s, stored := service.simulation, &service.storage.evidence
	checkCount := service.machine.GetStatistics().CheckCount
	output := service.machine.AdvanceState(s.now - service.startedAt)
	s.counts["evidence check"] += service.machine.GetStatistics().CheckCount - checkCount
	for _, send := range output.Sends {
		service.transmitEvidence(send.To, send.Frame)
	}
	stored.proofs, stored.records = append(stored.proofs, output.Proofs...), append(stored.records, output.Records...)
	for _, proof := range output.Proofs {
		s.checkProof(service.process, proof)
		service.publishProof(proof.Evidence, proof.Accused)
	}
	if output.Deadline != evidence.NoDeadline {
		service.scheduleAt(max(service.startedAt+output.Deadline, s.now+evidencePieceDuration))
	}
}

func (service *evidenceService) publishProof(proof *protocol.Evidence, accused []protocol.MemberID) {
	for _, id := range accused {
		service.accused[id] = true
		service.postEvent(func(now consensus.Instant) { service.engine.AddConviction(now, id, proof) })
	}
}

// transmitEvidence passes a frame of the evidence lane through the network. Only partitions filter that lane.
func (p *process) transmitEvidence(to protocol.MemberID, frame []byte) {
	s := p.simulation
	if p.isHonest() {
		s.recordEvent("evidence frame", p.id, frame)
		s.counts["evidence byte"] += len(frame)
	}
	p.transmitOpaque(to, len(frame), func(receiver *process) {
		receiver.evidence.passInput(func(machine *evidence.Machine) { machine.HandleFrame(p.id, frame) })
	})
}
