package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/config"
)

// credentialReloadInterval serves files that are renewed without a signal, such as mounted secrets.
const credentialReloadInterval = time.Minute

// credentials holds the API's tokens, client authorities and TLS certificate, and reads their files again while the node runs.
type credentials struct {
	config      *config.Config
	privileges  [api.PrivilegeCount]atomic.Pointer[api.Credential]
	certificate atomic.Pointer[tls.Certificate]
}

// loadFiles keeps the previous value of a credential whose files are invalid.
func (c *credentials) loadFiles() error {
	tokenErr := cmp.Or(
		c.loadPrivilege(api.PrivilegeSeal, c.config.TokenFile, c.config.SealClientCAFile),
		c.loadPrivilege(api.PrivilegeMembers, cmp.Or(c.config.MembersTokenFile, c.config.TokenFile), c.config.MembersClientCAFile),
	)
	if c.config.APICertificateFile == "" {
		return tokenErr
	}
	certificate, err := c.config.LoadAPICertificate()
	if err == nil {
		c.certificate.Store(&certificate)
	}
	return errors.Join(tokenErr, err)
}

func (c *credentials) loadPrivilege(privilege api.Privilege, tokenFile, authoritiesFile string) (err error) {
	var loaded api.Credential
	if loaded.Token, err = config.LoadToken(tokenFile); err == nil && authoritiesFile != "" {
		loaded.ClientAuthorities, err = config.LoadCertificatePool(authoritiesFile)
	}
	if err == nil {
		c.privileges[privilege].Store(&loaded)
	}
	return err
}

func (c *credentials) getCredential(privilege api.Privilege) api.Credential {
	return *c.privileges[privilege].Load()
}

// buildTLSConfig returns nil if the API uses clear text.
func (c *credentials) buildTLSConfig() *tls.Config {
	if c.config.APICertificateFile == "" {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		NextProtos:     []string{"h2", "http/1.1"},
	}
}

func (c *credentials) runReloads(ctx context.Context, requests <-chan os.Signal, logger *slog.Logger) {
	for isFailing := false; ; {
		isRequested := false
		select {
		case <-ctx.Done():
			return
		case <-requests:
			isRequested = true
		case <-time.After(credentialReloadInterval):
		}
		err := c.loadFiles()
		if err != nil && (isRequested || !isFailing) {
			logger.Error("could not reload a credential; its previous value stays in use", "error", err)
		} else if err == nil && (isRequested || isFailing) {
			logger.Info("credentials reloaded")
		}
		isFailing = err != nil
	}
}
