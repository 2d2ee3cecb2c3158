package main

import (
	"bufio"
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	requestsPerSecond = 60
	maxInFlightCount  = 128
	// requestTimeout exceeds a pause, so that a resumed node answers the requests from before it.
	requestTimeout = 40 * time.Second
)

// httpClient closes an unused connection before the node does, which is 10 s after accepting it.
var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32, IdleConnTimeout: 5 * time.Second}}

// position is the highest batch, with its round and time, that a client of this host has received. It survives a restart of the driver.
type position struct {
	mutex  sync.Mutex
	latest certificateFields
}

type certificateFields struct {
	Batch      int64  `json:"batch"`
	Round      int64  `json:"round"`
	TimeMillis int64  `json:"time_unix_ms"`
	LeaderName string `json:"leader_name"`
}

// mergeCertificate returns the higher of certificate and the position, and keeps it.
func (p *position) mergeCertificate(certificate certificateFields) certificateFields {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if certificate.Batch > p.latest.Batch {
		p.latest = certificate
	}
	return p.latest
}

func (p *position) getLatest() certificateFields { return p.mergeCertificate(certificateFields{}) }

func (p *position) saveFile(path string) { writeJSON(path, p.getLatest()) }

func (p *position) loadFile(path string) {
	if hasFile(path) {
		requireSuccess(json.Unmarshal(requireValue(os.ReadFile(path)), &p.latest))
	}
}

// sendRequest records one exchange, and returns the body of an answer with status 200. Status 0 records a transport error.
func (n *node) sendRequest(ctx context.Context, method, path string, body any) []byte {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record := fields{"node": n.index, "method": method, "path": path, "status": 0}
	var content io.Reader
	if body != nil {
		record["sent"], content = body, bytes.NewReader(requireValue(json.Marshal(body)))
	}
	request := requireValue(http.NewRequestWithContext(ctx, method, n.url+path, content))
	if method == http.MethodPut {
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(requireValue(os.ReadFile(n.getPath("api-token"))))))
	}
	begin := n.clock.readMillis()
	response, err := httpClient.Do(request)
	var answer []byte
	if err == nil {
		answer, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
	}
	end := n.clock.readMillis()
	record["at"], record["elapsed"] = end, end-begin
	defer n.recorder.writeRecord("request", record)
	if err != nil {
		record["cause"] = err.Error()[strings.LastIndex(err.Error(), ": ")+1:]
		return nil
	}
	var parsed struct {
		Type, State, Reason string
		Batch, Round        int64
		Member, Coordinator *int
	}
	_ = json.Unmarshal(answer, &parsed) // The checker reports an answer without the expected fields.
	record["status"] = response.StatusCode
	switch {
	case response.StatusCode != http.StatusOK:
		record["cause"] = strings.TrimPrefix(parsed.Type, "urn:laketon:problem:")
		return nil
	case path == "/v1/status":
		record["state"], record["reason"], record["batch"], record["round"] = parsed.State, parsed.Reason, parsed.Batch, parsed.Round
		n.isCoordinating.Store(parsed.Member != nil && parsed.Coordinator != nil && *parsed.Member == *parsed.Coordinator)
	case strings.HasPrefix(path, "/v1/"):
		record["document"] = n.recorder.storeDocument(bytes.TrimSpace(answer))
	}
	return answer
}

func (n *node) getResource(ctx context.Context, format string, arguments ...any) []byte {
	return n.sendRequest(ctx, http.MethodGet, fmt.Sprintf(format, arguments...), nil)
}

func drawDuration(limit time.Duration) time.Duration { return rand.N(limit) }

