package gateway_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
)

// requireWaitsFor requires that f refuses entries for earlier, and says so.
func (f *firm) requireWaitsFor(earlier *firm) {
	f.Helper()
	time.Sleep((core.MaxLagBatchCount + 4) * period)
	f.requireCatchingUp("peer_address=" + earlier.config.PeerAddress)
}

// abandonEarlierGateways follows the documented procedure, and then restarts f without the option.
func (f *firm) abandonEarlierGateways(earlier *firm) {
	f.Helper()
	f.requireWaitsFor(earlier)
	earlier.stopGateway()
	for _, abandons := range []bool{true, false} {
		f.stopGateway()
		f.config.AbandonsEarlierGateways = abandons
		f.startAndWait(f)
		f.waitForEmptyQueue()
	}
}

func (f *firm) postKey(key string) string {
	f.Helper()
	_, problem := f.postEntries(document.PostedEntry{Key: key, Data: []byte{1}})
	require.Empty(f, problem)
	return key
}

// restartRunningGateways stops all of them before it starts any, so that only stored records remain.
func (c *cluster) restartRunningGateways(added ...*firm) {
	running := slices.DeleteFunc(slices.Concat(c.firms, added), func(f *firm) bool { return f.stopRun == nil })
	for _, f := range running {
		f.stopGateway()
	}
	for _, f := range running {
		f.startGateway()
	}
}

func TestNoEntryOvertakesThoseOfUnreachableGateway(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isStopped := range []bool{true, false} {
		t.Run(fmt.Sprint("isStopped=", isStopped), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
				c.startAndWait(c.firms...)
				setConnected(false)
				expected := []string{first.postKey("earlier")}
				if isStopped {
					first.stopGateway()
				}
				second.startGateway()
				second.requireWaitsFor(first)
				if isStopped {
					c.restartRunningGateways(second)
					second.requireWaitsFor(first)
					first.startGateway()
				}
				setConnected(true)
				active := map[bool]*firm{true: first, false: second}[isStopped]
				c.waitUntil("the later process is ready", active.isReady)
				c.checkDrain(first, second, append(expected, active.postKey("later")))
			})
		})
	}
}

func TestFirmAbandonsGatewayWhoseDiskIsLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		expected := first.postBacklog("a")
		first.stopGateway()
		second.startGateway()
		second.abandonEarlierGateways(first)
		second.postBacklog("a")
		second.waitForEmptyQueue()
		require.Equal(c, expected, second.listFinalKeys(first.member))
	})
}

func TestMovesAfterStopWithoutPendingEntriesNeedNoOption(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		current := c.firms[3]
		other := current.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		var expected []string
		for index := range 4 {
			expected = append(expected, current.postKey(fmt.Sprint(index)))
			if isPlanned := index >= 2; isPlanned {
				c.startAndWait(other)
			}
			c.waitUntil("the gateway has drained", func() bool { return current.getStatus().PendingCount == 0 })
			current.stopGateway()
			time.Sleep(2 * peer.SecondaryBatchCount * period)
			other.stopGateway()
			c.startAndWait(other)
			current, other = other, current
		}
		require.Equal(c, expected, current.listFinalKeys(current.member))
	})
}

func TestMovedDirectoryAwaitsNoPredecessor(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[3]
		c.startAndWait(c.firms...)
		for range 3 {
			require.Empty(c, f.postNewEntries(1, 1))
			f.stopGateway()
			f.config.PeerAddress = "next." + f.config.PeerAddress
			c.startAndWait(f)
		}
		c.checkStreams()
	})
}

func TestSuccessorWaitsForStoppedDrainingGateway(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		first.stopGateway()
		second.requireWaitsFor(first)
		c.restartRunningGateways(second)
		second.requireWaitsFor(first)
		first.startGateway()
		time.Sleep(period)
		c.checkDrain(first, second, expected)
	})
}

func TestSuccessorWaitsForGatewayWithFullDiskUntilItIsAbandoned(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		var isFull atomic.Bool
		first.config.Testing.FaultHook = func(diskfault.Operation, string) error {
			if isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		}
		c.startAndWait(c.firms...)
		require.Empty(c, first.postNewEntries(1, 1))
		isFull.Store(true)
		c.startAndWait(second)
		second.postKey("later")
		second.abandonEarlierGateways(first)
		require.Contains(c, second.listFinalKeys(first.member), "later")
	})
}

