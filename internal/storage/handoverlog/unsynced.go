package handoverlog

import "laketon.example/laketon/internal/protocol"

// ListUnsynced returns the handovers of the trust store that are not durable yet.
func (log *Log) ListUnsynced() []*protocol.Handover {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.trust.ListHandovers()[log.recordCount:]
}