func (n *node) startClients(ctx context.Context, group *sync.WaitGroup) {
	for path, interval := range map[string]time.Duration{"/v1/status": time.Second, "/v1/evidence?proofs=false": 500 * time.Millisecond} {
		group.Go(func() {
			for waitDuration(ctx, interval/2+drawDuration(interval)) {
				n.getResource(ctx, "%s", path)
			}
		})
	}
	group.Go(func() {
		// This subscriber replays the whole history after each start of the driver, and seals.
		for next := int64(1); waitDuration(ctx, 100*time.Millisecond); {
			next = n.readStream(ctx, next, func(certificate certificateFields) {
				if certificate.LeaderName == formatName(n.index) {
					group.Go(func() { n.sealBatch(ctx, certificate) })
				}
			})
		}
	})
}

// putSeal sends one of two digests, which the checker derives as well.
func (n *node) putSeal(ctx context.Context, batch int64, variant int) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %d", n.seed, n.index, batch, variant))
	n.sendRequest(ctx, http.MethodPut, fmt.Sprintf("/v1/batches/%d/seal", batch), fields{"digest": fmt.Sprintf("%x", digest)})
}

// sealBatch sometimes seals late, and often sends a second digest. A replayed batch gets only the second digest.
func (n *node) sealBatch(ctx context.Context, certificate certificateFields) {
	if certificate.Batch >= n.position.getLatest().Batch-1 {
		if rand.IntN(8) == 0 {
			waitDuration(ctx, drawDuration(1500*time.Millisecond))
		}
		n.putSeal(ctx, certificate.Batch, 0)
	}
	n.putSeal(ctx, certificate.Batch, 1)
	n.getResource(ctx, "/v1/batches/%d/seal?wait=3s", certificate.Batch)
}

var streamCount atomic.Int64

// readStream records one connection from batch next, or without a start position if next is 0. It returns the batch to resume at.
func (n *node) readStream(ctx context.Context, next int64, handleCertificate func(certificateFields)) int64 {
	request := requireValue(http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/v1/events", nil))
	if next > 1 && rand.IntN(2) == 0 {
		request.Header.Set("Last-Event-ID", strconv.FormatInt(next-1, 10))
	} else if next > 0 {
		request.URL.RawQuery = fmt.Sprint("from_batch=", next)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return next
	}
	defer func() { _ = response.Body.Close() }()
	stream := streamCount.Add(1)
	n.recorder.writeRecord("stream", fields{"node": n.index, "stream": stream, "from": next, "status": response.StatusCode})
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, 1<<20)
	for event := make(map[string]string); response.StatusCode == http.StatusOK && lines.Scan(); {
		if key, value, hasValue := strings.Cut(lines.Text(), ": "); hasValue || lines.Text() != "" {
			event[key] = value
			continue
		}
		if event["event"] != "" {
			n.recorder.writeRecord("event", fields{
				"node": n.index, "stream": stream, "name": event["event"], "id": event["id"], "document": n.recorder.storeDocument([]byte(event["data"])),
			})
		}
		var certificate certificateFields
		if event["event"] == "certificate" && json.Unmarshal([]byte(event["data"]), &certificate) == nil {
			next = certificate.Batch + 1
			n.position.mergeCertificate(certificate)
			handleCertificate(certificate)
		}
		clear(event)
	}
	return next
}

func drawHex(byteCount int) string {
	value := make([]byte, byteCount)
	requireValue(cryptorand.Read(value))
	return fmt.Sprintf("%x", value)
}

// generateLoad sends requests at random times. A few nodes get most of them, and those nodes change every 40 s.
func (d *driver) generateLoad(ctx context.Context) {
	honest := slices.DeleteFunc(slices.Clone(d.nodes), func(n *node) bool { return n.isLiar })
	ranks := rand.NewZipf(rand.New(rand.NewPCG(d.seed, uint64(d.clock.readMillis()))), 1.3, 1, uint64(len(honest)-1))
	var requests sync.WaitGroup
	defer requests.Wait()
	for waitDuration(ctx, time.Duration(rand.ExpFloat64()*float64(time.Second)/requestsPerSecond)) {
		n := honest[(int(ranks.Uint64())+max(0, int(d.getPlanSecond())/40))%len(honest)]
		if n.inFlightCount.Load() < maxInFlightCount {
			n.inFlightCount.Add(1)
			requests.Go(func() {
				defer n.inFlightCount.Add(-1)
				n.sendRandomRequest(ctx)
			})
		}
	}
}

