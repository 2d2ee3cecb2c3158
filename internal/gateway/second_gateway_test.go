package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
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

// hasOnlyFinalPredecessors reports whether the gateway has acknowledged key, and before it only keys in finalKeys.
func (f *firm) hasOnlyFinalPredecessors(key string, finalKeys []string) bool {
	index := slices.IndexFunc(f.acknowledged, func(posted document.PostedEntry) bool { return !slices.Contains(finalKeys, posted.Key) })
	return index >= 0 && f.acknowledged[index].Key == key
}

func TestTwoGatewaysOfOneFirmLoseAndRepeatNoEntry(t *testing.T) {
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
				for index, key := range actual {
					require.True(c, first.hasOnlyFinalPredecessors(key, actual[:index]) || second.hasOnlyFinalPredecessors(key, actual[:index]), "key=%s", key)
				}
				require.Equal(c, [][]string{actual, actual}, [][]string{first.listFinalKeys(first.member), second.listFinalKeys(first.member)})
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
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[1]
		second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
		c.startAndWait(c.firms...)
		setConnected(false)
		require.Empty(c, first.postNewEntries(3, 10))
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
