package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/lottery"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

func TestCertificateOfFaultyCoordinatorAloneShowsNoLag(t *testing.T) {
	answers := new(headAnswers)
	for _, test := range []struct {
		address               string
		isNextBatch, expected bool
	}{{"faulty", true, false}, {"faulty", true, false}, {"faulty", false, true}, {"honest", true, true}} {
		actual, _ := answers.addAnswer(test.address, time.Second, test.isNextBatch, 1)
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func FuzzSharedPageAndNodesResponse(f *testing.F) {
	f.Add(codec.Encode(&wire.NodesResponse{Addresses: []wire.NodeAddress{"127.0.0.1:7000"}}))
	f.Add(codec.Encode(&sharedPage{
		lottery: new(lottery.State), directory: new(wire.Directory), health: &sharedHealth{VoterCount: 3}, requests: new(wire.SetRequests), transfer: new(evidence.Transfer),
	}))
	f.Add(codec.Encode(&digestPage{digest: new(wire.HandoverDigest), verdict: members.DigestVerdict{IsDisputed: true}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, value := range []codec.Value{new(sharedPage), new(digestPage), new(wire.NodesResponse)} {
			if codec.Decode(encoded, value) == nil {
				require.Equal(t, encoded, codec.Encode(value))
			}
		}
	})
}
