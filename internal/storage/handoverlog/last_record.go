package handoverlog

import (
	"bytes"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// LastRecordFileName is the name of a second copy of the latest handover inside the data directory.
// No other file holds the member set in office, and a cluster that has lost it cannot continue.
const LastRecordFileName = "handovers.last"

// readLastRecord returns the unverified copy in directory, or nil if it is missing or malformed.
func readLastRecord(directory string) *protocol.Handover {
	content, _ := os.ReadFile(filepath.Join(directory, LastRecordFileName))
	if handover := new(protocol.Handover); codec.Decode(content, handover) == nil {
		return handover
	}
	return nil
}

// loadLastRecord adds the copy to the trust store if it is the handover that the file SetNumberFileName names.
func (log *Log) loadLastRecord() {
	if handover := readLastRecord(log.directory); handover != nil && handover.Update.Number == log.setNumber && log.trust.GetHandover(log.setNumber) == nil {
		// If the copy is damaged or its predecessor is lost too, peers supply it.
		_, _ = log.trust.AddHandover(handover)
	}
}

// saveLastRecord does not sync the copy, because the log is durable and a delivery waits for the caller. After an error, the next start tries again.
func (log *Log) saveLastRecord() {
	handover := log.trust.GetHandover(log.setNumber)
	if handover == nil {
		return
	}
	path, content := filepath.Join(log.directory, LastRecordFileName), codec.Encode(handover)
	if stored, _ := os.ReadFile(path); !bytes.Equal(stored, content) {
		_ = log.monitor.WriteUnsyncedFile(path, content, 0o644)
	}
}
