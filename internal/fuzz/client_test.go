package fuzz

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// constantNode answers a request for handovers correctly, and every other with body.
type constantNode struct {
	status int
	body   []byte
}

func (node constantNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/handovers" {
		node = constantNode{http.StatusOK, document.Encode(document.NewHandovers(getHistory().Trust, 0))}
	}
	return &http.Response{StatusCode: node.status, Body: io.NopCloser(bytes.NewReader(node.body))}, nil
}

func newClient(t *testing.T, trust *protocol.TrustStore, node constantNode) *client.Client {
	nodeClient, err := client.New(trust, "http://127.0.0.1:1")
	require.NoError(t, err)
	nodeClient.HTTPClient.Transport = node
	return nodeClient
}

// FuzzClientAnswer gives one answer to every call. A call that accepts it must return the truth about its own question.
func FuzzClientAnswer(f *testing.F) {
	history := getHistory()
	for _, content := range listDocuments() {
		for _, number := range []uint8{1, 3, 7} {
			f.Add(number, false, content)
		}
	}
	f.Add(uint8(1), false, document.Encode(document.Status{State: document.StateVoting, NetworkID: history.Genesis.NetworkID}))
	f.Add(uint8(1), true, document.Encode(document.Problem{Type: document.ProblemOverloaded, Detail: "detail"}))
	f.Fuzz(func(t *testing.T, number uint8, isRefusal bool, body []byte) {
		node := constantNode{http.StatusOK, body}
		if isRefusal {
			node.status = http.StatusServiceUnavailable
		}
		nodeClient, ctx := newClient(t, history.Trust, node), t.Context()
		if certificate, err := nodeClient.GetBatch(ctx, uint64(number)); err == nil {
			require.Equal(t, history.Chain[number-1].Header.ComputeHash(), certificate.HeaderHash)
		}
		if certificate, err := nodeClient.GetBatchAt(ctx, time.UnixMilli(history.Chain[0].Header.TimeUnixMillis+int64(number))); err == nil {
			require.EqualValues(t, 1, certificate.Batch)
		}
		if round, err := nodeClient.GetRound(ctx, uint64(number)); err == nil && round.IsFinal {
			isLeaderless := number == samples.RetriedBatch || number == samples.RetriedBatch+1
			require.Equal(t, isLeaderless, round.Status == document.RoundLeaderless)
		}
		if seal, err := nodeClient.GetSeal(ctx, uint64(number)); err == nil && seal.IsFinal {
			require.Equal(t, samples.ComputeSealDigest(uint64(number)), seal.Digest)
		}
		if proof, err := nodeClient.GetEvidence(ctx, protocol.MemberID(number)); err == nil {
			require.Contains(t, proof.Accused, protocol.MemberID(number))
		}
		if status, err := nodeClient.GetStatus(ctx); err == nil {
			require.Equal(t, history.Genesis.NetworkID, status.NetworkID)
		}
		if _, err := nodeClient.GetMembership(ctx); err == nil {
			require.False(t, isRefusal)
		}
		_, err := nodeClient.GetTime(ctx)
		require.Error(t, err, "no receipt covers a new nonce")
		_, err = nodeClient.StampDigests(ctx, protocol.Hash{number, 1})
		require.Error(t, err, "no receipt covers this digest")
	})
}

// FuzzClientWatch checks that any stream yields certified headers in order and without a gap.
func FuzzClientWatch(f *testing.F) {
	history := getHistory()
	buildEvent := func(name string, value any) []byte {
		return fmt.Appendf(nil, "event: %s\ndata: %s\n\n", name, document.Encode(value))
	}
	for _, firstBatch := range []int{3, 8} {
		stream := buildEvent(document.EventLeaderless, document.Round{Type: document.TypeRound, Round: 99, Status: document.RoundLeaderless})
		for _, certificate := range history.Chain[firstBatch-1:][:2] {
			rendered, err := document.NewCertificate(history.Trust, certificate)
			require.NoError(f, err)
			stream = append(stream, buildEvent(document.EventCertificate, rendered)...)
		}
		f.Add(uint8(firstBatch), append(stream, buildEvent(document.EventEvidence, history.BuildDocuments()["evidence-votes"])...))
	}
	f.Fuzz(func(t *testing.T, firstBatch uint8, stream []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		expectedBatch := uint64(firstBatch)
		options := client.WatchOptions{FromBatch: expectedBatch, OnRetry: func(error) { cancel() }}
		require.Error(t, newClient(t, newGenesisTrust(), constantNode{http.StatusOK, stream}).Watch(ctx, options, func(event client.Event) error {
			switch {
			case event.Certificate != nil:
				requireCertifiedHeader(t, &event.Certificate.GetDecoded().Header)
				require.Contains(t, []uint64{0, event.Certificate.Batch}, expectedBatch)
				expectedBatch = event.Certificate.Batch + 1
			case event.Evidence != nil:
				require.Equal(t, []protocol.MemberID{samples.ConvictedMember}, event.Evidence.Accused)
			case event.Leaderless != nil:
				require.Nil(t, event.Leaderless.Leader)
			}
			return nil
		}))
	})
}
