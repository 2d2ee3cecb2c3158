package config

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

// createAuthority returns a certificate that may issue others, as `openssl req -x509` does. It is self-signed if issuer is nil.
func createAuthority(t testing.TB, issuer *tls.Certificate) (certificate tls.Certificate, certificatePEM, keyPEM []byte) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: rand.Text()}, DNSNames: []string{"host"}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	certificatePEM, keyPEM = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	certificate, err = tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	return certificate, certificatePEM, keyPEM
}

func TestTruncatedCertificateFileIsRefused(t *testing.T) {
	intermediate, intermediatePEM, _ := createAuthority(t, nil)
	_, leafPEM, keyPEM := createAuthority(t, &intermediate)
	path := filepath.Join(t.TempDir(), "chain.pem")
	requireValidity := func(expected bool, rest []byte) {
		require.NoError(t, os.WriteFile(path, slices.Concat(keyPEM, leafPEM, rest), 0o600))
		_, err := LoadKeyPair("certificate", path, "key", path)
		require.Equal(t, expected, err == nil, "%q: %v", rest, err)
		_, err = LoadCertificatePool(path)
		require.Equal(t, expected, err == nil, "%q: %v", rest, err)
	}
	for size := range intermediatePEM {
		requireValidity(size == 0 || size == len(intermediatePEM)-1, intermediatePEM[:size])
	}
	requireValidity(false, slices.Concat(intermediatePEM[:100], []byte("\n"), intermediatePEM))
	requireValidity(false, bytes.Join(slices.Delete(bytes.SplitAfter(intermediatePEM, []byte("\n")), 2, 3), nil))
	requireValidity(true, slices.Concat([]byte("subject=intermediate\n---\n"), bytes.ReplaceAll(intermediatePEM, []byte("\n"), []byte("\r\n")), []byte("---\n# end")))
}

func TestSignerAdmitsOnlyListedCertificates(t *testing.T) {
	signer, signerPEM, keyPEM := createAuthority(t, nil)
	selfSigned, selfSignedPEM, _ := createAuthority(t, nil)
	unlisted, _, _ := createAuthority(t, &selfSigned)
	issued, issuedPEM, _ := createAuthority(t, &signer)
	directory := t.TempDir()
	for name, content := range map[string][]byte{
		"signer.toml": []byte("listen_address = '127.0.0.1:7002'\ntls_certificate_file = 'a.pem'\ntls_key_file = 'b.pem'\nnode_certificates_file = 'c.pem'\n"),
		"a.pem":       signerPEM, "b.pem": keyPEM, "c.pem": slices.Concat(selfSignedPEM, issuedPEM),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	config, err := LoadSigner(filepath.Join(directory, "signer.toml"))
	require.NoError(t, err)
	serverConfig, err := config.Channel.LoadTLSConfig()
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(signer.Leaf)
	acceptClient := func(certificate tls.Certificate) error {
		client, server := net.Pipe()
		defer func() { _ = server.Close() }()
		go func() {
			_, _ = io.Copy(io.Discard, tls.Client(client, &tls.Config{RootCAs: roots, ServerName: "host",
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }}))
		}()
		// The alert would otherwise wait for a client that is still writing.
		return tls.Server(bufferedPipe{server, bufio.NewReader(server)}, serverConfig).HandshakeContext(t.Context())
	}
	require.NoError(t, acceptClient(selfSigned))
	require.NoError(t, acceptClient(issued))
	require.ErrorContains(t, acceptClient(unlisted), "is not listed")
}

type bufferedPipe struct {
	net.Conn
	reader *bufio.Reader
}

func (pipe bufferedPipe) Read(buffer []byte) (int, error) { return pipe.reader.Read(buffer) }