// The gateway signs that it has drained with the next certificate, which also closes its connections.
func TestGatewayThatIsStoppedAtItsLastEntryReleasesSuccessor(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasSigned := range []bool{false, true} {
		t.Run(fmt.Sprint("hasSigned=", hasSigned), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
				expected := c.startDrain(first, second)
				c.waitUntil("the first gateway has drained", func() bool { return first.getStatus().PendingCount == 0 })
				second.stopGateway()
				if hasSigned {
					setConnected(false)
					time.Sleep(2 * period)
					setConnected(true)
				}
				first.stopGateway()
				time.Sleep(2 * peer.SecondaryBatchCount * period)
				c.startAndWait(second)
				second.waitForEmptyQueue()
				require.Equal(c, expected, second.listFinalKeys(first.member))
			})
		})
	}
}

func TestSigningOutageAcrossRotationKeepsOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch, outageBatchCount = 20, 80
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch }
	runCluster(t, clusterOptions{memberCount: 4, edits: []testnet.Edit{{Rotating: []protocol.MemberID{3}}}, editParameters: editParameters}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch-2))
		first.refuseSignatures(outageBatchCount)
		// The first gateway is the slower one when the node signs again.
		first.nodeDelay.Store(int64(period / 2))
		time.Sleep((outageBatchCount + 3) * period)
		first.nodeDelay.Store(0)
		c.checkDrain(first, second, expected)
	})
}

func TestGatewayIsNotSupersededByItsOwnTakeover(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startDrain(first, second)
		first.stopGateway()
		first.refuseDials(second)
		first.startGateway()
		c.waitUntil("the first gateway has taken over", func() bool { return second.getStatus().State == document.GatewaySuperseded })
		c.waitUntil("the first gateway has drained", func() bool { return first.getStatus().PendingCount == 0 })
		first.refuseSignatures(4)
		c.waitUntil("the first gateway is ready", first.isReady)
	})
}

func TestSupersededGatewayWithActiveRecordOnItsDiskKeepsItsRank(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second, path := first.addGateway(c.TempDir()), filepath.Join(first.config.DataDirectory, "identity")
		c.startAndWait(c.firms...)
		identity, err := os.ReadFile(path)
		require.NoError(c, err)
		expected := slices.Concat(first.postBacklog("a"), first.postBacklog("b"))
		c.startAndWait(second)
		expected = append(expected, second.postKey("later"))
		first.stopGateway()
		// Neither commit a5c6ce3f nor a gateway with a full disk stores a secondary record.
		require.NoError(c, errors.Join(os.WriteFile(path, identity, 0o600), os.Remove(filepath.Join(first.config.DataDirectory, "earlier_gateways"))))
		first.startGateway()
		time.Sleep(period)
		c.checkDrain(first, second, expected)
	})
}

func TestDrainingGatewayKeepsItsRankWithoutIdentityOrBootstrapAddresses(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, prepareRestart := range map[string]func(*firm){
		"identity":  func(f *firm) { require.NoError(f, os.Remove(filepath.Join(f.config.DataDirectory, "identity"))) },
		"bootstrap": func(f *firm) { f.config.BootstrapAddresses = nil },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				second := first.addGateway(c.TempDir())
				expected := c.startDrain(first, second)
				first.stopGateway()
				prepareRestart(first)
				first.startGateway()
				time.Sleep(2 * period)
				c.checkDrain(first, second, expected)
				c.waitUntil("the first gateway is ready", first.isReady)
			})
		})
	}
}

