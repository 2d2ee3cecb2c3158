package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/sites"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
)

// member is one firm's keys, clock and disk, which outlast its processes.
type member struct {
	simulation *Simulation
	id         protocol.MemberID
	// keys and record are the member's first.
	keys        signer.Keys
	record      protocol.MemberRecord
	isLiar      bool
	clockOffset time.Duration
	// clockHistory holds each value of clockOffset.
	clockHistory []clockChange
	disk         *disk
	backup       *disk
	// isBackupDivergent is set while backup is from before a loss or rollback of the log.
	isBackupDivergent bool
	// processes holds the running processes: two while the key runs twice.
	processes []*process
	workload  workload
	// minSyncDelay is the least duration of a sync of this member's disk.
	minSyncDelay time.Duration
	// packetQueueEnd is when the machine has passed the packets that wait at its cap.
	packetQueueEnd time.Duration

	// isLogIncomplete is set from the loss or rollback of the vote log until the member votes again with a head above its floor.
	isLogIncomplete bool
	// isUnconfirmed is set from a start without a marker until the log is confirmed.
	isUnconfirmed bool
	// confirmedSetNumber is the latest member set in which the log on disk was confirmed.
	confirmedSetNumber uint32
	// openCount makes each log nonce of the member distinct.
	openCount uint64
	// isAtRisk is set once the member has met a fault that no protocol can mask.
	// It then counts among the f, and its conflicting statements are no violation.
	isAtRisk bool
	// isDuplicated is set if only a second process puts the member at risk, and no peer has lost ballots since.
	// Its statements must then not conflict, although one process may abstain where the other commits.
	isDuplicated bool
}

func (s *Simulation) newMember(id protocol.MemberID, keys signer.Keys, record protocol.MemberRecord) *member {
	m := &member{simulation: s, id: id, keys: keys, record: record, clockOffset: s.drawClockSkew(), disk: newEmptyDisk()}
	if s.hasImpairment(id, sites.WrongClock) {
		m.clockOffset = s.drawDuration(2*sites.MaxClockError) - sites.MaxClockError
	}
	m.clockHistory = []clockChange{{offset: m.clockOffset}}
	for _, file := range m.disk.logs {
		requireSuccess(signer.InitializeLog(file, m.getSignerOptions()))
	}
	requireSuccess(signer.InitializeMarker(&m.disk.marker))
	m.backup = m.disk.cloneContent()
	return m
}

func (s *Simulation) drawClockSkew() time.Duration {
	return s.drawDuration(2*s.scenario.MaxClockSkew) - s.scenario.MaxClockSkew
}

func (m *member) getSignerOptions() signer.Options {
	s := m.simulation
	return signer.Options{OwnerKey: m.record.OwnerKey, Marker: &m.disk.marker, BlockCount: s.scenario.LogBlockCount, IsSequential: true}
}

func (m *member) openSigner(storage *disk) *signer.Signer {
	options := m.getSignerOptions()
	options.FindKeys, options.Marker, options.NonceFile, options.BallotFile = m.findKeys, &storage.marker, storage.nonces, storage.ballots
	m.openCount++
	options.FreshLogNonce = m.openCount << 32
	opened, err := signer.Open(m.simulation.verifier.NetworkID, m.keys, [2]signer.File{storage.logs[0], storage.logs[1]}, options)
	requireSuccess(err)
	return opened
}

func (m *member) readWallClock() time.Time {
	s := m.simulation
	startTime := time.Duration(s.verifier.StartTimeUnixMillis) * time.Millisecond
	return time.Unix(0, int64(startTime+s.now+m.clockOffset))
}

func (m *member) isHonest() bool { return !m.isLiar }

// isFaulty reports whether the member counts among the f.
func (m *member) isFaulty() bool { return !m.isHonest() || m.isAtRisk || m.isLogIncomplete }

// ensureProcess runs a process on the member's disk, unless one is running.
func (m *member) ensureProcess() {
	if len(m.processes) == 0 {
		m.startProcess(m.disk)
	}
}

// killProcesses kills every process of the member.
func (m *member) killProcesses(isPowerLoss bool) {
	for _, p := range slices.Clone(m.processes) {
		p.killProcess(isPowerLoss)
	}
	if isPowerLoss {
		m.disk.marker = signertest.Marker{}
	}
}

// moveToNewMachine restarts m on a copy of its disk, without a marker. The former machine keeps its disk and marker.
func (m *member) moveToNewMachine() (moveBack func()) {
	m.killProcesses(false)
	former := m.disk
	m.disk = former.cloneContent()
	m.ensureProcess()
	return func() {
		m.killProcesses(false)
		m.disk = former
		m.ensureProcess()
	}
}

// recordBallotLoss follows the loss or rollback of a member's ballots, which then counts among the faulty ones for a duplicated member.
func (s *Simulation) recordBallotLoss() {
	for _, m := range s.members {
		m.isDuplicated = false
	}
}

// loseNonceRecords stops m, and deletes its records of the other members.
func (m *member) loseNonceRecords() {
	m.killProcesses(false)
	m.simulation.recordBallotLoss()
	m.disk.nonces, m.disk.ballots = signertest.NewFile(nil), signertest.NewFile(nil)
}

// isNonceRecorded reports whether every other running honest member in office would match the log nonce of p.
func (p *process) isNonceRecorded() bool {
	return !slices.ContainsFunc(p.simulation.members, func(peer *member) bool {
		if peer == p.member || !peer.isHonest() || len(peer.processes) == 0 || !peer.isInOffice() {
			return false
		}
		records := peer.processes[0].signer.GetNonceRecords()
		record := records.GetRecord(p.id)
		_, rivalBallot := records.GetBallots(p.id).GetValues(p.signer.GetLogNonce())
		return record != signer.RecordEmpty && !p.signer.AcceptsRecord(record) || rivalBallot != 0 && rivalBallot >= p.signer.GetBallot()
	})
}

// acceptRisk does what the command recover does.
func (m *member) acceptRisk() {
	m.simulation.recordEvent("accepted risk", m.id, nil)
	m.killProcesses(false)
	requireSuccess(signer.AcceptRisk([2]signer.File{m.disk.logs[0], m.disk.logs[1]}, m.getSignerOptions()))
	m.ensureProcess()
}

func (m *member) setClockOffset(offset time.Duration) {
	m.clockOffset, m.clockHistory = offset, append(m.clockHistory, clockChange{m.simulation.now, offset})
	if m.simulation.Trace != nil {
		m.simulation.writeTrace(m.id, "clockOffset=%s", offset)
	}
}

func (s *Simulation) listMembers(isIncluded func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !isIncluded(m) })
}
