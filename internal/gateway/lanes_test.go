package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lanedriver"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func runLanes(t *testing.T, options clusterOptions, test func(*cluster)) {
	slowtest.SkipIfShort(t)
	options.hasLanes = true
	runCluster(t, options, test)
}

// producer posts the entries of one firm, one request at a time, and repeats each at the firm's gateways in turn until it is final.
type producer struct {
	firm                 *firm
	addresses            []string
	entryCount, dataSize int
	stopPosting          context.CancelFunc
	running              sync.WaitGroup
	// maxDuration is the longest time from a request's first attempt to its answer. It is valid after stopProducers.
	maxDuration time.Duration
}

// startProducer posts to f and to its standbys.
func (f *firm) startProducer(entryCount, dataSize int, standbys ...*firm) *producer {
	ctx, cancel := context.WithCancel(f.Context())
	p := &producer{firm: f, addresses: []string{f.getListenAddress()}, entryCount: entryCount, dataSize: dataSize, stopPosting: cancel}
	for _, standby := range standbys {
		p.addresses = append(p.addresses, standby.getListenAddress())
	}
	p.running.Go(func() {
		for random := rand.NewChaCha8([32]byte{byte(f.member)}); ctx.Err() == nil; {
			entries := buildEntries(fmt.Sprint(len(f.acknowledged), "-"), entryCount, dataSize)
			for _, posted := range entries {
				_, _ = random.Read(posted.Data)
			}
			p.postUntilFinal(entries)
		}
	})
	return p
}

func (p *producer) postUntilFinal(entries []document.PostedEntry) {
	f, startTime := p.firm, time.Now()
	body := document.Encode(&document.EntriesRequest{Entries: entries, FirstAttemptBatch: new(max(1, f.chain.latest.GetValue()))})
	for attempt := 0; time.Since(startTime) < 4*conditionTimeout; attempt++ {
		request := f.buildRequest(http.MethodPost, "/v1/entries", body)
		request.URL.Host = "api." + p.addresses[attempt%len(p.addresses)]
		request.Header.Del("Prefer")
		if response, err := f.client.Do(request); err == nil {
			err := json.NewDecoder(response.Body).Decode(new(document.EntriesResponse))
			_ = response.Body.Close()
			if err == nil && response.StatusCode == http.StatusOK {
				f.acknowledged, p.maxDuration = append(f.acknowledged, entries...), max(p.maxDuration, time.Since(startTime))
				return
			}
		}
		if !channels.WaitForDelay(f.Context(), period/10) {
			return
		}
	}
	f.Errorf("key=%s of member=%d is not final", entries[0].Key, f.member)
}

func startProducers(firms []*firm, entryCount, dataSize int) (producers []*producer) {
	for _, f := range firms {
		producers = append(producers, f.startProducer(entryCount, dataSize))
	}
	return producers
}

// stopProducers returns, once every posted entry is final, the longest duration of a request.
func stopProducers(producers ...*producer) (maxDuration time.Duration) {
	for _, p := range producers {
		p.stopPosting()
	}
	for _, p := range producers {
		p.running.Wait()
		maxDuration = max(maxDuration, p.maxDuration)
	}
	return maxDuration
}

