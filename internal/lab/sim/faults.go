package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/wire"
)

// Fault is a kind of failure that a scenario may inject any number of times.
type Fault struct {
	Name string
	// weight is the relative frequency. Faults that stop the whole cluster are rare.
	weight int
	inject func(faultInjector)
}

func (fault Fault) String() string { return fault.Name }

// faultInjector draws the random faults of a simulation.
type faultInjector struct{ *Simulation }

const maxFaultWeight = 8

var allFaults = []Fault{
	{"partition", 4, faultInjector.injectPartition},
	{"selective_loss", 8, faultInjector.injectSelectiveLoss},
	{"crash", 6, faultInjector.injectCrash},
	{"power_loss", 1, faultInjector.injectPowerLoss},
	{"disk_replacement", 6, faultInjector.injectDiskReplacement},
	{"disk_failure", 2, faultInjector.injectDiskFailure},
	{"pause", 3, faultInjector.injectPause},
	{"clock_step", 4, faultInjector.injectClockStep},
	{"second_process", 1, faultInjector.injectSecondProcess},
	{"machine_move", 3, faultInjector.injectMachineMove},
	{"nonce_records_loss", 2, faultInjector.injectNonceRecordsLoss},
}

func listFaults(names ...string) []Fault {
	return slices.DeleteFunc(slices.Clone(allFaults), func(fault Fault) bool { return !slices.Contains(names, fault.Name) })
}

func (s faultInjector) scheduleFault() {
	if len(s.scenario.Faults) == 0 {
		return
	}
	s.scheduleBeforeHeal(s.drawDuration(2*s.scenario.MeanFaultInterval), func() {
		s.scheduleFault()
		fault := pickOne(s.random, s.scenario.Faults...)
		if s.random.IntN(maxFaultWeight) >= fault.weight {
			return
		}
		// Rounds take a small part of a slot, so half of the faults are aimed at its start.
		delay := pickOne(s.random, 0, s.getPeriod()-s.now%s.getPeriod()+s.drawDuration(s.estimateRoundDuration()))
		s.scheduleBeforeHeal(delay, func() {
			s.recordEvent(fault.Name, 0, nil)
			fault.inject(s)
		})
	})
}

func (s *Simulation) estimateRoundDuration() time.Duration {
	return 3*s.scenario.Network.getRoundTrip(1, 2) + 4*s.scenario.Network.Jitter + 2*s.scenario.MaxSyncDelay
}

func (s *Simulation) scheduleBeforeHeal(delay time.Duration, run func()) {
	s.schedule(delay, func() {
		if !s.isHealed {
			run()
		}
	})
}

func (s *Simulation) drawOutage() time.Duration {
	return s.drawDuration(pickDuration(s.random, time.Millisecond, 20, 300, 300, 2000, 2000, 8000))
}

// pickTarget returns a random member, or half of the time that member's coordinator.
func (s faultInjector) pickTarget() *member {
	target := pickOne(s.random, s.members...)
	if len(target.processes) > 0 && s.drawChance(0.5) {
		return s.members[target.processes[0].status.Coordinator]
	}
	return target
}

// pickTargets returns one member, or sometimes many.
func (s faultInjector) pickTargets() []*member {
	if s.drawChance(0.8) {
		return []*member{s.pickTarget()}
	}
	share := s.random.Float64()
	return s.listMembers(func(*member) bool { return s.drawChance(share) })
}

// drawSubset returns a membership flag for each member id.
func (s faultInjector) drawSubset() []bool {
	subset, share := make([]bool, len(s.members)), pickOne(s.random, 0, 0.3, 0.5, 0.7)
	for id := range subset {
		subset[id] = s.drawChance(share)
	}
	subset[s.pickTarget().id] = true
	return subset
}

// hasFaultBudget reports whether target can become faulty without exceeding f.
func (s faultInjector) hasFaultBudget(target *member) bool {
	return target.isFaulty() || len(s.listMembers((*member).isFaulty)) < protocol.ComputeFaultLimit(s.scenario.MemberCount)
}

// injectPartition separates two sides, in one or both directions. The lying members may reach both.
func (s faultInjector) injectPartition() {
	side, isOneWay, cutSide, areLiarsConnected := s.drawSubset(), s.drawChance(0.4), s.drawChance(0.5), s.drawChance(0.5)
	s.schedule(s.drawOutage(), s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		isExempt := areLiarsConnected && (!s.members[from].isHonest() || !s.members[to].isHonest())
		return side[from] != side[to] && !isExempt && (!isOneWay || side[from] == cutSide)
	}}))
}

// getMessageKind names a message's type, with the statement type of a vote or certificate.
func getMessageKind(message *wire.Message) string {
	switch body := message.Body.(type) {
	case *wire.Vote:
		return body.Statement.Type.String() + " vote"
	case *wire.Certificate:
		return body.Type.String() + " certificate"
	default:
		return reflect.TypeOf(body).Elem().Name()
	}
}

// injectSelectiveLoss drops some kinds of messages to some members.
func (s faultInjector) injectSelectiveLoss() {
	isLost := map[string]bool{"Chain": s.drawChance(0.6)}
	for range 1 + s.random.IntN(2) {
		isLost[pickOne(s.random, "prepare vote", "commit vote", "skip vote", "prepare certificate", "commit certificate",
			"skip certificate", "abstain vote", "abstain certificate", "Ticket", "Anchor", "Proposal", "Seal", "AuditResponse", "RecoveryReply")] = true
	}
	receivers, isEveryone := s.drawSubset(), s.drawChance(0.3)
	s.schedule(s.drawOutage(), s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		return (isEveryone || receivers[to]) && isLost[getMessageKind(message)]
	}}))
}

