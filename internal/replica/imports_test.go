package replica

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaAndAPILinkNeitherVotingNorKeys(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...", "../api").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "/internal/storage/archive\n")
	require.NotRegexp(t, `laketon/internal/(consensus|signer|node)\b`, string(output))
}
