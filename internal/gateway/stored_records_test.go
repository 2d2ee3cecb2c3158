package gateway_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/segmentlog"
)

// requireWaitsForPeers requires that f refuses entries because too few peers have answered, and says so.
func (f *firm) requireWaitsForPeers() {
	f.Helper()
	time.Sleep(20 * period)
	f.requireCatchingUp("have answered since the start")
}

// restrictDials makes the next processes of f reach only targets, until the returned function is called.
func (f *firm) restrictDials(targets ...*firm) (allowAll func()) {
	var allowsAll atomic.Bool
	f.config.Testing.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !allowsAll.Load() && !slices.ContainsFunc(targets, func(target *firm) bool { return target.config.PeerAddress == address }) {
			return nil, syscall.ECONNREFUSED
		}
		return f.network.dialAddress(ctx, network, address)
	}
	return func() { allowsAll.Store(true) }
}

// crashWithPendingEntry returns the key of an entry that f holds while it is down.
func (f *firm) crashWithPendingEntry(setConnected func(bool)) string {
	setConnected(false)
	key := f.postKey("earlier")
	f.stopGateway()
	setConnected(true)
	return key
}

func TestRestartOfAllPeersLetsNoEntryOvertake(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasSpareRun := range []bool{false, true} {
		t.Run(fmt.Sprint("hasSpareRun=", hasSpareRun), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
				c.startAndWait(c.firms...)
				key := first.crashWithPendingEntry(setConnected)
				if hasSpareRun {
					// The peers then hold the record of first only as the predecessor.
					second.startGateway()
					time.Sleep(8 * period)
					second.stopGateway()
					second.config.DataDirectory = c.TempDir()
				}
				c.restartRunningGateways()
				second.startGateway()
				second.requireWaitsFor(first)
				c.startAndWait(first)
				c.checkDrain(first, second, []string{key, first.postKey("later")})
			})
		})
	}
}

func TestGatewayThatReachesTooFewPeersLetsNoEntryOvertake(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isNewDirectory := range []bool{true, false} {
		t.Run(fmt.Sprint("isNewDirectory=", isNewDirectory), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
				if c.startAndWait(c.firms[:3]...); !isNewDirectory {
					c.startAndWait(second)
					second.stopGateway()
				}
				c.startAndWait(first)
				key := first.crashWithPendingEntry(setConnected)
				for _, f := range c.firms[:3] {
					f.stopGateway()
				}
				// The only running peer serves the stream, and has no record of first.
				require.NoError(c, os.Remove(filepath.Join(c.firms[2].config.DataDirectory, "peer_records")))
				c.firms[2].startGateway()
				second.startGateway()
				second.requireWaitsForPeers()
				c.startAndWait(c.firms[:2]...)
				second.requireWaitsFor(first)
				c.startAndWait(first)
				c.checkDrain(first, second, []string{key, first.postKey("later")})
			})
		})
	}
}

// Each spare stops before it has heard of the first gateway.
func TestBrieflyRunningSparesLetNoEntryOvertake(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, endSpare := range map[string]func(*firm){
		"stopped": (*firm).stopGateway,
		"crashed": func(f *firm) { f.refuseSignatures(1); f.stopGateway() },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first := c.firms[3]
				latest, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
				c.startAndWait(c.firms...)
				key := first.crashWithPendingEntry(setConnected)
				for range 5 {
					require.NoError(c, c.chain.latest.WaitForValue(c.Context(), c.chain.latest.GetValue()+2))
					latest.startGateway()
					time.Sleep(period / 2)
					endSpare(latest)
					latest = latest.addGateway(c.TempDir())
				}
				latest.startGateway()
				latest.requireWaitsFor(first)
				first.startGateway()
				c.waitUntil("the entry is final", func() bool { return slices.Equal([]string{key}, c.firms[0].listFinalKeys(first.member)) })
			})
		})
	}
}

func TestGatewayWithoutPeersTakesEntriesOnlyIfEarlierOnesAreAbandoned(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[3]
		f.startGateway()
		f.requireWaitsForPeers()
		f.stopGateway()
		f.config.AbandonsEarlierGateways = true
		c.startAndWait(f)
		require.Empty(c, f.postNewEntries(1, 1))
		c.startAndWait(c.firms[:3]...)
		c.checkStreams()
	})
}

func TestRestartWithoutPeersTakesEntriesUnlessGatewayHasReported(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[3]
		c.startAndWait(c.firms...)
		c.firms[1].stopGateway()
		c.firms[2].stopGateway()
		for range 2 {
			require.Empty(c, f.postNewEntries(1, 1))
			f.stopGateway()
			c.startAndWait(f)
		}
		c.startAndWait(c.firms[1], c.firms[2])
		c.checkStreams()
		c.firms[1].stopGateway()
		c.firms[2].stopGateway()
		f.stopGateway()
		f.startGateway()
		f.requireWaitsForPeers()
	})
}

