package devnet

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A child that is forked during one probe holds the probe's socket until its exec, so the next probe would fail.
func TestProbedPortsStayFreeWhileProcessesStart(t *testing.T) {
	const processCount = 200
	addresses, err := AssignLoopbackAddresses(1, 0)
	require.NoError(t, err)
	// Before the first child, package os tests for pidfd support with a clone that takes no fork lock.
	require.NoError(t, exec.Command("true").Run())
	done := make(chan struct{})
	defer func() { <-done }()
	go func() {
		defer close(done)
		for range processCount {
			assert.NoError(t, exec.Command("true").Run())
		}
	}()
	for {
		select {
		case <-done:
			return
		default:
			require.NoError(t, CheckAddressesFree(addresses))
		}
	}
}
