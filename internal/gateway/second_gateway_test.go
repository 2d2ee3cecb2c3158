package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// addGateway returns a further gateway of the firm, which is down.
func (f *firm) addGateway(directory string) *firm {
	added := &firm{cluster: f.cluster, member: f.member, config: f.config}
	added.config.DataDirectory, added.config.PeerAddress, added.config.Logger = directory, "next."+f.config.PeerAddress, f.config.Logger.With("is_added", true)
	f.Cleanup(added.stopGateway)
	return added
}

func listKeys(entries []document.PostedEntry) (keys []string) {
	for _, posted := range entries {
		keys = append(keys, posted.Key)
	}
	return keys
}

// listFinalKeys returns the keys of member in the stream of f, up to the latest certified batch.
func (f *firm) listFinalKeys(member protocol.MemberID) (keys []string) {
	for _, batch := range f.readStream("from_batch=1", f.chain.latest.GetValue()) {
		for _, line := range batch.entries {
			if line.Member == member {
				keys = append(keys, line.Key)
			}
		}
	}
	return keys
}

func TestTwoGatewaysOfOneFirmLoseAndRepeatNoEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range 1 + *historyCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4, seed: seed}, func(c *cluster) {
				random, first := rand.New(rand.NewPCG(seed, 3)), c.firms[1]
				c.startAndWait(c.firms...)
				require.Empty(c, first.postNewEntries(120, entry.MaxDataSize))
				second := first.addGateway([]string{c.TempDir(), first.copyDisk()}[seed%2])
				second.startGateway()
				// The application posts each entry to either gateway or to both.
				for index := range 80 {
					posted, receivers := document.PostedEntry{Key: fmt.Sprint(index), Data: []byte{1}}, [][]*firm{{first}, {second}, {first, second}}
					for _, f := range receivers[random.IntN(3)] {
						if _, problem := f.postEntries(posted); problem == "" {
							f.acknowledged = append(f.acknowledged, posted)
						}
					}
					time.Sleep(period / 8)
				}
				c.waitUntil("no entry is pending", func() bool { return first.getStatus().PendingCount+second.getStatus().PendingCount == 0 })
				actual := c.firms[0].listFinalKeys(first.member)
				require.Equal(c, slices.Compact(slices.Sorted(slices.Values(listKeys(slices.Concat(first.acknowledged, second.acknowledged))))), slices.Sorted(slices.Values(actual)))
				for _, f := range []*firm{first, second} {
					expected := listKeys(f.acknowledged)
					require.Equal(c, expected, slices.DeleteFunc(slices.Clone(actual), func(key string) bool { return !slices.Contains(expected, key) }))
					require.Equal(c, actual, f.listFinalKeys(f.member))
				}
				require.Equal(c, document.GatewaySuperseded, first.getStatus().State)
				require.Equal(c, document.ProblemSuperseded, first.callAPI(http.MethodGet, "/readyz", nil, nil))
				require.Equal(c, document.ProblemSuperseded, first.postNewEntries(1, 1))
				require.True(c, second.isReady())

				first.stopGateway()
				c.startAndWait(first)
				c.waitUntil("a restart has superseded the second gateway", func() bool { return second.getStatus().State == document.GatewaySuperseded })
				require.True(c, first.isReady())
			})
		})
	}
}

func TestSupersededGatewayDrainsBesideBusySuccessorAfterPartition(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[1]
		second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
		c.startAndWait(c.firms...)
		setConnected(false)
		require.Empty(c, first.postNewEntries(3, 10))
		second.config.AbandonsEarlierGateways = true
		c.startAndWait(second)
		time.Sleep(70 * period)
		require.Equal(c, 3, first.getStatus().PendingCount)
		setConnected(true)
		c.waitUntil("the first gateway has drained", func() bool {
			_, problem := second.postEntries(document.PostedEntry{Key: fmt.Sprint(time.Now().UnixNano()), Data: []byte{1}})
			require.Empty(c, problem)
			return first.getStatus().PendingCount == 0
		})
		require.Subset(c, second.listFinalKeys(first.member), listKeys(first.acknowledged))
	})
}

// postBacklog posts entries that take eight batches, and returns their keys.
func (f *firm) postBacklog(prefix string) []string {
	f.Helper()
	entries := make([]document.PostedEntry, 120)
	for index := range entries {
		entries[index] = document.PostedEntry{Key: fmt.Sprint(prefix, index), Data: make([]byte, entry.MaxDataSize)}
	}
	_, problem := f.postEntries(entries...)
	require.Empty(f, problem)
	return listKeys(entries)
}

func TestThreeGatewaysOfOneFirmDeliverInOrderOfAcknowledgement(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		gateways := []*firm{c.firms[1]}
		c.startAndWait(c.firms...)
		expected := slices.Concat(gateways[0].postBacklog("a"), gateways[0].postBacklog("b"))
		for _, prefix := range []string{"c", "d"} {
			added := gateways[len(gateways)-1].addGateway(c.TempDir())
			c.startAndWait(added)
			gateways, expected = append(gateways, added), append(expected, added.postBacklog(prefix)...)
		}
		require.NotZero(c, gateways[0].getStatus().PendingCount, "the first gateway must still be draining")
		for _, f := range gateways {
			c.waitUntil("the gateway has drained", func() bool { return f.getStatus().PendingCount == 0 })
		}
		require.Equal(c, expected, c.firms[0].listFinalKeys(1))
	})
}

