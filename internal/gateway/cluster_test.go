package gateway_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	period = 500 * time.Millisecond
	token  = "test-token"
	// conditionTimeout is in simulated time.
	conditionTimeout = 30 * time.Second
)

// cluster runs real gateways on real files, with a fakeChain, a memoryNetwork and the clock of testing/synctest.
type cluster struct {
	*testing.T
	chain   *fakeChain
	network memoryNetwork
	client  *http.Client
	firms   []*firm
}

// firm is one gateway with its application.
type firm struct {
	*cluster
	member protocol.MemberID
	config gateway.Config
	// These are the firstBatch, lastBatch and missedBatch of its fakeNode.
	firstNodeBatch                 atomic.Uint64
	lastNodeBatch, missedNodeBatch uint64
	// nodeDelay is the delay of its fakeNode.
	nodeDelay atomic.Int64
	// listenAddress, unless it is empty, replaces config.PeerAddress for both listeners.
	listenAddress string
	// wrapPeerListener may be nil.
	wrapPeerListener func(net.Listener) net.Listener
	// fenceDelay is that of its next fakeNode.
	fenceDelay time.Duration
	// stopRun is nil while the gateway is down, and exited receives the result of gateway.Run.
	stopRun context.CancelFunc
	exited  chan error
	// acknowledged holds the distinct entries that the gateway has answered with 202 or 200, in order.
	acknowledged []document.PostedEntry
	isIdle       bool
	// firstAttemptBatch accompanies each request of postEntries.
	firstAttemptBatch *uint64
	// expectedRefusal is a further problem that postForPeriods accepts.
	expectedRefusal document.ProblemType
}

type clusterOptions struct {
	memberCount    int
	seed           uint64
	editParameters func(*protocol.Parameters)
	edits          []testnet.Edit
	hasLanes       bool
}

func buildParameters() protocol.Parameters {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB, parameters.EpochLength = 1, 12
	return parameters
}

// runCluster calls test with a cluster whose chain is running and whose gateways are down.
func runCluster(t *testing.T, options clusterOptions, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		parameters := buildParameters()
		if options.editParameters != nil {
			options.editParameters(&parameters)
		}
		c := &cluster{T: t, chain: newFakeChain(options.memberCount, options.seed, parameters, options.edits)}
		c.client = &http.Client{Transport: &http.Transport{DialContext: c.network.dialAddress}, Timeout: conditionTimeout}
		for member := range c.chain.sets[len(options.edits)].Verifier.MemberSet.NextMemberID {
			added := &firm{cluster: c, member: member, config: gateway.Config{
				DataDirectory: t.TempDir(), PeerAddress: fmt.Sprintf("peer%d:1", member), BootstrapAddresses: []string{"peer0:1", "peer1:1", "peer2:1"}, Token: token,
				HasLanes: options.hasLanes,
				Logger:   slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("gateway", member),
				Testing:  gateway.TestOptions{DialContext: c.network.dialAddress, SegmentSize: 16 << 10},
			}}
			c.firms = append(c.firms, added)
			t.Cleanup(added.stopGateway)
		}
		go func() {
			for channels.WaitForDelay(t.Context(), period) {
				c.chain.certifyBatch()
			}
		}()
		test(c)
	})
}

func (f *firm) getListenAddress() string { return cmp.Or(f.listenAddress, f.config.PeerAddress) }

func (f *firm) startGateway() {
	config, node := f.config, f.chain.newNode(f.member)
	config.Node, node.firstBatch, node.lastBatch, node.missedBatch = node, &f.firstNodeBatch, f.lastNodeBatch, f.missedNodeBatch
	node.delay, node.fenceDelay = &f.nodeDelay, f.fenceDelay
	config.APIListener, config.PeerListener = f.network.openListener("api."+f.getListenAddress()), f.network.openListener(f.getListenAddress())
	if f.wrapPeerListener != nil {
		config.PeerListener = f.wrapPeerListener(config.PeerListener)
	}
	ctx, cancel := context.WithCancel(f.Context())
	f.stopRun, f.exited = cancel, make(chan error, 1)
	go func() { f.exited <- gateway.Run(ctx, config) }()
}

