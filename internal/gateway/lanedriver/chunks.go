package lanedriver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/broadcast"
	"laketon.example/laketon/internal/gateway/chunkstore"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/protocol"
)

const (
	// minCodedSize is the size in bytes up to which a chunk goes to every member whole, because its shards would be mostly hashes.
	minCodedSize = 32 << 10
	// maxWholeUploadTime is about what coding costs in relays' delay and a second trip. A chunk whose copies take longer is coded.
	maxWholeUploadTime = 20 * time.Millisecond
	// The chunks of a large set arrive throughout a slot, and would keep the disk syncing without a pause.
	minSyncInterval       = 10 * time.Millisecond
	maxSyncInterval       = 30 * time.Millisecond
	syncIntervalPerMember = 100 * time.Microsecond
	// maxChunkReadsPerSecond applies to all peers together.
	maxChunkReadsPerSecond = 32
)

// openChunkStore returns false if ctx ends first.
func (driver *Driver) openChunkStore(ctx context.Context) bool {
	options := chunkstore.Options[lane.Chunk]{
		Directory: driver.options.Directory, SegmentSize: driver.options.SegmentSize, FaultHook: driver.options.FaultHook,
		GetSyncInterval: func() time.Duration {
			memberCount := driver.Chain.GetLatest().Verifier.GetMemberCount()
			return min(maxSyncInterval, max(minSyncInterval, time.Duration(memberCount)*syncIntervalPerMember))
		},
		EncodeChunk: (*lane.Chunk).EncodeParts,
		DecodeChunk: func(encoded []byte) (protocol.Hash, *lane.Chunk, error) {
			chunk, err := lane.DecodeChunk(encoded)
			if err != nil {
				return protocol.Hash{}, nil, err
			}
			return chunk.Header.ID, chunk, nil
		},
		HandleSynced: driver.handleSynced, ReportFailure: func(err error) { driver.ReportFailure(core.OperationDisk, err) },
	}
	return driver.RetryOperation(ctx, core.OperationDisk, func() error {
		headers := map[protocol.Hash]*lane.Header{}
		chunks, err := chunkstore.Open(options, func(chunk *lane.Chunk) { headers[chunk.Header.ID] = chunk.Header })
		if err != nil {
			err = fmt.Errorf("open the chunks: %w", err)
			driver.RecordStreamFailure(driver.Batches.GetAppliedBatch(), err)
			return err
		}
		driver.mutex.Lock()
		defer driver.mutex.Unlock()
		driver.headers = headers
		driver.chunks.Store(chunks)
		driver.Goroutines.Go(func() { chunks.RunWriter(driver.Lifetime) })
		return nil
	})
}

// storeChunk keeps a chunk that the machine has accepted. The caller holds mutex.
func (driver *Driver) storeChunk(chunk *lane.Chunk, source string) {
	id := chunk.Header.ID
	driver.headers[id], driver.unsyncedIDs[id] = chunk.Header, true
	driver.chunks.Load().AddChunk(id, chunk)
	driver.metrics.chunks.WithLabelValues(source).Inc()
}

// deleteChunks requires that the caller holds mutex.
func (driver *Driver) deleteChunks(ids ...protocol.Hash) {
	for _, id := range ids {
		delete(driver.headers, id)
		delete(driver.unsyncedIDs, id)
		driver.chunks.Load().DeleteChunks(id)
	}
}

func (driver *Driver) handleSynced(ids []protocol.Hash) {
	driver.updateMachine(func(now time.Duration) {
		for _, id := range ids {
			delete(driver.unsyncedIDs, id)
		}
		driver.machine.HandleSynced(now, ids...)
	})
}

// findChunk returns a stored chunk, or nil. It reports a damaged one to the machine.
func (driver *Driver) findChunk(id protocol.Hash) *lane.Chunk {
	chunks := driver.chunks.Load()
	if chunks == nil {
		return nil
	}
	chunk, err := chunks.LoadChunk(id)
	if !errors.Is(err, chunkstore.ErrNotFound) {
		driver.ReportFailure(core.OperationDisk, err)
		return chunk
	}
	driver.updateMachine(func(now time.Duration) {
		if isStored, _ := chunks.LocateChunk(id); driver.headers[id] != nil && !isStored {
			driver.deleteChunks(id)
			driver.machine.HandleLostChunk(now, id)
		}
	})
	return nil
}

// answerPiece limits the chunks that peers make the gateway read from the disk, because each is 128 times as large as its piece.
// A refused peer gets the chunk from another one, or in the record of its batch.
func (driver *Driver) answerPiece(request *lane.GetPiece) lane.Message {
	if chunks := driver.chunks.Load(); chunks != nil {
		if isStored, isOnlyOnDisk := chunks.LocateChunk(request.ID); isStored && (!isOnlyOnDisk || driver.chunkReads.Allow()) {
			return request.BuildAnswer(driver.findChunk(request.ID))
		}
	}
	return request.BuildAnswer(nil)
}

