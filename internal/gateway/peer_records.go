package gateway

import (
	"errors"
	"fmt"
	"os"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const peerRecordsFileName = "peer_records"

// loadPeerRecords treats a damaged file like an absent one. Gossip then supplies the valid records again.
func (gateway *gateway) loadPeerRecords() error {
	path := gateway.getPath(peerRecordsFileName)
	stored, err := segmentlog.ReadRecordFile(path)
	if err == nil {
		err = gateway.Peers.RestoreRecords(stored.Payload)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
	case errors.Is(err, recordlog.ErrDamaged):
		gateway.ReportFailure(core.OperationDisk, fmt.Errorf("read %s: %w", path, err))
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func (gateway *gateway) writePeerRecords(encoded []byte) error {
	err := segmentlog.WriteRecordFile(gateway.getPath(peerRecordsFileName), segmentlog.Record{Payload: encoded}, gateway.config.Testing.FaultHook)
	gateway.ReportFailure(core.OperationDisk, err)
	return err
}