func TestSupersededGatewayThatRestartsWithoutPeersTakesNoEntry(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		c.startAndWait(second)
		for _, f := range []*firm{second, c.firms[1], c.firms[2], first} {
			f.refuseSignatures(1)
			f.stopGateway()
		}
		require.NoError(c, os.Remove(filepath.Join(first.config.DataDirectory, "earlier_gateways")))
		c.firms[0].stopGateway()
		require.NoError(c, os.Remove(filepath.Join(c.firms[0].config.DataDirectory, "peer_records")))
		c.firms[0].startGateway()
		first.startGateway()
		first.requireWaitsForPeers()
	})
}

// The manual's restore omits sole_gateway. A snapshot keeps it, and only the application's repeated posts then keep the order.
func TestRestoredBackupAmongEarlierPeersKeepsOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("isSnapshot=", isSnapshot), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				first, isEarlierRelease := c.firms[3], c.mockEarlierRelease()
				second := first.addGateway(c.TempDir())
				setFirstConnected, setSecondConnected := first.interceptDials(), second.interceptDials()
				c.startAndWait(c.firms...)
				backup := first.copyDisk()
				first.stopGateway()
				c.startAndWait(second)
				key := second.crashWithPendingEntry(setSecondConnected)
				if first.config.DataDirectory = backup; !isSnapshot {
					require.NoError(c, os.Remove(filepath.Join(backup, "sole_gateway")))
				}
				isEarlierRelease.Store(true)
				setFirstConnected(false)
				first.startGateway()
				time.Sleep(8 * period)
				if setFirstConnected(true); !isSnapshot {
					first.requireWaitsForPeers()
					return
				}
				c.waitUntil("the restored gateway is ready", first.isReady)
				expected := []string{first.postKey(key), first.postKey("later")}
				first.waitForEmptyQueue()
				isEarlierRelease.Store(false)
				second.startGateway()
				c.waitUntil("the second gateway is ready", second.isReady)
				c.checkDrain(first, second, expected)
			})
		})
	}
}

// mockEarlierRelease makes the peers of firm 3 answer like commit a5c6ce3f once the result is set.
func (c *cluster) mockEarlierRelease() *atomic.Bool {
	isEarlierRelease := new(atomic.Bool)
	for _, f := range c.firms[:3] {
		// A gateway answers a list that overlaps another of its sender with the stored records, which that commit never does. So lists take turns.
		listSlot := make(chan struct{}, 1)
		f.config.Testing.WrapHandler = func(route peer.Route, handler peer.Handler) peer.Handler {
			return func(ctx context.Context, request *peer.Request) ([]byte, error) {
				if !isEarlierRelease.Load() || !strings.Contains(fmt.Sprint(route), "records") {
					return handler(ctx, request)
				} else if emptyList := []byte{0, 0}; request.BodySize <= len(emptyList) {
					return emptyList, nil
				}
				listSlot <- struct{}{}
				defer request.ReleaseAfterAnswer(func() { <-listSlot })
				return handler(ctx, request)
			}
		}
	}
	return isEarlierRelease
}

func TestOnlyUsedDirectoryTrustsPeersOfEarlierRelease(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first, isEarlierRelease := c.firms[3], c.mockEarlierRelease()
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		isEarlierRelease.Store(true)
		for range 2 {
			first.stopGateway()
			c.startAndWait(first)
		}
		first.postBacklog("a")
		first.stopGateway()
		second.startGateway()
		second.requireWaitsForPeers()
	})
}

func TestPeersOfEarlierReleaseCountOnlyIfTheySawFormerRecord(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasIdentity := range []bool{true, false} {
		t.Run(fmt.Sprint("hasIdentity=", hasIdentity), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				f, isEarlierRelease := c.firms[3], c.mockEarlierRelease()
				setConnected := f.interceptDials()
				c.startAndWait(c.firms...)
				f.stopGateway()
				isEarlierRelease.Store(true)
				if setConnected(!hasIdentity); !hasIdentity {
					require.NoError(c, os.Remove(filepath.Join(f.config.DataDirectory, "identity")))
				}
				for range 2 {
					f.startGateway()
					time.Sleep(8 * period)
					setConnected(true)
					f.requireWaitsForPeers()
					f.stopGateway()
				}
			})
		})
	}
}

