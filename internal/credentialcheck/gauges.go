// Package credentialcheck exports whether a process's credentials would work at its next start.
package credentialcheck

import (
	"crypto/tls"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Gauges holds the latest result of each credential. It is safe for concurrent use.
type Gauges struct{ failing, expiry *prometheus.GaugeVec }

// NewGauges returns gauges without a result.
func NewGauges() *Gauges {
	newGauge := func(name, help string) *prometheus.GaugeVec {
		return prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"credential"})
	}
	return &Gauges{
		failing: newGauge("laketon_credential_failing", "1 if the files of a credential would fail at the next start."),
		expiry:  newGauge("laketon_credential_expiry_timestamp_seconds", "The end of the validity of a credential's TLS certificate, or +Inf without one."),
	}
}

// ListMetrics returns the collectors to register.
func (gauges *Gauges) ListMetrics() []prometheus.Collector {
	return []prometheus.Collector{gauges.failing, gauges.expiry}
}

// RecordResult returns err with the name of its credential. expiry is zero for a credential without a certificate.
func (gauges *Gauges) RecordResult(name string, expiry time.Time, err error) error {
	failing, expirySeconds := 0.0, math.Inf(1)
	if err != nil {
		failing, err = 1, fmt.Errorf("credential=%s: %w", name, err)
	}
	if !expiry.IsZero() {
		expirySeconds = float64(expiry.Unix())
	}
	gauges.failing.WithLabelValues(name).Set(failing)
	gauges.expiry.WithLabelValues(name).Set(expirySeconds)
	return err
}

// GetExpiry returns the zero time if certificate is nil or failed to load.
func GetExpiry(certificate *tls.Certificate) time.Time {
	if certificate == nil || certificate.Leaf == nil {
		return time.Time{}
	}
	return certificate.Leaf.NotAfter
}

// GetConfigExpiry is [GetExpiry] of the certificate in tlsConfig, which may be nil or have none.
func GetConfigExpiry(tlsConfig *tls.Config) time.Time {
	if tlsConfig == nil || len(tlsConfig.Certificates) == 0 {
		return time.Time{}
	}
	return GetExpiry(&tlsConfig.Certificates[0])
}
