package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func TestRefuseInvalidStampRequests(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	for _, query := range []string{"nonce=", "nonce=0", "nonce=zz", "nonce=00&nonce=01", "nounce=00", "nonce=" + strings.Repeat("00", protocol.MaxNonceSize+1)} {
		assert.Equal(t, "400 invalid-parameter", getAnswer(t, node, "/v1/time?"+query), query)
	}
	assert.Equal(t, "400 invalid-parameter", sendRequest(t, http.MethodPost, node.URL+"/v1/stamps", strings.NewReader(`{"digests":["00"]}`)))
	assert.Equal(t, "413 request-too-large", sendRequest(t, http.MethodPost, node.URL+"/v1/stamps", strings.NewReader(strings.Repeat(" ", 256<<10+1))))
	assert.False(t, node.Stamps.HasPending())
}

func TestTimeRefusalNamesReason(t *testing.T) {
	slowtest.SkipIfShort(t)
	for expected, status := range map[string]api.NodeStatus{
		`forked.*fork`:                   {State: document.StateHalted, Reason: "fork", IsForked: true},
		`catching-up.*catching_up`:       {State: document.StateRecovering, Reason: "catching_up", IsCatchingUp: true},
		`not-voting.*disk_failure`:       {State: document.StateHalted, Reason: "disk_failure"},
		`not-voting.*awaiting_horizon`:   {State: document.StateRecovering, Reason: "awaiting_horizon"},
		`no-quorum.*no_quorum`:           {State: document.StateStalled, Reason: "no_quorum"},
		`no-quorum.*clock_disagreement`:  {State: document.StateStalled, Reason: "clock_disagreement"},
		`not-included.*batch 3 .* 2\.6s`: {State: document.StateVoting, Batch: 3},
	} {
		t.Run(status.Reason, func(t *testing.T) {
			t.Parallel()
			node := apitest.StartNode(t, network, api.Limits{})
			node.PublishCertificates(chain[:3]...)
			node.SetStatus(status)
			response := httptest.NewRecorder()
			node.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/v1/time", nil))
			require.Equal(t, http.StatusServiceUnavailable, response.Code)
			require.Regexp(t, expected, response.Body.String())
			require.False(t, node.Stamps.HasPending())
		})
	}
}

func TestStampLimits(t *testing.T) {
	for expected, limits := range map[string]api.Limits{"per second": {MaxStampRate: 1}, "waiting": {MaxStampRequests: 1}} {
		node := apitest.StartNode(t, network, limits)
		ctx, cancel := context.WithCancel(t.Context())
		bodies := make(chan string, 10)
		for range cap(bodies) {
			go func() {
				response := httptest.NewRecorder()
				node.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/time", nil))
				bodies <- response.Body.String()
			}()
		}
		require.Regexp(t, "overloaded.*"+expected, <-bodies)
		cancel()
		for range cap(bodies) - 1 {
			<-bodies
		}
		require.False(t, node.Stamps.HasPending())
	}
}

func putSeal(t *testing.T, node *apitest.Node, batch int, digest protocol.Hash, authorization string) string {
	request := httptest.NewRequest(http.MethodPut, fmt.Sprintf("/v1/batches/%d/seal", batch), strings.NewReader(fmt.Sprintf(`{"digest": "%s"}`, digest)))
	request.RemoteAddr = "127.0.0.1:1"
	request.Header.Set("Authorization", authorization)
	response := httptest.NewRecorder()
	node.ServeHTTP(response, request)
	if seal, err := document.ParseSeal(network.Trust, response.Body.Bytes()); err == nil {
		require.True(t, seal.CoversDigest(digest))
		return string(seal.Status)
	}
	return fmt.Sprint(response.Code)
}

func TestSealAnswers(t *testing.T) {
	slowtest.SkipIfShort(t)
	digest, other, bearer := protocol.Hash{1}, protocol.Hash{2}, "Bearer "+apitest.Token
	// Member 0 leads batches 1, 5 and 9.
	sealedChain := network.BuildChain(9, func(header *protocol.Header) {
		if header.Batch == 3 {
			header.SealDigest = &digest
		}
	})
	node := apitest.StartNode(t, network, api.Limits{})
	var signErr error
	node.SignSeal = func(_ context.Context, batch uint64, digest protocol.Hash) (protocol.SealClaim, error) {
		signed := network.SignStatement(sealedChain[batch-1].Header.BuildSealStatement(digest), 0)
		return protocol.SealClaim{Digest: digest, Signature: signed.Signature}, signErr
	}
	assert.Equal(t, "404", putSeal(t, node, 1, digest, bearer))
	node.PublishCertificates(sealedChain[:2]...)
	for _, authorization := range []string{"", "Bearer", apitest.Token, "Basic " + apitest.Token, bearer + "x", bearer[:len(bearer)-1]} {
		assert.Equal(t, "401", putSeal(t, node, 1, digest, authorization), authorization)
	}
	assert.Contains(t, getAnswer(t, node, "/v1/batches/1/seal"), `"status":"open","final":false,"digest":null`)
	assert.Equal(t, "403", putSeal(t, node, 2, digest, bearer))
	assert.Equal(t, "open", putSeal(t, node, 1, digest, bearer))
	assert.Contains(t, getAnswer(t, node, "/v1/batches/1/seal"), digest.String())
	assert.Equal(t, "409", putSeal(t, node, 1, other, bearer))

	final := make(chan string)
	go func() { final <- getAnswer(t, node, "/v1/batches/1/seal?wait=1m") }()
	node.PublishCertificates(sealedChain[2:]...)
	assert.Contains(t, <-final, `"status":"sealed"`)
	assert.Equal(t, "sealed", putSeal(t, node, 1, digest, bearer))
	assert.Equal(t, "409", putSeal(t, node, 1, other, bearer))
	assert.Equal(t, "403", putSeal(t, node, 2, digest, bearer))
	assert.Equal(t, "410", putSeal(t, node, 5, digest, bearer))
	var expected string
	for signErr, expected = range map[error]string{api.ErrSealConflict: "409", api.ErrSealTooLate: "503", assert.AnError: "503"} {
		assert.Equal(t, expected, putSeal(t, node, 9, digest, bearer))
	}

	node.SetStatus(api.NodeStatus{IsCatchingUp: true})
	assert.Equal(t, "503 catching-up", getAnswer(t, node, "/v1/batches/9/seal"))
	assert.Contains(t, getAnswer(t, node, "/v1/batches/5/seal"), `"status":"void"`)
}
