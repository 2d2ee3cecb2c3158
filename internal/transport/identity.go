package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"laketon.example/laketon/internal/wire"
)

// formatProtocolName returns the ALPN name of a version of the peer protocol on one network.
func formatProtocolName(version int, networkID [32]byte) string {
	return fmt.Sprintf("laketon-link/%d/%x", version, networkID)
}

// identity is the local key with the TLS configuration that presents it, in either role.
type identity struct {
	signer    crypto.Signer
	tlsConfig *tls.Config
}

func newIdentity(signer crypto.Signer, networkID [32]byte) (*identity, error) {
	if signer == nil {
		return nil, errors.New("identity is nil, expected an Ed25519 signer")
	}
	if _, isEd25519 := signer.Public().(ed25519.PublicKey); !isEd25519 {
		return nil, fmt.Errorf("identity has key type %T, expected ed25519.PublicKey", signer.Public())
	}
	// The certificate only carries the key. It has no names or validity period, so links do not depend on clocks.
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("create identity certificate: %w", err)
	}
	return &identity{signer: signer, tlsConfig: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: signer}},
		ClientAuth:   tls.RequireAnyClientCert,
		// configureTLS replaces chain verification with a comparison to the pinned keys.
		InsecureSkipVerify: true, //nolint:gosec
		NextProtos:         []string{formatProtocolName(wire.Version2, networkID), formatProtocolName(wire.Version1, networkID)},
		// The cheapest key exchange in this TLS library; see journal/peer-links.md.
		CurvePreferences:            []tls.CurveID{tls.CurveP256},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}

// configureTLS returns a configuration that accepts only a key that is listed for peer, on the same network. It
// stores the presented key in identityKey.
func (i *identity) configureTLS(peer *peerState, identityKey *[32]byte) *tls.Config {
	config := i.tlsConfig.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !slices.Contains(config.NextProtos, state.NegotiatedProtocol) {
			return fmt.Errorf("protocol=%q, expected one of %q", state.NegotiatedProtocol, config.NextProtos)
		}
		if count := len(state.PeerCertificates); count != 1 {
			return fmt.Errorf("certificateCount=%d, expected 1", count)
		}
		publicKey, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		if !isEd25519 || !peer.hasKey([32]byte(publicKey)) {
			return fmt.Errorf("identity key %x is not listed for peer=%d", []byte(publicKey), peer.id)
		}
		*identityKey = [32]byte(publicKey)
		return nil
	}
	return config
}