func (n *node) sendRandomRequest(ctx context.Context) {
	latest := n.position.getLatest()
	// drawNear returns a number close to highest or, less often, any lower one.
	drawNear := func(highest int64) int64 {
		if rand.IntN(3) == 0 {
			return 1 + rand.Int64N(highest+1)
		}
		return max(1, highest+2-rand.Int64N(7))
	}
	wait := []string{"", "", "?wait=1s"}[rand.IntN(3)]
	switch choice := rand.IntN(200); {
	case choice < 22:
		n.getResource(ctx, "/v1/time?nonce=%s", drawHex(6+rand.IntN(4)))
	case choice < 28:
		digests := make([]string, 1+rand.IntN(3))
		for index := range digests {
			digests[index] = drawHex(32)
		}
		n.sendRequest(ctx, http.MethodPost, "/v1/stamps", fields{"digests": digests})
	case choice < 70:
		n.getResource(ctx, "/v1/batches/%d%s", drawNear(latest.Batch), wait)
	case choice < 95:
		n.getResource(ctx, "/v1/batches/latest")
	case choice < 110:
		n.getResource(ctx, "/v1/batches?at=%s", time.UnixMilli(max(latest.TimeMillis, 60000)+1000-rand.Int64N(30000)).UTC().Format("2006-01-02T15:04:05.000Z"))
	case choice < 150:
		n.getResource(ctx, "/v1/rounds/%d%s", drawNear(latest.Round), wait)
	case choice < 175:
		n.getResource(ctx, "/v1/batches/%d/seal%s", drawNear(latest.Batch), wait)
	case choice < 178:
		n.putSeal(ctx, max(1, latest.Batch), 1)
	case choice < 188:
		n.getResource(ctx, "/v1/evidence/%d", rand.IntN(n.memberCount))
	case choice < 199:
		n.getResource(ctx, "%s", []string{"/healthz", "/readyz", "/v1/handovers"}[rand.IntN(3)])
	default:
		next := []int64{0, max(1, latest.Batch-rand.Int64N(20))}[rand.IntN(2)]
		for range 3 {
			streamContext, cancel := context.WithTimeout(ctx, drawDuration(4*time.Second))
			next = n.readStream(streamContext, next, func(certificateFields) {})
			cancel()
		}
	}
}

// probeRestartedNode asks a new process at once for what this host's clients had last received.
func (n *node) probeRestartedNode(ctx context.Context) {
	latest := n.position.getLatest()
	for answerCount, attemptCount := 0, 0; latest.Batch > 2 && answerCount < 8 && attemptCount < 200 && waitDuration(ctx, 100*time.Millisecond); attemptCount++ {
		if n.getResource(ctx, "/v1/status") != nil {
			answerCount++
			n.getResource(ctx, "/v1/batches/%d", latest.Batch)
			n.getResource(ctx, "/v1/batches/latest")
			n.getResource(ctx, "/v1/rounds/%d", latest.Round)
			n.getResource(ctx, "/v1/batches/%d/seal", latest.Batch-2)
		}
	}
}

// sweepArchive reads the node's handovers, proofs and a sample of its batches at the end of the run. The audit covers all batches.
func (n *node) sweepArchive(ctx context.Context) {
	if !n.waitUntilSecond(ctx, n.plan.SweepSecond) {
		return
	}
	n.getResource(ctx, "/v1/handovers")
	var list struct{ Accused []int }
	_ = json.Unmarshal(n.getResource(ctx, "/v1/evidence?proofs=false"), &list) // The checker reports a missing list.
	for _, accused := range list.Accused {
		n.getResource(ctx, "/v1/evidence/%d", accused)
	}
	for batch := 1 + rand.Int64N(10); batch < n.position.getLatest().Batch; batch += 10 {
		n.getResource(ctx, "/v1/batches/%d", batch)
	}
}
