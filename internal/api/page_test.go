package api_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// startPageNode starts member 0 of network, which is linked to all members but the one with id 3.
func startPageNode(t *testing.T, network *testnet.Network) *apitest.Node {
	node := apitest.StartNode(t, network, api.Limits{})
	node.AddPageRoutes(api.OverviewSource{
		IsLinked: func(id protocol.MemberID) bool { return id != 0 && id != 3 }, ReadWallClock: time.Now,
		ListNonvoters: func() []protocol.MemberID { return []protocol.MemberID{3, 6} },
	})
	return node
}

// getOverview returns the ids of the members that have each flag, and the waits.
func getOverview(t *testing.T, node *apitest.Node) (idsByFlag map[string][]int, waits []map[string]int64) {
	response, err := http.Get(node.URL + "/v1/overview")
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	var overview struct {
		Members []map[string]any
		Waits   []map[string]int64
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&overview))
	idsByFlag = make(map[string][]int)
	for _, member := range overview.Members {
		for flag, value := range member {
			if value == true {
				idsByFlag[flag] = append(idsByFlag[flag], int(member["id"].(float64)))
			}
		}
	}
	return idsByFlag, overview.Waits
}

func TestOverviewReadsBitmapsInTheirOwnMemberSet(t *testing.T) {
	t.Parallel()
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	network := testnet.New(7, 1, parameters)
	node := startPageNode(t, network)
	idsByFlag, _ := getOverview(t, node)
	assert.Equal(t, map[string][]int{"linked": {0, 1, 2, 4, 5, 6}, "can_vote": {0, 1, 2, 4, 5}}, idsByFlag)

	epoch, _ := network.HandOver(testnet.Edit{Leaving: []protocol.MemberID{1}}, func(header *protocol.Header) { header.Convicted = protocol.NewBitmap(7, 5) })
	node.PublishCertificates(epoch...)
	node.PublishEvidence(&protocol.Evidence{}, []protocol.MemberID{1, 6})
	idsByFlag, _ = getOverview(t, node)
	assert.Equal(t, map[string][]int{"linked": {0, 2, 4, 5, 6}, "can_vote": {0, 2, 4, 5}, "signed": {0, 2, 3, 4}, "convicted": {5}, "accused": {6}}, idsByFlag)
}

func TestOverviewListsRecordedWaitsOfLatestBatches(t *testing.T) {
	t.Parallel()
	node := startPageNode(t, network)
	for _, certificate := range chain {
		node.PublishCertificates(certificate)
		if batch := certificate.Header.Batch; batch == 44 || batch == 45 || batch == 300 {
			node.RecordWait(batch, int64(batch)*500, 1600*time.Microsecond)
		}
	}
	_, actual := getOverview(t, node)
	assert.Equal(t, []map[string]int64{
		{"batch": 45, "slot_start_unix_ms": 22500, "wait_ms": 2}, {"batch": 300, "slot_start_unix_ms": 150000, "wait_ms": 2},
	}, actual)
}

func TestPageFilesCarryContentSecurityPolicy(t *testing.T) {
	t.Parallel()
	node := startPageNode(t, network)
	for path, expectedType := range map[string]string{"/": "text/html", "/page/worker.js": "text/javascript", "/page/licenses.txt": "text/plain"} {
		response, err := http.Get(node.URL + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Contains(t, response.Header.Get("Content-Type"), expectedType)
		assert.Contains(t, response.Header.Get("Content-Security-Policy"), "default-src 'none'; script-src 'self';")
	}
	assertAnswers(t, node, map[string]string{"/page/missing.js": "404 unknown-route", "/page/": "404 unknown-route", "/v1/overview?x=1": "400 invalid-parameter"})
}
