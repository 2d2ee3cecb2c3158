package client

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestEarlySealIsFinalAtOnceAndMustBeRepeated(t *testing.T) {
	network, digest := testnet.New(4, 1, protocol.GetDefaultParameters().UpgradeFormat(80)), &protocol.Hash{1}
	chain := network.BuildChain(3, func(header *protocol.Header) {
		header.SealDigest = nil // Batch 3 contradicts its parent.
		if header.Batch == 2 {
			header.EarlySeals[0] = digest
		}
	})
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:2]...)
	client, err := New(network.Trust, node.URL)
	require.NoError(t, err)
	seal, err := client.GetSeal(t.Context(), 1)
	require.NoError(t, err)
	require.True(t, seal.IsFinal)
	require.Equal(t, digest, seal.Digest)

	node.PublishCertificates(chain[2])
	var watched []document.HexBytes
	require.ErrorIs(t, client.Watch(t.Context(), WatchOptions{FromBatch: 1}, func(event Event) error {
		require.Less(t, event.Certificate.Batch, uint64(3))
		if event.EarlySeal != nil {
			watched = append(watched, event.EarlySeal.Encoded)
		}
		return nil
	}), ErrInconsistentHistory)
	require.Equal(t, []document.HexBytes{seal.Encoded}, watched)
}

func TestWinEndsOneLeadBeforeRecordingSlot(t *testing.T) {
	parameters := protocol.Parameters{PeriodMillis: 3_600_000, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}.UpgradeFormat(80)
	parameters.RoundLeadMillis = 1_800_000
	network := testnet.New(4, 1, parameters)
	win, err := document.NewCertificate(network.Trust, network.BuildChain(1, nil)[0])
	require.NoError(t, err)
	nodeURL := apitest.StartNode(t, network, api.Limits{}).URL
	for elapsed, expected := range map[time.Duration]bool{80 * time.Minute: true, 91 * time.Minute: false} {
		client, err := New(network.Trust, nodeURL)
		require.NoError(t, err)
		receipt := &document.Receipt{Batch: 2, TimeUnixMillis: win.SlotStartUnixMillis + elapsed.Milliseconds()}
		client.recordTime(&TimeAnswer{Receipt: receipt, RequestedAt: time.Now(), ReceivedAt: time.Now()})
		isCurrent, err := client.ConfirmCurrent(t.Context(), win)
		require.NoError(t, err)
		require.Equal(t, expected, isCurrent, elapsed)
	}
}

// The handover at batch 4 raises the seal lag to 3. Batch 6 has its early seal while batch 5 is open, and 5 then ends void.
func TestSealsOfVersion3AreServedAtOnceAndStreamedInOrder(t *testing.T) {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}.UpgradeFormat(80)
	network, finalIn := testnet.New(4, 1, parameters), map[uint64]uint64{1: 2, 3: 5, 4: 5, 6: 7, 7: 8}
	addSeals := func(header *protocol.Header) {
		for batch, recordingBatch := range finalIn {
			if recordingBatch == header.Batch {
				header.EarlySeals[header.Batch-batch-1] = &protocol.Hash{byte(batch)}
			}
		}
	}
	chain, next := network.HandOver(testnet.Edit{Parameters: new(parameters.UpgradeToVersion3(3))}, addSeals)
	chain = append(chain, next.BuildChain(4, addSeals)...)
	node := apitest.StartNode(t, network, api.Limits{})
	client, err := New(network.Trust, node.URL)
	require.NoError(t, err)
	node.PublishCertificates(chain[:7]...)
	for batch, expected := range map[uint64]string{1: "sealed 2", 2: "void 4", 3: "sealed 5", 4: "sealed 5", 5: "open 5", 6: "sealed 7"} {
		seal, err := client.GetSeal(t.Context(), batch)
		require.NoError(t, err)
		require.Equal(t, expected, fmt.Sprintf("%s %d", seal.Status, seal.CertificateBatch), "batch=%d", batch)
	}

	node.PublishCertificates(chain[7])
	var watched, nextDue []string
	appendSeals := func(lines []string, name string, seals ...*document.Seal) []string {
		for _, seal := range seals {
			if seal != nil {
				lines = append(lines, fmt.Sprintf("%s %d in %d", name, seal.Batch, seal.CertificateBatch))
			}
		}
		return lines
	}
	require.ErrorIs(t, client.Watch(t.Context(), WatchOptions{FromBatch: 1}, func(event Event) error {
		watched = appendSeals(appendSeals(watched, "seal", event.Seal), "early_seal", event.EarlySeals...)
		nextDue = appendSeals(nextDue, "next", event.EarlySeal)
		if event.Certificate.Batch == 8 {
			return io.EOF
		}
		return nil
	}), io.EOF)
	expected := []string{
		"early_seal 1 in 2", "seal 1 in 3", "seal 2 in 4", "early_seal 3 in 5", "early_seal 4 in 5", "seal 3 in 6", "seal 4 in 7",
		"seal 5 in 8", "early_seal 6 in 8", "early_seal 7 in 8",
	}
	require.Equal(t, expected, watched)
	require.Equal(t, []string{"next 1 in 2", "next 3 in 5", "next 4 in 6", "next 6 in 8"}, nextDue)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/v1/events?from_batch=1", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	var streamed []string
	for lines, name := bufio.NewScanner(response.Body), ""; lines.Scan() && lines.Text() != "id: 8"; {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "event":
			name = value
		case field == "data" && strings.HasSuffix(name, "seal"):
			seal, err := document.VerifySeal(network.Trust, []byte(value))
			require.NoError(t, err)
			streamed = appendSeals(streamed, name, seal)
		}
	}
	require.Equal(t, expected, streamed)
}
