package budget

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/fairshare"
)

// expandLabel is HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
func expandLabel(t *testing.T, secret []byte, label string, size byte) []byte {
	label = "tls13 " + label
	expanded, err := hkdf.Expand(sha256.New, secret, string([]byte{0, size, byte(len(label))})+label+"\x00", int(size))
	require.NoError(t, err)
	return expanded
}

// encryptRecord returns the record with the given sequence number under a traffic secret. plaintext ends with its content type.
func encryptRecord(t *testing.T, secret []byte, sequence byte, plaintext string) []byte {
	block, err := aes.NewCipher(expandLabel(t, secret, "key", 16))
	require.NoError(t, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(t, err)
	header := []byte{23, 3, 3, 0, byte(len(plaintext) + aead.Overhead())}
	nonce := expandLabel(t, secret, "iv", 12)
	nonce[11] ^= sequence
	return slices.Concat(header, aead.Seal(nil, nonce, []byte(plaintext), header))
}

// crypto/tls has no call that sends a KeyUpdate, so the test encrypts the records itself.
// It accepts only 16 in a row, so one byte of a request follows each run.
func TestKeyUpdatesWaitInQueue(t *testing.T) {
	const keyUpdate, maxUpdatesPerTurn = "\x18\x00\x00\x01\x00\x16", 400
	request := "GET / HTTP/1.1\r\nHost: " + strings.Repeat("h", 200) + "\r\n\r\n"
	source := httptest.NewTLSServer(nil)
	source.Close()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var turnCount, requestCount atomic.Int64
	listener, err := NewListener(t.Context(), tcp, Config{
		MaxHeapSize: 16 << 20, MaxSocketBufferSize: 16 << 20, MaxConnections: 100, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour,
		TLS: &tls.Config{Certificates: source.TLS.Certificates, MinVersion: tls.VersionTLS13}, WaitToAccept: func() {},
		ServePlainRequest: func(context.Context, PlainRequest) bool { return false },
		WaitToHandshake:   func(context.Context, fairshare.Caller) {}, WaitToParse: func(int) { turnCount.Add(1) },
	})
	require.NoError(t, err)
	server := &http.Server{ReadTimeout: time.Hour, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) })}
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()

	countTurns := func(runLength int) int64 {
		var keyLog strings.Builder
		clientTLS := source.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		clientTLS.KeyLogWriter = &keyLog
		client, err := tls.Dial("tcp", tcp.Addr().String(), clientTLS)
		require.NoError(t, err)
		defer func() { _ = client.NetConn().Close() }()
		if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
			t.Skip("crypto/tls selects AES-GCM only with hardware support")
		}
		secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1])
		require.NoError(t, err)
		var records []byte
		var sequence byte
		for _, character := range request {
			for range runLength {
				records = append(records, encryptRecord(t, secret, sequence, keyUpdate)...)
				secret, sequence = expandLabel(t, secret, "traffic upd", sha256.Size), 0
			}
			records = append(records, encryptRecord(t, secret, sequence, string(character)+"\x17")...)
			sequence++
		}
		_, err = client.NetConn().Write(records)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return requestCount.Swap(0) == 1 }, 30*time.Second, time.Millisecond)
		return turnCount.Swap(0)
	}
	require.GreaterOrEqual(t, countTurns(15)-countTurns(0), int64(15*len(request)/maxUpdatesPerTurn))
}
