package remote

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"laketon.example/laketon/internal/credentialcheck"
	"laketon.example/laketon/internal/signer"
)

const credentialTimeout = callTimeout / 2

// CredentialResult is whether a signer's files would work at its next start.
type CredentialResult struct {
	// Expiry is that of the signer's TLS certificate, or zero if that fails to load.
	Expiry time.Time
	Fault  error
}

// CheckCredentials has the signer read its TLS files, key file and passphrase. It needs no lease.
func (client *Client) CheckCredentials() (result CredentialResult, err error) {
	answer, err := client.performCall(&request{method: methodCheckCredentials})
	if err != nil {
		return result, err
	}
	if answer.unixMillis > 0 {
		result.Expiry = time.UnixMilli(answer.unixMillis)
	}
	if answer.credentialFault != "" {
		result.Fault = errors.New(answer.credentialFault)
	}
	return result, nil
}

// checkCredentials returns well within callTimeout, so that a blocked file system ends no session.
func (p *process) checkCredentials(result *response) {
	fault := fmt.Errorf("reading the credential files has taken over %s", credentialTimeout)
	select {
	case <-time.After(credentialTimeout):
	case checked := <-p.credentialReads.DoChan("", func() (any, error) {
		certificate, err := p.config.Channel.CheckCertificates()
		return credentialcheck.GetExpiry(certificate), errors.Join(err, p.checkKeyFile())
	}):
		result.unixMillis, fault = checked.Val.(time.Time).UnixMilli(), checked.Err
	}
	if fault != nil {
		result.credentialFault = fmt.Sprintf("%.*s", maxTextLength/utf8.UTFMax, fault)
	}
}

// checkKeyFile returns nil if a new process could read the key file, and would find its member's current keys if this one holds them.
func (p *process) checkKeyFile() error {
	p.keysMutex.Lock()
	defer p.keysMutex.Unlock()
	for _, member := range p.trust.GetLatestVerifier().MemberSet.Members {
		if slices.ContainsFunc(p.onlineKeys, func(keys *signer.OnlineKeys) bool { return keys.GetIdentityKey() == member.IdentityKey }) {
			return p.config.Unlocker.CheckStoredKeys(p.config.KeyFile, &member.MemberRecord)
		}
	}
	return p.config.Unlocker.CheckPassphrase(p.config.KeyFile)
}
