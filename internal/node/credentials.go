package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/config"
)

// credentials holds the API's tokens, client authorities and TLS certificate, and reads their files again while the node runs.
type credentials struct {
	config      *config.Config
	checks      *credentialChecks
	privileges  [api.PrivilegeCount]atomic.Pointer[api.Credential]
	certificate atomic.Pointer[tls.Certificate]
}

// loadFiles keeps the previous value of each file that is invalid.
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

func (c *credentials) loadPrivilege(privilege api.Privilege, tokenFile, authoritiesFile string) error {
	var loaded api.Credential
	var tokenErr, authoritiesErr error
	loaded.Token, tokenErr = config.LoadToken(tokenFile)
	if authoritiesFile != "" {
		loaded.ClientAuthorities, authoritiesErr = config.LoadCertificatePool(authoritiesFile)
	}
	previous, err := c.privileges[privilege].Load(), errors.Join(tokenErr, authoritiesErr)
	if previous == nil && err != nil {
		return err
	}
	if tokenErr != nil {
		loaded.Token = previous.Token
	}
	if authoritiesErr != nil {
		loaded.ClientAuthorities = previous.ClientAuthorities
	}
	c.privileges[privilege].Store(&loaded)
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
	return api.NewTLSConfig(c.certificate.Load)
}

func (c *credentials) runReloads(ctx context.Context, requests <-chan os.Signal, logger *slog.Logger) {
	config.RunCredentialReloads(ctx, requests, logger, c.reloadAndCheck)
}
