package sim

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/memorytable"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// evidencePieceDuration is the time that one call of the evidence machine takes.
const evidencePieceDuration = 2 * time.Millisecond

// evidenceTableSize is the default of evidence_max_bytes.
const evidenceTableSize = 8 << 30

type roundKey struct {
	setNumber uint32
	round     uint64
}

// evidenceDisk is the part of the data directory that the evidence machine uses.
type evidenceDisk struct {
	certificates map[roundKey][]*protocol.SignedStatement
	proofs       []evidence.Proof
	table        *memorytable.Table
}

func (d *evidenceDisk) cloneContent() evidenceDisk {
	return evidenceDisk{certificates: maps.Clone(d.certificates), proofs: slices.Clip(d.proofs), table: d.table.CloneContent()}
}

// dropReplicatedProofs deletes from m's disk each proof whose accusations other honest members have stored, so that m must fetch it again.
func (m *member) dropReplicatedProofs() {
	type accusation struct {
		memberSetHash protocol.Hash
		signerIndex   int
	}
	isReplicated := make(map[accusation]bool)
	for _, other := range m.simulation.listMembers(func(other *member) bool { return other != m && other.isHonest() && other.isInOffice() }) {
		for _, proof := range other.disk.evidence.proofs {
			for index := range proof.Evidence.ComputeAccused().IterateIndexes() {
				isReplicated[accusation{proof.Evidence.First.MemberSetHash, index}] = true
			}
		}
	}
	m.disk.evidence.proofs = slices.DeleteFunc(slices.Clone(m.disk.evidence.proofs), func(proof evidence.Proof) bool {
		for index := range proof.Evidence.ComputeAccused().IterateIndexes() {
			if !isReplicated[accusation{proof.Evidence.First.MemberSetHash, index}] {
				return false
			}
		}
		return true
	})
}

// evidenceService does for an evidence machine what the node does.
type evidenceService struct {
	*process
	machine *evidence.Machine
	accused map[protocol.MemberID]bool
	// wakeAt is the time of the earliest scheduled call, or math.MaxInt64.
	wakeAt time.Duration
}

// startEvidence returns nil for a liar, which withholds all evidence, and in a scenario without proofs.
func (p *process) startEvidence(offenders *admission.Offenders) *evidenceService {
	s, stored := p.simulation, &p.storage.evidence
	if p.isLiar || !s.scenario.AreProofsShared {
		return nil
	}
	stored.table = cmp.Or(stored.table, memorytable.New(evidenceTableSize))
	service := &evidenceService{process: p, accused: make(map[protocol.MemberID]bool), wakeAt: math.MaxInt64}
	service.machine = evidence.New(evidence.Config{
		Trust: p.getTrustStore(), Offenders: offenders, Self: p.id, Session: s.random.Uint64() | 1, Secret: s.drawHash(),
		ReadCertificates: func(setNumber uint32, round uint64) []*protocol.SignedStatement {
			return stored.certificates[roundKey{setNumber, round}]
		},
		Table:          stored.table,
		ReadUnixMillis: func() int64 { return p.readClocks().GetUnixMillis() },
	})
	for _, proof := range stored.proofs {
		service.machine.RestoreProof(proof)
	}
	service.machine.RestoreTable()
	return service
}

// passInput does nothing on a nil service.
func (service *evidenceService) passInput(handle func(*evidence.Machine)) {
	if service != nil {
		handle(service.machine)
		// A kill keeps the table as it is, so it must be consistent between events.
		service.machine.FlushTable()
		service.scheduleAt(service.simulation.now + service.simulation.getPeriod()/16)
	}
}

func (service *evidenceService) handleLinkState(peer protocol.MemberID, processCount int) {
	service.passInput(func(machine *evidence.Machine) {
		machine.HandleLinkState(peer, processCount > 0)
	})
}

func (service *evidenceService) handleMessage(from protocol.MemberID, body wire.Body) {
	if evidence.CarriesStatement(body) {
		service.passInput(func(machine *evidence.Machine) {
			service.simulation.recordFirstHand(service.process, from, body)
			machine.HandleMessage(service.readClocks().Monotonic, from, body)
		})
	}
}