// stopGateway is equivalent to a kill for the files, because a gateway writes nothing when it stops. Without pending entries it informs its peers.
func (f *firm) stopGateway() {
	if f.stopRun != nil {
		f.stopRun()
		require.NoError(f, f.waitForExit())
	}
}

func (f *firm) waitForExit() error {
	defer synctest.Wait()
	select {
	case err := <-f.exited:
		f.stopRun = nil
		return err
	case <-time.After(conditionTimeout):
		return fmt.Errorf("gateway %d is still running", f.member)
	}
}

func (f *firm) copyDisk() string {
	synctest.Wait()
	directory := f.TempDir()
	require.NoError(f, os.CopyFS(directory, os.DirFS(f.config.DataDirectory)))
	return directory
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(conditionTimeout); !condition(); time.Sleep(period / 4) {
		require.True(c, time.Now().Before(deadline), "timeout before: %s", description)
	}
}

func (c *cluster) startAndWait(firms ...*firm) {
	c.Helper()
	for _, f := range firms {
		f.startGateway()
	}
	for _, f := range firms {
		c.waitUntil(fmt.Sprintf("gateway %d is ready", f.member), f.isReady)
		c.waitUntil(fmt.Sprintf("gateway %d is connected", f.member), func() bool { return f.getStatus().PeerCount >= len(firms)-1 })
	}
}

func (f *firm) buildRequest(method, path string, body []byte) *http.Request {
	f.Helper()
	request, err := http.NewRequest(method, "http://api."+f.getListenAddress()+path, bytes.NewReader(body))
	require.NoError(f, err)
	request.Header.Set("Authorization", "Bearer "+f.config.Token)
	request.Header.Set("Prefer", document.PreferRespondAsync) // The tests of the queue need entries that are not final.
	return request
}

func (f *firm) sendRequest(method, path string, body []byte) *http.Response {
	f.Helper()
	response, err := f.client.Do(f.buildRequest(method, path, body))
	require.NoError(f, err)
	return response
}

// callAPI decodes the response into answer and returns "", or returns the type of its problem.
func (f *firm) callAPI(method, path string, body []byte, answer any) document.ProblemType {
	f.Helper()
	response := f.sendRequest(method, path, body)
	defer func() { _ = response.Body.Close() }()
	var problem document.Problem
	if response.StatusCode >= http.StatusBadRequest {
		answer = &problem
	}
	content, err := io.ReadAll(response.Body)
	if require.NoError(f, err); answer != nil {
		require.NoError(f, json.Unmarshal(content, answer))
	}
	return problem.Type
}

func (f *firm) getStatus() (status document.GatewayStatus) {
	f.callAPI(http.MethodGet, "/v1/status", nil, &status)
	return status
}

func (f *firm) isReady() bool {
	return f.stopRun != nil && f.getStatus().State == document.GatewayReady
}

func (f *firm) postEntries(entries ...document.PostedEntry) (answer document.EntriesResponse, problem document.ProblemType) {
	problem = f.callAPI(http.MethodPost, "/v1/entries", document.Encode(&document.EntriesRequest{Entries: entries, FirstAttemptBatch: f.firstAttemptBatch}), &answer)
	return answer, problem
}

// postNewEntries posts entries with the keys after the acknowledged ones, so a call after a refusal repeats them.
func (f *firm) postNewEntries(entryCount, dataSize int) document.ProblemType {
	entries := make([]document.PostedEntry, entryCount)
	for index := range entries {
		number := len(f.acknowledged) + index
		entries[index] = document.PostedEntry{Key: fmt.Sprintf(`"key\%d"`, number), Data: bytes.Repeat([]byte{byte(number) + byte(f.member)}, dataSize)}
	}
	_, problem := f.postEntries(entries...)
	if problem == "" {
		f.acknowledged = append(f.acknowledged, entries...)
	}
	return problem
}

// postForPeriods has each gateway that is ready take entries twice in each period.
func (c *cluster) postForPeriods(periodCount int) {
	for range 2 * periodCount {
		for _, f := range c.firms {
			if f.stopRun != nil && !f.isIdle {
				require.Contains(c, []document.ProblemType{"", document.ProblemCatchingUp, f.expectedRefusal}, f.postNewEntries(1+int(f.member)%3, 40))
			}
		}
		time.Sleep(period / 2)
	}
}

