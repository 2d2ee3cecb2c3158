package gateway_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// slowUploadTransport delays its POST with the number slowPostNumber, counted from 1, by four periods.
type slowUploadTransport struct {
	http.RoundTripper
	slowPostNumber int32
	postCount      atomic.Int32
}

func (transport *slowUploadTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && transport.postCount.Add(1) == transport.slowPostNumber {
		time.Sleep(4 * period)
	}
	return transport.RoundTripper.RoundTrip(request)
}

func (f *firm) newClientProducer(transport http.RoundTripper) *client.Producer {
	nodes, err := client.New(f.chain.sets[0].Trust, "http://node.invalid")
	require.NoError(f, err)
	nodes.AllowsCleartextToken, nodes.HTTPClient = true, &http.Client{Transport: transport}
	connected, err := nodes.NewGateway("http://api."+f.getListenAddress(), token)
	require.NoError(f, err)
	producer, err := client.NewProducer(client.ProducerOptions{Gateways: []*client.Gateway{connected}})
	require.NoError(f, err)
	f.Cleanup(producer.Close)
	return producer
}

func TestKeyOfAnotherApplicationLetsNoRequestOfProducerOvertake(t *testing.T) {
	for name, hasLanes := range map[string]bool{"runs": false, "lanes": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4, hasLanes: hasLanes}, func(c *cluster) {
				f := c.firms[0]
				c.startAndWait(c.firms...)
				producer := f.newClientProducer(&slowUploadTransport{RoundTripper: c.client.Transport, slowPostNumber: 2})
				sendKeys := func(keys ...string) {
					for _, key := range keys {
						_, err := producer.SendEntry(c.Context(), document.PostedEntry{Key: key, Data: []byte{1}}, 1)
						require.NoError(c, err)
					}
					synctest.Wait()
				}
				sendKeys("first")
				sendKeys("slow", "shared")
				time.Sleep(period / 5)
				_, problem := f.postEntries(document.PostedEntry{Key: "shared", Data: []byte{1}})
				require.Empty(c, problem)
				sendKeys("last")
				require.NoError(c, producer.FlushEntries(c.Context()))
				require.Equal(c, []string{"first", "shared", "slow", "last"}, f.listFinalKeys(f.member))
			})
		})
	}
}

func TestRetryAtSecondGatewayOfLeavingFirmGetsNo410WhileFirstDelivers(t *testing.T) {
	slowtest.SkipIfShort(t)
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = 96 }
	edits := []testnet.Edit{{Leaving: []protocol.MemberID{4}}}
	runCluster(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		first := c.firms[4]
		c.chain.namingDelay.Store(10)
		c.startAndWait(c.firms...)
		require.Empty(c, first.postNewEntries(200, 16<<10))
		second, retried := first.addGateway(c.TempDir()), first.acknowledged[len(first.acknowledged)-1:]
		second.startGateway()
		c.waitUntil("the second gateway is leaving", func() bool { return second.getStatus().State == document.GatewayLeaving })
		require.Positive(c, first.getStatus().PendingCount)
		c.requireProblem(document.ProblemCatchingUp, second.startPost(c.Context(), "", retried))
		c.waitUntil("the first gateway has drained", func() bool { return first.getStatus().PendingCount == 0 })
		c.waitUntil("a new key is refused for good", func() bool {
			_, problem := second.postEntries(buildEntries("new", 1, 1)...)
			return problem == document.ProblemMemberLeaving
		})
		c.requireProblem("", second.startPost(c.Context(), "", retried))
	})
}

func TestProducerEndsAtLeaverWithUndecidedEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	runLanes(t, clusterOptions{memberCount: 5, edits: edits}, func(c *cluster) {
		leaver := c.firms[4]
		c.startAndWait(c.firms...)
		c.stallStream()
		c.firms[1].stopGateway()
		producer := leaver.newClientProducer(c.client.Transport)
		pending, err := producer.SendEntry(c.Context(), document.PostedEntry{Key: "undecided", Data: []byte{1}}, 1)
		require.NoError(c, err)
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		_, err = pending.WaitForFinality(ctx)
		require.ErrorContains(c, err, "only another member's stream shows the outcome")
	})
}
