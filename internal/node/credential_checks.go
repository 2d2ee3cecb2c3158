package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"laketon.example/laketon/internal/credentialcheck"
	"laketon.example/laketon/internal/node/failover"
	"laketon.example/laketon/internal/node/members"
)

// credentialChecks exports whether each credential would work at the next start.
type credentialChecks struct {
	*credentialcheck.Gauges
	// identity and signerClient are nil until the node has found its member.
	identity     atomic.Pointer[members.Identity]
	signerClient atomic.Pointer[failover.SignerClient]
}

func newCredentialChecks() *credentialChecks {
	return &credentialChecks{Gauges: credentialcheck.NewGauges()}
}

// reloadAndCheck is loadFiles, and also reads the other credentials as a start would.
func (c *credentials) reloadAndCheck() error {
	return errors.Join(c.reloadAndCheckLocal(), c.checkSigner())
}

func (c *credentials) reloadAndCheckLocal() error {
	err := c.loadFiles()
	err = c.checks.RecordResult("api", credentialcheck.GetExpiry(c.certificate.Load()), err)
	if c.config.Signer != nil {
		channel, channelErr := c.config.Signer.Channel.CheckCertificates()
		return errors.Join(err, c.checks.RecordResult("signer_channel", credentialcheck.GetExpiry(channel), channelErr))
	}
	if identity := c.checks.identity.Load(); identity != nil {
		return errors.Join(err, c.checks.RecordResult("keys", time.Time{}, identity.CheckKeyFile()))
	}
	return err
}

// checkSigner keeps the previous result while the signer is unreachable, which the node's status reports.
func (c *credentials) checkSigner() error {
	if client := c.checks.signerClient.Load(); client != nil {
		if result, err := client.CheckCredentials(); err == nil {
			return c.checks.RecordResult("remote_signer", result.Expiry, result.Fault)
		}
	}
	return nil
}

// registerChecks does not wait for the signer, which the first reload asks. signerClient is nil without one.
func (c *credentials) registerChecks(registry *prometheus.Registry, identity *members.Identity, signerClient *failover.SignerClient) {
	c.checks.identity.Store(identity)
	c.checks.signerClient.Store(signerClient)
	_ = c.reloadAndCheckLocal() // The metrics have the result, and the next reload logs it.
	registry.MustRegister(c.checks.ListMetrics()...)
}
