package remote_test

import (
	"testing"

	"laketon.example/laketon/internal/node/nodetest"
)

func TestNewHolderGetsTheLastPreparedProposal(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	f.StartAll()
	f.requireVotes(0)
	for index := range 4 {
		f.StopMember(index)
	}
	standby := f.addStandby(0)
	f.StartMember(standby)
	f.waitUntil(func() bool { return f.hasMetric(standby, "laketon_evidence_statements 1") })
}
