package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
)

// blockedResponse reports its first write, and accepts no data until isReleased is closed.
type blockedResponse struct {
	*httptest.ResponseRecorder
	reportWrite func()
	isReleased  <-chan struct{}
}

func (response blockedResponse) Write(data []byte) (int, error) {
	response.reportWrite()
	<-response.isReleased
	return response.ResponseRecorder.Write(data)
}

func (blockedResponse) SetWriteDeadline(time.Time) error { return nil }

func TestRefuseFifthExportOfOneClient(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:4]...)
	requestExport := func(response http.ResponseWriter) {
		node.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/v1/export", nil))
	}
	var writes, exports sync.WaitGroup
	isReleased := make(chan struct{})
	for range 4 {
		writes.Add(1)
		exports.Go(func() {
			response := blockedResponse{httptest.NewRecorder(), sync.OnceFunc(writes.Done), isReleased}
			requestExport(response)
			assert.Equal(t, http.StatusOK, response.Code)
		})
	}
	writes.Wait()
	refused := httptest.NewRecorder()
	requestExport(refused)
	assert.Equal(t, http.StatusServiceUnavailable, refused.Code)

	close(isReleased)
	exports.Wait()
	response := httptest.NewRecorder()
	requestExport(response)
	assert.Equal(t, http.StatusOK, response.Code)
}
