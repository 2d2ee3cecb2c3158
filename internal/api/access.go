package api

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"strings"

	"laketon.example/laketon/internal/protocol/document"
)

// Privilege is a kind of call that needs a credential.
type Privilege int

// The privileges.
const (
	PrivilegeSeal Privilege = iota
	PrivilegeMembers
	PrivilegeCount
)

// Credential is what the caller of one [Privilege] must present.
type Credential struct {
	// Token is the bearer token. If it is empty, nobody is authorized.
	Token string
	// ClientAuthorities, unless it is nil, must also have issued the caller's TLS certificate.
	ClientAuthorities *x509.CertPool
}

// Listeners holds the plain TCP listeners of a server. Privileged and Metrics may be nil; each that is set takes
// its routes from Public, and has limits of its own, so that public clients cannot use them up.
type Listeners struct {
	Public net.Listener
	// Privileged also serves the public routes.
	Privileged net.Listener
	// Metrics serves only /metrics, /healthz and /readyz.
	Metrics net.Listener
}

// CloseAll closes the listeners that are set.
func (listeners Listeners) CloseAll() {
	for _, listener := range []net.Listener{listeners.Public, listeners.Privileged, listeners.Metrics} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// buildTLSConfig asks for a client certificate only where a call can need one, because a browser passes that question on to its user.
func (server *Server) buildTLSConfig(scope routeScope) *tls.Config {
	config := server.config.TLS.Clone()
	for privilege := range PrivilegeCount {
		if config != nil && !scope.omitsPrivileged && server.config.GetCredential(privilege).ClientAuthorities != nil {
			config.ClientAuth = tls.RequestClientCert
		}
	}
	return config
}

// routeScope says which routes a listener refuses. The zero value serves all.
type routeScope struct {
	omitsPublic, omitsPrivileged, omitsMetrics bool
	listenerIndex                              int
}

// The values of routeScope.listenerIndex.
const (
	publicListenerIndex = iota
	privilegedListenerIndex
	metricsListenerIndex
	listenerCount
)

// perListener holds a limit or a queue for each listener. Fair shares would not separate a proxy from an application at the same address.
type perListener[T any] [listenerCount]T

func newPerListener[T any](newValue func() T) (values perListener[T]) {
	for index := range values {
		values[index] = newValue()
	}
	return values
}

// getValue takes the context of a request.
func (values *perListener[T]) getValue(ctx context.Context) T {
	return values[getRouteScope(ctx).listenerIndex]
}

type routeScopeKey struct{}

func getRouteScope(ctx context.Context) routeScope {
	scope, _ := ctx.Value(routeScopeKey{}).(routeScope)
	return scope
}

func (scope routeScope) omitsPattern(pattern string) bool {
	switch pattern {
	case "/metrics":
		return scope.omitsMetrics
	case "/healthz", "/readyz":
		return false
	}
	return scope.omitsPublic
}

func newWrongListenerProblem(request *http.Request) error {
	return newProblem(document.ProblemUnknownRoute, "%.20s %.200q is not served at this address", request.Method, request.URL.Path)
}

// authorizeCall returns nil if request has the credential of privilege. In any case the call will be logged.
func (server *Server) authorizeCall(privilege Privilege, response http.ResponseWriter, request *http.Request) error {
	outcome := &response.(*budgetedResponse).outcome
	outcome.isPrivileged = true
	if getRouteScope(request.Context()).omitsPrivileged {
		return newWrongListenerProblem(request)
	}
	credential := server.config.GetCredential(privilege)
	var err error
	switch {
	case credential.Token == "":
		err = errors.New("this node holds no keys, expected the node of a member")
	// The token comes first, because a client's chain can cost 100 signature checks.
	case !hasToken(request, credential.Token):
		err = errors.New("expected the header \"Authorization: Bearer TOKEN\" with the content of the node's token file")
	case credential.ClientAuthorities != nil:
		outcome.clientSubject, err = verifyClientChain(getConnection(response).GetPeerCertificates(), credential.ClientAuthorities)
	}
	if err != nil {
		response.Header().Set("WWW-Authenticate", "Bearer")
		return newProblem(document.ProblemUnauthorized, "%.400v", err)
	}
	outcome.isAuthorized = true
	return nil
}

// verifyClientChain returns the subject of chain. The TLS handshake has proved that the client holds its key.
func verifyClientChain(chain []*x509.Certificate, authorities *x509.CertPool) (subject string, err error) {
	if len(chain) == 0 {
		return "", errors.New("the connection has no client certificate, expected one that is trusted for this call")
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	if _, err := chain[0].Verify(x509.VerifyOptions{Roots: authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return "", errors.New("the client certificate is not trusted for this call: " + err.Error())
	}
	return chain[0].Subject.String(), nil
}

// hasToken compares hashes, so that its time depends on neither the content nor the length of expectedToken.
func hasToken(request *http.Request, expectedToken string) bool {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	actual, expected := sha256.Sum256([]byte(strings.TrimSpace(token))), sha256.Sum256([]byte(expectedToken))
	return subtle.ConstantTimeCompare(actual[:], expected[:]) == 1 && strings.EqualFold(scheme, "Bearer")
}
