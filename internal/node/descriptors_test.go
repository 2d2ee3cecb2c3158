package node_test

import (
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

func TestIdleCallersLeaveDescriptorsForPeers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	limited := cluster.Members[0]
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 200 && exec laketon run --config "$0"`, limited.ConfigFile)
	log := make(chan []byte)
	go func() {
		output, _ := command.CombinedOutput() // The end of the test kills the process.
		log <- output
	}()
	t.Cleanup(func() { require.NotContains(t, string(<-log), "too many open files") })
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })
	for range 200 {
		for _, address := range []string{limited.Config.PeerListenAddress, limited.Config.APIListenAddress} {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	// A quorum needs member 0.
	cluster.StartMember(1)
	cluster.StartMember(2)
	cluster.WaitForBatch(1, 3)
}
