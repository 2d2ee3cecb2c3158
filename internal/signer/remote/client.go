package remote

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Status is the signer's answer to the latest heartbeat.
type Status struct {
	// Session is nil, and the other fields are zero, while the signer is unreachable.
	Session  *Session
	Role     Role
	Progress wire.Progress
	// MinClockOffset is a lower bound on the distance between the wall clocks of signer and node.
	MinClockOffset time.Duration
}

// Client keeps a node connected to its signer. Its methods are safe for concurrent use.
type Client struct {
	Config        *config.SignerClient
	NetworkID     protocol.Hash
	Logger        *slog.Logger
	ReadWallClock func() time.Time
	// HandleChange is called when the session, the role or the progress in the status changes. It must not block.
	HandleChange func()
	// HasLinks is set by the node while its peer links are open.
	HasLinks atomic.Bool
	// BuildReport is set by the node once it has opened its archive. The function must not block.
	BuildReport atomic.Pointer[func() NodeReport]

	status  atomic.Pointer[Status]
	channel config.ChannelReloader
}

// GetStatus returns the current status.
func (client *Client) GetStatus() (status Status) {
	if latest := client.status.Load(); latest != nil && latest.Session.Lifetime.Err() == nil {
		status = *latest
	}
	return status
}

// RunSessions connects again and again until ctx ends.
func (client *Client) RunSessions(ctx context.Context) {
	// The limits are separate, so that a failed dial does not hide why the next session ends.
	dialWarnings, sessionWarnings := &rate.Sometimes{Interval: warningInterval}, &rate.Sometimes{Interval: warningInterval}
	for isRunning := true; isRunning; isRunning = channels.WaitForDelay(ctx, heartbeatInterval) {
		session, err := client.openSession(ctx)
		warnings := dialWarnings
		if err == nil {
			warnings = sessionWarnings
			session.Close(client.exchangeHeartbeats(session))
			err = context.Cause(session.Lifetime)
			client.HandleChange()
		}
		if ctx.Err() == nil {
			warnings.Do(func() {
				client.Logger.Warn("no connection to the signer; retrying", "signer_address", client.Config.Address, "error", err)
			})
		}
	}
}

func (client *Client) openSession(ctx context.Context) (*Session, error) {
	tlsConfig, err := client.channel.LoadTLSConfig(client.Config.Channel, client.Logger)
	if err != nil {
		return nil, err
	}
	tlsConfig.NextProtos = listProtocolNames(client.NetworkID)
	dialContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	connection, err := (&tls.Dialer{Config: tlsConfig}).DialContext(dialContext, "tcp", client.Config.Address)
	if err != nil {
		return nil, fmt.Errorf("protocol=%s: %w", protocolName, err)
	}
	return startSession(ctx, connection.(*tls.Conn)), nil
}

func (client *Client) exchangeHeartbeats(session *Session) error {
	timeout := time.AfterFunc(silenceTimeout, func() { session.Close(fmt.Errorf("a heartbeat has had no response for %s", silenceTimeout)) })
	defer timeout.Stop()
	for isOpen := true; isOpen; isOpen = channels.WaitForDelay(session.Lifetime, heartbeatInterval) {
		timeout.Reset(silenceTimeout)
		sentAt := client.ReadWallClock()
		heartbeat := &request{method: methodHeartbeat, hasLinks: client.HasLinks.Load()}
		if buildReport := client.BuildReport.Load(); buildReport != nil {
			heartbeat.nodeReport = (*buildReport)()
		}
		result, err := session.performCall(heartbeat)
		if timeout.Stop(); err != nil {
			return err
		}
		signerTime := time.UnixMilli(result.unixMillis)
		status := &Status{session, result.role, result.progress, max(0, sentAt.Sub(signerTime), signerTime.Sub(client.ReadWallClock()))}
		if previous := client.status.Swap(status); previous == nil || previous.Session != session || previous.Role != status.Role || previous.Progress != status.Progress {
			client.HandleChange()
		}
		if err := session.checkDeadlines(); err != nil {
			return err
		}
	}
	return nil
}

func (client *Client) performCall(call *request) (*response, error) {
	if session := client.GetStatus().Session; session != nil {
		return session.performCall(call)
	}
	return new(response), ErrDisconnected
}
