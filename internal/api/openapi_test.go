package api_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

var pathParameter = regexp.MustCompile(`\{(\w+)\}`)

// apiDescription holds real exchanges against docs/openapi.yaml.
type apiDescription struct {
	*openapi3.T
	t *testing.T
	// succeeded holds the operations that have answered with status 200.
	succeeded map[*openapi3.Operation]bool
}

func loadDescription(t *testing.T) *apiDescription { return loadDescriptionFile(t, "openapi.yaml") }

// loadDescriptionFile also forbids properties that the file does not describe, which a client must tolerate.
func loadDescriptionFile(t *testing.T, name string) *apiDescription {
	description, err := openapi3.NewLoader().LoadFromFile("../../docs/" + name)
	require.NoError(t, err)
	require.NoError(t, description.Validate(t.Context()))
	for _, schema := range description.Components.Schemas {
		forbidUnknownProperties(schema)
	}
	return &apiDescription{T: description, t: t, succeeded: make(map[*openapi3.Operation]bool)}
}

func forbidUnknownProperties(reference *openapi3.SchemaRef) {
	if reference == nil {
		return
	}
	for _, property := range reference.Value.Properties {
		reference.Value.WithoutAdditionalProperties()
		forbidUnknownProperties(property)
	}
	forbidUnknownProperties(reference.Value.Items)
}

// exchange is one request. pathValue replaces the parameter in path, but {index} is always 0.
type exchange struct {
	method, path, pathValue, query, body, token string
}

func (call exchange) buildRequest(t *testing.T, nodeURL string) *http.Request {
	url := nodeURL + pathParameter.ReplaceAllString(strings.Replace(call.path, "{index}", "0", 1), call.pathValue) + "?" + call.query
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, call.method, url, strings.NewReader(call.body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	if call.token != "" {
		request.Header.Set("Authorization", "Bearer "+call.token)
	}
	return request
}

// checkExchange validates the response, and also the request if the node accepted it. It returns the status.
func (description *apiDescription) checkExchange(nodeURL string, call exchange) int {
	t := description.t
	request := call.buildRequest(t, nodeURL)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()

	item := description.Paths.Value(call.path)
	input := &openapi3filter.RequestValidationInput{
		Request: call.buildRequest(t, nodeURL),
		Route:   &routers.Route{Spec: description.T, Path: call.path, PathItem: item, Method: request.Method, Operation: item.GetOperation(request.Method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	if match := pathParameter.FindStringSubmatch(call.path); match != nil {
		input.PathParams = map[string]string{match[1]: call.pathValue, "index": "0"}
	}
	if response.StatusCode == http.StatusOK {
		description.succeeded[input.Route.Operation] = true
		assert.NoError(t, openapi3filter.ValidateRequest(t.Context(), input), "%+v", call)
	}
	mediaType := input.Route.Operation.Responses.Status(http.StatusOK).Value.Content.Get(response.Header.Get("Content-Type"))
	if mediaType != nil && mediaType.Extensions["x-events"] != nil {
		description.checkEvents(response.Body, mediaType.Extensions["x-events"].(map[string]any))
		return response.StatusCode
	}
	if mediaType != nil && mediaType.Extensions["x-lines"] != nil {
		description.checkLines(response.Body, mediaType.Extensions["x-lines"].(map[string]any))
		return response.StatusCode
	}
	assert.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: response.Body,
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}), "%+v", call)
	return response.StatusCode
}

// checkEvents validates events until it has seen each kind in schemaNames.
func (description *apiDescription) checkEvents(stream io.Reader, schemaNames map[string]any) {
	unseen, name := maps.Clone(schemaNames), ""
	for lines := bufio.NewScanner(stream); len(unseen) > 0 && lines.Scan(); {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
		case "event":
			name = value
		case "data":
			require.Contains(description.t, schemaNames, name)
			var data any
			require.NoError(description.t, json.Unmarshal([]byte(value), &data))
			assert.NoError(description.t, description.Components.Schemas[schemaNames[name].(string)].Value.VisitJSON(data), name)
			delete(unseen, name)
		}
	}
	assert.Empty(description.t, unseen)
}