func TestKnownIssueInterruptedStartAmongEarlierPeersRefusesEntries(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, isEarlierRelease := c.firms[3], c.mockEarlierRelease()
		setConnected := f.interceptDials()
		c.startAndWait(c.firms...)
		f.stopGateway()
		isEarlierRelease.Store(true)
		setConnected(false)
		f.startGateway()
		time.Sleep(8 * period)
		f.stopGateway()
		setConnected(true)
		f.startGateway()
		time.Sleep(20 * period)
		knownissue.RequireReproduced(t, strings.Contains(f.getStatus().Reason, "have answered since the start"))
		f.stopGateway()
		f.config.AbandonsEarlierGateways = true
		c.startAndWait(f)
	})
}

// convertToReleasedDirectory gives the stopped f a directory like that of commit a5c6ce3f: an identity without a checksum, and no other record.
func (f *firm) convertToReleasedDirectory() {
	path := filepath.Join(f.config.DataDirectory, "identity")
	stored, err := segmentlog.ReadRecordFile(path)
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(path, stored.Payload, 0o600))
	for _, name := range []string{"earlier_gateways", "peer_records", "sole_gateway"} {
		require.NoError(f, os.RemoveAll(filepath.Join(f.config.DataDirectory, name)))
	}
}

func TestReleasedSpareAmongEarlierPeersLetsNoEntryOvertake(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("hasMoved=", hasMoved), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				spare, isEarlierRelease := c.firms[3], c.mockEarlierRelease()
				active := spare.addGateway(c.TempDir())
				setSpareConnected, setActiveConnected := spare.interceptDials(), active.interceptDials()
				c.startAndWait(c.firms...)
				spare.stopGateway()
				if spare.convertToReleasedDirectory(); hasMoved {
					spare.config.PeerAddress = "moved:1"
				}
				c.startAndWait(active)
				key := active.crashWithPendingEntry(setActiveConnected)
				isEarlierRelease.Store(true)
				setSpareConnected(false)
				spare.startGateway()
				time.Sleep(8 * period)
				setSpareConnected(true)
				time.Sleep(20 * period)
				require.Equal(c, document.ProblemCatchingUp, spare.postNewEntries(1, 1))
				isEarlierRelease.Store(false)
				c.startAndWait(active)
				c.checkDrain(active, spare, []string{key, active.postKey("later")})
			})
		})
	}
}

func TestReleasedDirectoryNeedsNoOptionAfterStartsWithoutPeers(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, isEarlierRelease := c.firms[3], c.mockEarlierRelease()
		setConnected := f.interceptDials()
		c.startAndWait(c.firms...)
		f.stopGateway()
		f.convertToReleasedDirectory()
		isEarlierRelease.Store(true)
		setConnected(false)
		for range 2 {
			f.stopGateway()
			f.startGateway()
			f.requireWaitsForPeers()
		}
		setConnected(true)
		c.waitUntil("the gateway is ready", f.isReady)
		require.Empty(c, f.postNewEntries(1, 1))
		c.checkStreams()
	})
}

func TestAllReleasedDirectoriesStartTogether(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("hasMoved=", hasMoved), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				c.startAndWait(c.firms...)
				for _, f := range c.firms {
					f.stopGateway()
					if f.convertToReleasedDirectory(); hasMoved {
						f.config.PeerAddress, f.config.BootstrapAddresses = "moved."+f.config.PeerAddress, []string{"moved.peer0:1"}
					}
				}
				c.startAndWait(c.firms...)
				c.postForPeriods(1)
				c.checkStreams()
			})
		})
	}
}

func TestCleanMovesNeedNoOptionAfterOutageOfPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		latest := c.firms[3]
		c.startAndWait(c.firms...)
		c.firms[0].stopGateway()
		for index := range 5 {
			latest.stopGateway()
			latest = latest.addGateway(c.TempDir())
			if c.startAndWait(latest); index == 0 {
				time.Sleep(peer.SecondaryBatchCount * period)
				c.startAndWait(c.firms[0])
				time.Sleep(12 * period)
			}
		}
	})
}

func TestEvictedReportRevivesNoPredecessor(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, keys := c.firms[3], c.chain.sets[0]
		services := f.exposeServices()
		c.startAndWait(c.firms...)
		addRecord := func(batch uint64, role peer.Role, address string) {
			// The lowest process id of batch 1 does not displace the record of f, which has that batch too.
			record := peer.Record{Member: f.member, Batch: batch, Role: role, ProcessID: 1 << 24, Address: address}
			record.Signature = keys.Keys[3].SignIdentity(protocol.GatewayRecord.BuildMessage(keys.Verifier.NetworkID, batch, record.ComputeDigest()))
			require.NoError(c, services.Load().Peers.AddRecord(record))
		}
		addRecord(1, peer.RoleActive, "former0:1")
		require.Len(c, services.Load().Peers.FindOwnRecords().Predecessors, 1)
		for index := range uint64(4) {
			addRecord(2+index, peer.RoleDrained, fmt.Sprintf("former%d:1", index))
		}
		require.Empty(c, services.Load().Peers.FindOwnRecords().Predecessors)
	})
}

