package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// discardingNetwork sends nothing.
type discardingNetwork struct{ transport.Network }

func (discardingNetwork) Send([]transport.PeerID, transport.Frame) {}

// BenchmarkRetransmittedVote measures a vote's way from the transport to the end of its pass, at one of 300 members.
// Each vote has a pass of its own, which is the worst case.
func BenchmarkRetransmittedVote(b *testing.B) {
	const memberCount, senderCount = 300, 150
	addresses, directory := make([]devnet.Addresses, memberCount), b.TempDir()
	for index := range addresses {
		addresses[index] = devnet.Addresses{Peer: fmt.Sprint("127.0.0.1:", 1000+index), API: fmt.Sprint("127.0.0.1:", 2000+index)}
	}
	require.NoError(b, devnet.CreateDirectory(b.Context(), directory, addresses, protocol.GetDefaultParameters()))
	configuration, err := config.Load(filepath.Join(directory, devnet.FormatMemberName(0, memberCount), config.ConfigFileName))
	require.NoError(b, err)
	n := newNode(configuration, Environment{Logger: slog.New(slog.DiscardHandler)})
	n.links.Network = discardingNetwork{}
	require.NoError(b, n.runSteps(n.lockDirectories, n.loadTrustStore, n.identity.FindMember, n.openSigner, n.openArchive, n.createFeed, n.createEngine, n.createServices, func() error {
		n.links.Admission = n.admission
		loop, handler := n.newVotingLoop(), &router{logger: n.logger, links: n.links, engine: n.engine, services: &n.services}
		vote := &wire.Vote{Statement: protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: n.getVerifier().MemberSetHash, Round: 1}}
		frame := codec.Encode(&wire.Message{Progress: wire.Progress{Round: 1}, Body: vote})
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(b.Context())
		defer cancel()
		tasks.Go(func() { n.services.evidence.RunTasks(ctx) })
		for index := 0; b.Loop(); index++ {
			handler.HandleFrame(transport.PeerID(1+index%senderCount), transport.LaneVoting, frame)
			loop.runPass()
		}
		return nil
	}))
}
