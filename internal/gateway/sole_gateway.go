package gateway

import (
	"os"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/gateway/core"
)

// soleGatewayFileName exists from when peers have stored this gateway's record and all earlier ones have reported, until it reports itself.
// Any later gateway waits for this one meanwhile, so a restart needs no answer from the peers.
const soleGatewayFileName = "sole_gateway"

func (gateway *gateway) loadSoleMarker() {
	_, err := os.Stat(gateway.getPath(soleGatewayFileName))
	gateway.order.isSole = err == nil
}

// createSoleMarker needs no sync, because a start without the file only waits for peers.
func (gateway *gateway) createSoleMarker() {
	if !gateway.order.isSole {
		gateway.order.isSole = true
		gateway.ReportFailure(core.OperationDisk, os.WriteFile(gateway.getPath(soleGatewayFileName), nil, 0o600))
	}
}

// removeSoleMarker precedes each report of this gateway. A failure does not prevent that, so that a firm can leave a failing disk, which then counts as an old one.
func (gateway *gateway) removeSoleMarker() {
	if gateway.order.isSole {
		gateway.order.isSole = false
		gateway.ReportFailure(core.OperationDisk, os.RemoveAll(gateway.getPath(soleGatewayFileName)))
		gateway.ReportFailure(core.OperationDisk, atomicfile.SyncDirectory(gateway.config.DataDirectory))
	}
}
