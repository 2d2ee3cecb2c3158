package rules

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// maxWaitingCheckCount bounds the cuts that wait for their batch or their state.
const maxWaitingCheckCount = 4 * protocol.MaxSealLag

// ErrBatchDecided is the verdict on a cut that arrived, or whose state was applied, too late for a seal.
var ErrBatchDecided = errors.New("the batch is decided")

// cutCheck is a call of CheckCut without a verdict.
type cutCheck struct {
	batch uint64
	cut   *lane.Cut
	// pendingCount is the number of signatures in jobs.
	pendingCount int
	isDecided    bool
}

// CheckCut causes one element of Actions.Verdicts. The caller has rebuilt cut from a codeword, and matched its descriptor's state.
func (m *Machine) CheckCut(now time.Duration, batch uint64, cut *lane.Cut) {
	m.now = now
	m.checks = append(m.checks, &cutCheck{batch: batch, cut: cut})
	if len(m.checks) > maxWaitingCheckCount {
		m.decideCheck(m.checks[0], fmt.Errorf("waitingCutCount=%d, expected at most %d", len(m.checks), maxWaitingCheckCount))
		m.checks = slices.Delete(m.checks, 0, 1)
	}
}

func (m *Machine) decideCheck(check *cutCheck, err error) {
	if check.isDecided {
		return
	}
	if err != nil {
		err = fmt.Errorf("check the cut of batch=%d: %w", check.batch, err)
	}
	check.isDecided = true
	m.actions.Verdicts = append(m.actions.Verdicts, Verdict{Batch: check.batch, Cut: check.cut, Err: err})
}

func (m *Machine) advanceChecks() {
	m.checks = slices.DeleteFunc(m.checks, func(check *cutCheck) bool {
		if check.batch > m.latest.number {
			return false
		}
		if check.batch <= m.history.appliedBatch || !m.isOpen(check.batch) {
			m.decideCheck(check, fmt.Errorf("%w at latestBatch=%d", ErrBatchDecided, m.latest.number))
			return true
		}
		view := m.newBatchView(check.batch)
		if view.computeStateBatch(check.batch) > m.history.appliedBatch {
			return false
		}
		m.startCheck(check, view)
		return true
	})
}

// startCheck decides check, at once unless it needs signatures verified.
func (m *Machine) startCheck(check *cutCheck, view *batchView) {
	certificates, err := m.checkStructure(view, check.cut)
	check.pendingCount = len(certificates) + len(check.cut.Opens)
	if err != nil || check.pendingCount == 0 {
		m.decideCheck(check, err)
		return
	}
	handleResult := func(isValid bool, kind string, member protocol.MemberID) {
		check.pendingCount--
		if !isValid {
			m.decideCheck(check, fmt.Errorf("%w: %s of member=%d", protocol.ErrInvalidSignature, kind, member))
		} else if check.pendingCount == 0 {
			m.decideCheck(check, nil)
		}
	}
	m.verifyCertificates(certificates, func(certified *lane.Certified, isValid bool) {
		if isValid {
			m.prefetchTip(check.batch, certified.Tip)
		}
		handleResult(isValid, "certificate", certified.Member)
	})
	for index := range check.cut.Opens {
		open := &check.cut.Opens[index]
		m.verifyOpen(view, open, func(isValid bool) { handleResult(isValid, "Open", open.Member) })
	}
}

// checkStructure applies every check that needs no signature, and returns the certificates of the tips that the pool does not confirm.
func (m *Machine) checkStructure(view *batchView, cut *lane.Cut) (certificates []certificateCheck, err error) {
	stateBatch := view.computeStateBatch(view.number)
	lanes, isKnown := m.history.findState(stateBatch)
	if !isKnown {
		return nil, fmt.Errorf("the state after batch=%d is unknown at appliedBatch=%d", stateBatch, m.history.appliedBatch)
	}
	remainingWeight := lane.ComputeCutBound(view.parameters)
	for index := range cut.Tips {
		certified := &cut.Tips[index]
		if !view.hasMember(certified.Member) || !view.isCurrent(certified.Batch) {
			return nil, view.explainStale("tip", certified.Member, certified.Batch)
		}
		excess := lanes.GetLane(certified.Member).ComputeExcess(&certified.Tip)
		if excess > remainingWeight {
			return nil, fmt.Errorf("tip of member=%d has excess=%d, expected at most %d", certified.Member, excess, remainingWeight)
		}
		remainingWeight -= excess
		if m.holdsChain(certified.Tip) || m.hasApplied(&certified.Tip) {
			continue
		}
		check, err := m.prepareCertificate(view, certified)
		if err != nil {
			return nil, fmt.Errorf("tip of member=%d: %w", certified.Member, err)
		}
		certificates = append(certificates, check)
	}
	for index := range cut.Opens {
		if open := &cut.Opens[index]; !view.hasMember(open.Member) || !view.isCurrent(open.Batch) {
			return nil, view.explainStale("Open", open.Member, open.Batch)
		}
	}
	return certificates, nil
}

func (view *batchView) explainStale(kind string, member protocol.MemberID, batch uint64) error {
	return fmt.Errorf("%s has member=%d batch=%d, expected a current member and %d to %d", kind, member, batch, view.minBatch, view.number)
}
