package membership

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Checker verifies the signatures of requests. A simulator substitutes a cheaper model.
type Checker interface {
	// VerifyRecord may return nil for a valid record if its scheme needs no result.
	VerifyRecord(record *protocol.MemberRecord) (*protocol.ValidatedRecord, error)
	VerifyRotation(rotation *protocol.Rotation) error
	VerifyApproval(approval *protocol.Approval, message []byte) error
	VerifyAddress(record *protocol.AddressRecord) error
	VerifyReadiness(signature *wire.ReadinessSignature, message []byte) error
}

type curveChecker struct{}

func (curveChecker) VerifyRecord(record *protocol.MemberRecord) (*protocol.ValidatedRecord, error) {
	return protocol.NewValidatedRecord(record)
}
func (curveChecker) VerifyRotation(rotation *protocol.Rotation) error {
	return rotation.VerifySignatures()
}
func (curveChecker) VerifyAddress(record *protocol.AddressRecord) error { return record.Validate() }
func (curveChecker) VerifyApproval(approval *protocol.Approval, message []byte) error {
	return approval.Verify(message)
}

func (curveChecker) VerifyReadiness(signature *wire.ReadinessSignature, message []byte) error {
	if !protocol.VerifySignature(signature.IdentityKey, message, signature.Signature) {
		return protocol.ErrInvalidSignature
	}
	return nil
}

// Nominal CPU times of the steps. They make the budget independent of a clock.
const (
	signatureCost = 50 * time.Microsecond
	recordCost    = 1500 * time.Microsecond
	buildCost     = time.Millisecond
	// maxQueuedCost is what one peer may have waiting: a little more than a rotation by every member of a full offer.
	maxQueuedCost = time.Second
	// maxQueuedJobCount bounds the memory of one peer's cheap jobs.
	maxQueuedJobCount = 1024
)

// The fractions of a period that verification may take.
const (
	// backgroundBudget is for unsolicited messages, and urgentBudget for offers.
	backgroundBudget, urgentBudget = 0.02, 0.08
	// namerBudget replaces backgroundBudget at the coordinator of an open window. At 300 members and
	// 500 ms, it works off in 7 periods all that Byzantine members can queue ahead of an honest request.
	namerBudget = 0.3
)

// step is one piece of verification. An error proves that the job's sender is faulty.
type step struct {
	cost time.Duration
	run  func() error
}

// job is a sequence of steps that ends at the first error.
type job struct {
	sender *peer
	steps  []step
	// cost is the total of a background job's steps.
	cost time.Duration
	// isImmediate exempts a job that the engine waits for from the budget.
	isImmediate bool
	// isObsolete, if set, reports that the job's request has arrived by other means, so that the job costs nothing.
	isObsolete func() bool
	// onEnd, if set, is called after the last step or the failed one.
	onEnd func()
}

type workQueue struct {
	// onInvalid receives the sender of a job that has failed.
	onInvalid func(*peer)
	// urgent holds the jobs for offers and named sets, whose number the offer rules bound.
	urgent []*job
	// senders lists the peers with queued jobs, in the order of their turns.
	senders []*peer
	// cost is that of the steps in the period that ends at periodEnd.
	cost, periodEnd time.Duration
}

func runSteps(steps []step) error {
	for _, next := range steps {
		if err := next.run(); err != nil {
			return err
		}
	}
	return nil
}

// queueBackgroundJob drops added if its sender has too much waiting.
func (work *workQueue) queueBackgroundJob(added *job) {
	sender := added.sender
	if sender.jobCost >= maxQueuedCost || len(sender.jobs) >= maxQueuedJobCount {
		return
	}
	sender.jobs = append(sender.jobs, added)
	for _, next := range added.steps {
		added.cost += next.cost
	}
	if sender.jobCost += added.cost; !slices.Contains(work.senders, sender) {
		work.senders = append(work.senders, sender)
	}
}

func (work *workQueue) queueOfferJob(sender *peer, steps []step) {
	sender.offers.job = &job{sender: sender, steps: steps, isImmediate: sender.offers.isProposed, onEnd: func() { sender.offers.job = nil }}
	work.urgent = append(work.urgent, sender.offers.job)
}

func (work *workQueue) runStep(current *job) {
	next := current.steps[0]
	work.cost += next.cost
	if current.steps = current.steps[1:]; next.run() != nil {
		current.steps = nil
		work.onInvalid(current.sender)
	}
	if len(current.steps) == 0 && current.onEnd != nil {
		current.onEnd()
	}
}

func (work *workQueue) runUrgentJobs(budget time.Duration) {
	for _, current := range work.urgent {
		for len(current.steps) > 0 && (current.isImmediate || work.cost < budget) {
			work.runStep(current)
		}
	}
	work.urgent = slices.DeleteFunc(work.urgent, func(current *job) bool { return len(current.steps) == 0 })
}

// runBackgroundJobs gives each sender one job in turn, so that none can delay another's messages for
// long. A job runs to its end before the next starts, so a request that many send is verified once.
func (work *workQueue) runBackgroundJobs(budget time.Duration) {
	for len(work.senders) > 0 && work.cost < budget {
		sender := work.senders[0]
		if len(sender.jobs) == 0 {
			work.senders = work.senders[1:]
			continue
		}
		current := sender.jobs[0]
		if len(current.steps) > 0 && (current.isObsolete == nil || !current.isObsolete()) {
			work.runStep(current)
			continue
		}
		sender.jobs, sender.jobCost, work.senders = sender.jobs[1:], sender.jobCost-current.cost, append(work.senders[1:], sender)
	}
}
