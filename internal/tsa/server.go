package tsa

import (
	"context"
	"crypto/rand"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"log/slog"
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
	request, err := timestamp.ParseRequest(body)
	if err != nil {
		return newRefusal(timestamp.BadDataFormat, errors.New("expected a DER TimeStampReq with a SHA-256, SHA-384 or SHA-512 imprint"))
	}
	subject := Subject{Algorithm: request.HashAlgorithm, Imprint: request.HashedMessage}
	switch err := subject.checkImprint(); {
	case err != nil:
		return newRefusal(timestamp.BadAlgorithm, err)
	case request.TSAPolicyOID != nil && !request.TSAPolicyOID.Equal(policyOID):
		return newRefusal(timestamp.UnacceptedPolicy, fmt.Errorf("reqPolicy=%s, expected none or %s", request.TSAPolicyOID, policyOID))
	case len(request.Extensions) > 0:
		return newRefusal(timestamp.UnacceptedExtension, fmt.Errorf("extension=%s, expected none", request.Extensions[0].Id))
	}
	_, _ = rand.Read(subject.SerialNumber[:]) // It never fails.
	var signed []byte
	var signErr error
	err = server.batcher.stampDigest(ctx, subject.computeDigest(), func(receipt *document.Receipt) {
		signed, signErr = server.signer.signToken(&Token{subject, time.UnixMilli(receipt.TimeUnixMillis), getAccuracy(receipt), document.Encode(receipt)}, request)
	})
	if errors.Is(err, errOverloaded) || ctx.Err() != nil {
		return newRefusal(timestamp.SystemFailure, errOverloaded)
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
