package replica

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestCertificatesThatTheArchiveDoesNotStoreAreReported(t *testing.T) {
	network, chain := getTestChain()
	config := newTestConfig(t, network.Trust, chain[:6], 4)
	response := &wire.HistoryResponse{Certificates: []protocol.LeaderCertificate{*chain[3], *chain[2]}}
	reported := make(map[bool][]protocol.LeaderCertificate)
	config.NotifyUnstored = func(_ protocol.MemberID, certificates []protocol.LeaderCertificate, isRequested bool) {
		reported[isRequested] = append(reported[isRequested], certificates...)
	}
	synctest.Test(t, func(t *testing.T) {
		var service *Backfill
		config.Peers = &fakePeers{linked: []protocol.MemberID{1}, send: func(to protocol.MemberID, body wire.Body) {
			if _, isRequest := body.(*wire.HistoryRequest); isRequest {
				service.HandleMessage(to, response)
			}
		}}
		service = NewBackfill(config)
		service.HandleMessage(2, response)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go service.RepairGaps(ctx)
		synctest.Wait()
	})
	require.Equal(t, map[bool][]protocol.LeaderCertificate{false: response.Certificates, true: response.Certificates[1:]}, reported)
}