// readMetric returns the value of the series with name, which includes its labels, or 0.
func (f *firm) readMetric(name string) float64 {
	response := f.sendRequest(http.MethodGet, "/metrics", nil)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	match := regexp.MustCompile(`(?m)^laketon_gateway_` + regexp.QuoteMeta(name) + ` (.*)$`).FindSubmatch(text)
	if match == nil {
		return 0
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(f, err)
	return value
}

func (f *firm) countChunks(source string) float64 {
	return f.readMetric(`chunks_total{source="` + source + `"}`)
}

func (c *cluster) requireNoVoidBatch(batches []streamBatch, firstBatch uint64) {
	for _, batch := range batches {
		require.True(c, batch.Batch < firstBatch || batch.Status == document.SealSealed, "batch=%d status=%s", batch.Batch, batch.Status)
	}
}

func TestLanesGiveIdenticalStreamsAndProofs(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		time.Sleep(6 * period)
		firstBatch, producers := c.chain.latest.GetValue(), startProducers(c.firms, 20, 100)
		time.Sleep(12 * period)
		require.LessOrEqual(c, stopProducers(producers...), 3*period)
		batches := c.checkStreams()
		c.requireNoVoidBatch(batches, firstBatch)
		c.firms[1].checkProofs(batches)
		require.Zero(c, c.firms[1].countChunks("repaired"))
		require.NoDirExists(c, filepath.Join(c.firms[1].config.DataDirectory, "pending"))
		c.waitUntil("the delivered chunks are deleted", func() bool { return c.firms[1].readMetric("chunk_bytes") == 0 })
	})
}

func TestLargeChunksAreCodedAndNeedNoSilentRelay(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 7}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.MaxUploadMbit = 100
		}
		c.startAndWait(c.firms...)
		c.firms[5].stopGateway()
		c.firms[6].stopGateway()
		producers := startProducers(c.firms[:2], 10, 12_000)
		time.Sleep(16 * period)
		stopProducers(producers...)
		c.checkStreams()
		require.Positive(c, c.firms[3].countChunks("coded"))
		require.Zero(c, c.firms[3].countChunks("repaired"))
	})
}

func TestChunksThatOwnerWithholdsAreRepaired(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.firms[0].config.Testing.FilterFrame = func(receiver protocol.MemberID, frame *mesh.Frame) *mesh.Frame {
			if receiver == 3 && frame.Type != lanedriver.FrameCutSignature {
				return nil
			}
			return frame
		}
		c.startAndWait(c.firms...)
		producers := startProducers(c.firms, 10, 5000)
		time.Sleep(16 * period)
		stopProducers(producers...)
		c.checkStreams()
		require.Positive(c, c.firms[3].countChunks("repaired"))
	})
}

func TestLaneReopensAfterRestartAndDiskLoss(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		f, producers := c.firms[1], startProducers(c.firms, 5, 100)
		time.Sleep(6 * period)
		for index, directory := range []string{f.config.DataDirectory, c.TempDir(), f.copyDisk()} {
			// The stops fall into different phases of a slot.
			time.Sleep(6*period + time.Duration(index)*period/3)
			f.stopGateway()
			f.config.DataDirectory = directory
			c.startAndWait(f)
		}
		time.Sleep(4 * period)
		require.Less(c, stopProducers(producers...), 10*time.Second)
		f.checkProofs(c.checkStreams())
	})
}

func TestLanesContinueAfterAllGatewaysRestart(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		producers := startProducers(c.firms, 5, 100)
		for index := range 3 {
			time.Sleep(6*period + time.Duration(index)*period/3)
			for _, f := range c.firms {
				f.stopGateway()
			}
			time.Sleep(time.Duration(index) * 10 * period)
			c.startAndWait(c.firms...)
		}
		stopProducers(producers...)
		c.checkStreams()
	})
}

func TestStandbyTakesOverOnlyFromStoppedGateway(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		active, standby := c.firms[1], c.firms[1].addGateway(c.TempDir())
		producers := append(startProducers(c.firms[2:], 5, 100), active.startProducer(5, 100, standby))
		for range 2 {
			standby.startGateway()
			time.Sleep(40 * period)
			require.True(c, active.isReady())
			status := standby.getStatus()
			require.Contains(c, status.Reason, "standby")
			require.InDelta(c, active.getStatus().AppliedBatch, status.AppliedBatch, 2)

			active.stopGateway()
			stopTime := time.Now()
			c.waitUntil("the standby is ready", standby.isReady)
			c.Logf("failover has taken %s", time.Since(stopTime))
			require.LessOrEqual(c, time.Since(stopTime), 5*time.Second)
			active, standby = standby, active
		}
		stopProducers(producers...)
		c.checkStreams()
	})
}