// With 7 members, two groups of f+1 peers need not share one.
func TestGatewayWithHalfOfItsPeersTakesNoEntry(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 7}, func(c *cluster) {
		f := c.firms[6]
		allowAll := f.restrictDials(c.firms[:3]...)
		c.startAndWait(c.firms[:6]...)
		f.startGateway()
		f.requireWaitsForPeers()
		allowAll()
		c.waitUntil("the gateway is ready", f.isReady)
	})
}

func TestPeerAnswersOnlyOnceItHasStoredRecord(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		var isBlocked atomic.Bool
		for _, f := range c.firms[:2] {
			f.config.Testing.FaultHook = func(_ diskfault.Operation, path string) error {
				for filepath.Base(path) == "peer_records" && isBlocked.Load() {
					time.Sleep(period)
				}
				return nil
			}
		}
		c.startAndWait(c.firms[:3]...)
		isBlocked.Store(true)
		defer isBlocked.Store(false)
		c.firms[3].startGateway()
		c.firms[3].requireWaitsForPeers()
		isBlocked.Store(false)
		c.waitUntil("the gateway is ready", c.firms[3].isReady)
	})
}

// replayDrainingRecord moves a firm's gateway moveCount times and restarts all peers. A liar then replays a draining record of the first address.
// It returns that address, and the next gateway of the firm, which has taken an entry.
func (c *cluster) replayDrainingRecord(moveCount int) (address string, latest *firm) {
	latest, liar := c.firms[3], c.firms[0].exposeServices()
	c.startAndWait(c.firms...)
	latest.postBacklog("a")
	var replayed peer.Record
	for index := range moveCount {
		previous := latest
		latest = latest.addGateway(c.TempDir())
		services := latest.exposeServices()
		if c.startAndWait(latest); index == 0 {
			replayed = services.Load().Peers.FindOwnRecords().Secondaries[0]
			require.Equal(c, peer.RoleDraining, replayed.Role)
		}
		c.waitUntil("the previous gateway has drained", func() bool { return previous.getStatus().PendingCount == 0 })
		time.Sleep(2 * period) // Each report then has a TLS key, and so competes for the same slots.
		previous.stopGateway()
	}
	time.Sleep(peer.SecondaryBatchCount * period)
	c.firms[0].stopGateway()
	require.NoError(c, os.RemoveAll(filepath.Join(c.firms[0].config.DataDirectory, "peer_records")))
	c.restartRunningGateways()
	c.startAndWait(c.firms[0])
	require.NoError(c, liar.Load().Peers.AddRecord(replayed))
	ctx, cancel := context.WithTimeout(c.Context(), period)
	defer cancel()
	liar.Load().Peers.AnnounceRecord(ctx, replayed)
	latest.stopGateway()
	latest = latest.addGateway(c.TempDir())
	c.startAndWait(latest)
	latest.postKey("later")
	return replayed.Address, latest
}

func TestReplayedRecordHoldsNoEntryAfterRestartOfPeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		_, latest := c.replayDrainingRecord(1)
		latest.waitForEmptyQueue()
	})
}

func TestKnownIssueReplayedRecordHoldsEntriesAfterManyMoves(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		address, latest := c.replayDrainingRecord(4)
		time.Sleep((core.MaxLagBatchCount + 4) * period)
		knownissue.RequireReproduced(t, strings.Contains(latest.getStatus().Reason, "peer_address="+address))
		latest.stopGateway()
		latest.config.AbandonsEarlierGateways = true
		latest.startGateway()
		latest.waitForEmptyQueue()
	})
}

// The liar answers both gateways, and conceals the first from the second. To each, the partition looks like one stopped peer.
func TestKnownIssueLiarAndPartitionHideEarlierGateway(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		liar, first := c.firms[0], c.firms[3]
		second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
		c.startAndWait(liar, c.firms[1], first)
		key := first.crashWithPendingEntry(setConnected)
		c.firms[1].stopGateway()
		liar.stopGateway()
		require.NoError(c, os.Remove(filepath.Join(liar.config.DataDirectory, "peer_records")))
		c.startAndWait(liar, c.firms[2], second)
		second.postKey("later")
		second.waitForEmptyQueue()
		c.startAndWait(first)
		first.waitForEmptyQueue()
		require.Equal(c, document.GatewayReady, first.getStatus().State)
		knownissue.RequireReproduced(t, slices.Equal([]string{"later", key}, liar.listFinalKeys(first.member)))
	})
}
