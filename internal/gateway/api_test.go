package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
)

func TestAPIRefusesInvalidRequestsAndQueuesNothing(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, valid := c.firms[0], `{"key": "a", "data": "00"}`
		f.config.Testing.MaxPendingSize = 1000
		c.startAndWait(c.firms...)
		for body, expected := range map[string]document.ProblemType{
			``:                document.ProblemInvalidParameter,
			`{"entries": []}`: document.ProblemInvalidParameter,
			`{"entries": [` + valid + `], "first_attempt_batch": 100}`:                         document.ProblemCatchingUp,
			`{"entries": [` + valid + `], "first_attempt_batch": 9999}`:                        document.ProblemInvalidParameter,
			`{"entries": [` + valid + `]} {}`:                                                  document.ProblemInvalidParameter,
			`{"entries": [` + valid + `], "first_attempt": 1}`:                                 document.ProblemInvalidParameter,
			`{"entries": [` + valid + `], "entries": [` + valid + `]}`:                         document.ProblemInvalidParameter,
			`{"entries": [{"key": "a", "data": "00", "data": "01"}]}`:                          document.ProblemInvalidParameter,
			`{"entries": [` + valid + `, {"key": "b"}]}`:                                       document.ProblemInvalidParameter,
			`{"entries": [` + valid + `, {"key": "b", "data": null}]}`:                         document.ProblemInvalidParameter,
			`{"entries": [` + valid + `, {"key": "é", "data": ""}]}`:                           document.ProblemInvalidParameter,
			`{"entries": [` + valid + `, {"key": "b", "data": "0"}]}`:                          document.ProblemInvalidParameter,
			`{"entries": [` + valid + `, {"key": "a", "data": ""}]}`:                           document.ProblemKeyConflict,
			`{"entries": [` + strings.Repeat(valid+",", document.MaxEntryCount) + valid + `]}`: document.ProblemRequestTooLarge,
			`{"entries": [{"key": "a", "data": "` + strings.Repeat("00", 16385) + `"}]}`:       document.ProblemRequestTooLarge,
			`{"entries": [{"key": "a", "data": "` + strings.Repeat("00", 1000) + `"}]}`:        document.ProblemOverloaded,
		} {
			assert.Equal(c, expected, f.callAPI(http.MethodPost, "/v1/entries", []byte(body), nil), "body=%.100s", body)
		}
		for path, expected := range map[string]document.ProblemType{
			"/v1/entries":                      document.ProblemInvalidParameter,
			"/v1/entries?key=a":                document.ProblemEntryNotFound,
			"/v1/stream?from=1":                document.ProblemInvalidParameter,
			"/v1/stream?from_index=1":          document.ProblemInvalidParameter,
			"/v1/batches/1/entries/0/proof":    document.ProblemEntryNotFound,
			"/v1/batches/9999/entries/0/proof": document.ProblemEntryNotFound,
			"/v1/batches/1/entries/-1/proof":   document.ProblemInvalidParameter,
			"/v1/events":                       document.ProblemUnknownRoute,
		} {
			assert.Equal(c, expected, f.callAPI(http.MethodGet, path, nil, nil), path)
		}
		require.Equal(c, document.ProblemMethodNotAllowed, f.callAPI(http.MethodPut, "/v1/entries", nil, nil))
		require.Zero(c, f.getStatus().PendingCount)
		f.config.Token = "wrong"
		for _, path := range []string{"/v1/entries?key=a", "/v1/stream", "/v1/status", "/v1/batches/1/entries/0/proof"} {
			assert.Equal(c, document.ProblemUnauthorized, f.callAPI(http.MethodGet, path, nil, nil), path)
		}
		for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
			assert.Empty(c, f.callAPI(http.MethodGet, path, nil, nil), path)
		}
	})
}

func TestKeyLookupGivesPositionAtWhichStreamResumes(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, second := c.firms[0], document.PostedEntry{Key: "second key", Data: []byte{}}
		c.startAndWait(c.firms...)
		answer, _ := f.postEntries(document.PostedEntry{Key: "first", Data: []byte{1}}, second)
		state := answer.Entries[1]
		require.Equal(c, document.EntryState{Key: second.Key, Status: document.EntryPending}, state)
		c.waitUntil("the entry is final", func() bool {
			return f.callAPI(http.MethodGet, "/v1/entries?key=second+key", nil, &state) == "" && state.Status == document.EntryFinal
		})
		expected := []document.StreamEntry{{Type: document.TypeStreamEntry, Batch: *state.Batch, Index: 1, Sequence: 1, Key: second.Key, Data: second.Data}}
		require.Equal(c, expected, c.firms[2].readStream(fmt.Sprintf("from_batch=%d&from_index=%d", *state.Batch, *state.Index), *state.Batch)[0].entries)
		answer, _ = f.postEntries(second)
		require.Equal(c, state, answer.Entries[0])
		_, problem := f.postEntries(document.PostedEntry{Key: second.Key, Data: []byte{2}})
		require.Equal(c, document.ProblemKeyConflict, problem)
	})
}

func TestStreamsAndProofRequestsBeyondTheirLimitsAreRefused(t *testing.T) {
	const maxReadCount = 256
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[0]
		c.startAndWait(c.firms...)
		for _, path := range []string{"/v1/stream?from_batch=1000", "/v1/batches/1000/entries/0/proof?wait=20s"} {
			for range maxReadCount {
				go func() {
					if response, err := f.client.Do(f.buildRequest(http.MethodGet, path, nil).WithContext(c.Context())); err == nil {
						_, _ = io.Copy(io.Discard, response.Body)
						_ = response.Body.Close()
					}
				}()
			}
			synctest.Wait()
			require.Equal(c, document.ProblemOverloaded, f.callAPI(http.MethodGet, path, nil, nil), path)
		}
	})
}
