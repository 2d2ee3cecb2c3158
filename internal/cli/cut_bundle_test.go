package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
)

func TestAuditCompletesBundleWithSuppliedHandover(t *testing.T) {
	fixture, program := createForkFixture(t), []string{"laketon", "audit"}
	fixture.exportBundle("complete.bundle", fixture.chain[:4], audit.Source{Handovers: fixture.network.Trust.ListHandovers()})
	for _, flags := range []string{"--json", "--format csv", "--checkpoint " + fixture.chain[3].Header.ComputeHash().String()} {
		expected, exitStatus := fixture.runProgram(program, flags+" complete.bundle")
		require.Zero(t, exitStatus, expected)
		for _, name := range []string{"page-1", "10.bundle"} {
			actual, exitStatus := fixture.runProgram(program, flags+" --handovers "+name+" no-handover.bundle")
			assert.Zero(t, exitStatus, actual)
			assert.Equal(t, expected, actual)
		}
		for _, name := range []string{"forged-page", "twin-10"} {
			actual, exitStatus := fixture.runProgram(program, flags+" --handovers "+name+" no-handover.bundle")
			assert.Equal(t, exitRefused, exitStatus, actual)
			assert.Contains(t, actual, "conflicting handover")
		}
	}
}
