package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Only the partner streams. One node delays the handover by 4.5 s, and the other has it after 120 ms.
func TestWatchTakesHandoverFromEarlierNode(t *testing.T) {
	genesis := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	certificates, rotated := genesis.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	last := rotated.BuildChain(1, nil)
	for _, streamed := range [][]*protocol.LeaderCertificate{append(certificates, last...), last} {
		for _, slowHost := range []string{"partner.invalid", "own.invalid"} {
			synctest.Test(t, func(t *testing.T) {
				availableAt := time.Now().Add(120 * time.Millisecond)
				nodes := newMemoryClient(t, rotated, func(request *http.Request) (status int, body []byte) {
					isOwn, page := request.Host == "own.invalid", document.NewHandovers(rotated.Trust, 0)
					switch isStream := request.URL.Path == "/v1/events"; {
					case isStream && isOwn:
						return 0, nil
					case isStream:
						for _, certificate := range streamed {
							body = append(body, encodeAnswer(request, renderCertificate(t, rotated, certificate))...)
						}
						return http.StatusOK, body
					case request.Host == slowHost:
						return answerAfter(request, 4500*time.Millisecond, page)
					case isOwn && time.Now().Before(availableAt):
						return http.StatusOK, document.Encode(document.NewHandovers(rotated.Trust, 1))
					}
					return answerAfter(request, time.Until(availableAt), page)
				}, "own.invalid", "partner.invalid")
				require.ErrorIs(t, nodes.Watch(t.Context(), client.WatchOptions{}, func(event client.Event) error {
					if event.Certificate != nil && event.Certificate.Batch == last[0].Header.Batch {
						return errFinished
					}
					return nil
				}), errFinished)
				assert.LessOrEqual(t, time.Since(availableAt), 50*time.Millisecond, "slowHost=%s certificateCount=%d", slowHost, len(streamed))
			})
		}
	}
}

// The first node's stream fails once, and then delivers batch 1 after 100 ms.
func TestPartnerWithUnknownMemberSetDoesNotDelayWatch(t *testing.T) {
	foreign := buildSlowedNetwork()
	unknown, expected := renderCertificate(t, foreign, foreign.BuildChain(1, nil)[0]), renderCertificate(t, network, chain[0])
	for _, fromBatch := range []uint64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, streamCount := time.Now(), new(atomic.Int32)
			nodes := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
				switch isOwn, isStream := request.Host == "own.invalid", request.URL.Path == "/v1/events"; {
				case isOwn && isStream:
					if streamCount.Add(1) == 1 {
						return 0, nil
					}
					time.Sleep(100 * time.Millisecond)
					return http.StatusOK, encodeAnswer(request, expected)
				case isOwn:
					return http.StatusOK, document.Encode(document.NewHandovers(network.Trust, 0))
				case isStream:
					return http.StatusOK, encodeAnswer(request, unknown)
				}
				return answerAfter(request, time.Hour, nil)
			}, "own.invalid", "partner.invalid")
			_, err := watchUntil(t, nodes, client.WatchOptions{FromBatch: fromBatch}, 1, nil)
			require.ErrorIs(t, err, errFinished)
			assert.LessOrEqual(t, time.Since(startedAt), 150*time.Millisecond, "fromBatch=%d", fromBatch)
		})
	}
}

// The partner streams a certificate of member set 1 and withholds the handover. The first node's second stream delivers the
// batch before it, and handleEvent adds the handover, so that the partner's certificate verifies after handleEvent has failed.
func TestWatchReturnsHandlerErrorDuringHandoverFetch(t *testing.T) {
	genesis := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	certificates, rotated := genesis.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	last, next := renderCertificate(t, rotated, certificates[len(certificates)-1]), renderCertificate(t, rotated, rotated.BuildChain(1, nil)[0])
	synctest.Test(t, func(t *testing.T) {
		streamCount := new(atomic.Int32)
		nodes := newMemoryClient(t, rotated, func(request *http.Request) (int, []byte) {
			switch isOwn, isStream := request.Host == "own.invalid", request.URL.Path == "/v1/events"; {
			case isOwn && (!isStream || streamCount.Add(1) == 1):
				return 0, nil
			case isOwn:
				time.Sleep(10 * time.Millisecond)
				return http.StatusOK, encodeAnswer(request, last)
			case isStream:
				return http.StatusOK, encodeAnswer(request, next)
			}
			return answerAfter(request, time.Hour, nil)
		}, "own.invalid", "partner.invalid")
		var batches []uint64
		err := nodes.Watch(t.Context(), client.WatchOptions{FromBatch: last.Batch}, func(event client.Event) error {
			batches = append(batches, event.Certificate.Batch)
			_, err := document.VerifyHandovers(nodes.GetTrustStore(), document.Encode(document.NewHandovers(rotated.Trust, 0)))
			require.NoError(t, err)
			return errFinished
		})
		require.ErrorIs(t, err, errFinished)
		assert.Equal(t, []uint64{last.Batch}, batches)
	})
}
