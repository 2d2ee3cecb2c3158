package replica

import (
	"context"
	"sync/atomic"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// frontierRepair fetches the nodes of the history tree that cover the pruned batches. Every history proof needs them,
// and a node cannot recompute them if it has lost its history file, or missed a batch that has expired since.
type frontierRepair struct {
	// oldest is the header that authenticates the requested frontier, or nil.
	oldest   atomic.Pointer[protocol.Header]
	received atomic.Pointer[protocol.Frontier]
}

func (repair *frontierRepair) handleResponse(frontier *protocol.Frontier) {
	if oldest := repair.oldest.Load(); oldest != nil && frontier.GetSize() == oldest.Batch-1 && frontier.ComputeRoot() == oldest.HistoryRoot {
		repair.received.Store(frontier)
	}
}

// runRequests asks one random peer in each period in which the frontier is missing, until ctx ends.
func (repair *frontierRepair) runRequests(ctx context.Context, config *Config) {
	for channels.WaitForDelay(ctx, config.getPeriod()) {
		if frontier := repair.received.Swap(nil); frontier != nil {
			_ = config.Archive.PutFrontier(*frontier) // After a failure it is requested again. The node's own writes report a failing disk.
		}
		oldest := config.Archive.FindHeaderWithoutFrontier()
		if repair.oldest.Store(oldest); oldest != nil {
			config.Peers.SendMessage(&wire.Message{Body: &wire.FrontierRequest{Size: oldest.Batch - 1}}, config.Peers.SamplePeers(1)...)
		}
	}
}

// sendFrontier sends nothing if the archive lacks the frontier too.
func (server *HistoryServer) sendFrontier(request peerMessage[*wire.FrontierRequest]) {
	if frontier, err := server.config.Archive.ReadFrontier(request.body.Size); err == nil {
		server.config.Peers.SendMessage(&wire.Message{Body: &wire.FrontierResponse{Frontier: frontier}}, request.from)
	}
}
