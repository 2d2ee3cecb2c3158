package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// lyingHost names the lying node. Its requests never leave [lyingTransport].
const lyingHost = "byzantine.invalid"

// lyingTransport answers the requests for lyingHost with falsified answers of honestHost.
type lyingTransport struct {
	honestHost string

	mutex sync.Mutex
	// earlierBodies holds the first answer for each path, without its digits.
	earlierBodies map[string][]byte
}

// directTransport uses no proxy, and keeps no connection.
var directTransport = &http.Transport{DisableKeepAlives: true}

func (liar *lyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host != lyingHost {
		return directTransport.RoundTrip(request)
	}
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = liar.honestHost, liar.honestHost
	response, err := directTransport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	if _ = response.Body.Close(); err != nil {
		return nil, err
	}
	if response.StatusCode, body = liar.falsifyAnswer(request.URL.Path, body); response.StatusCode != http.StatusOK {
		response.Header.Set("Content-Type", "application/problem+json")
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, nil
}

// falsifyAnswer replays an earlier valid answer, denies the subject, or alters a digit of body.
func (liar *lyingTransport) falsifyAnswer(path string, body []byte) (status int, falsified []byte) {
	liar.mutex.Lock()
	defer liar.mutex.Unlock()
	path = strings.TrimRight(path, "0123456789")
	if liar.earlierBodies[path] == nil {
		liar.earlierBodies[path] = slices.Clone(body)
	}
	switch rand.N(3) {
	case 0:
		return http.StatusOK, liar.earlierBodies[path]
	case 1:
		if path == "/v1/evidence" {
			return http.StatusOK, document.Encode(document.EvidenceList{Type: document.TypeEvidenceList, Accused: []protocol.MemberID{}, Proofs: []*document.Evidence{}})
		}
		return http.StatusNotFound, document.Encode(document.Problem{Type: problemPrefix + history.OutcomeBatchNotFound, Status: http.StatusNotFound})
	default:
		rest := body[rand.N(len(body)+1):]
		if index := bytes.IndexAny(rest, "12345678"); index >= 0 {
			rest[index]++
		}
		return http.StatusOK, body
	}
}

// sendFailoverCall asks a lying node and m, through the client package, for a batch, the time or the accused.
func (g *generator) sendFailoverCall(ctx context.Context, m *member, liar *lyingTransport) {
	expected := m.latest.Load()
	nodeClient, err := client.New(g.trust, "http://"+lyingHost, m.APIURL)
	if err != nil || expected == nil {
		return
	}
	liar.honestHost, nodeClient.HTTPClient = m.host, &http.Client{Transport: liar}
	r := &reply{Answer: history.Answer{Kind: history.RequestFailover, Member: m.ID, Start: history.ReadClock(), Outcome: history.OutcomeOK}}
	// controlPath asks m alone what the call asks. A failed call counts only if m answers that.
	var controlPath string
	switch rand.N(3) {
	case 0:
		controlPath, err = fmt.Sprintf("/v1/batches/%d", expected.Batch), checkBatchCall(ctx, nodeClient, r, expected)
	case 1:
		controlPath, err = "/v1/evidence", checkEvidenceCall(ctx, nodeClient, r, m)
	default:
		var answer *client.TimeAnswer
		if answer, err = nodeClient.GetTime(ctx); err == nil {
			r.end = history.ReadClock()
			g.totals.addReceipt(r, answer.Receipt)
		}
	}
	if err != nil {
		if r.Outcome = history.OutcomeNoAnswer; controlPath != "" && m.sendGet(ctx, r.Kind, controlPath).Outcome == history.OutcomeOK {
			r.Outcome, r.Detail = history.OutcomeWithheld, err.Error()
		}
	}
	if r.end = history.ReadClock(); ctx.Err() == nil {
		g.recordReply(r)
	}
}

func checkBatchCall(ctx context.Context, nodeClient *client.Client, r *reply, expected *document.Certificate) error {
	actual, err := nodeClient.GetBatch(ctx, expected.Batch)
	if err == nil && actual.HeaderHash != expected.HeaderHash {
		r.markInvalid(fmt.Errorf("batch=%d headerHash=%s, expected %d and %s", actual.Batch, actual.HeaderHash, expected.Batch, expected.HeaderHash))
	}
	return err
}

// checkEvidenceCall requires the members that m accuses both before and after the call.
func checkEvidenceCall(ctx context.Context, nodeClient *client.Client, r *reply, m *member) error {
	before := m.requestAccused(ctx).Accused
	list, err := nodeClient.ListEvidence(ctx)
	if list == nil {
		return err
	}
	for _, id := range m.requestAccused(ctx).Accused {
		if slices.Contains(before, id) && !slices.Contains(list.Accused, id) {
			r.Outcome, r.Detail = history.OutcomeWithheld, fmt.Sprintf("the list lacks the accused member=%d", id)
		}
	}
	return nil
}
