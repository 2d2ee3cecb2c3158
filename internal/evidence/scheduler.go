package evidence

import (
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

// Work is counted in nominal CPU time, so that a simulated machine is paced like a real one.
const (
	pairingCost = time.Millisecond
	ed25519Cost = 50 * time.Microsecond
	frameCost   = 25 * time.Microsecond
	readCost    = 25 * time.Microsecond
	// scanCost is that of a search in the table, and decodeCost that of each entry found.
	scanCost   = 10 * time.Microsecond
	decodeCost = time.Microsecond
	entryCost  = 300 * time.Nanosecond
	signerCost = 50 * time.Nanosecond
	byteCost   = 3 * time.Nanosecond
	// stepCost is the cost at which a job's step ends, and so does AdvanceState.
	stepCost = 500 * time.Microsecond
)

const (
	// baseMemberCount is the size for which the rates are stated.
	baseMemberCount = 300
	// peakShare is the share of a core that all jobs use at most, after peakBurst.
	// It grows in proportion above baseMemberCount, so that proofs take no longer there.
	peakShare = 0.15
	peakBurst = 20 * time.Millisecond
	// Of each kind of metered work, all members together are guaranteed guaranteedShare
	// of a core, in equal parts. Beyond its part a member draws on poolShare.
	guaranteedShare = 0.06
	guaranteedBurst = 2 * time.Millisecond
	poolShare       = 0.05
	poolBurst       = 500 * time.Millisecond
	// A job repays its debt in units of repaymentCost. maxDebt forgives the rare search for invalid shares.
	repaymentCost = 100 * time.Microsecond
	maxDebt       = 10 * time.Millisecond
)

// ComputePeakShare returns the share of a core that evidence may use in a network of memberCount members.
func ComputePeakShare(memberCount int) float64 {
	return peakShare * float64(max(baseMemberCount, memberCount)) / baseMemberCount
}

// job is one kind of work for one member.
type job struct {
	owner protocol.MemberID
	// performStep does a bounded part of the work, and reports whether more may remain.
	performStep func() bool
	// quota is nil if each signature check of the job convicts a member or exposes an offender.
	quota *admission.Quota
	debt  time.Duration
	// usesSpareTime, unless nil, reports whether a step may run beyond the quota, while no job is queued.
	usesSpareTime func() bool
	// dueAt, unless 0, is when the job is to be queued.
	dueAt    time.Duration
	isQueued bool
}

// scheduler runs jobs in rotation. A metered job waits until its quota has admitted the cost of its last step.
type scheduler struct {
	unmetered, metered, waiting []*job
	now, nextScanAt             time.Duration
	// cost is that of the current step so far.
	cost time.Duration
	// readyAt is when the peak rate allows more work. Work beyond a quota waits until spareReadyAt, which leaves the other jobs half of the burst.
	readyAt, spareReadyAt time.Duration
	peakPacer             admission.Pacer
}

func newQuota(trust *protocol.TrustStore) *admission.Quota {
	return admission.NewQuota(
		admission.Rate{PerSecond: guaranteedShare * float64(time.Second) / float64(max(baseMemberCount, trust.GetLatestVerifier().GetMemberCount())), Burst: int(guaranteedBurst)},
		admission.Rate{PerSecond: poolShare * float64(time.Second), Burst: int(poolBurst)},
	)
}

func (s *scheduler) addJob(added *job) {
	switch {
	case added.isQueued:
	case added.quota == nil:
		s.unmetered, added.isQueued = append(s.unmetered, added), true
	case added.debt == 0:
		s.metered, added.isQueued = append(s.metered, added), true
	default:
		s.scheduleJob(added, s.now+1)
	}
}

func (s *scheduler) scheduleJob(waiting *job, dueAt time.Duration) {
	if waiting.dueAt == 0 {
		s.waiting, waiting.dueAt = append(s.waiting, waiting), dueAt
	}
	waiting.dueAt, s.nextScanAt = min(waiting.dueAt, dueAt), min(s.nextScanAt, max(dueAt, s.now+scanInterval))
}

// hasReached reports whether deadline has come, and otherwise schedules waiting for it.
func (s *scheduler) hasReached(waiting *job, deadline time.Duration) bool {
	if s.now < deadline {
		s.scheduleJob(waiting, deadline)
	}
	return s.now >= deadline
}

func (j *job) repayDebt(now time.Duration) {
	for j.debt > 0 && j.quota.AdmitCost(now, j.owner, int(min(j.debt, repaymentCost))) {
		j.debt -= min(j.debt, repaymentCost)
	}
}

// resumeJobs queues the jobs that are due and have repaid their debts. The longest waiting repays first.
func (s *scheduler) resumeJobs() {
	s.nextScanAt = math.MaxInt64
	for _, waiting := range takeSlice(&s.waiting) {
		dueAt := waiting.dueAt
		waiting.dueAt = 0
		if s.hasReached(waiting, dueAt) {
			waiting.repayDebt(s.now)
			s.addJob(waiting)
		}
	}
}

// runJobs spends about stepCost on each queue.
func (s *scheduler) runJobs(now time.Duration, memberCount int) {
	s.now = now
	if now >= s.nextScanAt {
		s.resumeJobs()
	}
	if now >= s.readyAt {
		share := ComputePeakShare(memberCount)
		cost := s.runQueue(&s.unmetered) + s.runQueue(&s.metered)
		if spare := s.findSpareJob(); spare != nil && cost == 0 && now >= s.spareReadyAt {
			s.cost = 0
			spare.performStep()
			cost = s.cost
		}
		s.peakPacer.ChargeCost(now, time.Duration(float64(cost)/share))
		burst := time.Duration(float64(peakBurst) / share)
		s.readyAt = now + s.peakPacer.GetBacklog(now) - burst
		s.spareReadyAt = s.readyAt + burst/2
	}
}

// findSpareJob returns a waiting job that may use the time that the others leave, or nil.
func (s *scheduler) findSpareJob() *job {
	if index := slices.IndexFunc(s.waiting, func(j *job) bool { return j.usesSpareTime != nil && j.usesSpareTime() }); index >= 0 {
		return s.waiting[index]
	}
	return nil
}

// findDeadline returns when runJobs can continue.
func (s *scheduler) findDeadline() time.Duration {
	switch {
	case len(s.unmetered)+len(s.metered) > 0:
		return max(s.now, s.readyAt)
	case s.findSpareJob() != nil:
		return min(s.nextScanAt, max(s.now, s.spareReadyAt))
	default:
		return s.nextScanAt
	}
}

func (s *scheduler) runQueue(queue *[]*job) (cost time.Duration) {
	for ; cost < stepCost && len(*queue) > 0; cost += s.cost {
		current := (*queue)[0]
		*queue, s.cost = (*queue)[1:], 0
		hasMore := current.performStep()
		if current.quota != nil {
			current.debt = min(current.debt+s.cost, maxDebt)
			current.repayDebt(s.now)
		}
		current.isQueued = false
		if hasMore {
			s.addJob(current)
		}
	}
	return cost
}