func TestSupersededGatewayOfRemovedFirmLearnsOutcomesUnlessAbandoned(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 60
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch }
	for _, name := range []string{"draining", "unreported", "abandoned"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 5, edits: []testnet.Edit{{Leaving: []protocol.MemberID{4}}}, editParameters: editParameters}, func(c *cluster) {
				c.chain.namingDelay.Store(handoverBatch / 2)
				first := c.firms[4]
				second, services := first.addGateway(c.TempDir()), first.exposeServices()
				first.lastNodeBatch, second.lastNodeBatch, second.config.AbandonsEarlierGateways = handoverBatch, handoverBatch, name == "abandoned"
				c.startAndWait(c.firms...)
				keys := slices.Concat(first.postBacklog("a"), first.postBacklog("b"))
				if time.Sleep(period); name != "unreported" {
					c.startAndWait(second)
				}
				if first.stopGateway(); name == "unreported" {
					second.startGateway()
				}
				c.waitUntil("the member has left", func() bool { return second.getStatus().State == document.GatewayLeft })
				time.Sleep(4 * period)
				second.stopGateway()
				second.startGateway()
				if first.startGateway(); name == "abandoned" {
					time.Sleep(20 * period)
					require.NotEqual(c, document.GatewayLeft, first.getStatus().State)
					return
				}
				c.waitUntil("the first gateway has the outcomes", func() bool { return first.getStatus().State == document.GatewayLeft })
				require.Equal(c, keys, append(c.firms[0].listFinalKeys(first.member), listKeys(first.listDroppedEntries())...))
				require.Error(c, downloadBatch(services.Load(), handoverBatch-8, time.Second), "other members still refuse the key")
			})
		})
	}
}

func TestKnownIssueEarlierGatewayOfRemovedFirmStaysUndecidedAfterRotation(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 60
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{4}}, {Leaving: []protocol.MemberID{4}}}
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch / 2 }
	runCluster(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		first := c.firms[4]
		second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
		first.lastNodeBatch, second.lastNodeBatch = handoverBatch, handoverBatch
		c.startAndWait(c.firms...)
		key := first.crashWithPendingEntry(setConnected)
		second.startGateway()
		c.waitUntil("the member has left", func() bool { return second.getStatus().State == document.GatewayLeft })
		time.Sleep(4 * period)
		first.startGateway()
		time.Sleep(20 * period)
		var state document.EntryState
		require.Empty(c, first.callAPI(http.MethodGet, "/v1/entries?key="+key, nil, &state))
		knownissue.RequireReproduced(t, state.Status == document.EntryUndecided)
		require.Equal(c, document.ProblemEntryNotFound, second.callAPI(http.MethodGet, "/v1/entries?key="+key, nil, nil))
	})
}

func TestGatewayRestartsAfterTakeoverFromCrashedSuccessor(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		second.stopGateway()
		for range 2 {
			first.stopGateway()
			first.startGateway()
			time.Sleep(20 * period)
		}
		first.requireWaitsFor(second)
		second.startGateway()
		time.Sleep(period)
		c.checkDrain(first, second, expected)
	})
}

func TestThirdGatewayWaitsForOneThatCrashedBeforeTakeover(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		third := second.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		second.stopGateway()
		first.stopGateway()
		first.startGateway()
		time.Sleep(20 * period)
		third.startGateway()
		third.requireWaitsFor(first)
		second.startGateway()
		time.Sleep(period)
		c.checkDrain(first, second, expected)
	})
}

func TestGatewayThatSignsLateIsAwaitedAtNextFailover(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		first.stopGateway()
		isDelayed := true
		first.config.Testing.WrapHandler = func(_ peer.Route, handler peer.Handler) peer.Handler {
			if isDelayed {
				isDelayed = false
				time.Sleep(10 * period)
			}
			return handler
		}
		first.startGateway()
		time.Sleep(2 * period)
		c.startAndWait(second)
		c.waitUntil("the first gateway is ready", first.isReady)
		second.stopGateway()
		first.postBacklog("a")
		first.stopGateway()
		second.startGateway()
		second.requireWaitsFor(first)
	})
}

func TestGatewayThatSignsAgainRanksAfterThoseThatItDisplaces(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		third := second.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		expected := slices.Concat(first.postBacklog("a"), first.postBacklog("b"), first.postBacklog("c"), first.postBacklog("d"))
		// The first gateway loses each race for the node's signature of a run.
		first.nodeDelay.Store(int64(period / 10))
		first.stopGateway()
		// The second gateway pauses after its first record, while the first one restarts.
		pause := sync.OnceFunc(func() { time.Sleep(8 * period) })
		second.config.Testing.WrapHandler = func(_ peer.Route, handler peer.Handler) peer.Handler { pause(); return handler }
		second.startGateway()
		time.Sleep(2 * period)
		first.startGateway()
		c.waitUntil("the second gateway is ready", second.isReady)
		expected = append(expected, second.postKey("later"))
		c.startAndWait(third)
		require.NotZero(c, first.getStatus().PendingCount)
		c.checkDrain(first, second, expected)
	})
}

