//go:build !linux

package peer

import (
	"net"
	"time"
)

func limitUnsentSize(net.Conn) {}

func limitUnacknowledgedTime(net.Conn, time.Duration) {}
