package member

import (
	"net"
	"path/filepath"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

const secondStatusInterval = 500 * time.Millisecond

// prepareSecondProcess moves the member to other ports, and records its status, which no client would ask for.
// A standby, which has standbyAddress, never halts, so its status is not recorded.
func (m *member) prepareSecondProcess(standbyAddress string) error {
	// Another socket could take an ephemeral port before the node listens on it.
	addresses, err := devnet.AssignLoopbackAddresses(1, 0)
	if err != nil {
		return err
	}
	if m.config.APIListenAddress = addresses[0].API; standbyAddress != "" {
		m.config.AdvertisedAddress = standbyAddress
		return nil
	}
	host, _, _ := net.SplitHostPort(m.config.PeerListenAddress) // The configuration is validated.
	m.config.PeerListenAddress = net.JoinHostPort(host, "0")
	// A status has no signature, so the client needs only the network id. Validating every key would delay the start.
	trust := protocol.NewTrustStoreWithVerifier(m.genesis, protocol.NewVerifierWithScheme(m.genesis, &m.genesis.MemberSet, nil))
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
