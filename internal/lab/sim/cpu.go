package sim

import (
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/sites"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
)

// The CPU time of each operation, on one core of an AMD EPYC (Zen 5).
const (
	sendCost           = 16 * time.Microsecond
	receiveCost        = 8 * time.Microsecond
	signVoteCost       = 154 * time.Microsecond
	signUnloggedCost   = 74 * time.Microsecond
	pairingCost        = 970 * time.Microsecond
	addPointCost       = time.Microsecond
	batchSetupCost     = 25 * time.Microsecond
	batchSignatureCost = 14 * time.Microsecond
	verifyTicketCost   = 73 * time.Microsecond
)

// The CPU time outside those operations, fitted to the totals of real processes in each role.
const (
	// passCost is one pass of the voting loop, and wakeCost the work of the Go scheduler and the kernel for it.
	passCost = 11 * time.Microsecond
	wakeCost = 25 * time.Microsecond
	// readCost is the system call, decryption and decoding of a received frame.
	readCost = 12 * time.Microsecond
	syncCost = 140 * time.Microsecond
	// commitCost is the storage and publication of a batch, with the periodic tasks of its slot.
	commitCost = 1700 * time.Microsecond
	// commitSyncCount is the number of the archive's syncs for one batch.
	commitSyncCount = 2
)

// meteredScheme adds the cost of each verification to spentNanos.
type meteredScheme struct {
	protocol.Scheme
	spentNanos *atomic.Int64
}

// VerifyAggregate implements [protocol.Scheme].
func (scheme meteredScheme) VerifyAggregate(message []byte, signers protocol.Bitmap, signature protocol.VoteSignature) bool {
	scheme.spentNanos.Add(int64(pairingCost + time.Duration(signers.CountMembers())*addPointCost))
	return scheme.Scheme.VerifyAggregate(message, signers, signature)
}

// VerifySignatures implements [protocol.Scheme].
func (scheme meteredScheme) VerifySignatures(checks []protocol.SignatureCheck) []bool {
	scheme.spentNanos.Add(int64(batchSetupCost + time.Duration(len(checks))*batchSignatureCost))
	return scheme.Scheme.VerifySignatures(checks)
}

// VerifyTicket implements [protocol.Scheme].
func (scheme meteredScheme) VerifyTicket(memberIndex int, input []byte, proof protocol.TicketProof) (protocol.Ticket, bool) {
	scheme.spentNanos.Add(int64(verifyTicketCost))
	return scheme.Scheme.VerifyTicket(memberIndex, input, proof)
}

// NewSuccessor implements [protocol.Scheme].
func (scheme meteredScheme) NewSuccessor(members []protocol.Member, validated []*protocol.ValidatedRecord) (protocol.Scheme, error) {
	successor, err := scheme.Scheme.NewSuccessor(members, validated)
	return meteredScheme{successor, scheme.spentNanos}, err
}

// takeVerificationCost returns the cost of the verifications since the previous call.
func (s *Simulation) takeVerificationCost() time.Duration {
	if s.verificationNanos.Load() == 0 {
		return 0
	}
	return time.Duration(s.verificationNanos.Swap(0))
}

// chargeLoop occupies the voting loop for cost, which delays its sends and its next wake-up. Liars have unlimited CPU.
func (p *process) chargeLoop(cost time.Duration) {
	cost = p.scaleCost(cost)
	p.busyUntil = max(p.busyUntil, p.simulation.now) + cost
	if p.occupyCores(cost); p.simulation.limits.IsCoreShared && cost > 0 {
		p.busyUntil = p.workersBusyUntil
	}
}

// chargeBackground charges the work of another goroutine. It delays verification jobs, and on a single core also the voting loop.
func (p *process) chargeBackground(cost time.Duration) {
	if p.simulation.scenario.CoreCount == 1 {
		p.chargeLoop(cost)
	} else {
		p.occupyCores(p.scaleCost(cost))
	}
}

func (p *process) chargeWake() {
	p.workload.wakeCount++
	p.chargeLoop(passCost)
	p.chargeBackground(wakeCost)
}

func (p *process) chargeSyncs(syncCount int) {
	p.workload.syncCount += syncCount
	p.chargeBackground(time.Duration(syncCount) * syncCost)
}

func (p *process) chargeCommit() {
	p.chargeSyncs(commitSyncCount)
	p.chargeBackground(commitCost)
}

// occupyCores divides scaledCost among the member's cores.
func (p *process) occupyCores(scaledCost time.Duration) {
	p.workload.cpuTime += scaledCost
	if s := p.simulation; s.limits.IsCoreShared && scaledCost > 0 {
		s.sharedCoreBusyUntil = max(s.sharedCoreBusyUntil, s.now) + scaledCost
		p.workersBusyUntil = s.sharedCoreBusyUntil
		return
	}
	p.workersBusyUntil = max(p.workersBusyUntil, p.simulation.now) + scaledCost/time.Duration(max(1, p.simulation.scenario.CoreCount))
}

func (p *process) scaleCost(cost time.Duration) time.Duration {
	if p.simulation.scenario.CoreCount == 0 || p.isLiar {
		return 0
	}
	if p.simulation.hasImpairment(p.id, sites.LimitedCPU) {
		cost *= limitedCPUFactor
	}
	return scaleDuration(cost, p.simulation.limits.CPUFactor)
}

// runJob returns job to the engine once the member's cores have done it and the jobs before it.
// A pairing is the largest part of a job that cannot be divided among cores.
func (p *process) runJob(job verify.Job) {
	s := p.simulation
	s.takeVerificationCost()
	job.Run()
	cost, startTime := p.scaleCost(s.takeVerificationCost()), max(s.now, p.workersBusyUntil)
	p.occupyCores(cost)
	p.workload.verificationTime += cost
	endTime := max(p.workersBusyUntil, startTime+min(cost, pairingCost)) + s.drawDuration(s.scenario.MaxJobDelay)
	p.runAfter(endTime-s.now, func() {
		p.postEvent(func(now consensus.Instant) { p.engine.HandleVerified(now, job) })
	})
}
