package cli

import (
	"testing"

	"laketon.example/laketon/internal/lab/knownissue"
)

// Expected failure: a bundle whose last handover was cut equals one that an honest observer of an earlier release wrote.
func TestKnownIssueBundleWithoutLastHandoverPasses(t *testing.T) {
	_, exitStatus := createForkFixture(t).runProgram([]string{"laketon", "audit"}, "no-handover.bundle")
	knownissue.RequireReproduced(t, exitStatus == 0)
}
