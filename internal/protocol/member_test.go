package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

// The format allows the printable characters of Unicode 15.0. A toolchain with newer tables would change verdicts.
func TestRefuseNamesBeyondUnicode15(t *testing.T) {
	require.NoError(t, protocol.ValidateName("\U0001FAE8"))
	require.Error(t, protocol.ValidateName("\u2ffc"))
	require.Error(t, protocol.ValidateName("\U0001FAE9"))
}
