package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/tsa"
)

func TestAuthorityCertificateAdmitsOnlyTokens(t *testing.T) {
	certificates, err := config.LoadCertificates("../tsa/testdata/authority.pem")
	require.NoError(t, err)
	check, path := tsa.SignatureCheck{Certificates: certificates}, filepath.Join(t.TempDir(), "receipt.tsr")
	documents, _, err := readVerifyInput("../tsa/testdata/without-certificate.tsr", check)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, documents[0], 0o600))
	_, _, err = readVerifyInput(path, check)
	require.ErrorContains(t, err, "is no RFC 3161 token")
}
