package peer

import (
	"context"
	"slices"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// storeInterval is the minimum time between two calls of Options.WriteRecords, because a faulty member can sign records without limit.
	storeInterval = 250 * time.Millisecond
	// maxStoredRecordCount covers a member set and the one that it has replaced.
	maxStoredRecordCount = 2 * protocol.MaxMemberCount * maxCountOfMember
)

type storedRecordList []Record

// Transcode implements [codec.Value].
func (records *storedRecordList) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]Record)(records), maxStoredRecordCount)
}

// RestoreRecords adds the records in encoded, an argument of Options.WriteRecords. It skips those that a later handover has invalidated.
func (network *Network) RestoreRecords(encoded []byte) error {
	var records storedRecordList
	if err := codec.Decode(encoded, &records); err != nil {
		return err
	}
	for _, record := range records {
		_ = network.directory.addRecord(record)
	}
	return nil
}

// StoreRecords passes the other members' records to Options.WriteRecords after each change, and again after a failure, until ctx ends.
// A failed write also releases the waiting answers, like those of a faulty peer.
func (network *Network) StoreRecords(ctx context.Context) {
	for storedVersion := uint64(0); network.directory.version.WaitForValue(ctx, storedVersion+1) == nil; {
		version := network.directory.version.GetValue()
		if network.options.WriteRecords(codec.Encode(new(network.listStoredRecords()))) == nil {
			storedVersion = version
		}
		if network.writtenVersion.RaiseValue(version); !channels.WaitForDelay(ctx, storeInterval) {
			return
		}
	}
}

func (network *Network) listStoredRecords() (records storedRecordList) {
	for _, held := range network.directory.listMembers() {
		for _, record := range slices.Concat([]*verifiedRecord{held.active}, held.secondaries, held.predecessors) {
			if record != nil && record.Member != network.options.Member {
				records = append(records, record.Record)
			}
		}
	}
	return records[:min(len(records), maxStoredRecordCount)]
}

// waitForStoredRecords returns the records of member once they are on the disk, so that a restart forgets no gateway that has relied on the answer.
func (network *Network) waitForStoredRecords(ctx context.Context, member protocol.MemberID) (memberRecords, error) {
	held := network.directory.findRecords(member)
	if member == network.options.Member || network.options.WriteRecords == nil {
		return held, nil
	}
	return held, network.writtenVersion.WaitForValue(ctx, held.version)
}
