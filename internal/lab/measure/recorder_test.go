package measure

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// startMockMember serves chain after Last-Event-ID. It closes each connection after one certificate, except the last.
func startMockMember(t *testing.T, id protocol.MemberID, network *testnet.Network, chain []*protocol.LeaderCertificate) devnet.Member {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		index, _ := strconv.Atoi(request.Header.Get("Last-Event-ID"))
		certificate, err := document.NewCertificate(network.Trust, chain[index])
		assert.NoError(t, err)
		_, _ = fmt.Fprintf(writer, "event: leaderless\ndata: {}\n\nevent: certificate\ndata: %s\n\n", document.Encode(certificate))
		if index == len(chain)-1 {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	return devnet.Member{ID: id, APIURL: server.URL}
}

func waitUntilDelivered(t *testing.T, recorder *Recorder, isExpected func(*stream) bool) {
	for _, stream := range recorder.streams {
		require.Eventually(t, func() bool { return isExpected(stream) }, time.Minute, 5*time.Millisecond)
	}
}

func TestRecorderResumesStreamsAndVerifiesEachDocumentOnce(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(3, nil)
	refusing := httptest.NewServer(http.NotFoundHandler())
	defer refusing.Close()
	members := []devnet.Member{startMockMember(t, 0, network, chain), startMockMember(t, 1, network, chain), {ID: 2, APIURL: refusing.URL}}

	recorder := StartRecorder(t.Context(), network.Trust, members)
	assert.Equal(t, members[:2], recorder.ListMembers())
	waitUntilDelivered(t, recorder, func(stream *stream) bool {
		latest := stream.getLatestCertificate()
		return latest != nil && latest.Batch == 3
	})
	assert.True(t, recorder.HasReached(time.UnixMilli(chain[2].Header.TimeUnixMillis)))
	assert.False(t, recorder.HasReached(time.UnixMilli(chain[2].Header.TimeUnixMillis+1)))
	histories, lostCount, err := recorder.FinishRecording()
	require.NoError(t, err)
	require.NoError(t, CheckHistories(histories))
	assert.Zero(t, lostCount)
	assert.Len(t, recorder.verifications, 3)
	for index, history := range histories {
		require.Len(t, history.Deliveries, 3)
		assert.True(t, history.Deliveries[0].HeldAt.After(recorder.streams[index].arrivals[0].receivedAt), "verification counts in the wait")
	}
}

func TestRecorderReportsInvalidCertificate(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	belowQuorum := network.CertifyHeader(&network.BuildChain(1, nil)[0].Header, 0, 1)
	recorder := StartRecorder(t.Context(), network.Trust, []devnet.Member{startMockMember(t, 3, network, []*protocol.LeaderCertificate{belowQuorum})})
	waitUntilDelivered(t, recorder, func(stream *stream) bool { return stream.latest.Load() != nil })
	_, _, err := recorder.FinishRecording()
	assert.ErrorIs(t, err, ErrViolation)
	assert.ErrorIs(t, err, protocol.ErrNoQuorum)
}
