package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"laketon.example/laketon/internal/node/members"
)

// credentialChecks exports whether each credential would work at the next start.
type credentialChecks struct {
	failing, expiry *prometheus.GaugeVec
	// identity is nil until the node has found its member.
	identity atomic.Pointer[members.Identity]
}

func newCredentialChecks() *credentialChecks {
	newGauge := func(name, help string) *prometheus.GaugeVec {
		return prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"credential"})
	}
	return &credentialChecks{
		failing: newGauge("laketon_credential_failing", "1 if the files of a credential would fail at the next start."),
		expiry:  newGauge("laketon_credential_expiry_timestamp_seconds", "The end of the validity of a credential's TLS certificate, or +Inf without one."),
	}
}

// recordResult returns err with the name of its credential. certificate may be nil.
func (checks *credentialChecks) recordResult(name string, certificate *tls.Certificate, err error) error {
	failing, expiry := 0.0, math.Inf(1)
	if err != nil {
		failing, err = 1, fmt.Errorf("credential=%s: %w", name, err)
	}
	if certificate != nil {
		expiry = float64(certificate.Leaf.NotAfter.Unix())
	}
	checks.failing.WithLabelValues(name).Set(failing)
	checks.expiry.WithLabelValues(name).Set(expiry)
	return err
}

// reloadAndCheck is loadFiles, and also reads the other credentials as a start would.
func (c *credentials) reloadAndCheck() error {
	err := c.loadFiles()
	err = c.checks.recordResult("api", c.certificate.Load(), err)
	if c.config.Signer != nil {
		var certificate *tls.Certificate
		channel, channelErr := c.config.Signer.Channel.LoadTLSConfig()
		if channelErr == nil {
			certificate = &channel.Certificates[0]
		}
		return errors.Join(err, c.checks.recordResult("signer_channel", certificate, channelErr))
	}
	if identity := c.checks.identity.Load(); identity != nil {
		return errors.Join(err, c.checks.recordResult("keys", nil, identity.CheckKeyFile()))
	}
	return err
}

func (c *credentials) registerChecks(registry *prometheus.Registry, identity *members.Identity) {
	c.checks.identity.Store(identity)
	_ = c.reloadAndCheck() // The metrics have the result, and the next reload logs it.
	registry.MustRegister(c.checks.failing, c.checks.expiry)
}
