package remote_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

func TestHolderRepairsGapFromItsStandby(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	f.StartAll()
	f.WaitForBatch(0, 30)
	f.stopMembers(0, 1, 2, 3)
	holder := f.addStandby(0)
	f.StartMember(holder)
	f.WaitForStatus(holder, func(status *document.Status) bool { return status.MissingBatchCount > 0 })
	f.StartMember(0)
	f.WaitForStatus(holder, func(status *document.Status) bool { return status.Batch >= 30 && status.MissingBatchCount == 0 })
	f.waitForReason(0, "standby")
}

func TestNewHolderGetsNamedSetThatOnlyFormerHolderHad(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetParameters()
	parameters.EpochLength = 48
	f := createFixture(t, parameters)
	f.createSigner(1).startProcess()
	f.StartAll()
	f.submitParameterChange()
	f.waitUntil(func() bool {
		report, err := f.Members[1].Client.GetMembership(t.Context())
		return err == nil && report.NextMemberSetHash != nil
	})
	lastBatch := f.WaitForProgress(1, 5).Batch
	f.stopMembers(0, 2, 3)
	holder := f.addStandby(1)
	f.StopMember(1)
	f.StartMember(holder)
	f.WaitForStatus(holder, func(status *document.Status) bool { return status.Batch >= lastBatch })
	for _, index := range []int{2, 3} {
		require.NoError(t, os.Remove(filepath.Join(f.Members[index].Config.DataDirectory, "membership.state")))
		f.StartMember(index)
	}
	f.WaitForBatch(holder, lastBatch+uint64(parameters.EpochLength))
}
