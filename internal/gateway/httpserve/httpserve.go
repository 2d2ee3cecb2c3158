// Package httpserve runs an HTTP server for the lifetime of a context.
package httpserve

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
)

// ServeUntilCanceled serves listener until that fails or ctx ends. It then closes listener and all connections,
// and returns once no handler is running, so that the caller can close what the handlers use.
func ServeUntilCanceled(ctx context.Context, listener net.Listener, server *http.Server) error {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.RWMutex
	handler := server.Handler
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !running.TryRLock() {
			panic(http.ErrAbortHandler)
		}
		defer running.RUnlock()
		handler.ServeHTTP(response, request)
	})
	context.AfterFunc(ctx, func() { _ = server.Close() })
	err := server.Serve(listener)
	cancel()
	running.Lock()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
