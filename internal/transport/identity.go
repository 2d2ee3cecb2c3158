package transport

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"laketon.example/laketon/internal/version"
)

// formatProtocolName returns the ALPN name of the peer protocol on one network.
func formatProtocolName(networkID [32]byte) string {
	return fmt.Sprintf("laketon-link/%d/%x", version.PeerProtocol, networkID)
}

// identity is the local key with the TLS configuration that presents it, in either role.
type identity struct {
	signer    crypto.Signer
	tlsConfig *tls.Config
}

// RestrictedSigner is an identity key whose Sign accepts only what [IsHandshakeMessage] does.
type RestrictedSigner interface {
	crypto.Signer
	// GetCertificate and SignPreamble return what the functions BuildCertificate and SignPreamble do for the key itself.
	GetCertificate() []byte
	SignPreamble(from, to PeerID) ([]byte, error)
}

// BuildCertificate returns the certificate that carries the key of signer. It has no names or validity period, so links do not depend on clocks.
func BuildCertificate(signer crypto.Signer) ([]byte, error) {
	if restricted, isRestricted := signer.(RestrictedSigner); isRestricted {
		return restricted.GetCertificate(), nil
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	return x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
}

// IsHandshakeMessage reports whether message is the content of a CertificateVerify signature (RFC 8446, section 4.4.3).
func IsHandshakeMessage(message []byte) bool {
	return slices.ContainsFunc([]string{"client", "server"}, func(role string) bool {
		transcriptHash, hasPrefix := bytes.CutPrefix(message, fmt.Appendf(nil, "%64sTLS 1.3, %s CertificateVerify\x00", "", role))
		return hasPrefix && (len(transcriptHash) == sha256.Size || len(transcriptHash) == sha512.Size384)
	})
}

func newIdentity(signer crypto.Signer, networkID [32]byte) (*identity, error) {
	if signer == nil {
		return nil, errors.New("identity is nil, expected an Ed25519 signer")
	}
	if _, isEd25519 := signer.Public().(ed25519.PublicKey); !isEd25519 {
		return nil, fmt.Errorf("identity has key type %T, expected ed25519.PublicKey", signer.Public())
	}
	certificate, err := BuildCertificate(signer)
	if err != nil {
		return nil, fmt.Errorf("create identity certificate: %w", err)
	}
	return &identity{signer: signer, tlsConfig: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: signer}},
		ClientAuth:   tls.RequireAnyClientCert,
		// configureTLS replaces chain verification with a comparison to the pinned keys.
		InsecureSkipVerify: true, //nolint:gosec
		NextProtos:         []string{formatProtocolName(networkID)},
		// The cheapest key exchange in this TLS library; see journal/decisions/peer-links.md.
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