// streamBatch is the lines of one batch.
type streamBatch struct {
	document.StreamBatch
	entries []document.StreamEntry
}

func (f *firm) readStream(query string, lastBatch uint64) (batches []streamBatch) {
	f.Helper()
	response := f.sendRequest(http.MethodGet, "/v1/stream?"+query, nil)
	defer func() { _ = response.Body.Close() }()
	require.Equal(f, http.StatusOK, response.StatusCode)
	lines, current := bufio.NewReader(response.Body), streamBatch{}
	for len(batches) == 0 || batches[len(batches)-1].Batch < lastBatch {
		line, err := lines.ReadBytes('\n')
		require.NoError(f, err, "gateway=%d lastBatch=%d", f.member, lastBatch)
		var delivered document.StreamEntry
		if require.NoError(f, json.Unmarshal(line, &delivered)); delivered.Type == document.TypeStreamEntry {
			current.entries = append(current.entries, delivered)
		} else {
			require.NoError(f, json.Unmarshal(line, &current.StreamBatch))
			batches, current = append(batches, current), streamBatch{}
		}
	}
	return batches
}

// checkStreams requires that the running gateways serve identical streams, and that the stream of the first
// of them has each acknowledged entry exactly once and in its firm's order. It returns that stream.
func (c *cluster) checkStreams() []streamBatch {
	c.Helper()
	running := slices.DeleteFunc(slices.Clone(c.firms), func(f *firm) bool { return f.stopRun == nil })
	for _, f := range running {
		c.waitUntil(fmt.Sprintf("gateway %d has no pending entry", f.member), func() bool { return f.isReady() && f.getStatus().PendingCount == 0 })
	}
	var expected []streamBatch
	lastBatch := c.chain.latest.GetValue()
	for _, f := range running {
		actual := f.readStream(fmt.Sprint("from_batch=", f.getFirstBatch()), lastBatch)
		if expected == nil {
			expected = actual
		}
		require.Equal(c, expected[len(expected)-len(actual):], actual, "gateway=%d", f.member)
	}
	delivered := make([][]document.PostedEntry, len(c.firms))
	for offset, batch := range expected {
		require.Equal(c, expected[0].Batch+uint64(offset), batch.Batch)
		require.Len(c, batch.entries, int(batch.EntryCount))
		for index, line := range batch.entries {
			require.Equal(c, []uint64{batch.Batch, uint64(index), uint64(len(delivered[line.Member]))}, []uint64{line.Batch, uint64(line.Index), line.Sequence})
			delivered[line.Member] = append(delivered[line.Member], document.PostedEntry{Key: line.Key, Data: line.Data})
		}
	}
	require.NotEmpty(c, slices.Concat(delivered...))
	for _, f := range c.firms {
		require.Equal(c, f.acknowledged, delivered[f.member], "member=%d", f.member)
	}
	return expected
}

// getFirstBatch returns a batch that stays retained until the clock advances.
func (f *firm) getFirstBatch() uint64 {
	synctest.Wait()
	return f.getStatus().FirstBatch
}

// checkProofs verifies the proof of the last entry of each batch.
func (f *firm) checkProofs(batches []streamBatch) {
	f.Helper()
	for _, batch := range batches {
		for _, expected := range batch.entries[max(1, len(batch.entries))-1:] {
			var encoded json.RawMessage
			require.Empty(f, f.callAPI(http.MethodGet, fmt.Sprintf("/v1/batches/%d/entries/%d/proof?wait=20s", batch.Batch, expected.Index), nil, &encoded))
			proof, err := document.VerifyEntryProof(f.chain.sets[0].Trust, encoded)
			require.NoError(f, err)
			require.Equal(f, batch.Time, proof.Time)
			require.Equal(f, expected, document.StreamEntry{
				Type: document.TypeStreamEntry, Batch: proof.Batch, Index: proof.Index, Member: proof.Member, Sequence: proof.Sequence, Key: proof.Key, Data: proof.Data,
			})
		}
	}
}
