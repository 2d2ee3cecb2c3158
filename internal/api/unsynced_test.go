package api_test

import (
	"testing"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
)

func TestNeverDenyBatchThatAwaitsItsSync(t *testing.T) {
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
