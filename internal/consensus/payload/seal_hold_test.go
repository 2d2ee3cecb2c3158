package payload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Times count from the slot of batch 1. With a period of 500 ms and a lead of 200 ms, the deadline of version 2 is at 800 ms.
func TestSealHoldOfVersion3(t *testing.T) {
	const origin, ms = time.Hour, time.Millisecond
	for name, testCase := range map[string]struct {
		sealLag                       uint32
		certifiedAt, clockLag, sealAt time.Duration
		isSealFinal                   bool
		expected                      time.Duration
	}{
		"deadline":                {sealLag: 3, certifiedAt: 30 * ms, expected: 800 * ms},
		"late certificate":        {sealLag: 3, certifiedAt: 600 * ms, expected: 950 * ms},
		"slow clock":              {sealLag: 3, certifiedAt: 30 * ms, clockLag: time.Minute, expected: 830 * ms},
		"seal is held":            {sealLag: 3, certifiedAt: 30 * ms, sealAt: 100 * ms, expected: 100 * ms},
		"seal is final, not held": {sealLag: 3, certifiedAt: 30 * ms, isSealFinal: true, expected: -origin},
		"seal lag 4":              {sealLag: 4, certifiedAt: 30 * ms, expected: 1300 * ms},
		"seal lag 2":              {sealLag: 2, certifiedAt: 30 * ms, expected: 800 * ms},
		"seal lag 1":              {sealLag: 1, certifiedAt: 30 * ms, expected: 300 * ms},
	} {
		parameters := protocol.GetDefaultParameters().UpgradeFormat(80).UpgradeToVersion3(testCase.sealLag)
		parameters.MaxRoundLeadMillis = 900
		network := testnet.New(4, 1, parameters)
		m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
		m.Now.Monotonic = origin + testCase.certifiedAt
		m.Now.UnixNanos = (time.Duration(testnet.StartTimeUnixMillis)*ms + testCase.certifiedAt - testCase.clockLag).Nanoseconds()
		seals := &New(m, nil, nil).Seals
		for _, certificate := range network.BuildChain(int(testCase.sealLag), func(header *protocol.Header) {
			if testCase.isSealFinal && header.Batch == 2 {
				header.EarlySeals[0] = &protocol.Hash{1}
			}
		}) {
			m.RestoreChain(&wire.Chain{Commits: []protocol.LeaderCertificate{*certificate}})
			seals.startHold()
		}
		if testCase.sealAt > 0 {
			seals.heldSince[1] = origin + testCase.sealAt
		}
		require.Equal(t, uint64(1), seals.getDueBatch(), name)
		require.Equal(t, testCase.expected, seals.getHoldEnd(m.Child.Batch)-origin, name)
	}
}