func TestPartitionedGatewayIsSupersededAndStaysStandby(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first, second := c.firms[1], c.firms[1].addGateway(c.TempDir())
		setConnected := first.interceptDials()
		c.startAndWait(c.firms...)
		second.startGateway()
		p := first.startProducer(5, 100, second)
		time.Sleep(12 * period)
		setConnected(false)
		c.waitUntil("the standby is ready", second.isReady)
		setConnected(true)
		c.waitUntil("the first gateway is superseded", func() bool { return first.getStatus().State == document.GatewaySuperseded })
		for range 60 {
			require.True(c, second.isReady())
			time.Sleep(period)
		}
		_, problem := first.postEntries(buildEntries("refused", 1, 1)...)
		require.Equal(c, document.ProblemSuperseded, problem)
		stopProducers(p)
		second.stopGateway()
		c.checkStreams()
	})
}

func TestLateReaderFetchesEachBatchOnceAndTakesNoChunksMeanwhile(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		late := c.firms[3]
		link := c.limitInput(late)
		c.startAndWait(c.firms...)
		time.Sleep(6 * period) // Certificates need the storage keys in a descriptor's state.
		late.stopGateway()
		producers := startProducers(c.firms[:3], 20, 5000)
		time.Sleep(60 * period)
		streamSize := c.firms[0].readMetric("delivered_entries_total") * 5000
		link.setRate(2.5 * streamSize / (60 * period).Seconds())
		late.startGateway()
		startTime := time.Now()
		c.waitUntil("the late gateway has caught up", func() bool { return late.getStatus().AppliedBatch+8 >= c.chain.latest.GetValue() })
		c.Logf("catching up has taken %s and %d bytes", time.Since(startTime), link.byteCount.Load())
		// The excess is what the peers had queued before the first pause, and the batches in transit.
		require.Less(c, float64(link.byteCount.Load()), 1.4*c.firms[0].readMetric("delivered_entries_total")*5000)
		stopProducers(producers...)
		c.checkStreams()
	})
}

func TestDamagedBatchOfLanesIsFetchedAgain(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		f, producers := c.firms[2], startProducers(c.firms, 5, 1000)
		time.Sleep(20 * period)
		stopProducers(producers...)
		f.stopGateway()
		paths, err := filepath.Glob(filepath.Join(f.config.DataDirectory, "batches", "*.segment"))
		require.NoError(c, err)
		require.NoError(c, os.Truncate(paths[1], 100))
		c.startAndWait(f)
		time.Sleep(20 * period)
		f.checkProofs(c.checkStreams())
	})
}

func TestLanesRefuseDirectoryWithPendingEntries(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.HasLanes = false
		}
		c.startAndWait(c.firms...)
		c.postForPeriods(4)
		c.checkStreams()
		c.stallStream()
		require.Empty(c, c.firms[0].postNewEntries(1, 1))
		c.firms[0].stopGateway()
		c.firms[0].config.HasLanes = true
		c.firms[0].startGateway()
		require.ErrorContains(c, c.firms[0].waitForExit(), "pending/ has 1 entries")

		c.firms[0].config.HasLanes = false
		c.startAndWait(c.firms[0], c.firms[2], c.firms[3])
		c.checkStreams()
		for _, f := range c.firms {
			f.stopGateway()
			f.config.HasLanes = true
		}
		c.startAndWait(c.firms...)
		producers := startProducers(c.firms, 5, 100)
		time.Sleep(10 * period)
		stopProducers(producers...)
		c.firms[1].checkProofs(c.checkStreams())
	})
}

