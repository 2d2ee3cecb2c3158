package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Commit 4b3e426 accepts only responses of probeSize.
func TestResponseHasSizeOfItsProbe(t *testing.T) {
	nodes := startDatagramNodes(t, createConfigs(t, 2))
	session := nodes[1].getLinks(0)[0].session
	for _, size := range []int{probeSize, paddedProbeSize} {
		connection := dialDatagramPort(t, nodes[0])
		require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		writePacket(t, connection, session.sealDatagram(nil, kindProbe, encodeProbe(challenge{1}, time.Now(), size)))
		for kind, packet := kindProbe, make([]byte, maxPacketSize); kind != kindProbeResponse; {
			byteCount, err := connection.Read(packet)
			require.NoError(t, err)
			if kind = datagramKind(packet[counterOffset]); kind == kindProbeResponse {
				require.Equal(t, size+datagramOverhead, byteCount)
			}
		}
	}
}