func TestListedNodeCertificateNeedsNoListedIssuer(t *testing.T) {
	authority, _, _ := createAuthority(t, nil)
	issued, _, keyPEM := createAuthority(t, &authority)
	path := writeCertificateFile(t, issued.Leaf.Raw, keyPEM)
	tlsConfig, err := Channel{CertificateFile: path, KeyFile: path, TrustedFile: path, requiresListedPeer: true}.LoadTLSConfig()
	require.NoError(t, err)
	tlsConfig.ServerName = "host"
	client, server := net.Pipe()
	defer func() { _ = server.Close() }()
	go func() { _, _ = io.Copy(io.Discard, tls.Client(client, tlsConfig)) }()
	require.NoError(t, tls.Server(bufferedPipe{server, bufio.NewReader(server)}, tlsConfig).HandshakeContext(t.Context()))
}

func TestChannelCheckRefusesCertificatesThatFailHandshake(t *testing.T) {
	writeCertificate := func(lifetime time.Duration, usages ...x509.ExtKeyUsage) string {
		authority, _, keyPEM := createAuthority(t, nil)
		template := &x509.Certificate{NotAfter: time.Now().Add(lifetime), ExtKeyUsage: usages, DNSNames: []string{"signer.example"}}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, authority.Leaf.PublicKey, authority.PrivateKey)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "pair.pem")
		require.NoError(t, os.WriteFile(path, append(keyPEM, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...), 0o600))
		return path
	}
	client, server, expired := writeCertificate(time.Hour, x509.ExtKeyUsageClientAuth), writeCertificate(time.Hour, x509.ExtKeyUsageServerAuth), writeCertificate(-time.Hour)
	for index, test := range []struct {
		own, trusted  string
		isSigner      bool
		expectedError string
	}{
		{client, server, false, ""}, {server, client, true, ""},
		{server, server, false, "clientAuth"}, {client, client, true, "serverAuth"}, {client, expired, false, "expired"}, {expired, client, true, "expired"},
	} {
		_, err := Channel{CertificateFile: test.own, KeyFile: test.own, TrustedFile: test.trusted, requiresListedPeer: test.isSigner}.CheckCertificates()
		if test.expectedError == "" {
			require.NoError(t, err, "index=%d", index)
		} else {
			require.ErrorContains(t, err, test.expectedError, "index=%d", index)
		}
	}
	for host, isValid := range map[string]bool{"signer.example": true, "other.example": false} {
		_, err := Channel{CertificateFile: client, KeyFile: client, TrustedFile: server, peerHost: host}.CheckCertificates()
		require.Equal(t, isValid, err == nil, "host=%s: %v", host, err)
	}
}

// writeSelfSigned returns a file with a key and a certificate like that of `openssl req -x509`.
func writeSelfSigned(t *testing.T, usage x509.KeyUsage, hosts ...string) string {
	authority, _, keyPEM := createAuthority(t, nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true, KeyUsage: usage, DNSNames: hosts}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, authority.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	return writeCertificateFile(t, encoded, keyPEM)
}

func checkNodeChannel(t *testing.T, trustedFile string) error {
	own := writeSelfSigned(t, 0)
	_, err := Channel{CertificateFile: own, KeyFile: own, TrustedFile: trustedFile, peerHost: "signer.example"}.CheckCertificates()
	return err
}

func TestChannelCheckJudgesHostOfSelfSignedCertificate(t *testing.T) {
	require.NoError(t, checkNodeChannel(t, writeSelfSigned(t, x509.KeyUsageCertSign, "authority.example")))
	for _, usage := range []x509.KeyUsage{0, x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature} {
		require.ErrorIs(t, checkNodeChannel(t, writeSelfSigned(t, usage, "other.example")), ErrPeerHostUnknown)
	}
	unnamed := writeSelfSigned(t, 0)
	_, err := Channel{CertificateFile: unnamed, KeyFile: unnamed, TrustedFile: unnamed, requiresListedPeer: true}.CheckCertificates()
	require.ErrorContains(t, err, "names no host")
}

// Expected failure: each file can be the signer's own certificate, or that of an authority which has issued a right one.
func TestKnownIssueNodeCannotTellSignerCertificateFromAuthority(t *testing.T) {
	knownissue.RequireReproduced(t, checkNodeChannel(t, writeSelfSigned(t, 0)) == nil && checkNodeChannel(t, writeSelfSigned(t, 0, "authority.example")) != nil)
}
