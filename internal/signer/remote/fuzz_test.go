package remote

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Add(encodeFrame(&request{method: methodAddChain, chain: new(wire.Chain)}))
	f.Add(encodeFrame(&request{method: methodSignUnlogged, unlogged: signer.UnloggedRequest{Ticket: new(signer.TicketInput)}}))
	f.Add(encodeFrame(&response{method: methodBeginLease}))
	f.Add(encodeFrame(&response{failure: encodeError(signer.ErrConflict)}))
	f.Add(encodeFrame(&request{method: methodAddRoundReport}))
	f.Add(encodeFrame(&request{method: methodRecordNonces, presentations: []restart.Presentation{{Member: 1, LogNonce: 2}}}))
	f.Add(encodeFrame(&response{method: methodAddRoundReport, logState: restart.LogConfirmed}))
	f.Add(encodeFrame(&request{method: methodPublishPage, topic: TopicEvidence, text: "content"}))
	f.Add(encodeFrame(&response{method: methodReadPage, pageVersion: 1, pageContent: "content"}))
	f.Add(encodeFrame(&request{method: methodReportReach}))
	f.Add(encodeFrame(&request{method: methodCheckApplicant}))
	f.Add(encodeFrame(&request{method: methodCheckCredentials}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for _, message := range []codec.Value{new(request), new(response)} {
			if reader := bytes.NewReader(frame); readFrame(reader, message) == nil {
				require.Equal(t, frame[:len(frame)-reader.Len()], encodeFrame(message))
			}
		}
	})
}
