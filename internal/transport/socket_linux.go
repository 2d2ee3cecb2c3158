package transport

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// notSentLowWaterMark keeps bulk data in the lane queues, where a vote can pass it, instead of in the kernel.
const notSentLowWaterMark = 16 << 10

// maxRetransmissionTimeout bounds how long a link stays silent after heavy loss has ended. Linux before 6.15 refuses the option.
const maxRetransmissionTimeout = 3 * time.Second

// setPlatformOptions leaves TCP_USER_TIMEOUT unset, because it also closes a connection on one lost keep-alive probe and
// on a zero window. The link monitor decides instead.
func setPlatformOptions(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, notSentLowWaterMark),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds())),
	)
}

func readPlatformTCPState(descriptor int) tcpState {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return tcpState{}
	}
	if info.Min_rtt == math.MaxUint32 { // The kernel has no sample yet.
		info.Min_rtt = 0
	}
	return tcpState{
		minRoundTrip:   min(time.Duration(info.Min_rtt)*time.Microsecond, maxRoundTrip),
		silence:        time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
		hasPendingData: info.Unacked > 0 || info.Notsent_bytes > 0,
		// Probes counts the unanswered probes of a zero window, and of an idle connection, which keep-alive handles.
		isRetransmitting: info.Retransmits >= 2 || (info.Probes >= 2 && info.Notsent_bytes > 0),
		hasRetransmitted: info.Total_retrans > 0,
	}
}
