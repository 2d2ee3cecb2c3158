package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestWinIsStaleOnceItsRecordingBatchIsSeen(t *testing.T) {
	// The long period keeps the clock interval from deciding the result.
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 60_000, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(network.BuildChain(3, nil)...)
	errSeen := errors.New("the batch is delivered")
	for name, readBatch := range map[string]func(*Client){
		"GetBatch": func(client *Client) {
			_, err := client.GetBatch(t.Context(), 3)
			require.NoError(t, err)
		},
		"WaitForSeal": func(client *Client) {
			_, err := client.WaitForSeal(t.Context(), 1)
			require.NoError(t, err)
		},
		"Watch": func(client *Client) {
			require.ErrorIs(t, client.Watch(t.Context(), WatchOptions{FromBatch: 3}, func(Event) error { return errSeen }), errSeen)
		},
	} {
		client, err := New(network.Trust, node.URL)
		require.NoError(t, err)
		win, err := client.GetBatch(t.Context(), 1)
		require.NoError(t, err)
		client.recordTime(&TimeAnswer{Receipt: &document.Receipt{Batch: 1, TimeUnixMillis: win.TimeUnixMillis}, RequestedAt: time.Now(), ReceivedAt: time.Now()})
		for _, expected := range []bool{true, false} {
			isCurrent, err := client.ConfirmCurrent(t.Context(), win)
			require.NoError(t, err)
			require.Equal(t, expected, isCurrent, name)
			readBatch(client)
		}
	}
}

func TestWinStaysCurrentUntilRecordingSlotAcrossPeriodChange(t *testing.T) {
	parameters := protocol.Parameters{PeriodMillis: 3_600_000, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	network := testnet.New(4, 1, parameters)
	parameters.PeriodMillis = 600_000
	chain, _ := network.HandOver(testnet.Edit{Parameters: &parameters}, nil)
	win, err := document.NewCertificate(network.Trust, chain[2])
	require.NoError(t, err)
	// Batch 4 has the old period, and batch 5 records the seal 70 minutes after batch 3.
	for age, expected := range map[time.Duration]bool{65 * time.Minute: true, 75 * time.Minute: false} {
		client := &Client{trust: network.Trust}
		client.recordTime(&TimeAnswer{Receipt: &document.Receipt{Batch: 4, TimeUnixMillis: win.TimeUnixMillis + age.Milliseconds()}, RequestedAt: time.Now(), ReceivedAt: time.Now()})
		actual, err := client.ConfirmCurrent(t.Context(), win)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "age=%s", age)
	}
}

func TestDelayedTimeAnswerConfirmsNoReplayedWin(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 60_000, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	win, err := document.NewCertificate(network.Trust, network.BuildChain(1, nil)[0])
	require.NoError(t, err)
	node := apitest.StartNode(t, network, api.Limits{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No further time answer arrives.
	for expected, latencies := range map[bool][]time.Duration{false: {7 * time.Minute}, true: {time.Minute, 7 * time.Minute}} {
		client, err := New(network.Trust, node.URL)
		require.NoError(t, err)
		for index, latency := range latencies {
			receipt := &document.Receipt{Batch: uint64(index + 1), TimeUnixMillis: win.TimeUnixMillis}
			client.recordTime(&TimeAnswer{Receipt: receipt, RequestedAt: time.Now().Add(-latency), ReceivedAt: time.Now()})
		}
		actual, _ := client.ConfirmCurrent(ctx, win)
		require.Equal(t, expected, actual, "latencies=%v", latencies)
	}
}
