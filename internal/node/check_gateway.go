package node

import (
	"crypto/tls"
	"fmt"
	"net"

	"laketon.example/laketon/internal/config"
)

// CheckGatewaySetup is [CheckSetup] for a gateway. loadCredentials reads its tokens and certificates, and returns nil for plain HTTP.
func CheckGatewaySetup(configuration *config.GatewayConfig, loadCredentials func() (apiTLS *tls.Config, err error)) []CheckResult {
	c := &setupChecker{listenAddresses: map[string]*net.TCPAddr{}}
	hasGenesis := c.runCheck("genesis", func() (string, error) {
		genesis, _, err := config.LoadTrustStore(configuration.GenesisFile)
		if err != nil {
			return "", err
		} else if !genesis.Parameters.HasGateway() {
			return "", newWarning("fingerprint %s; max_batch_mib=0, so the gateway works only after a change has raised it", genesis.NetworkID)
		}
		return fmt.Sprintf("fingerprint %s; max_batch_mib=%d", genesis.NetworkID, genesis.Parameters.MaxBatchMiB), nil
	})
	if hasGenesis {
		c.runCheck("credentials", func() (string, error) {
			apiTLS, err := loadCredentials()
			if err != nil || apiTLS == nil {
				return "the API uses plain HTTP", err
			}
			return checkExpiry(&apiTLS.Certificates[0])
		})
	}
	c.runCheck("data_dir", func() (string, error) { return checkDirectory(configuration.DataDirectory, true) })
	c.checkListenAddress("peer_listen_address", configuration.PeerListenAddress)
	c.checkListenAddress("api_address", configuration.APIAddress)
	return c.results
}
