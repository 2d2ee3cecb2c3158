package evidence

import (
	"bytes"
	"encoding/binary"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// A cited seal names neither its signer nor its header. Until the node has that header, the seal waits
// in unknownSetIndex, under a member set hash of zeros and the batch, and so in the order of the batches.

const (
	// The seals whose headers the archive has lacked are read again after minSealScanInterval, or sealScanPause for each if that is longer.
	minSealScanInterval = 2 * time.Second
	sealScanPause       = time.Millisecond
)

// sealScan is the progress of job over the waiting seals up to the head.
type sealScan struct {
	job job
	// nextKey is nil at the start.
	nextKey []byte
	// skippedCount counts the seals before nextKey. They are due again skippedAt plus their interval.
	skippedCount int
	skippedAt    time.Duration
}

func buildWaitingSetHash(batch uint64) (hash protocol.Hash) {
	binary.BigEndian.PutUint64(hash[len(hash)-8:], batch)
	return hash
}

// findSealedHeader returns the certified header of batch, or nil.
func (in *intake) findSealedHeader(batch uint64) *protocol.Header {
	header, head := in.chain.findHeader(batch), in.chain.getHead()
	if header != nil || head == nil || batch > head.Batch || in.config.ReadHeader == nil {
		return header
	}
	in.scheduler.cost += readCost
	return in.config.ReadHeader(batch)
}

// addCitedSeal takes a seal as one of the certified header of its batch, as the voting rules do.
func (in *intake) addCitedSeal(from protocol.MemberID, cited Carried) {
	if cited.isDue {
		cited.batch -= in.config.Trust.GetSealLag(cited.batch)
	}
	waiting := &Received{
		From: from, CitedSigner: new(protocol.MemberID), Signature: padSignature(cited.seal.Signature),
		Statement: protocol.Statement{Type: protocol.TypeSeal, MemberSetHash: buildWaitingSetHash(cited.batch), Batch: cited.batch, Digest: cited.seal.Digest},
	}
	if header := in.findSealedHeader(cited.batch); header != nil {
		in.addSealOfHeader(waiting, header)
	} else if key := in.addUnknown(waiting, !in.isUsual(from, subject{kind: protocol.TypeSeal, number: cited.batch}, recentDistance)); key != nil && bytes.Compare(key, in.earlySeals.nextKey) < 0 {
		in.earlySeals.noteSkipped(in.now)
	}
}

func (in *intake) addSealOfHeader(waiting *Received, header *protocol.Header) {
	in.addReceived(&Received{From: waiting.From, CitedSigner: &header.Leader, Statement: header.BuildSealStatement(waiting.Statement.Digest), Signature: waiting.Signature})
}

func (scan *sealScan) noteSkipped(now time.Duration) {
	if scan.skippedCount++; scan.skippedCount == 1 {
		scan.skippedAt = now
	}
}

// retryEarlySeals starts to take the seals whose headers the node has learned since their arrival.
func (in *intake) retryEarlySeals() {
	scan := &in.earlySeals
	if scan.skippedCount > 0 && !scan.job.isQueued && in.now >= scan.skippedAt+max(minSealScanInterval, time.Duration(scan.skippedCount)*sealScanPause) {
		scan.nextKey, scan.skippedCount = nil, 0
	}
	if in.chain.getHead() != nil {
		in.scheduler.addJob(&scan.job)
	}
}

func (in *intake) retryNextSeal() (hasMore bool) {
	scan, start := &in.earlySeals, in.earlySeals.nextKey
	if start == nil {
		start = buildUnknownSetKey(protocol.Hash{})
	}
	in.scheduler.cost += scanCost
	for key, value := range in.config.Table.ScanRange(start, buildUnknownSetKey(buildWaitingSetHash(in.chain.getHead().Batch+1)), false) {
		scan.nextKey = appendNumber(key, 0)
		entry := new(storedEntry)
		// A faulty member can name such a member set in any statement.
		if codec.Decode(value, entry) != nil || entry.received.Statement.Type != protocol.TypeSeal {
			return true
		}
		header := in.findSealedHeader(entry.received.Statement.Batch)
		if header == nil {
			scan.noteSkipped(in.now)
			return true
		}
		in.store.removeEntry(entry.received.From, key)
		in.source = SourceDelayed
		in.addSealOfHeader(entry.received, header)
		return true
	}
	return false
}
