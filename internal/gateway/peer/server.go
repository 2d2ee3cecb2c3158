package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/gateway/httpserve"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

// TransferTimeout bounds the download of one whole batch.
const TransferTimeout = 2 * time.Minute

// Request comes from the authenticated gateway of Sender.
type Request struct {
	Sender protocol.MemberID
	Batch  uint64
	// BodySize is negative if the sender has not stated it.
	BodySize int
	// PaceAnswer, if the handler sets it, precedes the write of each part of the answer to a peer, of at most 64 KiB.
	PaceAnswer func(size int) error

	body     io.Reader
	releases []func()
}

// ReleaseAfterAnswer calls release once the answer is written or has failed, and so no longer takes memory.
func (request *Request) ReleaseAfterAnswer(release func()) {
	request.releases = append(request.releases, release)
}

func (request *Request) runReleases() {
	for _, release := range request.releases {
		release()
	}
}

// ReadBody returns the body, unless that exceeds maxSize bytes.
func (request *Request) ReadBody(maxSize int) ([]byte, error) {
	return readBody(request.body, request.BodySize, maxSize)
}

// Handler returns the answer to request. The sender receives the text of an error.
type Handler func(ctx context.Context, request *Request) ([]byte, error)

type connectionKey struct{}

// authenticatedListener yields the connections that have completed their handshakes.
type authenticatedListener struct {
	net.Listener
	connections chan net.Conn
}

// Accept implements [net.Listener].
func (listener *authenticatedListener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-listener.connections; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

// ServePeers serves listener until ctx ends. It then closes listener and its connections, and waits for the handlers.
func (network *Network) ServePeers(ctx context.Context, listener net.Listener) {
	routes := http.NewServeMux()
	for route := range network.handlers {
		routes.HandleFunc(route.method+" /peer/"+route.name+"/{batch}", func(response http.ResponseWriter, request *http.Request) {
			parsed := &Request{BodySize: int(request.ContentLength), body: request.Body}
			defer parsed.runReleases()
			answer, err := network.serveRequest(route, parsed, response, request)
			writeAnswer(response, answer, parsed.PaceAnswer, err)
		})
	}
	var goroutines sync.WaitGroup
	protocols, settings := newHTTP2Settings()
	server := &http.Server{
		Protocols: protocols, HTTP2: settings, Handler: routes, MaxHeaderBytes: maxHeaderSize,
		ErrorLog: slog.NewLogLogger(network.options.Logger.Handler(), slog.LevelError),
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, accepted)
		},
	}
	authenticated := &authenticatedListener{Listener: listener, connections: make(chan net.Conn)}
	goroutines.Go(func() { _ = httpserve.ServeUntilCanceled(ctx, authenticated, server) })
	reportError := func(err error) { network.options.Logger.Warn("accept gateway connection", "error", err) }
	protocolNames := slices.AppendSeq([]string{protocolName}, maps.Keys(network.channelHandlers))
	transport.AcceptConnections(ctx, listener, descriptors.MaxAnonymousCount, reportError, func(raw net.Conn, removeAnonymous func()) {
		accepted, err := network.performHandshake(ctx, raw, tls.Server, protocolNames, func(*Record) error { return nil })
		removeAnonymous()
		if err != nil {
			network.options.Logger.Debug("refused gateway connection", "error", err)
			return
		}
		_ = accepted.SetDeadline(time.Time{})
		if name := getNegotiatedProtocol(accepted); network.channelHandlers[name] != nil {
			network.serveChannel(ctx, accepted, name)
			return
		}
		network.addInbound(accepted)
		authenticated.connections <- accepted
	})
	close(authenticated.connections)
	goroutines.Wait()
}

// addInbound closes one of the member's connections beyond maxInboundCount: one with a superseded key, or else the least recently used.
// A faulty gateway that forwards the member's handshakes to this one thus displaces only those.
func (network *Network) addInbound(accepted *connection) {
	link := network.getLink(accepted.record.Member)
	accepted.handleClose = func() {
		network.mutex.Lock()
		defer network.mutex.Unlock()
		link.inbound = slices.DeleteFunc(link.inbound, func(held *connection) bool { return held == accepted })
	}
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if link.inbound = append(link.inbound, accepted); len(link.inbound) > maxInboundCount {
		index := slices.IndexFunc(link.inbound, func(held *connection) bool {
			return network.directory.authorizeKey(held.record.Member, held.record.TLSKey) != nil
		})
		if index < 0 {
			index = slices.Index(link.inbound, slices.MinFunc(link.inbound[:maxInboundCount], func(a, b *connection) int {
				return cmp.Compare(a.lastRequestAt.Load(), b.lastRequestAt.Load())
			}))
		}
		_ = link.inbound[index].raw.Close()
		link.inbound = slices.Delete(link.inbound, index, index+1)
	}
}

// serveRequest completes parsed, and passes it to the handler of route.
func (network *Network) serveRequest(route Route, parsed *Request, response http.ResponseWriter, request *http.Request) ([]byte, error) {
	timeout := network.options.GetRequestTimeout()
	if request.ContentLength != 0 {
		_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(timeout))
	} else if request.Method == http.MethodGet {
		timeout = TransferTimeout
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	inbound := ctx.Value(connectionKey{}).(*connection)
	if route != postRecords {
		inbound.lastRequestAt.Store(time.Now().UnixNano())
	}
	sender := &inbound.record
	if err := network.directory.authorizeKey(sender.Member, sender.TLSKey); err != nil && (route.method != http.MethodGet || !network.isAwaitedAfterRemoval(sender)) {
		response.Header().Set("Connection", "close")
		return nil, err
	}
	batch, err := strconv.ParseUint(request.PathValue("batch"), 10, 62)
	if err := cmp.Or(network.getLink(sender.Member).requestRate.Wait(ctx), err); err != nil {
		return nil, err
	} else if lastBatch := network.directory.findLastBatch(sender.Member); batch > lastBatch {
		return nil, fmt.Errorf("batch=%d, expected at most %d, the last batch of member %d", batch, lastBatch, sender.Member)
	}
	parsed.Sender, parsed.Batch = sender.Member, batch
	return network.handlers[route](ctx, parsed)
}

func writeAnswer(response http.ResponseWriter, answer []byte, paceAnswer func(size int) error, err error) {
	status := http.StatusOK
	if pruned, isPruned := errors.AsType[*PrunedError](err); isPruned {
		status, answer = http.StatusGone, strconv.AppendUint(nil, pruned.FirstBatch, 10)
	} else if superseded, isSuperseded := errors.AsType[*supersededError](err); isSuperseded {
		status, answer = http.StatusForbidden, codec.Encode(&superseded.active)
	} else if errors.Is(err, ErrLateRun) {
		status, answer = http.StatusRequestTimeout, nil
	} else if err != nil {
		status, answer = http.StatusConflict, []byte(err.Error())
	}
	header := response.Header()
	header["Date"], header["Content-Type"], header["Content-Length"] = nil, nil, []string{strconv.Itoa(len(answer))}
	response.WriteHeader(status)
	// The timeout for each chunk frees the bulk slot of a peer that has lost this connection.
	for deadline := time.Now().Add(TransferTimeout); ; {
		if paceAnswer != nil && paceAnswer(min(len(answer), answerChunkSize)) != nil {
			return
		}
		_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(min(writeTimeout, time.Until(deadline))))
		size, err := response.Write(answer[:min(len(answer), answerChunkSize)])
		if answer = answer[size:]; err != nil || len(answer) == 0 {
			return // After a failure, net/http resets the stream.
		}
	}
}
