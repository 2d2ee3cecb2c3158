package member

import (
	"errors"
	"net"
	"path/filepath"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
)

const secondStatusInterval = 500 * time.Millisecond

// prepareSecondProcess moves the member to ephemeral ports, and records its status, which no client would ask for.
// A standby, which has standbyAddress, never halts, so its status is not recorded.
func (m *member) prepareSecondProcess(standbyAddress string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(m.config.PeerListenAddress) // The configuration is validated.
	if m.config.APIListenAddress = listener.Addr().String(); standbyAddress != "" {
		m.config.AdvertisedAddress = standbyAddress
		return listener.Close()
	}
	m.config.PeerListenAddress = net.JoinHostPort(host, "0")
	_, trust, err := config.LoadTrustStore(m.config.GenesisFile)
	if err := errors.Join(err, listener.Close()); err != nil {
		return err
	}
	nodeClient, err := client.New(trust, "http://"+m.config.APIListenAddress)
	if err != nil {
		return err
	}
	// The checker tells the statuses of two processes apart by their files, so this one lies outside the directory that is merged.
	writer, err := history.CreateWriter(filepath.Dir(m.settings.HistoryDirectory), "second-process")
	if err != nil {
		return err
	}
	go func() {
		for devnet.SleepFor(m.lifetime, secondStatusInterval) == nil {
			start := history.ReadClock()
			if status, err := nodeClient.GetStatus(m.lifetime); err == nil {
				writer.WriteRecord(history.Record{Answer: &history.Answer{
					Kind: history.RequestStatus, Member: m.id, Start: start, Outcome: history.OutcomeOK, State: string(status.State), Reason: status.Reason,
				}})
			}
		}
	}()
	return nil
}