func TestRestartOfSupersededGatewayLetsOtherOneDrain(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[1]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		expected := slices.Concat(first.postBacklog("a"), first.postBacklog("b"))
		c.startAndWait(second)
		first.stopGateway()
		expected = append(expected, second.postBacklog("c")...)
		c.startAndWait(first)
		expected = append(expected, first.postBacklog("d")...)
		c.waitUntil("no entry is pending", func() bool { return first.getStatus().PendingCount+second.getStatus().PendingCount == 0 })
		require.Equal(c, expected, second.listFinalKeys(1))
		require.Equal(c, document.GatewaySuperseded, second.getStatus().State)
	})
}

func TestRotationDoesNotReactivateGatewayThatWasCutOff(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 40
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch }
	runCluster(t, clusterOptions{memberCount: 4, edits: []testnet.Edit{{Rotating: []protocol.MemberID{3}}}, editParameters: editParameters}, func(c *cluster) {
		first := c.firms[3]
		second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
		c.startAndWait(c.firms...)
		setConnected(false)
		second.config.AbandonsEarlierGateways = true
		c.startAndWait(second)
		// The first gateway learns of the handover late, so its record would be the newer one.
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch-1))
		first.nodeDelay.Store(int64(period / 2))
		time.Sleep(40 * period)
		setConnected(true)
		c.waitUntil("the first gateway is superseded", func() bool { return first.getStatus().State == document.GatewaySuperseded })
		require.True(c, second.isReady())
	})
}

func TestRestartedGatewayTakesOverFromStoppedSuccessorThatSealsNeed(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[1]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		c.firms[2].stopGateway()
		c.firms[3].stopGateway()
		require.Empty(c, first.postNewEntries(1, 1))
		second.startGateway()
		c.waitUntil("the first gateway is superseded", func() bool { return first.getStatus().State == document.GatewaySuperseded })
		second.requireWaitsForPeers()
		second.stopGateway()
		first.stopGateway()
		c.startAndWait(first, c.firms[2])
		c.checkStreams()
	})
}

// startDrain starts second while first has a backlog, and posts one entry there. It returns the keys in their order.
func (c *cluster) startDrain(first, second *firm) []string {
	c.startAndWait(c.firms...)
	keys := slices.Concat(first.postBacklog("a"), first.postBacklog("b"), first.postBacklog("c"))
	c.startAndWait(second)
	_, problem := second.postEntries(document.PostedEntry{Key: "later", Data: []byte{1}})
	require.Empty(c, problem)
	return append(keys, "later")
}

func (c *cluster) checkDrain(first, second *firm, expected []string) {
	c.waitUntil("no entry is pending", func() bool { return first.getStatus().PendingCount+second.getStatus().PendingCount == 0 })
	require.Equal(c, expected, c.firms[0].listFinalKeys(first.member))
}

// refuseDials makes the next process of f fail to connect to target.
func (f *firm) refuseDials(target *firm) {
	f.config.Testing.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == target.config.PeerAddress {
			return nil, syscall.ECONNREFUSED
		}
		return f.network.dialAddress(ctx, network, address)
	}
}

func TestTakeoverFromUnreachableSuccessorKeepsOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		first.stopGateway()
		first.refuseDials(second)
		first.startGateway()
		c.waitUntil("the first gateway has taken over", func() bool { return second.getStatus().State == document.GatewaySuperseded })
		require.NotZero(c, first.getStatus().PendingCount)
		c.checkDrain(first, second, expected)
		c.waitUntil("the first gateway is ready", first.isReady)
	})
}

func TestOutageOfBothGatewaysDuringDrainKeepsOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		first.stopGateway()
		second.stopGateway()
		time.Sleep((peer.SecondaryBatchCount + 4) * period)
		second.startGateway()
		time.Sleep(8 * period)
		first.startGateway()
		time.Sleep(period)
		c.checkDrain(first, second, expected)
	})
}

func TestRotationDuringDrainKeepsOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 20
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch }
	runCluster(t, clusterOptions{memberCount: 4, edits: []testnet.Edit{{Rotating: []protocol.MemberID{3}}}, editParameters: editParameters}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		expected := c.startDrain(first, second)
		// The first gateway renews its record after the second.
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch-1))
		first.nodeDelay.Store(int64(3 * period))
		time.Sleep(4 * period)
		first.nodeDelay.Store(0)
		require.NotZero(c, first.getStatus().PendingCount)
		c.checkDrain(first, second, expected)
	})
}

func TestSigningOutageDuringDrainKeepsOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms...)
		expected := slices.Concat(first.postBacklog("a"), first.postBacklog("b"))
		c.startAndWait(second)
		_, problem := second.postEntries(document.PostedEntry{Key: "later", Data: []byte{1}})
		require.Empty(c, problem)
		const outageBatchCount = peer.SecondaryBatchCount + 4
		first.refuseSignatures(outageBatchCount)
		// The first gateway is the slower one when the node signs again.
		first.nodeDelay.Store(int64(period / 2))
		time.Sleep((outageBatchCount + 3) * period)
		first.nodeDelay.Store(0)
		c.waitUntil("no entry is pending", func() bool { return first.getStatus().PendingCount+second.getStatus().PendingCount == 0 })
		require.Equal(c, append(expected, "later"), second.listFinalKeys(first.member))
	})
}
