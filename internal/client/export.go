package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

// bundleIdleTimeout is how long a node may send nothing of a bundle.
const bundleIdleTimeout = 30 * time.Second

// DownloadBundle passes the audit bundle of the node at nodeURL to consume as a
// stream. It needs no genesis and verifies nothing; `laketon audit` does.
// transport may be nil for the default.
func DownloadBundle(ctx context.Context, transport http.RoundTripper, nodeURL string, request document.ExportRequest, consume func(io.Reader) error) error {
	client := &Client{HTTPClient: &http.Client{Transport: transport, CheckRedirect: refuseRedirect}}
	if err := client.addNode(nodeURL); err != nil {
		return fmt.Errorf("node URL: %w", err)
	}
	nodeURL = client.nodeURLs[0]
	query := url.Values{}
	for name, batch := range map[string]uint64{"from": request.FromBatch, "to": request.ToBatch, "checkpoint_batch": request.CheckpointBatch} {
		if batch != 0 {
			query.Set(name, strconv.FormatUint(batch, 10))
		}
	}
	if request.InstantUnixMillis != nil {
		query.Set("at", document.FormatTime(*request.InstantUnixMillis))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(bundleIdleTimeout, func() { cancel(fmt.Errorf("the node sent nothing for %s", bundleIdleTimeout)) })
	defer timer.Stop()
	body, err := client.sendCall(ctx, newGetCall(nodeURL+"/v1/export?"+query.Encode()))
	if err == nil {
		defer func() { _ = body.Close() }()
		err = consume(&idleTimeoutReader{body, timer})
	}
	if err != nil {
		return fmt.Errorf("node %s: %w", nodeURL, err)
	}
	return nil
}

// idleTimeoutReader restarts timer before each read.
type idleTimeoutReader struct {
	reader io.Reader
	timer  *time.Timer
}

func (r *idleTimeoutReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(bundleIdleTimeout)
	return r.reader.Read(buffer)
}
