package entryload

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// ComputeShare returns the part of the load that the firm at index posts, which is proportional to 1/(index+1).
func ComputeShare(index, firmCount int) float64 {
	totalWeight := 0.0
	for other := range firmCount {
		totalWeight += 1 / float64(other+1)
	}
	return 1 / float64(index+1) / totalWeight
}

// buildData returns size incompressible bytes that differ for each seed and index.
func buildData(seed uint64, index, size int) []byte {
	random, data := rand.NewPCG(seed, uint64(index)), make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:size]
}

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

// scanLines writes every line to linesHash, and passes on only the entries of member and the ends of
// batches. Equal hashes show that the other firms have checked the rest. It returns only with an error.
func scanLines(stream io.Reader, member protocol.MemberID, linesHash hash.Hash, handleLine func(line []byte, isBatch bool) error) error {
	ownMarker, batchMarker := fmt.Appendf(nil, `"member":%d,`, member), []byte(`{"type":"batch"`)
	const maxMarkerEnd = 128
	for lines := bufio.NewReaderSize(stream, 256<<10); ; {
		line, err := lines.ReadSlice('\n')
		if err != nil {
			return err
		}
		linesHash.Write(line)
		if isBatch := bytes.HasPrefix(line, batchMarker); isBatch || bytes.Contains(line[:min(len(line), maxMarkerEnd)], ownMarker) {
			if err := handleLine(line, isBatch); err != nil {
				return fmt.Errorf("%w: %w", ErrViolation, err)
			}
		}
	}
}

func checkProof(ctx context.Context, gateway *client.Gateway, expected document.StreamEntry, timeout time.Duration) error {
	proof, err := gateway.GetProof(ctx, expected.Batch, expected.Index, timeout)
	if err == nil && (proof.Member != expected.Member || proof.Key != expected.Key || !bytes.Equal(proof.Data, expected.Data)) {
		return fmt.Errorf("%w: the proof has member=%d key=%q, expected %d and %q with its posted data", ErrViolation, proof.Member, proof.Key, expected.Member, expected.Key)
	}
	return err
}
