package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func printExternalFaults(t *testing.T, faults string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(t.Output())
	root.SetArgs([]string{"external-faults", writeScenario(t, `{"members": 6, "hosts": 3, "duration": "20s", "faults": [`+faults+`]}`), "--duration", "10s"})
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestExternalFaultsHaveHostsAndScaledTimes(t *testing.T) {
	actual, err := printExternalFaults(t, `{"at": "1s", "action": "kill", "target": [0]},
		{"at": "2s", "action": "power_loss", "target": "host-1", "external": true, "duration": "3s"},
		{"at": "8s", "action": "partition", "sides": ["host-2", "all"], "one_way": true, "external": true}`)
	require.NoError(t, err)
	require.JSONEq(t, `{"member_count": 6, "host_count": 3, "faults": [
		{"action": "power_loss", "begin_ms": 1000, "end_ms": 2500, "hosts": [1]},
		{"action": "partition", "begin_ms": 4000, "sides": [[2], [0, 1]], "one_way": true}]}`, actual)
}

func TestRejectExternalFaultOnPartOfHost(t *testing.T) {
	_, err := printExternalFaults(t, `{"at": "2s", "action": "pause", "target": [1], "external": true}`)
	require.ErrorContains(t, err, "host-1 without its member 4")
}
