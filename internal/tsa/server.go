package tsa

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/digitorus/timestamp"
	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/gateway/httpserve"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	maxRequestSize     = 4 << 10
	maxConnectionCount = 2 * maxWaitingCount
	transferTimeout    = 10 * time.Second
)

// request is TimeStampReq of RFC 3161, section 2.4.1. Package timestamp drops its version and the parameters of its algorithm.
type request struct {
	Version           int
	Imprint           messageImprint
	Policy            asn1.ObjectIdentifier `asn1:"optional"`
	Nonce             *big.Int              `asn1:"optional"`
	NeedsCertificates bool                  `asn1:"optional"`
	Extensions        []pkix.Extension      `asn1:"optional,tag:0"`
}

// hasOversizedPolicy reports whether the request in body names a policy with a number that encoding/asn1 cannot parse, as under 2.25.
func hasOversizedPolicy(body []byte) bool {
	var prefix struct{ Version, Imprint, Policy asn1.RawValue }
	return unmarshalExactly(body, &prefix) == nil && prefix.Policy.FullBytes[0] == asn1.TagOID &&
		new(x509.OID).UnmarshalBinary(prefix.Policy.Bytes) == nil && unmarshalExactly(prefix.Policy.FullBytes, new(asn1.ObjectIdentifier)) != nil
}

// response is TimeStampResp of RFC 3161, section 2.4.2. Package timestamp cannot give a refusal a text.
type response struct {
	Status statusInfo
	Token  asn1.RawValue `asn1:"optional"`
}

type statusInfo struct {
	Status  timestamp.Status
	Text    []asn1.RawValue `asn1:"optional"`
	Failure asn1.BitString  `asn1:"optional"`
}

func newRefusal(failure timestamp.FailureInfo, cause error) response {
	bits := asn1.BitString{Bytes: make([]byte, failure/8+1), BitLength: int(failure) + 1}
	bits.Bytes[failure/8] = 0x80 >> (failure % 8)
	return response{Status: statusInfo{timestamp.Rejection, []asn1.RawValue{{Tag: asn1.TagUTF8String, Bytes: []byte(cause.Error())}}, bits}}
}

type authority struct {
	signer  *Signer
	batcher *batcher
	logger  *slog.Logger
	// failureLog limits the log's rate during an outage.
	failureLog rate.Sometimes
}

// ServeRequests answers time-stamp requests on listener until ctx ends.
func ServeRequests(ctx context.Context, listener net.Listener, signer *Signer, stampDigests StampFunction, logger *slog.Logger) error {
	server := &authority{signer: signer, batcher: newBatcher(ctx, stampDigests), logger: logger, failureLog: rate.Sometimes{Interval: 10 * time.Second}}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /{$}", server.handleRequest)
	return httpserve.ServeUntilCanceled(ctx, netutil.LimitListener(listener, maxConnectionCount), &http.Server{
		Handler: routes, MaxHeaderBytes: maxRequestSize, ReadHeaderTimeout: transferTimeout, ReadTimeout: transferTimeout, WriteTimeout: transferTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	})
}

func (server *authority) handleRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestSize))
	if err != nil {
		http.Error(writer, fmt.Sprintf("expected an RFC 3161 request of at most %d bytes", maxRequestSize), http.StatusBadRequest)
		return
	}
	encoded, err := asn1.Marshal(server.buildResponse(request.Context(), body))
	if err != nil {
		panic(err)
	}
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout)) // The wait for the receipt does not count.
	writer.Header().Set("Content-Type", "application/timestamp-reply")
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded))) // OpenSSL's HTTP client reads no chunks.
	_, _ = writer.Write(encoded)
}

func (server *authority) buildResponse(ctx context.Context, body []byte) response {
	request := new(request)
	if hasOversizedPolicy(body) {
		return newRefusal(timestamp.UnacceptedPolicy, fmt.Errorf("reqPolicy is another policy, expected none or %s", policyOID))
	}
	if err := unmarshalExactly(body, request); err != nil || request.Version != 1 || len(request.Imprint.Digest) == 0 {
		return newRefusal(timestamp.BadDataFormat, errors.New("expected a DER TimeStampReq of version 1 with a SHA-256, SHA-384 or SHA-512 imprint"))
	}
	subject, err := newSubject(request.Imprint)
	switch {
	case err != nil:
		return newRefusal(timestamp.BadAlgorithm, err)
	case request.Policy != nil && !request.Policy.Equal(policyOID):
		return newRefusal(timestamp.UnacceptedPolicy, fmt.Errorf("reqPolicy=%s, expected none or %s", request.Policy, policyOID))
	case len(request.Extensions) > 0:
		return newRefusal(timestamp.UnacceptedExtension, fmt.Errorf("extension=%s, expected none", request.Extensions[0].Id))
	}
	_, _ = rand.Read(subject.SerialNumber[:]) // It never fails.
	var signed []byte
	var signErr error
	err = server.batcher.stampDigest(ctx, subject.computeDigest(), func(receipt *document.Receipt) {
		signed, signErr = server.signer.signToken(&Token{subject, time.UnixMilli(receipt.TimeUnixMillis), getAccuracy(receipt), document.Encode(receipt)}, request)
	})
	if errors.Is(err, errOverloaded) {
		return newRefusal(timestamp.SystemFailure, errOverloaded)
	} else if ctx.Err() != nil {
		return newRefusal(timestamp.SystemFailure, errors.New("the client has closed its connection, or the authority is stopping"))
	} else if err != nil {
		return server.reportFailure(timestamp.TimeNotAvailable, "no quorum certified the request", err)
	}
	if signErr != nil {
		return server.reportFailure(timestamp.SystemFailure, "the authority's certificate cannot sign the token", signErr)
	}
	return response{Token: asn1.RawValue{FullBytes: signed}}
}

// reportFailure logs cause, which can name the firm's nodes, and gives the client only message.
func (server *authority) reportFailure(failure timestamp.FailureInfo, message string, cause error) response {
	server.failureLog.Do(func() { server.logger.Error(message, "error", cause) })
	return newRefusal(failure, errors.New(message))
}
