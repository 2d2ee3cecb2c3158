package api

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRefuseTokenInClearTextFromBeyondLoopback(t *testing.T) {
	for _, testCase := range []struct {
		remoteAddress, authorization string
		isTLS, allowsCleartext       bool
		expectedStatus               int
	}{
		{"192.0.2.1:5", "Bearer x", false, false, http.StatusForbidden},
		{"[2001:db8::1]:5", "Bearer x", false, false, http.StatusForbidden},
		{"unknown", "Bearer x", false, false, http.StatusForbidden},
		{"192.0.2.1:5", "", false, false, http.StatusOK},
		{"192.0.2.1:5", "Bearer x", true, false, http.StatusOK},
		{"192.0.2.1:5", "Bearer x", false, true, http.StatusOK},
		{"192.0.2.1:5", "Basic dXNlcjpwYXNzd29yZA==", false, false, http.StatusOK},
		{"127.0.0.2:5", "Bearer x", false, false, http.StatusOK},
		{"[::1]:5", "Bearer x", false, false, http.StatusOK},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/healthz", nil), httptest.NewRecorder()
		request.RemoteAddr = testCase.remoteAddress
		request.Header.Set("Authorization", testCase.authorization)
		request.Header.Set("X-Forwarded-For", "127.0.0.1")
		config := Config{AllowsCleartextToken: testCase.allowsCleartext}
		if testCase.isTLS {
			config.TLS = &tls.Config{}
		}
		NewServer(config).ServeHTTP(response, request)
		assert.Equal(t, testCase.expectedStatus, response.Code, "%+v", testCase)
	}
}

func TestFailedHandshakeIsNoWarning(t *testing.T) {
	var output strings.Builder
	connectionLog := NewConnectionLog(slog.New(slog.NewTextHandler(&output, nil)))
	connectionLog.Print("http: TLS handshake error from 192.0.2.1:5: EOF")
	connectionLog.Print("http2: server connection error from 192.0.2.1:5: connection error: PROTOCOL_ERROR")
	assert.Empty(t, output.String())
	connectionLog.Print("http: panic serving 192.0.2.1:5")
	assert.Contains(t, output.String(), "level=WARN")
}
