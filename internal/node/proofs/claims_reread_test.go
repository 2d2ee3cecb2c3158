package proofs

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/transport"
)

// startClaimant serves one claim at the returned address, and sets hasAnswer on an upload.
func startClaimant(t *testing.T, network *testnet.Network, claim evidence.Claim) (address string, hasReadAll, hasAnswer *atomic.Bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	hasReadAll, hasAnswer = new(atomic.Bool), new(atomic.Bool)
	mesh, err := transport.NewMesh(transport.Config{
		Identity: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), NetworkID: network.Verifier.NetworkID, Listener: listener, Period: time.Second,
		Handler: struct{ transport.Handler }{}, // A mesh without peers never calls it.
		AnswerQuery: func(_ string, encoded []byte) []byte {
			response := evidence.ClaimsResponse{Next: evidence.ClaimsRequest{Start: 1}}
			if request := new(evidence.ClaimsRequest); codec.Decode(encoded, request) == nil && request.Start == 0 {
				response.Claims = []evidence.Claim{claim}
			} else {
				hasReadAll.Store(true)
			}
			return codec.Encode(&response)
		},
		HandleUpload: func([]byte) bool {
			hasAnswer.Store(true)
			return true
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, mesh.Close()) })
	return listener.Addr().String(), hasReadAll, hasAnswer
}

// The half is expected, so the node never announces it, and only another comparison of the claim proves the conflict.
func TestHalfMigratedAfterComparisonAnswersClaim(t *testing.T) {
	slowtest.SkipIfShort(t)
	for role, readClaims := range map[string]func(context.Context, *Service){
		"leaver": func(ctx context.Context, service *Service) { service.uploader.runClaimAnswers(ctx, 1) },
		"standby": func(ctx context.Context, service *Service) {
			exchange := service.NewExchange(new(atomic.Bool))
			defer exchange.WaitForWorkers()
			exchange.AdoptClaims(ctx, "", &evidence.RecentClaims{Claimant: 1, TotalCount: 1})
			for channels.WaitForDelay(ctx, 50*time.Millisecond) {
				exchange.CollectEvidence(ctx, true)
			}
		},
	} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			network := testnet.New(4, 1, protocol.GetDefaultParameters())
			half := network.SignStatement(protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: network.Verifier.MemberSetHash, Round: 1 << 20}, 1, 2, 3)
			address, hasReadAll, hasAnswer := startClaimant(t, network, evidence.Claim{Type: half.Type, Number: half.Round, Content: protocol.Hash{1}, SignerIndex: 3})
			config := buildConfig(t, network.Trust)
			config.GetAddress = func(protocol.MemberID) string { return address }
			service := startService(t, config)
			startTask(t, func(ctx context.Context) { readClaims(ctx, service) })
			waitUntil(t, hasReadAll.Load)
			require.False(t, hasAnswer.Load())

			record := &evidence.Record{Statement: half.Statement, Aggregate: half, Class: evidence.ClassShared}
			require.NoError(t, service.migrateStatements(t.Context(), []evidencelog.EarlierStatement{{Record: record}}))
			waitUntil(t, hasAnswer.Load)
		})
	}
}