func (driver *Driver) newBroadcaster() *broadcast.Broadcaster {
	trust := driver.Chain.Node.GetTrustStore()
	return broadcast.New(broadcast.Options{
		Member: driver.Member, MaxMessageSize: maxChunkSize,
		GetLatestMemberSet: func() *protocol.MemberSet { return trust.GetLatestVerifier().MemberSet },
		FindMemberSet: func(number uint32) *protocol.MemberSet {
			if latest := trust.GetLatestVerifier().MemberSet.Number; number > latest || number+1 < latest {
				return nil
			}
			return trust.GetVerifier(number).MemberSet
		},
		GetAllowance: func(owner protocol.MemberID) (size int, period time.Duration) {
			driver.updateMachine(func(time.Duration) { size = driver.machine.GetAllowance(owner) })
			return size, driver.Chain.GetLatest().Parameters.GetPeriod()
		},
		SendAnnouncement: func(member protocol.MemberID, parts [][]byte) {
			driver.sendFrame(member, &mesh.Frame{Class: mesh.Bulk, Type: FrameAnnouncement, Parts: parts})
		},
		BroadcastRelay: func(parts [][]byte) {
			driver.broadcastFrame(&mesh.Frame{Class: mesh.Bulk, Type: FrameRelay, Parts: parts})
		},
		HandleMessage: func(owner protocol.MemberID, encoded []byte) {
			if err := driver.receiveChunk(owner, encoded, sourceCoded); err != nil {
				driver.ReportFailure(core.OperationReceive, fmt.Errorf("coded chunk from member=%d: %w", owner, err))
			}
		},
	})
}

func (driver *Driver) isCoded(header *lane.Header) bool {
	uploadSize := float64(header.Size) * float64(driver.Chain.GetLatest().Verifier.GetMemberCount()-1)
	return int(header.Size) > minCodedSize && uploadSize > driver.UploadBytesPerSecond*maxWholeUploadTime.Seconds()
}

// removeAckRequest returns sends without the request to acknowledge the chunk with id, and the frame of that or nil.
// The request can then share the chunk's packet.
func removeAckRequest(sends []rules.Send, id protocol.Hash) ([]rules.Send, *mesh.Frame) {
	for index, send := range sends {
		if request, isRequest := send.Message.(*lane.AckRequest); isRequest && send.IsBroadcast && request.ID == id {
			return slices.Delete(sends, index, index+1), buildMessageFrame(request)
		}
	}
	return sends, nil
}

// broadcastChunk sends a chunk whole, followed by request, unless it is coded and request is nil.
func (driver *Driver) broadcastChunk(header *lane.Header, request *mesh.Frame) {
	switch chunk := driver.findChunk(header.ID); {
	case chunk == nil:
	case request == nil && driver.isCoded(header):
		driver.broadcaster.BroadcastMessage(driver.Chain.GetLatest().Verifier.MemberSet, chunk.EncodeParts())
	default:
		driver.broadcastFrame(&mesh.Frame{Class: mesh.Bulk, Type: FrameChunk, Parts: chunk.EncodeParts(), Next: request})
	}
}

func (driver *Driver) handleChunkFrame(sender protocol.MemberID, frameType uint8, body []byte) error {
	switch frameType {
	case FrameAnnouncement:
		return driver.broadcaster.HandleAnnouncement(sender, body)
	case FrameRelay:
		return driver.broadcaster.HandleRelay(sender, body)
	}
	return driver.receiveChunk(sender, body, sourceWhole)
}

// receiveChunk retains encoded.
func (driver *Driver) receiveChunk(owner protocol.MemberID, encoded []byte, source string) error {
	header, err := lane.DecodeChunkHeader(encoded)
	if err != nil {
		return err
	}
	var isNeeded bool
	driver.updateMachine(func(time.Duration) {
		isNeeded = driver.machine.NeedsChunk(header) && !driver.chunks.Load().IsBacklogged()
	})
	if !isNeeded {
		return nil
	}
	chunk, err := lane.DecodeChunk(encoded)
	if err != nil {
		return err
	} else if err := chunk.VerifySignature(driver.options.Crypto); err != nil {
		return err
	}
	driver.updateMachine(func(now time.Duration) {
		if driver.machine.HandleChunk(now, owner, chunk.Header) {
			driver.storeChunk(chunk, source)
		}
	})
	return nil
}

// startAssembly requires that the caller holds mutex.
func (driver *Driver) startAssembly(assembly *lane.Assembly) {
	driver.startTask(func() func(time.Duration) {
		chunk, err := assembly.BuildChunk()
		if err != nil {
			driver.ReportFailure(core.OperationFetch, fmt.Errorf("assemble chunk id=%s: %w", assembly.Header.ID, err))
			return nil
		}
		return func(now time.Duration) {
			if driver.machine.HandleRepairedChunk(now, chunk.Header) {
				driver.storeChunk(chunk, sourceRepaired)
			}
		}
	})
}
