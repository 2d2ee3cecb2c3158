package sim

import (
	"fmt"
	"testing"
	"time"

	"laketon.example/laketon/internal/slowtest"
)

// selectMembers returns the members that name stands for. None of them is the coordinator.
func (w *withheldParent) selectMembers(name string) []*member {
	return map[string][]*member{
		"one voter": w.voters[:1], "voters": w.voters, "isolated": w.isolated,
		"all": w.listMembers(func(m *member) bool { return m != w.coordinator }),
	}[name]
}

// Each case splits the two withheld certificates among the members, and reboots some before they can pass one on.
func TestSplitCertificatesAndRebootsStopNoBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, childHolders := range []string{"voters", "isolated", "all"} {
		for _, parentHolders := range []string{"nobody", "one voter", "isolated"} {
			for _, rebooted := range []string{"one voter", "isolated", "all"} {
				t.Run(fmt.Sprintf("child=%s,parent=%s,rebooted=%s", childHolders, parentHolders, rebooted), func(t *testing.T) {
					t.Parallel()
					w := startWithheldParent(t, 1)
					w.deliverMessage(w.childPrepared, w.selectMembers(childHolders))
					w.runFor(5 * time.Millisecond)
					w.deliverMessage(w.parentCommit, w.selectMembers(parentHolders))
					w.runFor(10 * time.Millisecond)
					for _, m := range w.selectMembers(rebooted) {
						rebootMember(m)
					}
					w.requireProgressWithoutCoordinator(t)
				})
			}
		}
	}
}