func TestLanesFollowAdmissionRotationAndRemoval(t *testing.T) {
	const epochLength = 24
	edits := []testnet.Edit{{JoinCount: 1}, {Rotating: []protocol.MemberID{1, 2}}, {Leaving: []protocol.MemberID{3}}}
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = epochLength }
	runLanes(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		leaver, joiner := c.firms[3], c.firms[5]
		leaver.lastNodeBatch = 3 * epochLength
		c.startAndWait(c.firms[:5]...)
		producers, leaverProducer := startProducers(c.firms[:3], 5, 100), leaver.startProducer(5, 100)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), epochLength+1))
		c.startAndWait(joiner)
		producers = append(producers, joiner.startProducer(5, 100))
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), 2*epochLength-8))
		stopProducers(leaverProducer)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), 4*epochLength))
		require.Equal(c, document.GatewayLeft, leaver.getStatus().State)
		require.Equal(c, document.ProblemMemberLeaving, leaver.postNewEntries(1, 1))
		leaver.stopGateway()
		require.Less(c, stopProducers(producers...), 10*time.Second)
		joiner.checkProofs(c.checkStreams())
	})
}

func TestLeaverDoesNotCallEntriesOfItsLastChunksDropped(t *testing.T) {
	const handoverBatch = 48
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch / 2 }
	runLanes(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		leaver := c.firms[4]
		leaver.lastNodeBatch = handoverBatch
		c.startAndWait(c.firms...)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch/2-1))
		for range 20 {
			require.Empty(c, leaver.postNewEntries(100, entry.MaxDataSize))
		}
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch+8))
		var page document.QueuePage
		require.Empty(c, leaver.callAPI(http.MethodGet, "/v1/queue", nil, &page))
		require.Equal(c, document.EntryUndecided, page.Status)
		require.Contains(c, c.firms[0].listFinalKeys(leaver.member), page.Entries[0].Key)
		c.requireProblem(document.ProblemNotFinal, leaver.startPost(c.Context(), "", page.Entries[:1]))
	})
}

func TestOnlyActiveGatewayOfLeaverRefusesKeyPermanently(t *testing.T) {
	const handoverBatch = 48
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch / 2 }
	runLanes(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		active, standby := c.firms[4], c.firms[4].addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		standby.startGateway()
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch/2))
		time.Sleep(period * 9 / 10)
		require.Empty(c, active.postNewEntries(1, 1))
		c.waitUntil("the member leaves", func() bool { return active.getStatus().State == document.GatewayLeaving })
		require.Equal(c, document.ProblemMemberLeaving, active.postNewEntries(1, 1))
		require.Equal(c, document.GatewayCatchingUp, standby.getStatus().State)
		_, problem := standby.postEntries(active.acknowledged...)
		require.Equal(c, document.ProblemCatchingUp, problem)

		time.Sleep(4 * period)
		active.stopGateway()
		c.waitUntil("the standby is active", func() bool { return standby.getStatus().State == document.GatewayLeaving })
		answer, _ := standby.postEntries(active.acknowledged...)
		require.Equal(c, document.EntryFinal, answer.Entries[0].Status)
		_, problem = standby.postEntries(buildEntries("new", 1, 1)...)
		require.Equal(c, document.ProblemMemberLeaving, problem)
	})
}

func TestCutsTravelInShardsDespiteAlteredRelays(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 10}, func(c *cluster) {
		var relayCount atomic.Int64
		for index, f := range c.firms {
			f.config.Testing.AlwaysRelays = true
			f.config.Testing.FilterFrame = func(_ protocol.MemberID, frame *mesh.Frame) *mesh.Frame {
				if frame.Type != lanedriver.FrameCutRelay || index >= 3 {
					return frame
				}
				altered := slices.Concat(frame.Parts...)
				altered[int(relayCount.Add(1))%len(altered)]++
				return &mesh.Frame{Type: frame.Type, Parts: [][]byte{altered}}
			}
		}
		c.startAndWait(c.firms...)
		firstBatch, producers := c.chain.latest.GetValue(), startProducers(c.firms[2:4], 1, 1)
		time.Sleep(10 * period)
		stopProducers(producers...)
		c.requireNoVoidBatch(c.checkStreams(), firstBatch)
		require.Positive(c, relayCount.Load())
	})
}
