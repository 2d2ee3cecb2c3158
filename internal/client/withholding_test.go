package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Member 2 equivocated in member set 0 and is reinstated. Member 3 is convicted in batch 5.
func TestEvidenceIsUnionCheckedAgainstConvictions(t *testing.T) {
	first := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, second := first.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	latest := renderCertificate(t, second, second.BuildChain(1, func(header *protocol.Header) { header.Convicted.Add(3) })[0])
	lists := map[string]document.EvidenceList{"empty.invalid": {Type: document.TypeEvidenceList}}
	for host, evidence := range map[string]*protocol.Evidence{
		"honest.invalid": samples.BuildEquivocation(second, 3), "witness.invalid": samples.BuildEquivocation(second, 1), "outdated.invalid": samples.BuildEquivocation(first, 2),
	} {
		proof, err := document.NewEvidence(first.Trust, evidence)
		require.NoError(t, err)
		lists[host] = document.EvidenceList{Type: document.TypeEvidenceList, Accused: proof.Accused, Proofs: []*document.Evidence{proof}}
	}
	transport := func(request *http.Request) (int, []byte) {
		if request.Host == "down.invalid" {
			return 0, nil
		}
		return http.StatusOK, document.Encode(map[string]any{
			"/v1/status":    document.Status{State: document.StateStalled, Batch: 5, NetworkID: first.Verifier.NetworkID},
			"/v1/batches/5": latest, "/v1/handovers": document.NewHandovers(first.Trust, 0), "/v1/evidence": lists[request.Host],
		}[request.URL.Path])
	}
	list, err := newMemoryClient(t, first, transport, "empty.invalid", "down.invalid", "outdated.invalid", "honest.invalid", "honest.invalid", "witness.invalid").ListEvidence(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []protocol.MemberID{1, 3}, list.Accused)
	assert.Len(t, list.Proofs, 2)
	_, err = document.Verify(first.Trust, document.Encode(list))
	assert.NoError(t, err)

	_, err = newMemoryClient(t, first, transport, "empty.invalid").ListEvidence(t.Context())
	assert.ErrorContains(t, err, "missing proof: batch 5 convicts members [3]")
}

func TestFirstNodeCannotWithholdFinalAnswer(t *testing.T) {
	behind, current := startHonestNode(t, chain[0]), startHonestNode(t, chain...)
	seal, err := newClient(t, behind.URL, current.URL).GetSeal(t.Context(), 1)
	require.NoError(t, err)
	assert.True(t, seal.IsFinal)
	round, err := newClient(t, behind.URL, current.URL).GetRound(t.Context(), 2)
	require.NoError(t, err)
	assert.True(t, round.IsFinal)
}

func TestFirstNodeCannotWithholdHandovers(t *testing.T) {
	slowed := buildSlowedNetwork()
	createClient := func() *client.Client {
		return newMemoryClient(t, slowed, func(request *http.Request) (int, []byte) {
			return http.StatusOK, document.Encode(document.NewHandovers(slowed.Trust, map[string]uint32{"empty.invalid": 2}[request.Host]))
		}, "empty.invalid", "honest.invalid")
	}
	nodes := createClient()
	require.NoError(t, nodes.FollowHandovers(t.Context()))
	assert.Len(t, nodes.GetTrustStore().ListHandovers(), 2)
	_, err := createClient().VerifyCertificate(t.Context(), document.Encode(renderCertificate(t, slowed, slowed.BuildChain(1, nil)[0])))
	assert.NoError(t, err)
}

func TestCredentialsReachOnlyTheirNodeAndNoError(t *testing.T) {
	var actual []string
	nodes := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
		actual = append(actual, request.Header.Get("Authorization"))
		return 0, nil
	}, "user:s3cret@a.invalid", "b.invalid")
	nodes.Token = "\ufeff" + strings.Repeat("t", 16) + "\r\n"
	_, statusErr := nodes.GetStatus(t.Context())
	_, sealErr := nodes.SealBatch(t.Context(), 1, protocol.Hash{})
	assert.Equal(t, []string{"Basic dXNlcjpzM2NyZXQ=", "", "Bearer tttttttttttttttt"}, actual)
	assert.NotRegexp(t, "s3cret|tttt", statusErr.Error()+sealErr.Error())
}

func renderEquivocation(t *testing.T, network *testnet.Network) *document.Evidence {
	proof, err := document.NewEvidence(network.Trust, samples.BuildEquivocation(network, 3))
	require.NoError(t, err)
	return proof
}

func TestReinstatedProofHidesNoLaterOne(t *testing.T) {
	first := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, second := first.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{3}}, nil)
	proofs := map[string]*document.Evidence{"replaying.invalid": renderEquivocation(t, first), "honest.invalid": renderEquivocation(t, second)}
	proof, err := newMemoryClient(t, first, func(request *http.Request) (int, []byte) {
		return http.StatusOK, document.Encode(map[string]any{"/v1/handovers": document.NewHandovers(first.Trust, 0), "/v1/evidence/3": proofs[request.Host]}[request.URL.Path])
	}, "replaying.invalid", "honest.invalid").GetEvidence(t.Context(), 3)
	require.NoError(t, err)
	assert.EqualValues(t, 1, proof.MemberSetNumber)
}

