package budget

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// If the two disagreed on the end of a request, a proxy's clients could receive each other's responses.
func FuzzPlainRequestAgreesWithNetHTTP(f *testing.F) {
	const post = "POST /v1/stamps HTTP/1.1\r\nHost: h\r\n"
	for input, expected := range map[string]string{
		"GET /v1/time?nonce=00 HTTP/1.1\r\nHost: h\r\nConnection: Keep-Alive\r\n\r\n": "GET /v1/time",
		post + "content-length: 2\r\n\r\n{}":                                          "POST /v1/stamps",
		post + "Content-Length: 3\r\n\r\n{}":                                          "",
		post + "Content-Length: 1\r\n\r\n{}":                                          "",
		post + "Content-Length: 2\r\n\r\n":                                            "",
		post + "\r\n" + post + "\r\n":                                                 "",
		post + "X: a\nContent-Length: 2\r\n\r\n":                                      "",
		post + "X: a\r\n Content-Length: 2\r\n\r\n{}":                                 "",
		post + "Transfer-Encoding: chunked\r\n\r\n":                                   "",
		post + "Connection: close\r\n\r\n":                                            "",
		"GET /v1/time HTTP/1.0\r\nHost: h\r\n\r\n":                                    "",
		post:                                     "",
		post + "Host: h\r\n\r\n":                 "",
		post + "Authorization: Bearer t\r\n\r\n": "",
		post + "Expect: x\r\n\r\n":               "",
		"GET /v1/time HTTP/1.1\r\nX: a\r\n\r\n":  "",
		"GET /v1/time?a HTTP/1.1\nContent-Length: 1 HTTP/1.1\r\nHost: h\r\n\r\n": "",
	} {
		request, isPlain := parsePlainRequest([]byte(input))
		require.Equal(f, expected != "", isPlain, "%q", input)
		require.True(f, !isPlain || string(request.Route) == expected, "%q", input)
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		plain, isPlain := parsePlainRequest(input)
		isPlain = isPlain && (string(plain.Route) == "GET /v1/time" || string(plain.Route) == "POST /v1/stamps")
		reader := bufio.NewReader(bytes.NewReader(input))
		request, err := http.ReadRequest(reader)
		if err != nil {
			require.False(t, isPlain, "%v", err)
			return
		}
		body, bodyErr := io.ReadAll(request.Body)
		rest, _ := io.ReadAll(reader)
		isExact := bodyErr == nil && len(rest) == 0 && request.ContentLength >= 0
		var boundary requestBoundary
		for part := range slices.Chunk(input, 3) {
			boundary.addInput(part)
		}
		boundary.endRequest(request.ContentLength)
		require.Equal(t, isExact, boundary.isNext())
		if isPlain {
			require.True(t, isExact && !request.Close)
			require.Equal(t, []string{request.Method + " " + request.URL.Path, request.URL.RawQuery, string(body)}, []string{string(plain.Route), string(plain.Query), string(plain.Body)})
		}
	})
}

func FuzzHTTP2UsageIgnoresSegmentation(f *testing.F) {
	const open, data, reset = "\x00\x00\x01\x01\x04\x00\x00\x00\x01\x82", "\x00\x00\x02\x00\x01\x00\x00\x00\x01{}", "\x00\x00\x04\x03\x00\x80\x00\x00\x01\x00\x00\x00\x08"
	measureInput := func(input []byte, segmentSize int) (size int64) {
		usage := http2Usage{streamSizes: make(map[uint32]int64)}
		for segment := range slices.Chunk(input, segmentSize) {
			growth, _ := usage.addInput(segment, 0)
			if size += growth; usage.headers.err != nil {
				return 0 // The connection is reset.
			}
		}
		return size
	}
	require.Greater(f, measureInput([]byte(open+data), 1), measureInput([]byte(open), 1))
	require.Equal(f, streamSlotSize+(&headerDecoder{fieldCount: 1, maxBlockSize: 1}).computeOwnSize(), measureInput([]byte(open+data+reset+reset), 1))
	f.Add([]byte(open+data+reset+open), uint8(4))
	f.Fuzz(func(t *testing.T, input []byte, segmentSize uint8) {
		expected := measureInput(input, len(input)+1)
		require.GreaterOrEqual(t, expected, int64(0))
		require.Equal(t, expected, measureInput(input, int(segmentSize)+1))
	})
}
