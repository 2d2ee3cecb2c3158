package docs_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/client"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

func TestEveryGoExampleIsInThisFile(t *testing.T) {
	readWords := func(path string) string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return strings.Join(strings.Fields(string(content)), " ")
	}
	pages := listPages(t, ".")
	source, exampleCount := readWords("examples_test.go"), 0
	for _, page := range append(pages, "../README.md") {
		for _, match := range regexp.MustCompile("```go (.*?) ```").FindAllStringSubmatch(readWords(page), -1) {
			require.True(t, strings.Contains(source, match[1]), "%s has an example that no test runs: %s", page, match[1])
			exampleCount++
		}
	}
	require.NotZero(t, exampleCount)
}

func createClient(genesisJSON []byte, ownURL, partnerURL string) (*client.Client, error) {
	genesis, err := document.ParseGenesis(genesisJSON)
	if err != nil {
		return nil, err
	}
	trust, err := genesis.NewTrustStore()
	if err != nil {
		return nil, err
	}
	return client.New(trust, ownURL, partnerURL) // such as "http://127.0.0.1:7001"; your own node comes first
}

func sealBatches(ctx context.Context, nodes *client.Client, tokenPath string, cutAndStore func(*document.Certificate) protocol.Hash, applyOutcome func(*document.Seal)) error {
	const self, firstOpenBatch = 0, 1
	token, err := os.ReadFile(tokenPath) // your node's api-token
	if err != nil {
		return err
	}
	nodes.Token = string(token)
	go nodes.RefreshTime(ctx, func(err error) { slog.Warn("no certified time", "error", err) })

	return nodes.Watch(ctx, client.WatchOptions{FromBatch: firstOpenBatch}, func(event client.Event) error {
		if event.Seal != nil {
			applyOutcome(event.Seal) // final: sealed with a digest, or void
		}
		if event.Certificate == nil || event.Certificate.Leader != self {
			return nil
		}
		isCurrent, err := nodes.ConfirmCurrent(ctx, event.Certificate)
		if isCurrent {
			_, err = nodes.SealBatch(ctx, event.Certificate.Batch, cutAndStore(event.Certificate))
		}
		if err != nil {
			slog.Error("batch may end void", "batch", event.Certificate.Batch, "error", err)
		}
		return nil
	})
}

func TestGoExamplesSealBatch(t *testing.T) {
	parameters := nodetest.GetParameters()
	parameters.SealLag = 4
	cluster := nodetest.StartCluster(t, 4, parameters)
	genesisJSON, err := os.ReadFile(cluster.GenesisFile)
	require.NoError(t, err)
	nodes, err := createClient(genesisJSON, cluster.Members[0].APIURL, cluster.Members[1].APIURL)
	require.NoError(t, err)

	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	nodes.HTTPClient.Transport = &http.Transport{Protocols: &protocols}

	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	digest := protocol.Hash{1}
	err = sealBatches(ctx, nodes, cluster.Members[0].Config.TokenFile, func(*document.Certificate) protocol.Hash { return digest }, func(seal *document.Seal) {
		if seal.CoversDigest(digest) {
			cancel()
		}
	})
	require.ErrorIs(t, err, context.Canceled)
}

func settleThroughGateway(
	ctx context.Context, nodes *client.Client, gatewayURL, token string, payments []document.PostedEntry,
	settleEntries func(uint64, []document.StreamEntry) error,
) error {
	firstUnsettledBatch := uint64(1)
	gateway, err := nodes.NewGateway(gatewayURL, token) // the content of the gateway's token file
	if err != nil {
		return err
	}
	producer, err := client.NewProducer(client.ProducerOptions{Gateways: []*client.Gateway{gateway}}) // and any standby
	if err != nil {
		return err
	}
	defer producer.Close()
	for _, payment := range payments {
		// Your stored state has not shown the payment before firstUnsettledBatch, so a retry is recognized or refused.
		if _, err := producer.SendEntry(ctx, payment, firstUnsettledBatch); err != nil {
			return err
		}
	}
	if err := producer.FlushEntries(ctx); err != nil {
		return err
	}
	return gateway.ReadStream(ctx, firstUnsettledBatch, func(batch *client.EntryBatch) error {
		return settleEntries(batch.Batch, batch.Entries)
	})
}

// The calls of this example run against real gateways in package cli.
var _ = settleThroughGateway
