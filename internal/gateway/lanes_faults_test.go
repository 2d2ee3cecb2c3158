package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/diskfault"
)

func TestFaultyGatewaysVoidNoHonestCut(t *testing.T) {
	// Each behaviour maps to the status of a faulty leader's batch.
	for behaviour, expected := range map[string]document.SealStatus{
		"censoring": document.SealSealed, "withholding": document.SealSealed, "flood": document.SealSealed, "false_pruning": document.SealSealed,
		"too_few_storers": document.SealVoid, "wrong_parity": document.SealVoid, "corrupt_answers": document.SealVoid,
		"malformed_content": document.SealVoid, "oversized_content": document.SealVoid, "wrong_cursors": document.SealVoid,
		"wrong_stream_hash": document.SealVoid, "wrong_header": document.SealVoid,
	} {
		t.Run(behaviour, func(t *testing.T) {
			runLanes(t, clusterOptions{memberCount: 7}, func(c *cluster) {
				coalition, honest, late := c.corruptMembers(behaviour), c.firms[:5], c.firms[1]
				c.firms[5].startGateway()
				c.firms[6].startGateway()
				c.startAndWait(honest...)
				firstBatch, producers := c.chain.latest.GetValue(), startProducers(honest, 3, 100)
				time.Sleep(20 * period)
				stopProducers(producers...)
				lastBatch := c.chain.latest.GetValue()
				late.replaceDisk(c.TempDir())

				batches := c.firms[0].readStream("from_batch=1", lastBatch)
				require.Equal(c, batches, late.readStream("from_batch=1", lastBatch))
				var faultyStatuses []document.SealStatus
				for _, batch := range batches[firstBatch : lastBatch-2] {
					if slices.Contains(coalition, c.chain.getLeader(batch.Batch)) {
						faultyStatuses = append(faultyStatuses, batch.Status)
					} else {
						require.Equal(c, document.SealSealed, batch.Status, "batch=%d", batch.Batch)
					}
				}
				require.Equal(c, []document.SealStatus{expected}, slices.Compact(faultyStatuses))
				for _, f := range honest {
					require.Equal(c, listKeys(f.acknowledged), late.listFinalKeys(f.member))
				}
			})
		})
	}
}

func TestStandbyTakesOverFromFullDiskAndKeepsTheRoute(t *testing.T) {
	runLanes(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		active, standby := c.firms[1], c.firms[1].addGateway(c.TempDir())
		var isDiskFull atomic.Bool
		active.config.Testing.FaultHook = failWrites(&isDiskFull)
		c.startAndWait(c.firms...)
		standby.startGateway()
		time.Sleep(12 * period)
		isDiskFull.Store(true)
		time.Sleep(2 * period)
		require.Contains(c, active.getStatus().Reason, syscall.ENOSPC.Error())
		time.Sleep(8 * period)
		require.True(c, standby.isReady())
		time.Sleep(8 * period) // Its storage key reaches the state in a descriptor.
		firstBatch, p := c.chain.latest.GetValue(), standby.startProducer(1, 1)
		time.Sleep(60 * period)
		require.LessOrEqual(c, stopProducers(p), 3*period)
		c.requireNoVoidBatch(standby.readStream(fmt.Sprint("from_batch=", firstBatch), firstBatch+56), firstBatch)
	})
}

func TestWinnerOfConcurrentOpensHasTheRoute(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runLanes(t, clusterOptions{memberCount: 4, seed: seed}, func(c *cluster) {
				gateways := []*firm{c.firms[1], c.firms[1].addGateway(c.TempDir())}
				c.startAndWait(c.firms[0], c.firms[2], c.firms[3])
				time.Sleep(8 * period)
				gateways[0].startGateway()
				time.Sleep(time.Duration(seed) * period / 2)
				gateways[1].startGateway()
				c.waitUntil("a gateway is ready", func() bool { return slices.ContainsFunc(gateways, (*firm).isReady) })
				winner := gateways[slices.IndexFunc(gateways, (*firm).isReady)]
				p := winner.startProducer(1, 1)
				time.Sleep(12 * period)
				require.LessOrEqual(c, stopProducers(p), 7*period)
				require.True(c, winner.isReady())
			})
		})
	}
}

func failWrites(isDiskFull *atomic.Bool) diskfault.Hook {
	return func(operation diskfault.Operation, _ string) error {
		if operation == diskfault.OperationWrite && isDiskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}
}

// The seed selects the faults. Goroutines are not scheduled from it, so a seed does not replay exactly.
func TestLanesKeepEveryAnsweredEntryOnceAndInOrder(t *testing.T) {
	for seed := range 1 + *historyCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runLanes(t, clusterOptions{memberCount: 4, seed: seed}, func(c *cluster) { runLanesHistory(c, seed) })
		})
	}
}

// runLanesHistory keeps two gateways of one firm running, and applies each fault to a random one.
func runLanesHistory(c *cluster, seed uint64) {
	random, gateways := rand.New(rand.NewPCG(seed, 4)), []*firm{c.firms[1], c.firms[1].addGateway(c.TempDir())}
	var isDiskFull [2]atomic.Bool
	var setConnected []func(bool)
	for index, f := range gateways {
		setConnected = append(setConnected, f.interceptDials())
		f.config.Testing.FaultHook = failWrites(&isDiskFull[index])
	}
	gateways[1].startGateway()
	for _, f := range c.firms {
		f.startGateway()
	}
	var failureCount atomic.Int64
	applications := []*application{
		c.newApplication("a", 2*seed, &failureCount, gateways[0], gateways[1]),
		c.newApplication("b", 2*seed+1, &failureCount, gateways[1], gateways[0]),
	}
	sendForPeriods := func(maxPeriodCount int) {
		for range 1 + random.IntN(4*maxPeriodCount) {
			for _, a := range applications {
				a.sendNewEntries()
			}
			time.Sleep(period / 4)
		}
	}
	sendForPeriods(16)
	oldDisks := []string{gateways[0].copyDisk(), gateways[1].copyDisk()}
	restartGateway := func(f *firm, directory string) {
		f.stopGateway()
		sendForPeriods(8)
		f.config.DataDirectory = directory
		f.startGateway()
	}
	faults := []func(index int){
		func(index int) { restartGateway(gateways[index], gateways[index].config.DataDirectory) },
		func(index int) { restartGateway(gateways[index], c.TempDir()) },
		func(index int) { restartGateway(gateways[index], oldDisks[index]) },
		func(int) { restartGateway(c.firms[2], c.TempDir()) },
		func(index int) {
			setConnected[index](false)
			sendForPeriods(16)
			setConnected[index](true)
		},
		func(index int) {
			isDiskFull[index].Store(true)
			sendForPeriods(16)
			isDiskFull[index].Store(false)
		},
		func(index int) {
			applications[index].stopProducer()
			applications[index].startProducer()
		},
	}
	for _, faultIndex := range random.Perm(2 * len(faults)) {
		c.Log("fault index:", faultIndex)
		faults[faultIndex/2](faultIndex % 2)
		sendForPeriods(12)
	}
	ctx, cancel := context.WithTimeout(c.Context(), conditionTimeout)
	defer cancel()
	var lines []document.StreamEntry
	for _, a := range applications {
		require.NoError(c, a.producer.FlushEntries(ctx))
		a.stopProducer()
	}
	for _, batch := range c.firms[0].readStream("from_batch=1", c.chain.latest.GetValue()) {
		lines = append(lines, batch.entries...)
	}
	for _, a := range applications {
		a.checkAnswers(lines)
	}
	require.Positive(c, failureCount.Load())
}
