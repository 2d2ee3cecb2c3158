package entryload

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// maxLineSize holds the line of the largest entry.
	maxLineSize = 256 << 10
	// maxMemberFieldEnd bounds the offset in an entry's line at which the field member ends.
	maxMemberFieldEnd = 128
)

func openStream(ctx context.Context, httpClient *http.Client, gatewayURL, token string, fromBatch uint64) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(gatewayURL, "/v1/stream?from_batch=", fromBatch), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("status=%d, expected 200", response.StatusCode), response.Body.Close())
	}
	return response.Body, nil
}

// batchReader collects the lines of one batch. Every firm reads every line, so it decodes no JSON but the batch's last line.
type batchReader struct {
	*Application
	linesHash *xxhash.Digest
	own       []history.EntryRange
	// lastOwnLine is the line of the last of own. The other buffers are reused for each line.
	lastOwnLine, data, expectedText []byte
}

// recordStream hashes every line, and compares the firm's own entries with the posted ones. Equal hashes show that the other
// firms have compared the rest. It returns only with an error.
func (a *Application) recordStream(stream io.Reader) error {
	reader := &batchReader{Application: a, linesHash: xxhash.New()}
	batchMarker := []byte(`{"type":"batch"`)
	memberMarker, keyMarker := fmt.Appendf(nil, `"member":%d,`, a.Member.ID), []byte(`"key":"`+a.KeyPrefix)
	for lines := bufio.NewReaderSize(stream, maxLineSize); ; {
		line, err := lines.ReadSlice('\n')
		if err != nil {
			return err
		}
		_, _ = reader.linesHash.Write(line) // It never fails.
		if bytes.HasPrefix(line, batchMarker) {
			if err := reader.recordBatch(line); err != nil {
				return err
			}
		} else if bytes.Contains(line[:min(len(line), maxMemberFieldEnd)], memberMarker) {
			if _, fromNumber, hasPrefix := bytes.Cut(line, keyMarker); hasPrefix {
				reader.addOwnEntry(line, fromNumber)
			}
		}
	}
}

// addOwnEntry takes a line and its part after the key's prefix.
func (reader *batchReader) addOwnEntry(line, fromNumber []byte) {
	numberText, _, _ := bytes.Cut(fromNumber, []byte(`"`))
	number, _ := strconv.Atoi(string(numberText))
	reader.data = reader.appendData(reader.data[:0], number)
	expected := append(strconv.AppendInt(reader.expectedText[:0], int64(number), 10), `","data":"`...)
	reader.expectedText = append(hex.AppendEncode(expected, reader.data), '"')
	if !bytes.HasPrefix(fromNumber, reader.expectedText) {
		number = -1
	}
	if last := len(reader.own) - 1; last < 0 || reader.own[last].First < 0 || reader.own[last].First+reader.own[last].Count != number {
		reader.own = append(reader.own, history.EntryRange{First: number})
	}
	reader.own[len(reader.own)-1].Count++
	reader.lastOwnLine = append(reader.lastOwnLine[:0], line...)
}

func (reader *batchReader) recordBatch(line []byte) error {
	var end document.StreamBatch
	if err := json.Unmarshal(line, &end); err != nil {
		return err
	}
	certifiedTime, err := time.Parse(time.RFC3339, end.Time)
	if err != nil {
		return err
	}
	position := streamPosition{end.Batch + 1, reader.shown.Load().entryCount}
	for _, own := range reader.own {
		position.entryCount = max(position.entryCount, own.First+own.Count)
	}
	if len(reader.own) > 0 {
		var last document.StreamEntry
		if err := json.Unmarshal(reader.lastOwnLine, &last); err != nil {
			return err
		}
		channels.TrySend(reader.unproved, last)
	}
	reader.shown.Store(&position)
	reader.writeRecord(history.Entries{Streamed: &history.EntryBatch{
		Batch: end.Batch, Status: end.Status, CertifiedTime: history.NewInstant(certifiedTime), LinesHash: reader.linesHash.Sum64(), Own: reader.own,
	}})
	reader.own = nil
	reader.linesHash.Reset()
	return nil
}

func checkProof(ctx context.Context, gateway *client.Gateway, expected document.StreamEntry) error {
	proof, err := gateway.GetProof(ctx, expected.Batch, expected.Index, proofTimeout)
	if err == nil && (proof.Member != expected.Member || proof.Key != expected.Key || !bytes.Equal(proof.Data, expected.Data)) {
		return fmt.Errorf("%w: the proof has member=%d key=%q, expected %d and %q with its posted data",
			ErrViolation, proof.Member, proof.Key, expected.Member, expected.Key)
	}
	return err
}