func TestMovedDrainingGatewayKeepsItsRank(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
		expected := c.startDrain(first, second)
		// Its first start at the new address reaches no peer.
		for _, isConnected := range []bool{false, true} {
			first.stopGateway()
			first.config.PeerAddress = "moved:1"
			setConnected(isConnected)
			first.startGateway()
			time.Sleep(4 * period)
		}
		c.checkDrain(first, second, expected)
	})
}

func TestAbandonmentAndWaitOutlastDiskOfSuccessor(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isDraining := range []bool{true, false} {
		t.Run(fmt.Sprint("isDraining=", isDraining), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				second := first.addGateway(c.TempDir())
				restartWithEmptyDisk := func() {
					second.stopGateway()
					second.config.DataDirectory = c.TempDir()
					second.startGateway()
				}
				if isDraining {
					c.startDrain(first, second)
					first.stopGateway()
				} else {
					c.startAndWait(c.firms...)
					first.postBacklog("a")
					first.stopGateway()
					second.startGateway()
					time.Sleep(8 * period)
					restartWithEmptyDisk()
				}
				second.abandonEarlierGateways(first)
				restartWithEmptyDisk()
				c.waitUntil("the second gateway is ready", second.isReady)
				second.postKey("last")
				second.waitForEmptyQueue()
			})
		})
	}
}

func TestCanceledFailoverNeedsNoOption(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		require.Empty(c, first.postNewEntries(120, entry.MaxDataSize))
		first.stopGateway()
		second.startGateway()
		time.Sleep(8 * period)
		second.stopGateway()
		first.startGateway()
		time.Sleep(4 * period)
		first.stopGateway()
		c.startAndWait(first)
		c.checkStreams()
	})
}

func TestStoppedSparesDoNotReleaseEachOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		third := second.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		first.postBacklog("a")
		first.stopGateway()
		for _, spare := range []*firm{second, third, second} {
			spare.startGateway()
			time.Sleep(20 * period)
			spare.stopGateway()
		}
		third.startGateway()
		third.requireWaitsFor(second)
	})
}

func TestReportsOfStopsDoNotDisplaceDrainingRecord(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		latest := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		first.postBacklog("a")
		c.startAndWait(latest)
		first.stopGateway()
		for range 3 {
			latest.stopGateway()
			latest = latest.addGateway(c.TempDir())
			c.startAndWait(latest)
		}
		latest.postKey("later")
		latest.requireWaitsFor(first)
	})
}

func TestMovedDirectoryOfCrashedGatewayReleasesSuccessor(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		expected := first.postBacklog("a")
		first.stopGateway()
		second.startGateway()
		time.Sleep(8 * period)
		first.config.PeerAddress = "moved." + first.config.PeerAddress
		c.startAndWait(first)
		c.checkDrain(first, second, append(expected, first.postKey("later")))
	})
}

func TestReportForFormerAddressDoesNotCoverLaterGatewayThere(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		moved := c.firms[3]
		reusing, last := moved.addGateway(c.TempDir()), moved.addGateway(c.TempDir())
		reusing.config.PeerAddress = moved.config.PeerAddress
		setMovedConnected, setReusingConnected := moved.interceptDials(), reusing.interceptDials()
		c.startAndWait(c.firms...)
		moved.refuseSignatures(1)
		moved.stopGateway()
		moved.config.PeerAddress = "moved:1"
		moved.startGateway()
		time.Sleep(8 * period)
		// The moved gateway reports for its former address before it hears of the gateway there.
		setMovedConnected(false)
		reusing.startGateway()
		time.Sleep(16 * period)
		setMovedConnected(true)
		c.waitUntil("the gateway at the former address is ready", reusing.isReady)
		moved.stopGateway()
		reusing.crashWithPendingEntry(setReusingConnected)
		last.startGateway()
		last.requireWaitsFor(reusing)
	})
}

func TestGatewayKeepsItsRankWithoutIdentityAfterTakeover(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		first.stopGateway()
		first.refuseDials(second)
		first.startGateway()
		c.waitUntil("the first gateway has taken over", func() bool { return second.getStatus().State == document.GatewaySuperseded })
		time.Sleep(period)
		require.NotZero(c, first.getStatus().PendingCount)
		first.stopGateway()
		require.NoError(c, os.Remove(filepath.Join(first.config.DataDirectory, "identity")))
		first.startGateway()
		time.Sleep(2 * period)
		c.checkDrain(first, second, expected)
		c.waitUntil("the first gateway is ready", first.isReady)
	})
}