// listRoutePatterns reads the package's source, so it finds routes that only some configurations register.
func listRoutePatterns(t *testing.T) (patterns []string) {
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	registration := regexp.MustCompile(`(?:addRoutes|mux\.Handle(?:Func)?)\("(/[^"]+)"`)
	for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, "_test.go") }) {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		for _, match := range registration.FindAllStringSubmatch(string(source), -1) {
			patterns = append(patterns, strings.TrimSuffix(match[1], "{$}"))
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

func (description *apiDescription) checkRoutesAndMethods(nodeURL string) {
	t := description.t
	require.ElementsMatch(t, listRoutePatterns(t), description.Paths.InMatchingOrder(), "list A holds the server's routes, and list B those in docs/openapi.yaml")
	for path, item := range description.Paths.Map() {
		response, err := http.DefaultClient.Do(exchange{method: http.MethodOptions, path: path, pathValue: "1"}.buildRequest(t, nodeURL))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		expected := slices.Collect(maps.Keys(item.Operations()))
		if item.Get != nil {
			expected = append(expected, http.MethodHead)
		}
		assert.ElementsMatch(t, expected, strings.Split(response.Header.Get("Allow"), ", "), path)
	}
}

// retryExchange repeats a call that a busy machine can make a node refuse.
func (description *apiDescription) retryExchange(buildCall func() (nodeURL string, call exchange)) {
	for range 100 {
		if description.checkExchange(buildCall()) == http.StatusOK {
			return
		}
	}
}

func (description *apiDescription) checkCluster(cluster *nodetest.Cluster) {
	t := description.t
	nodeURL, digest := cluster.Members[0].APIURL, strings.Repeat("ab", 32)
	description.checkRoutesAndMethods(nodeURL)
	cluster.WaitForBatch(0, 4)
	first := cluster.WaitForBatch(0, 1)
	sealBody := fmt.Sprintf(`{"digest": %q}`, digest)
	description.retryExchange(func() (string, exchange) {
		return nodeURL, exchange{path: "/v1/traces/{batch}", pathValue: fmt.Sprint(cluster.WaitForProgress(0, 1).Batch)}
	})

	for expectedStatus, calls := range map[int][]exchange{
		http.StatusOK: {
			{path: "/v1/status"}, {path: "/v1/genesis"}, {path: "/healthz"}, {path: "/metrics"},
			{path: "/v1/batches", query: "at=" + first.Time}, {path: "/v1/batches/latest", query: "wait=30s"},
			{path: "/"}, {path: "/page/{file}", pathValue: "page.js"}, {path: "/v1/overview"}, {path: "/v1/traces"}, {path: "/v1/observations"},
			{path: "/v1/batches/{batch}", pathValue: "1"}, {path: "/v1/batches/{batch}/seal", pathValue: "1"},
			{path: "/v1/rounds/{round}", pathValue: "1"}, {path: "/v1/rounds/{round}", pathValue: fmt.Sprint(first.Round)},
			{path: "/v1/rounds/{round}", pathValue: "999999"},
			{path: "/v1/handovers"}, {path: "/v1/frontier", query: "batch=2"}, {path: "/v1/members"}, {path: "/v1/evidence"}, {path: "/v1/export", query: "from=1&to=2"},
		},
		http.StatusBadRequest:   {{path: "/v1/batches/{batch}", pathValue: "x"}, {method: http.MethodPost, path: "/v1/stamps", body: `{"digests": []}`}},
		http.StatusUnauthorized: {{method: http.MethodPut, path: "/v1/batches/{batch}/seal", pathValue: "1", body: sealBody}},
		http.StatusNotFound:     {{path: "/v1/batches/{batch}", pathValue: "999999"}, {path: "/v1/evidence/{member}", pathValue: "1"}},
	} {
		for _, call := range calls {
			var actualStatus int
			cluster.WaitForStatus(0, func(*document.Status) bool {
				if actualStatus = description.checkExchange(nodeURL, call); actualStatus == http.StatusServiceUnavailable {
					nodetest.RequireRecentStall(description.t, call)
				}
				return actualStatus != http.StatusServiceUnavailable
			})
			assert.Equal(t, expectedStatus, actualStatus, "%+v", call)
		}
	}
	for _, call := range []exchange{
		{path: "/readyz"}, {path: "/v1/time", query: "nonce=01"}, {method: http.MethodPost, path: "/v1/stamps", body: fmt.Sprintf(`{"digests": [%q]}`, digest)},
		{method: http.MethodPost, path: "/v1/stamps/roots", body: fmt.Sprintf(`{"type": "root_request", "root": %q}`, digest)},
	} {
		description.retryExchange(func() (string, exchange) {
			cluster.WaitForProgress(0, 1)
			return nodeURL, call
		})
	}
	description.retryExchange(func() (string, exchange) {
		latest := cluster.WaitForProgress(0, 1)
		leader := cluster.Members[latest.Leader]
		token, err := config.LoadToken(leader.Config.TokenFile)
		require.NoError(t, err)
		return leader.APIURL, exchange{method: http.MethodPut, path: "/v1/batches/{batch}/seal", pathValue: fmt.Sprint(latest.Batch), body: sealBody, token: token}
	})
}

// checkMembership submits a change, waits for its handover, and submits a rotation.
func (description *apiDescription) checkMembership(cluster *nodetest.Cluster) {
	t, verifier := description.t, cluster.Trust.GetLatestVerifier()
	parameters := verifier.MemberSet.Parameters
	parameters.EpochLength++
	change := &protocol.ApprovedChange{Change: protocol.Change{
		NetworkID: verifier.NetworkID, ExpiryUnixMillis: time.Now().Add(time.Hour).UnixMilli(), Parameters: &parameters,
	}}
	var owner *signer.OwnerKey
	for _, member := range cluster.Members {
		var err error
		owner, err = config.LoadOwnerKey(filepath.Join(filepath.Dir(member.ConfigFile), config.OwnerKeyFileName))
		require.NoError(t, err)
		change.Approvals = append(change.Approvals, owner.SignApproval(&change.Change))
	}
	nodeURL := cluster.Members[0].APIURL
	token, err := config.LoadToken(cluster.Members[0].Config.TokenFile)
	require.NoError(t, err)
	submitDocument := func(path string, body any) int {
		return description.checkExchange(nodeURL, exchange{method: http.MethodPost, path: path, body: string(document.Encode(body)), token: token})
	}
	for call, expected := range map[exchange]int{
		{path: "/v1/lottery"}: http.StatusOK,
		{method: http.MethodPut, path: "/v1/lottery", body: `{"standing_out": true}`}:                http.StatusUnauthorized,
		{method: http.MethodPut, path: "/v1/lottery", body: `{"standing_out": false}`, token: token}: http.StatusOK,
	} {
		assert.Equal(t, expected, description.checkExchange(nodeURL, call))
	}
	require.Equal(t, http.StatusOK, submitDocument("/v1/members/changes", document.NewChange(change)))
	for range 20 * parameters.EpochLength {
		if cluster.WaitForProgress(0, 1).GetDecoded().Header.MemberSetHash != verifier.MemberSetHash {
			break
		}
	}
	assert.Equal(t, http.StatusConflict, submitDocument("/v1/members/changes", document.NewChange(change)))
	assert.Equal(t, http.StatusOK, description.checkExchange(nodeURL, exchange{path: "/v1/handovers", query: "after=0"}))

	seeds, err := signer.GenerateOnlineSeeds(rand.Reader)
	require.NoError(t, err)
	rotation := owner.SignRotation(verifier.NetworkID, &verifier.MemberSet.Members[3], 1, signer.NewOnlineKeys(seeds))
	assert.Equal(t, http.StatusOK, submitDocument("/v1/members/rotations", document.NewRotation(rotation)))
}

// checkEvidence uses a server without a cluster, because honest nodes produce no proof.
func (description *apiDescription) checkEvidence() {
	network := testnet.New(4, 1, protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis))
	node := apitest.StartNode(description.t, network, api.Limits{})
	failRound := apitest.FailRoundsBefore(network, 2, 1)
	node.PublishCertificates(network.BuildChain(4, func(header *protocol.Header) {
		if failRound(header); header.Batch == 4 {
			header.EarlySeals[0] = &protocol.Hash{3}
		}
	})...)
	commit := protocol.Statement{Type: protocol.TypeCommit, MemberSetHash: network.Verifier.MemberSetHash, Round: 1, HeaderHash: protocol.Hash{1}}
	skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: commit.MemberSetHash, Round: 1}
	node.PublishEvidence(protocol.NewEvidence(network.SignStatement(commit, 2), network.SignStatement(skip, 2)), []protocol.MemberID{2})
	node.SetStatus(api.NodeStatus{IsStale: true})
	for _, call := range []exchange{
		{path: "/v1/evidence"}, {path: "/v1/evidence", query: "proofs=false"}, {path: "/v1/evidence/{member}", pathValue: "2"},
		{path: "/v1/events", query: "from_batch=1"},
	} {
		assert.Equal(description.t, http.StatusOK, description.checkExchange(node.URL, call), "%+v", call)
	}
}

func (description *apiDescription) checkGatewaySignatures() {
	cluster := nodetest.StartCluster(description.t, 4, nodetest.GetGatewayParameters())
	description.retryExchange(func() (string, exchange) {
		body := fmt.Sprintf(`{"kind": "run", "batch": %d, "digest": "%s"}`, cluster.WaitForProgress(0, 1).Batch, protocol.Hash{1})
		return cluster.Members[0].APIURL, exchange{method: http.MethodPost, path: "/v1/gateway/signatures", body: body, token: cluster.NewSealingClient(0).Token}
	})
}

func TestOpenAPIDescriptionMatchesServer(t *testing.T) {
	t.Parallel()
	description := loadDescription(t)
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	description.checkCluster(cluster)
	description.checkMembership(cluster)
	description.checkEvidence()
	description.checkGatewaySignatures()
	description.requireAllSucceeded()
}

func (description *apiDescription) requireAllSucceeded() {
	t := description.t
	for path, item := range description.Paths.Map() {
		for method, operation := range item.Operations() {
			assert.True(t, description.succeeded[operation], "no exchange has validated a 200 response of %s %s", method, path)
		}
	}
}
