package api

import (
	"context"
	"crypto/tls"
	"log"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"

	"laketon.example/laketon/internal/protocol/document"
)

// NewTLSConfig returns a value for Config.TLS that calls getCertificate for each handshake.
func NewTLSConfig(getCertificate func() *tls.Certificate) *tls.Config {
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil },
		NextProtos:     []string{"h2", "http/1.1"},
	}
}

// checkTokenTransport refuses credentials that crossed a network in clear text,
// whether or not they are valid.
func (server *Server) checkTokenTransport(request *http.Request) error {
	// A proxy forwards the basic authentication that it has checked itself.
	_, _, isBasic := request.BasicAuth()
	if request.Header.Get("Authorization") == "" || isBasic || server.config.TLS != nil || server.config.AllowsCleartextToken {
		return nil
	}
	if remote, _ := netip.ParseAddrPort(request.RemoteAddr); remote.Addr().IsLoopback() {
		return nil
	}
	return newProblem(document.ProblemCleartextToken,
		"Authorization arrived without TLS from remoteAddress=%s, expected https or a loopback client; replace the token if that network is not private", request.RemoteAddr)
}

// connectionLog receives the lines of http.Server. Anyone who can connect can
// violate HTTP/2, so only a panic or a failure to accept is a warning.
type connectionLog struct{ logger *slog.Logger }

// NewConnectionLog returns the ErrorLog of an [http.Server].
func NewConnectionLog(logger *slog.Logger) *log.Logger { return log.New(connectionLog{logger}, "", 0) }

func (writer connectionLog) Write(line []byte) (int, error) {
	text, level := strings.TrimSpace(string(line)), slog.LevelDebug
	if _, message, _ := strings.Cut(text, ": "); strings.HasPrefix(message, "panic") || strings.HasPrefix(message, "Accept error") {
		level = slog.LevelWarn
	}
	writer.logger.Log(context.Background(), level, "API connection failed", "error", text)
	return len(line), nil
}