func (s faultInjector) injectCrash() {
	for _, m := range s.pickTargets() {
		m.killProcesses(s.drawChance(0.5))
		s.schedule(s.drawOutage(), m.ensureProcess)
	}
}

func (s faultInjector) injectPowerLoss() {
	outage := s.drawOutage()
	for _, m := range s.members {
		m.killProcesses(true)
		s.schedule(s.drawDuration(outage), m.ensureProcess)
	}
}

// injectDiskReplacement restarts a member with one or both directories empty or
// from its backup, and later takes a new backup.
func (s faultInjector) injectDiskReplacement() {
	m, isEmpty, isWholeMachine := s.pickTarget(), s.drawChance(0.5), s.drawChance(0.5)
	// An old data directory alone loses nothing, because the other copy of the log
	// is intact. One from before the log was recreated may make the copies diverge.
	isIncomplete := isEmpty || isWholeMachine || m.isBackupDivergent
	// A rollback may come on top of f faulty members, if the rest are a quorum that can give the member its horizon.
	isTolerated := isWholeMachine && !isEmpty && s.scenario.MemberCount-len(s.listMembers((*member).isFaulty)) > s.oracle.quorumSize
	if !m.isHonest() || m.isFaulty() || isIncomplete && !isTolerated && !s.hasFaultBudget(m) {
		return
	}
	m.killProcesses(true)
	replacement := m.backup.cloneContent()
	if isEmpty {
		replacement = newEmptyDisk()
	}
	if !isWholeMachine {
		m.dropReplicatedProofs()
		replacement.keepKeyDirectory(m.disk)
	}
	m.disk = replacement
	s.recordEvent(fmt.Sprintf("disk replacement: isEmpty=%t isWholeMachine=%t", isEmpty, isWholeMachine), m.id, nil)
	if isEmpty || isWholeMachine || isIncomplete && m.openSigner(replacement.cloneContent()).IsLost() {
		m.isBackupDivergent = true
		s.oracle.recordLogLoss(m, !isEmpty && isWholeMachine)
	}
	s.schedule(s.drawOutage(), m.ensureProcess)
	s.schedule(s.drawDuration(10*time.Second), func() {
		if !m.isFaulty() {
			m.backup, m.isBackupDivergent = m.disk.cloneContent(), false
		}
	})
}

// injectMachineMove runs a member on another machine for a while. Its vote log and nonce records are then old, but its marker matches.
func (s faultInjector) injectMachineMove() {
	m := s.pickTarget()
	if m.isFaulty() {
		return
	}
	past := &s.oracle.histories[m.id]
	statementCount, moveBack := past.countStatements(), m.moveToNewMachine()
	s.scheduleBeforeHeal(2*s.drawOutage(), func() {
		if m.isFaulty() || !s.hasFaultBudget(m) {
			return
		}
		m.killProcesses(false)
		m.isBackupDivergent = true
		if s.oracle.recordLogLoss(m, true); past.countStatements() == statementCount {
			// Only the nonce records are old, so matches may confirm the log.
			past.lostRound = 0
		}
		moveBack()
	})
}

func (s faultInjector) injectNonceRecordsLoss() {
	for _, m := range s.pickTargets() {
		m.loseNonceRecords()
		s.schedule(s.drawOutage(), m.ensureProcess)
	}
}

// injectDiskFailure makes writes or syncs fail until the operator restarts the machine.
func (s faultInjector) injectDiskFailure() {
	m := s.pickTarget()
	if len(m.processes) == 0 {
		return
	}
	p := m.processes[0]
	pickOne(s.random, p.storage.logs[:]...).FailAfter(s.random.IntN(6))
	p.runAfter(s.drawOutage(), func() {
		p.killProcess(true)
		p.storage.marker = signertest.Marker{}
		m.ensureProcess()
	})
}

func (s faultInjector) injectPause() {
	duration := pickOne(s.random, s.drawOutage(), s.drawOutage(), s.drawOutage(), 30*time.Second)
	for _, m := range s.pickTargets() {
		for _, p := range m.processes {
			s.recordEvent("paused process", m.id, nil)
			if p.pausedUntil <= s.now {
				p.pausedAt = s.now
			}
			p.pausedUntil = max(p.pausedUntil, s.now+duration)
		}
	}
}

// injectClockStep moves clocks by independent amounts, so that no quorum agrees on a time that is hours ahead.
func (s faultInjector) injectClockStep() {
	limit := pickOne(s.random, 300*time.Millisecond, 600*time.Millisecond, 2*time.Second, 4*time.Hour)
	for _, m := range s.pickTargets() {
		m.setClockOffset(s.drawDuration(2*limit) - limit)
		s.schedule(2*s.drawOutage(), func() { m.setClockOffset(s.drawClockSkew()) })
	}
}

// injectSecondProcess runs a key twice. Other faults can hide the two processes from each other, and each
// has its own records of the other members, so the member is at risk. A directed test covers the healthy network.
func (s faultInjector) injectSecondProcess() {
	m := s.pickTarget()
	if len(m.processes) != 1 || !m.isHonest() || !s.hasFaultBudget(m) {
		return
	}
	m.isDuplicated, m.isAtRisk = !m.isFaulty(), true
	second := m.startProcess(m.disk.cloneContent())
	second.runAfter(2*s.drawOutage(), func() {
		m.killProcesses(false)
		m.ensureProcess()
	})
}
