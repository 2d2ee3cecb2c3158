package fetch

import (
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// In a large network, the requests for the shards of a small batch cost far more than their bytes.
// One member of each group, its relay, then rebuilds the batch for the others. See journal/gateway-process.md.
const (
	minRelayDataShardCount = 16
	minRelayGroupSize      = 4
	maxRelayGroupSize      = 16
	// maxRelayUploadSize bounds the content that a relay sends for one batch, in bytes.
	maxRelayUploadSize = 4 << 20
)

// findRelay returns the member that rebuilds batch for reader, which may be reader itself. The groups shift with each batch.
func (fetcher *Fetcher) findRelay(batch *chain.Batch, contentSize uint32, reader protocol.MemberID) protocol.MemberID {
	set, groupSize := batch.Verifier.MemberSet, min(maxRelayGroupSize, maxRelayUploadSize/max(1, int(contentSize)))
	index, isMember := set.FindIndex(reader)
	if !isMember || batch.Code.DataCount < minRelayDataShardCount && !fetcher.alwaysRelays || groupSize < minRelayGroupSize {
		return reader
	}
	memberCount := len(set.Members)
	indexInGroup := (index + int(batch.Number%uint64(memberCount))) % memberCount % groupSize
	return set.Members[(index-indexInGroup+memberCount)%memberCount].ID
}

// fetchFromRelay returns nil if relay has not supplied batch within one period.
func (fetcher *Fetcher) fetchFromRelay(relay protocol.MemberID, batch *chain.Batch, descriptor *entry.Descriptor) *erasure.Body {
	ctx, cancel := context.WithTimeout(fetcher.Lifetime, batch.Parameters.GetPeriod())
	defer cancel()
	encoded, err := fetcher.Peers.CallMember(ctx, relay, peer.GetContent, batch.Number, nil, int(descriptor.ContentSize))
	body := &erasure.Body{Descriptor: *descriptor, Content: encoded}
	if err == nil {
		err = batch.Code.VerifyBody(body, descriptor.ComputeDigest())
	}
	if err != nil {
		fetcher.Logger.Debug("relay did not supply the batch", "batch", batch.Number, "relay", relay, "error", err)
		return nil
	}
	return body
}

// ServeContent returns the content of a batch whose prefetch has started, once to each member whose relay this gateway is.
func (fetcher *Fetcher) ServeContent(ctx context.Context, request *peer.Request) ([]byte, error) {
	started := fetcher.findPrefetch(request.Batch)
	if started == nil || fetcher.findRelay(started.batch, started.descriptor.ContentSize, request.Sender) != fetcher.Member {
		return nil, fmt.Errorf("this gateway does not relay batch=%d to member=%d", request.Batch, request.Sender)
	} else if _, isRepeated := started.servedMembers.LoadOrStore(request.Sender, true); isRepeated {
		return nil, errors.New("content was already requested")
	} else if !channels.WaitForSignal(ctx, started.done) || started.content == nil {
		return nil, errors.New("too few shards have arrived")
	}
	return started.content.Body.Content, nil
}
