package local_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestHeaderSetsLeadOnlyWithinLimits(t *testing.T) {
	regional, worldwide := protocol.GetDefaultParameters().UpgradeFormat(80), protocol.GetDefaultParameters().UpgradeFormat(265)
	capped, wide := worldwide.UpgradeToVersion3(3), regional.UpgradeToVersion3(3)
	capped.MaxRoundLeadMillis, wide.MaxRoundLeadMillis = 450, 999
	for name, test := range map[string]struct {
		parameters    protocol.Parameters
		isPipelined   bool
		expectedLimit time.Duration
	}{
		"max_round_lead_ms":     {capped, true, 450 * time.Millisecond},
		"period and time bound": {worldwide.UpgradeToVersion3(3), true, 750 * time.Millisecond},
		"seal deadline":         {wide, true, 700 * time.Millisecond},
		"seal lag of 2":         {regional.UpgradeToVersion3(2), true, 200 * time.Millisecond},
		"version 2":             {regional, true, 200 * time.Millisecond},
		"not pipelined":         {wide, false, 200 * time.Millisecond},
	} {
		m := &local.Member{State: safety.NewState(testnet.New(4, 1, test.parameters).Trust, nil)}
		m.IsPipelined = test.isPipelined
		require.Equal(t, test.expectedLimit, m.GetHeaderLead(&protocol.Header{LeadMillis: math.MaxUint32}), name)
		require.Equal(t, test.parameters.GetRoundLead(), m.GetHeaderLead(new(protocol.Header)), name)
	}
}