// Member 3 is convicted in member set 0. Member 0 leaves, so member 3 has index 2 in the checkpoint's set.
func TestProofBeforeCheckpointIsNoInvalidAnswer(t *testing.T) {
	first := testnet.New(5, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, second := first.HandOver(testnet.Edit{Leaving: []protocol.MemberID{0}}, func(header *protocol.Header) { header.Convicted.Add(3) })
	latest := renderCertificate(t, second, second.BuildChain(1, func(header *protocol.Header) { header.Convicted.Add(2) })[0])
	proof := renderEquivocation(t, first)
	trust, err := second.Trust.BuildCheckpoint(second.Verifier).NewTrustStore(first.Genesis)
	require.NoError(t, err)
	nodes, err := client.New(trust, "https://honest.invalid")
	require.NoError(t, err)
	nodes.HTTPClient.Transport = memoryTransport(func(request *http.Request) (int, []byte) {
		if request.URL.Path == "/v1/events" {
			return http.StatusOK, fmt.Appendf(nil, "event: evidence\ndata: %s\n\n%s", document.Encode(proof), encodeAnswer(request, latest))
		}
		return http.StatusOK, document.Encode(map[string]any{
			"/v1/status":    document.Status{State: document.StateVoting, Batch: 5, NetworkID: first.Verifier.NetworkID},
			"/v1/evidence":  document.EvidenceList{Type: document.TypeEvidenceList, Accused: proof.Accused, Proofs: []*document.Evidence{proof}},
			"/v1/batches/5": latest, "/v1/handovers": document.NewHandovers(first.Trust, 1), "/v1/evidence/3": proof,
		}[request.URL.Path])
	})
	watchFirstEvent := func() error {
		return nodes.Watch(t.Context(), client.WatchOptions{}, func(event client.Event) error {
			assert.Nil(t, event.Evidence)
			return errFinished
		})
	}
	assert.ErrorIs(t, watchFirstEvent(), errFinished)
	list, err := nodes.ListEvidence(t.Context())
	require.EqualError(t, err, "missing proof: members [3] were convicted before the checkpoint, and their proofs can be verified only without it")
	assert.Empty(t, list.Accused)
	_, err = nodes.GetEvidence(t.Context(), 3)
	assert.ErrorContains(t, err, "older than the checkpoint")
	assert.NotErrorIs(t, err, client.ErrInvalidAnswer)

	proof.MemberSetNumber = 1
	assert.ErrorIs(t, watchFirstEvent(), client.ErrInvalidAnswer)
}

func TestGetBatchAtReportsFork(t *testing.T) {
	header := chain[2].Header
	header.ParentHash[0] ^= 1
	forked := renderCertificate(t, network, network.CertifyHeader(&header, network.ListQuorum()...))
	honest := startHonestNode(t, chain...)
	forkedURL := startFaultyNode(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/batches/3" {
			_, _ = response.Write(document.Encode(forked))
		} else {
			honest.ServeHTTP(response, request)
		}
	})
	_, err := newClient(t, forkedURL, honest.URL).GetBatchAt(t.Context(), getBatchTime(3, -1))
	assert.ErrorIs(t, err, client.ErrInconsistentHistory)
}

// Member 3 equivocates in member set 0, and only a header of the checkpoint's set convicts it.
func TestConvictionAfterCheckpointWithEarlierProof(t *testing.T) {
	for _, row := range []struct {
		isPresented bool
		reinstated  []protocol.MemberID
		expected    string
	}{{true, nil, "no node presented a proof against them; ask other nodes, or omit the checkpoint file"}, {false, nil, "no node presented"}, {true, []protocol.MemberID{3}, "no node presented"}} {
		first := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
		_, second := first.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}, Reinstated: row.reinstated}, nil)
		answers := map[string]any{
			"/v1/status":    document.Status{State: document.StateVoting, Batch: 5, NetworkID: first.Verifier.NetworkID},
			"/v1/batches/5": renderCertificate(t, second, second.BuildChain(1, func(header *protocol.Header) { header.Convicted.Add(3) })[0]),
			"/v1/evidence":  document.EvidenceList{Type: document.TypeEvidenceList},
		}
		if proof := renderEquivocation(t, first); row.isPresented {
			answers["/v1/evidence"] = document.EvidenceList{Type: document.TypeEvidenceList, Accused: proof.Accused, Proofs: []*document.Evidence{proof}}
		}
		trust, err := second.Trust.BuildCheckpoint(second.Verifier).NewTrustStore(first.Genesis)
		require.NoError(t, err)
		nodes, err := client.New(trust, "https://node.invalid")
		require.NoError(t, err)
		nodes.HTTPClient.Transport = memoryTransport(func(request *http.Request) (int, []byte) {
			return http.StatusOK, document.Encode(answers[request.URL.Path])
		})
		_, err = nodes.ListEvidence(t.Context())
		assert.ErrorContains(t, err, row.expected)
	}
}

func TestForeignNodeSuppliesNoHandovers(t *testing.T) {
	foreign := apitest.StartNode(t, testnet.New(4, 2, protocol.GetDefaultParameters()), api.Limits{})
	err := newClient(t, foreign.URL).FollowHandovers(t.Context())
	require.ErrorIs(t, err, client.ErrInvalidAnswer)
	assert.ErrorContains(t, err, "another network")
	assert.NoError(t, newClient(t, foreign.URL, startHonestNode(t).URL).FollowHandovers(t.Context()))
}