func TestDrainingRecordsDoNotDisplaceReport(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, keys := c.firms[3], c.chain.sets[0]
		services := f.exposeServices()
		time.Sleep(4 * period)
		c.startAndWait(c.firms...)
		addRecord := func(batch uint64, role peer.Role, tlsKey protocol.PublicKey, address string) peer.Record {
			record := peer.Record{Member: f.member, Batch: batch, Role: role, ProcessID: peer.NewProcessID(1), TLSKey: tlsKey, Address: address}
			record.Signature = keys.Keys[3].SignIdentity(protocol.GatewayRecord.BuildMessage(keys.Verifier.NetworkID, batch, record.ComputeDigest()))
			require.NoError(c, services.Load().Peers.AddRecord(record))
			return record
		}
		earlier := addRecord(1, peer.RoleActive, protocol.PublicKey{1}, "former:1")
		for _, address := range []string{"draining0:1", "draining1:1", f.config.PeerAddress} {
			addRecord(2, peer.RoleDraining, protocol.PublicKey{1}, address)
		}
		addRecord(3, peer.RoleDrained, protocol.PublicKey{}, earlier.Address)
		require.True(c, services.Load().Peers.HasReported(earlier))

		// The record at the active gateway's address is outdated, and so makes room for one with a TLS key.
		earlier = addRecord(1, peer.RoleActive, protocol.PublicKey{1}, "former2:1")
		addRecord(3, peer.RoleDrained, protocol.PublicKey{1}, earlier.Address)
		require.True(c, services.Load().Peers.HasReported(earlier))
	})
}

func TestAbandonmentCoversLatestProcessOfAddress(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first, keys := c.firms[3], c.chain.sets[0]
		second, services := first.addGateway(c.TempDir()), c.firms[0].exposeServices()
		time.Sleep(4 * period)
		c.startAndWait(c.firms...)
		outdated := peer.Record{Member: first.member, Batch: 1, Role: peer.RoleDraining, ProcessID: peer.NewProcessID(1), TLSKey: protocol.PublicKey{1}, Address: first.config.PeerAddress}
		outdated.Signature = keys.Keys[3].SignIdentity(protocol.GatewayRecord.BuildMessage(keys.Verifier.NetworkID, 1, outdated.ComputeDigest()))
		require.NoError(c, services.Load().Peers.AddRecord(outdated))
		time.Sleep(peer.SecondaryBatchCount * period)
		first.refuseSignatures(1)
		first.stopGateway()
		second.config.AbandonsEarlierGateways = true
		c.startAndWait(second)
		time.Sleep(4 * period)
		second.stopGateway()
		second.config.AbandonsEarlierGateways = false
		c.startAndWait(second.addGateway(c.TempDir()))
	})
}

func TestReportOfStopOutlastsRestartsOfPeers(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		c.firms[3].stopGateway()
		time.Sleep((peer.SecondaryBatchCount + 2) * period)
		for _, f := range c.firms[:3] {
			f.stopGateway()
			c.startAndWait(f)
			time.Sleep(4 * period)
		}
		c.startAndWait(c.firms[3].addGateway(c.TempDir()))
	})
}

func TestRecordsOfRetiredKeyStopNoGateway(t *testing.T) {
	const handoverBatch = 12
	runCluster(t, clusterOptions{memberCount: 4, edits: []testnet.Edit{{Rotating: []protocol.MemberID{3}}}}, func(c *cluster) {
		f, retired := c.firms[3], c.chain.sets[0]
		services := f.exposeServices()
		c.startAndWait(c.firms...)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch+peer.SecondaryBatchCount))
		for _, role := range []peer.Role{peer.RoleActive, peer.RoleDraining} {
			forged := peer.Record{Member: f.member, Batch: handoverBatch, Role: role, ProcessID: peer.NewProcessID(handoverBatch), Address: fmt.Sprintf("forged%d:1", role)}
			forged.Signature = retired.Keys[3].SignIdentity(protocol.GatewayRecord.BuildMessage(retired.Verifier.NetworkID, handoverBatch, forged.ComputeDigest()))
			require.NoError(c, services.Load().Peers.AddRecord(forged))
		}
		time.Sleep(2 * period)
		require.Empty(c, f.postNewEntries(1, 1))
		c.checkStreams()
	})
}

