package evidence

import (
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
	entryCost   = 300 * time.Nanosecond
	signerCost  = 10 * time.Nanosecond
	byteCost    = 3 * time.Nanosecond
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

// job is one kind of work for one member.
type job struct {
	owner protocol.MemberID
	// performStep does a bounded part of the work, and reports whether more may remain.
	performStep func() bool
	// quota is nil if each signature check of the job convicts a member or exposes an offender.
	quota    *admission.Quota
	debt     time.Duration
	isQueued bool
}

// scheduler runs jobs in rotation. A metered job waits until its quota has admitted the cost of its last step.
type scheduler struct {
	unmetered, metered, throttled []*job
	// cost is that of the current step so far.
	cost time.Duration
	// idleAt is when the work so far would end at the peak rate.
	idleAt, pausedUntil time.Duration
}

// PauseJobs postpones signature checks and frames until the given time. Input is still stored.
func (m *Machine) PauseJobs(until time.Duration) { m.scheduler.pausedUntil = until }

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
		s.unmetered = append(s.unmetered, added)
	case added.debt == 0:
		s.metered = append(s.metered, added)
	default:
		s.throttled = append(s.throttled, added)
	}
	added.isQueued = true
}

func (j *job) repayDebt(now time.Duration) (isRepaid bool) {
	for j.debt > 0 && j.quota.AdmitCost(now, j.owner, int(min(j.debt, repaymentCost))) {
		j.debt -= min(j.debt, repaymentCost)
	}
	return j.debt == 0
}

// resumeJobs lets the throttled jobs repay their debts, the longest waiting first.
func (s *scheduler) resumeJobs(now time.Duration) {
	s.throttled = slices.DeleteFunc(s.throttled, func(waiting *job) bool {
		if waiting.repayDebt(now) {
			s.metered = append(s.metered, waiting)
		}
		return waiting.debt == 0
	})
}

// runJobs spends about stepCost on each queue, and returns when it can continue.
func (s *scheduler) runJobs(now time.Duration, memberCount int) (deadline time.Duration) {
	share := peakShare * float64(max(baseMemberCount, memberCount)) / baseMemberCount
	lead := time.Duration(float64(peakBurst) / share)
	if max(s.pausedUntil, s.idleAt-lead) <= now {
		cost := s.runQueue(now, &s.unmetered) + s.runQueue(now, &s.metered)
		s.idleAt = max(s.idleAt, now) + time.Duration(float64(cost)/share)
	}
	if len(s.unmetered)+len(s.metered) == 0 {
		return NoDeadline
	}
	return max(now, s.pausedUntil, s.idleAt-lead)
}

func (s *scheduler) runQueue(now time.Duration, queue *[]*job) (cost time.Duration) {
	for ; cost < stepCost && len(*queue) > 0; cost += s.cost {
		current := (*queue)[0]
		*queue, s.cost = (*queue)[1:], 0
		hasMore := current.performStep()
		if current.quota != nil {
			current.debt = min(current.debt+s.cost, maxDebt)
			current.repayDebt(now)
		}
		if current.isQueued = false; hasMore {
			s.addJob(current)
		}
	}
	return cost
}
