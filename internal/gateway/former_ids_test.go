package gateway_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func TestDirectoryOfEarlierReleaseKeepsItsKeyFloor(t *testing.T) {
	slowtest.SkipIfShort(t)
	const removalBatch = 24
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = removalBatch }
	leaving, names := []protocol.MemberID{3}, []string{"member-0003"}
	for name, test := range map[string]struct {
		edits                  []testnet.Edit
		expectedFloor          uint64
		expectedWithoutAttempt document.ProblemType
	}{
		"same name, one change": {
			[]testnet.Edit{{Leaving: leaving, JoinCount: 1, JoinerNames: names}}, removalBatch + 1, document.ProblemKeyExpired,
		},
		"same name, two changes": {
			[]testnet.Edit{{Leaving: leaving}, {JoinCount: 1, JoinerNames: names}}, removalBatch + 1, document.ProblemKeyExpired,
		},
		"another name, one change":  {[]testnet.Edit{{Leaving: leaving, JoinCount: 1}}, removalBatch + 1, ""},
		"another name, two changes": {[]testnet.Edit{{Leaving: leaving}, {JoinCount: 1}}, 1, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 5, edits: test.edits, editParameters: editParameters}, func(c *cluster) {
				joiner, _ := c.rejoinWithFinalEntry()
				joiner.stopGateway()
				require.NoError(c, os.Remove(filepath.Join(joiner.config.DataDirectory, "joined_after_removal")))
				for range 2 {
					c.startAndWait(joiner)
					require.Equal(c, test.expectedFloor, joiner.getStatus().KeyFloorBatch)
					require.Equal(c, test.expectedWithoutAttempt, joiner.postNewEntries(1, 1))
					joiner.stopGateway()
				}
			})
		})
	}
}

func TestRemovalBeforeGatewaysSetsNoKeyFloor(t *testing.T) {
	slowtest.SkipIfShort(t)
	edits := []testnet.Edit{{Leaving: []protocol.MemberID{3}}, {JoinCount: 1, Parameters: new(buildParameters())}}
	editParameters := func(parameters *protocol.Parameters) { parameters.MaxBatchMiB = 0 }
	runCluster(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		joiner := c.firms[5]
		c.startAndWait(c.firms[0], c.firms[1], c.firms[2], c.firms[4], joiner)
		require.Empty(c, joiner.postNewEntries(1, 1))
	})
}
