package runner

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/signer"
)

func TestOnlyRebootLosesTheMarker(t *testing.T) {
	t.Setenv(signer.MarkerDirectoryVariable, t.TempDir())
	ownerKey := runkeys.DeriveOwnerKey(7, 3).GetPublicKey()
	require.NoError(t, os.WriteFile(signer.GetMarkerPath(ownerKey), nil, 0o600))
	s := &supervisor{
		runner: &runner{Options: Options{Plan: &scenario.Plan{Setup: scenario.Setup{Seed: 7}}}},
		entry:  devnet.Member{ID: 3, DataDirectory: t.TempDir()},
	}
	require.NoError(t, s.damageDisk(&scenario.Occurrence{Effect: scenario.Effect{Action: scenario.ActionPowerLoss}}))
	require.FileExists(t, signer.GetMarkerPath(ownerKey))
	require.NoError(t, s.damageDisk(&scenario.Occurrence{Effect: scenario.Effect{Action: scenario.ActionReboot}}))
	require.NoFileExists(t, signer.GetMarkerPath(ownerKey))
}