func (service *evidenceService) handleActions(actions *consensus.Actions) {
	for _, certificate := range actions.Certificates {
		service.passInput(func(machine *evidence.Machine) {
			service.simulation.oracle.recordStatement(service.process, certificate.SignedStatement)
			machine.HandleCertificate(certificate.SignedStatement)
			service.storage.evidence.archiveCertificate(certificate)
		})
	}
	for _, commit := range actions.Commits {
		service.passInput(func(machine *evidence.Machine) { machine.HandleCommit(&commit.Certificate.Header) })
	}
	for _, statement := range actions.Statements {
		service.passInput(func(machine *evidence.Machine) { machine.HandleStatement(statement) })
	}
	for _, proof := range actions.Proofs {
		service.passInput(func(machine *evidence.Machine) { machine.HandleProof(proof) })
	}
	if service != nil && len(actions.Statements)+len(actions.Proofs) > 0 {
		service.scheduleAt(service.simulation.now)
	}
}

// confirmProofs reports the engine's new proofs as durable in a process that has no evidence machine to store them.
func (p *process) confirmProofs(proofs []*protocol.Evidence) {
	if p.evidence != nil {
		return
	}
	for _, proof := range proofs {
		verifier, _ := p.getTrustStore().FindVerifier(proof.First.MemberSetHash) // The engine has verified proof.
		for _, id := range verifier.MemberSet.ListIDs(proof.ComputeAccused()) {
			p.postEvent(func(now consensus.Instant) { p.engine.AddConviction(now, id, proof) })
		}
	}
}

func (p *process) getTrustStore() *protocol.TrustStore {
	if p.membership != nil {
		return p.membership.trust
	}
	return p.simulation.trust
}

// archiveCertificate keeps the first certificate of each type and round, as the archive does.
func (d *evidenceDisk) archiveCertificate(certificate consensus.RoundCertificate) {
	if d.certificates == nil {
		d.certificates = make(map[roundKey][]*protocol.SignedStatement)
	}
	key := roundKey{certificate.SetNumber, certificate.Round}
	if stored := d.certificates[key]; !slices.ContainsFunc(stored, func(other *protocol.SignedStatement) bool { return other.Type == certificate.Type }) {
		d.certificates[key] = append(slices.Clip(stored), certificate.SignedStatement)
	}
}

func (service *evidenceService) scheduleAt(wakeAt time.Duration) {
	if wakeAt >= service.wakeAt {
		return
	}
	service.wakeAt = wakeAt
	service.runAfter(wakeAt-service.simulation.now, func() {
		if service.wakeAt == wakeAt {
			service.wakeAt = math.MaxInt64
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
	service.machine.FlushTable()
	if output.HasProofChange {
		stored.proofs = service.machine.ListProofs()
	}
	for _, id := range output.Released {
		delete(service.accused, id)
		service.admission.RemoveAccused(id)
	}
	for _, expulsion := range output.Expulsions {
		if s.members[expulsion.ID].isHonest() {
			s.reportViolation(PropertyConviction, "member=%d expels honest member=%d for a flood of statements", service.id, expulsion.ID)
		}
	}
	for _, proof := range output.Proofs {
		s.checkProof(service.process, proof)
		service.publishProof(proof.Evidence, proof.Accused)
	}
	service.scheduleAt(max(service.startedAt+output.Deadline, s.now+evidencePieceDuration))
}

// newExemptionRandom returns the source of the draw that exempts the accused member id from restriction.
func (service *evidenceService) newExemptionRandom(id protocol.MemberID) *rand.Rand {
	return rand.New(rand.NewPCG(service.simulation.scenario.Seed, uint64(service.id)<<32|uint64(id)))
}

func (service *evidenceService) publishProof(proof *protocol.Evidence, accused []protocol.MemberID) {
	for _, id := range accused {
		service.accused[id] = true
		service.admission.AddAccused(id, service.newExemptionRandom(id))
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
		// Senders pace this lane, so the charge only restricts an accused one.
		receiver.admission.ChargeFrame(receiver.readClocks().Monotonic, p.id, admission.ClassEvidence, len(frame))
		if receiver.liar != nil {
			receiver.liar.HandleEvidenceFrame(p.id, frame)
		}
		receiver.evidence.passInput(func(machine *evidence.Machine) { machine.HandleFrame(receiver.readClocks().Monotonic, p.id, frame) })
	})
}
