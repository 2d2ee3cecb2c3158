//go:build cgo && unix

package cli

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/credentialcheck"
)

func TestGatewayReportsCredentialThatWouldFailAtRestart(t *testing.T) {
	configuration := &config.GatewayConfig{TokenFile: filepath.Join(t.TempDir(), "token"), NodeTokenFile: filepath.Join(t.TempDir(), "token")}
	for _, path := range []string{configuration.TokenFile, configuration.NodeTokenFile} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("ab", 32)), 0o600))
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		gauges := credentialcheck.NewGauges()
		registry := prometheus.NewRegistry()
		registry.MustRegister(gauges.ListMetrics()...)
		go runGatewayCredentialChecks(ctx, configuration, gauges, slog.New(slog.DiscardHandler))
		requireValues := func(apiValue, nodeValue string) {
			time.Sleep(config.CredentialReloadInterval)
			synctest.Wait()
			path := filepath.Join(t.TempDir(), "metrics")
			require.NoError(t, prometheus.WriteToTextfile(path, registry))
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Contains(t, string(actual), `failing{credential="api"} `+apiValue)
			require.Contains(t, string(actual), `failing{credential="node_client"} `+nodeValue)
		}
		requireValues("0", "0")
		require.NoError(t, os.Rename(configuration.NodeTokenFile, configuration.TokenFile))
		requireValues("0", "1")
		require.NoError(t, os.Rename(configuration.TokenFile, configuration.NodeTokenFile))
		requireValues("1", "0")
	})
}
