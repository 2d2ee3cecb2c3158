package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

func TestNeverDenyBatchThatAwaitsItsSync(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:2]...)
	node.AnnounceBatch(3)
	assertAnswers(t, node, map[string]string{"/v1/batches/2": "batch 2", "/v1/batches/3": "503 catching-up", "/v1/export?from=3": "503 catching-up"})
	time.AfterFunc(20*time.Millisecond, func() { node.PublishCertificate(chain[2]) })
	assertAnswers(t, node, map[string]string{"/v1/batches/3": "batch 3", "/v1/batches/4": "404 batch-not-found"})
}

func TestArchivedBatchOfUnknownSetIsUnavailable(t *testing.T) {
	node, certificate := apitest.StartNode(t, network, api.Limits{}), *chain[0]
	certificate.Header.MemberSetHash[0]++
	node.StoreCertificates(&certificate)
	assertAnswers(t, node, map[string]string{"/v1/batches/1": "503 catching-up"})
}

func TestNeverDenyBatchOfServedHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	changing := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 16, SealLag: 2})
	certificates, _ := changing.HandOver(testnet.Edit{JoinCount: 1}, nil)
	node := apitest.StartNode(t, changing, api.Limits{})
	node.PublishCertificates(certificates[:15]...)
	for _, target := range []string{"/v1/batches/latest", "/v1/batches/16?allow_stale=true"} {
		require.Equal(t, "503 catching-up", getAnswer(t, node, target), target)
	}
	node.PublishCertificates(certificates[15])
	require.Equal(t, "404 batch-not-found", getAnswer(t, node, "/v1/batches/17"))
}
