package config

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
)

// ChannelReloader holds the last valid content of a [Channel]'s files. Its zero value is ready, and it is safe for concurrent use.
type ChannelReloader struct {
	mutex         sync.Mutex
	certificate   *tls.Certificate
	trusted       *x509.CertPool
	listed        [][]byte
	lastErrorText string
}

// LoadTLSConfig is [Channel.LoadTLSConfig], but an invalid key pair or trusted file keeps its previous value, independently of the other.
func (reloader *ChannelReloader) LoadTLSConfig(channel Channel, logger *slog.Logger) (*tls.Config, error) {
	reloader.mutex.Lock()
	defer reloader.mutex.Unlock()
	certificate, certificateErr := LoadKeyPair("certificate", channel.CertificateFile, "private key", channel.KeyFile)
	if certificateErr == nil {
		reloader.certificate = &certificate
	}
	trusted, listed, trustedErr := loadTrustedCertificates(channel.TrustedFile)
	if trustedErr == nil {
		reloader.trusted, reloader.listed = trusted, listed
	}
	err := errors.Join(certificateErr, trustedErr)
	if reloader.certificate == nil || reloader.trusted == nil {
		return nil, err
	}
	if err != nil && err.Error() != reloader.lastErrorText {
		logger.Error("could not read a file of the signer channel again; its previous content stays in use", "error", err)
	}
	reloader.lastErrorText = fmt.Sprint(err)
	return channel.buildTLSConfig(*reloader.certificate, reloader.trusted, reloader.listed), nil
}

// ListTrustedCertificates returns the certificates that the last valid trusted file listed.
func (reloader *ChannelReloader) ListTrustedCertificates() []*x509.Certificate {
	reloader.mutex.Lock()
	defer reloader.mutex.Unlock()
	certificates, _ := x509.ParseCertificates(slices.Concat(reloader.listed...)) // Each was parsed before.
	return certificates
}
