// Package remotetest sets up remote signers for tests and the lab.
package remotetest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/signer"
)

// ConfigFileName is the name of a signer's configuration in its directory.
const ConfigFileName = "signer.toml"

// CreateCertificate writes a self-signed certificate for the IP address host to pathPrefix.pem, and its key to pathPrefix-key.pem.
func CreateCertificate(pathPrefix, host string) error {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: filepath.Base(pathPrefix)}, NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.ParseIP(host)}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return errors.Join(certificateErr, keyErr,
		os.WriteFile(pathPrefix+".pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644),
		os.WriteFile(pathPrefix+"-key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}

// MoveToSigner moves the keys and the vote log of the stopped node with nodeConfigFile to a new signer in directory, which listens at the IP:PORT address.
func MoveToSigner(nodeConfigFile, directory, address string) error {
	node, loadErr := config.Load(nodeConfigFile)
	content, readErr := os.ReadFile(nodeConfigFile)
	host, _, addressErr := net.SplitHostPort(address)
	if err := errors.Join(loadErr, readErr, addressErr, os.MkdirAll(filepath.Join(directory, config.DataDirectoryName), 0o700)); err != nil {
		return err
	}
	for _, name := range []string{signer.SentinelFileName, signer.NonceFileName, signer.BallotFileName} {
		err := os.Rename(filepath.Join(filepath.Dir(node.VoteLogFile), name), filepath.Join(directory, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	signerPrefix, nodePrefix := filepath.Join(directory, "signer"), filepath.Join(filepath.Dir(nodeConfigFile), "node")
	return errors.Join(
		CreateCertificate(signerPrefix, host), CreateCertificate(nodePrefix, host),
		os.Rename(node.KeyFile, filepath.Join(directory, config.OnlineKeysFileName)),
		os.Rename(node.GetVoteLogPaths()[0], filepath.Join(directory, config.DataDirectoryName, signer.LogFileName)),
		os.Rename(node.VoteLogFile, filepath.Join(directory, signer.LogFileName)),
		os.WriteFile(filepath.Join(directory, ConfigFileName), fmt.Appendf(nil,
			"genesis_file = %q\nlisten_address = %q\ntls_certificate_file = 'signer.pem'\ntls_key_file = 'signer-key.pem'\n"+
				"node_certificates_file = %q\n%s",
			node.GenesisFile, address, nodePrefix+".pem", config.FormatPipelinedKey(node.IsPipelined)), 0o644),
		os.WriteFile(nodeConfigFile, fmt.Appendf(content,
			"signer_address = %q\nsigner_certificate_file = %q\nsigner_client_certificate_file = 'node.pem'\nsigner_client_key_file = 'node-key.pem'\n",
			address, signerPrefix+".pem"), 0o644),
	)
}