func TestInterruptedStartAfterCanceledFailoverNeedsNoOption(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isConnected := range []bool{false, true} {
		t.Run(fmt.Sprint("isConnected=", isConnected), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				second := first.addGateway(c.TempDir())
				setConnected := first.interceptDials()
				c.startAndWait(c.firms...)
				require.Empty(c, first.postNewEntries(120, entry.MaxDataSize))
				first.stopGateway()
				second.startGateway()
				time.Sleep(8 * period)
				second.stopGateway()
				setConnected(isConnected)
				first.startGateway()
				time.Sleep(16 * period)
				first.stopGateway()
				setConnected(true)
				c.startAndWait(first)
				c.checkStreams()
			})
		})
	}
}

func TestGatewayThatIsCutOffAtRotationReportsNoDrain(t *testing.T) {
	const handoverBatch = 12
	runCluster(t, clusterOptions{memberCount: 4, edits: []testnet.Edit{{Rotating: []protocol.MemberID{3}}}}, func(c *cluster) {
		f := c.firms[3]
		services, setConnected := f.exposeServices(), f.interceptDials()
		c.startAndWait(c.firms...)
		setConnected(false)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch+8))
		secondaries := services.Load().Peers.FindOwnRecords().Secondaries
		require.Len(c, secondaries, 1)
		require.Equal(c, peer.RoleAwaiting, secondaries[0].Role)
	})
}

func TestRestartsOfThirdSupersededGatewayKeepOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		gateways := []*firm{c.firms[3]}
		c.startAndWait(c.firms...)
		expected := slices.Concat(gateways[0].postBacklog("a"), gateways[0].postBacklog("b"), gateways[0].postBacklog("c"), gateways[0].postBacklog("d"))
		// The first gateway loses each race for the node's signature.
		gateways[0].nodeDelay.Store(int64(period / 10))
		for index := range 3 {
			gateways = append(gateways, gateways[index].addGateway(c.TempDir()))
			c.startAndWait(gateways[index+1])
			expected = append(expected, gateways[index+1].postKey(fmt.Sprint("later", index)))
		}
		for range 3 {
			gateways[2].stopGateway()
			gateways[2].startGateway()
			time.Sleep(4 * period)
		}
		require.NotZero(c, gateways[0].getStatus().PendingCount)
		c.checkDrain(gateways[0], gateways[3], expected)
	})
}

// The application posts each entry to one of three gateways, and to another only if that refuses it. It repeats no acknowledged entry.
func TestRandomRestartsAndPartitionsOfOneFirmsGatewaysKeepOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	// With this seed, a gateway is superseded while it awaits its predecessor. One history takes as long as three of the other random tests.
	const firstSeed = 25
	for seed := uint64(firstSeed); seed < firstSeed+(*historyCount+2)/3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4, seed: seed}, func(c *cluster) {
				random, gateways := rand.New(rand.NewPCG(seed, 4)), []*firm{c.firms[3]}
				for index := range 2 {
					gateways = append(gateways, gateways[index].addGateway(c.TempDir()))
				}
				var setConnected []func(bool)
				for _, f := range gateways {
					setConnected = append(setConnected, f.interceptDials())
				}
				c.startAndWait(c.firms...)
				var expected []string
				hasRun := []bool{true, false, false}
				for step := range 16 {
					index, action := random.IntN(len(gateways)), random.IntN(4)
					f := gateways[index]
					c.Logf("step=%d address=%s action=%d isRunning=%t", step, f.config.PeerAddress, action, f.stopRun != nil)
					if f.stopRun == nil {
						f.startGateway()
					} else if action == 0 {
						f.stopGateway()
					} else {
						setConnected[index](action > 1)
					}
					if !hasRun[index] {
						hasRun[index] = true
						time.Sleep(6 * period)
					}
					for range 1 + random.IntN(20) {
						time.Sleep(period)
						posted := make([]document.PostedEntry, 1+random.IntN(2)*20)
						for offset := range posted {
							posted[offset] = document.PostedEntry{Key: fmt.Sprint(len(expected) + offset), Data: make([]byte, entry.MaxDataSize)}
						}
						for _, index := range random.Perm(len(gateways)) {
							if gateways[index].isReady() && len(expected) < 25*(step+1) {
								if _, problem := gateways[index].postEntries(posted...); problem == "" {
									expected = append(expected, listKeys(posted)...)
									break
								}
							}
						}
					}
				}
				for index, f := range gateways {
					if setConnected[index](true); f.stopRun == nil {
						f.startGateway()
					}
					time.Sleep(20 * period)
				}
				for _, f := range gateways {
					c.waitUntil("no entry is pending at "+f.config.PeerAddress, func() bool { return f.getStatus().PendingCount == 0 })
				}
				c.waitUntil("one gateway is ready", func() bool { return slices.ContainsFunc(gateways, (*firm).isReady) })
				require.Equal(c, expected, c.firms[0].listFinalKeys(3))
			})
		})
	}
}

