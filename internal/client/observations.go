package client

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"sync"
	"time"

	"laketon.example/laketon/internal/observation"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// observationIdleTimeout is how long a node may send nothing of its observations.
const observationIdleTimeout = 10 * time.Second

// DownloadObservations asks all nodes at once for their observations between from and to, and writes their complete, unverified records
// to output. It adds the handovers that they need to the trust store. Only a failure of output is an error.
func (client *Client) DownloadObservations(ctx context.Context, output io.Writer, from, to time.Time) (failures []NodeFailure, outputErr error) {
	var mutex sync.Mutex
	var downloads sync.WaitGroup
	for _, index := range client.listDistinctIndexes() {
		downloads.Go(func() {
			err := client.downloadObservations(ctx, client.nodeURLs[index], from, to, func(encoded []byte) error {
				mutex.Lock()
				defer mutex.Unlock()
				if outputErr == nil {
					_, outputErr = output.Write(observation.Framing.AppendRecord(nil, encoded))
				}
				return outputErr
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, NodeFailure{client.nodeURLs[index], err.Error()})
			}
		})
	}
	downloads.Wait()
	return failures, outputErr
}

func (client *Client) downloadObservations(ctx context.Context, nodeURL string, from, to time.Time, storeRecord func([]byte) error) error {
	bodyContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(observationIdleTimeout, func() { cancel(fmt.Errorf("the node sent no record for %s", observationIdleTimeout)) })
	defer timer.Stop()
	query := url.Values{"from": {document.FormatTime(from.UnixMilli())}, "to": {document.FormatTime(to.UnixMilli())}}
	body, err := client.sendCall(bodyContext, newGetCall(nodeURL+"/v1/observations?"+query.Encode()))
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	// This is about four times what an honest node has, so that a Byzantine one cannot fill the disk.
	maxSize := max(int64(to.Sub(from)/observation.DefaultInterval)+1, 744) * int64(4096+48*client.trust.GetLatestVerifier().GetMemberCount())
	var last []byte
	scanErr := observation.ScanRecords(io.LimitReader(body, maxSize), func(_ observation.Interval, encoded []byte) error {
		last = encoded
		timer.Stop()
		defer timer.Reset(observationIdleTimeout)
		return storeRecord(encoded)
	})
	if last == nil {
		return scanErr
	}
	_, err = verifyAnswer(ctx, client, nodeURL, last, func(trust *protocol.TrustStore, encoded []byte) (*protocol.Verifier, error) {
		var record observation.Record
		if err := codec.Decode(encoded, &record); err != nil {
			return nil, err
		}
		return trust.CheckHeader(&record.Receipt.Certificate.Header)
	})
	if scanErr != nil {
		return scanErr
	}
	return err
}
