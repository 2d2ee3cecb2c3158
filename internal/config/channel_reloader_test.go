package config

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidChannelFileKeepsPreviousValue(t *testing.T) {
	first, firstPEM, firstKeyPEM := createAuthority(t, nil)
	second, secondPEM, secondKeyPEM := createAuthority(t, nil)
	pairPath := filepath.Join(t.TempDir(), "pair.pem")
	channel := Channel{CertificateFile: pairPath, KeyFile: pairPath, TrustedFile: pairPath + ".trusted", requiresListedPeer: true}
	var reloader ChannelReloader
	logger := slog.New(slog.DiscardHandler)
	_, err := reloader.LoadTLSConfig(channel, logger)
	require.ErrorIs(t, err, os.ErrNotExist)
	requireReload := func(pairPEM, trustedPEM []byte, own, listed, unlisted tls.Certificate) {
		require.NoError(t, os.WriteFile(pairPath, pairPEM, 0o600))
		require.NoError(t, os.WriteFile(channel.TrustedFile, trustedPEM, 0o600))
		actual, err := reloader.LoadTLSConfig(channel, logger)
		require.NoError(t, err)
		require.Equal(t, own.Certificate, actual.Certificates[0].Certificate)
		require.NoError(t, actual.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{listed.Leaf}}))
		require.Error(t, actual.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{unlisted.Leaf}}))
	}
	requireReload(slices.Concat(firstPEM, firstKeyPEM), firstPEM, first, first, second)
	requireReload(slices.Concat(secondPEM, firstKeyPEM), secondPEM, first, second, first)
	requireReload(slices.Concat(secondPEM, secondKeyPEM), firstPEM[:100], second, second, first)
}