// The moved gateway has yet to report for its former address when it is cut off, and a later process there has pending entries by then.
func TestLateReportReplacesNoDrainingRecordOfLaterProcess(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		moved, setFirstConnected := first.addGateway(first.config.DataDirectory), first.interceptDials()
		second := moved.addGateway(c.TempDir())
		latest, setMovedConnected := second.addGateway(c.TempDir()), moved.interceptDials()
		second.refuseDials(moved)
		c.startAndWait(c.firms...)
		expected := []string{first.crashWithPendingEntry(setFirstConnected)}
		services := moved.exposeServices()
		moved.startGateway()
		time.Sleep(4 * period)
		second.startGateway()
		c.waitUntil("the moved gateway has drained", func() bool {
			return slices.ContainsFunc(services.Load().Peers.FindOwnRecords().Secondaries, func(record peer.Record) bool {
				return record.Address == moved.config.PeerAddress && record.Role == peer.RoleDrained
			})
		})
		// Its node passes on no certificate meanwhile, so it signs nothing.
		moved.nodeDelay.Store(int64(24 * period))
		time.Sleep(2 * period)
		setMovedConnected(false)
		first.refuseDials(moved)
		latest.refuseDials(moved)
		first.config.DataDirectory = c.TempDir()
		c.startAndWait(first)
		expected = append(expected, first.postBacklog("a")...)
		c.startAndWait(latest)
		first.stopGateway()
		expected = append(expected, latest.postKey("later"))
		moved.nodeDelay.Store(0)
		time.Sleep(24 * period)
		setMovedConnected(true)
		time.Sleep(12 * period)
		first.startGateway()
		c.checkDrain(first, latest, expected)
	})
}

func TestAbandonmentOfDrainingGatewayOutlastsEarlyRestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, drainingCount := range []int{1, 2} {
		t.Run(fmt.Sprint("drainingCount=", drainingCount), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				latest := c.firms[3]
				c.startAndWait(c.firms...)
				var draining []*firm
				for index := range drainingCount {
					latest.postBacklog(fmt.Sprint(index, "-"))
					draining, latest = append(draining, latest), latest.addGateway(c.TempDir())
					c.startAndWait(latest)
				}
				for _, f := range draining {
					require.NotZero(c, f.getStatus().PendingCount)
					f.stopGateway()
				}
				next := latest.addGateway(c.TempDir())
				for _, latest.config.AbandonsEarlierGateways = range []bool{true, false} {
					latest.stopGateway()
					c.startAndWait(latest)
					time.Sleep(16 * period)
				}
				latest.postKey("latest")
				latest.waitForEmptyQueue()
				time.Sleep(4 * period)
				latest.stopGateway()
				c.startAndWait(next)
				next.postKey("next")
				next.waitForEmptyQueue()
			})
		})
	}
}

func TestAbandonmentCoversGatewayThatPeersNameLate(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		third := second.addGateway(c.TempDir())
		setFirstConnected, setSecondConnected := first.interceptDials(), second.interceptDials()
		c.startAndWait(c.firms...)
		first.crashWithPendingEntry(setFirstConnected)
		setSecondConnected(false)
		second.config.AbandonsEarlierGateways = true
		second.startGateway()
		time.Sleep(24 * period)
		setSecondConnected(true)
		time.Sleep(24 * period)
		require.True(c, second.isReady())
		second.stopGateway()
		c.startAndWait(third)
	})
}

// systemd stops units in the reverse order of their start, and the node signs the report of the gateway's stop.
func TestUnitFileStopsGatewayBeforeNode(t *testing.T) {
	content, err := os.ReadFile("../../deploy/laketon-gateway.service")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^After=.* laketon\.service$`, string(content))
}
