package remote_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol"
)

func TestCheckOnlyWarnsOfPossibleAuthorityForAnotherHost(t *testing.T) {
	t.Parallel()
	f := createFixture(t, protocol.GetDefaultParameters())
	f.createSigner(0)
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	for isAuthority, expected := range map[bool]node.Verdict{true: node.VerdictWarning, false: node.VerdictFailed} {
		template := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0), IsCA: isAuthority, BasicConstraintsValid: true, DNSNames: []string{"other.example"}}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(f.Members[0].Config.Signer.Channel.TrustedFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
		results := node.CheckSetup(f.Members[0].Config)
		result := results[slices.IndexFunc(results, func(result node.CheckResult) bool { return result.Subject == "signer channel" })]
		require.Equal(t, expected, result.Verdict, result.Detail)
	}
}
