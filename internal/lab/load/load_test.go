package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// TestMain lets the test binary serve as a worker.
func TestMain(m *testing.M) {
	if slices.Contains(os.Args, WorkerCommand) {
		if err := RunWorker(context.Background(), os.Stdin); err != nil {
			panic(err)
		}
		return
	}
	m.Run()
}

// recording is RecordClients in the background.
type recording struct {
	t       *testing.T
	options Options
	stop    func() error
}

func startRecording(t *testing.T, manifest *devnet.Manifest, config Config) *recording {
	options := Options{Manifest: manifest, Config: config, Directory: t.TempDir(), Start: time.Now()}
	require.NoError(t, WriteRun(options, time.Second))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- RecordClients(ctx, options) }()
	return &recording{t, options, func() error { cancel(); return <-result }}
}

func startCluster(t *testing.T) (*nodetest.Cluster, *devnet.Manifest) {
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	manifest := &devnet.Manifest{GenesisFile: cluster.GenesisFile}
	for _, member := range cluster.Members {
		manifest.Members = append(manifest.Members, member.Member)
	}
	return cluster, manifest
}

func (r *recording) waitForRecord(description string, isExpected func(history.Record) bool) {
	require.Eventually(r.t, func() bool {
		recorded, err := history.Load(r.options.Directory)
		return err == nil && slices.ContainsFunc(recorded.Records, isExpected)
	}, nodetest.Timeout, 100*time.Millisecond, description)
}

func (r *recording) waitForTally(kind history.RequestKind) {
	r.waitForRecord(string(kind), func(record history.Record) bool {
		return record.Tally != nil && record.Tally.Kind == kind && record.Tally.Outcome == history.OutcomeOK
	})
}

func (r *recording) waitForEvent(member protocol.MemberID) {
	since := history.ReadClock()
	r.waitForRecord("event", func(record history.Record) bool {
		return record.At > since && record.Event != nil && record.Event.Member == member && record.Event.Name == ""
	})
}

// requirePassed stops the recording and requires that the named promises passed.
func (r *recording) requirePassed(names ...string) *check.Report {
	require.NoError(r.t, r.stop())
	report, err := check.CheckDirectories(r.options.Directory)
	require.NoError(r.t, err)
	for _, name := range names {
		index := slices.IndexFunc(report.Promises, func(result *check.Result) bool { return result.Name == name })
		require.Equal(r.t, check.StatusPassed, report.Promises[index].Status, "%s\n%s", name, report.FormatText())
	}
	return report
}

func TestRecordEveryKindOfClientAcrossARestart(t *testing.T) {
	cluster, manifest := startCluster(t)
	r := startRecording(t, manifest, Config{
		EvidenceInterval: history.Duration(100 * time.Millisecond), Seals: &SealMix{LateShare: 0.2, NeverShare: 0.2},
		ExportInterval: history.Duration(time.Second), FailoverInterval: history.Duration(20 * time.Millisecond),
		Phases: []Phase{{ReadRate: 60, TimeRate: 20, StampRate: 20, SubscriberCount: 3, SlowSubscriberCount: 1, TimeClientCount: 2}},
	})
	r.waitForEvent(3)
	cluster.StopMember(3)
	cluster.WaitForProgress(0, 3)
	cluster.StartMember(3)
	r.waitForEvent(3)
	for _, kind := range []history.RequestKind{history.RequestBatch, history.RequestRound, history.RequestStatus, history.RequestTime, history.RequestStamp, history.RequestSubscribe, history.RequestDelivery} {
		r.waitForTally(kind)
	}
	for _, kind := range []history.RequestKind{history.RequestTime, history.RequestAccused, history.RequestPutSeal, history.RequestGetSeal, history.RequestExport, history.RequestFailover} {
		r.waitForRecord(string(kind), func(record history.Record) bool {
			return record.Answer != nil && record.Answer.Kind == kind && record.Answer.Outcome == history.OutcomeOK
		})
	}
	r.requirePassed("valid_answers", "one_leader", "certificates_persist", "gapless_streams", "time_answers", "one_seal", "no_honest_accused")
}

func TestMoveALargeLoadToAWorkerProcess(t *testing.T) {
	config := Config{Phases: []Phase{{TimeRate: 20}, {From: history.Duration(time.Hour), SubscriberCount: maxMainConnectionCount + 1}}}
	_, manifest := startCluster(t)
	r := startRecording(t, manifest, config)
	r.waitForTally(history.RequestTime)
	r.requirePassed("time_answers")
	recorded, err := history.Load(r.options.Directory)
	require.NoError(t, err)
	for _, record := range recorded.Records {
		if record.Receipts != nil {
			require.Contains(t, recorded.Files[record.FileIndex], "/load-")
		}
	}
}

func TestRecordSealRequestBeforeSendingIt(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	certificate, err := document.NewCertificate(network.Trust, network.BuildChain(1, nil)[0])
	require.NoError(t, err)
	requestArrived, historyLoaded := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			close(requestArrived)
			<-historyLoaded
		} else if request.URL.Path == "/v1/events" && request.Header.Get("Last-Event-ID") != "1" {
			_, _ = fmt.Fprintf(response, "event: certificate\ndata: %s\n\n", document.Encode(certificate))
		}
	}))
	defer server.Close()
	manifest := &devnet.Manifest{GenesisFile: filepath.Join(t.TempDir(), "genesis.json"), Members: []devnet.Member{{ID: certificate.Leader, APIURL: server.URL}}}
	require.NoError(t, os.WriteFile(manifest.GenesisFile, document.Encode(apitest.BuildGenesis(network)), 0o644))

	r := startRecording(t, manifest, Config{Seals: &SealMix{}})
	<-requestArrived
	recorded, err := history.Load(r.options.Directory)
	close(historyLoaded)
	require.NoError(t, r.stop())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(recorded.Records, func(record history.Record) bool {
		return record.Answer != nil && record.Answer.Kind == history.RequestPutSeal && record.Answer.Digest != protocol.Hash{}
	}))
}

func TestFollowAHandoverAndFetchProofs(t *testing.T) {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	network := testnet.New(4, 1, parameters)
	chain, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	signVote := func(voteType protocol.StatementType) *protocol.SignedStatement {
		return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, 3)
	}
	proof, err := document.NewEvidence(network.Trust, protocol.NewEvidence(signVote(protocol.TypeCommit), signVote(protocol.TypeSkip)))
	require.NoError(t, err)
	mux := http.NewServeMux()
	for path, body := range map[string]any{
		"/v1/status": document.Status{}, "/v1/handovers": document.NewHandovers(network.Trust, 0),
		"/v1/evidence": document.EvidenceList{Accused: proof.Accused}, "/v1/evidence/3": proof,
	} {
		mux.HandleFunc(path, func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(document.Encode(body)) })
	}
	// The stream ends after each batch, so only a client that has verified batch 5 gets batch 6.
	chain = append(chain, next.BuildChain(2, nil)...)
	mux.HandleFunc("/v1/events", func(response http.ResponseWriter, request *http.Request) {
		if previous, _ := strconv.Atoi(request.Header.Get("Last-Event-ID")); previous < len(chain) {
			certificate, _ := document.NewCertificate(network.Trust, chain[previous])
			_, _ = fmt.Fprintf(response, "event: certificate\ndata: %s\n\n", document.Encode(certificate))
		} else {
			_, _ = fmt.Fprint(response, "event: end\ndata: {}\n\n")
		}
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	manifest := &devnet.Manifest{GenesisFile: filepath.Join(t.TempDir(), "genesis.json"), Members: []devnet.Member{{APIURL: server.URL}, {ID: 3, IsByzantine: true}}}
	require.NoError(t, os.WriteFile(manifest.GenesisFile, document.Encode(apitest.BuildGenesis(network)), 0o644))

	r := startRecording(t, manifest, Config{EvidenceInterval: history.Duration(10 * time.Millisecond)})
	r.waitForRecord("end", func(record history.Record) bool { return record.Event != nil && record.Event.Name == "end" })
	r.waitForRecord("proof", func(record history.Record) bool {
		return record.Answer != nil && record.Answer.Kind == history.RequestProof
	})
	report := r.requirePassed("valid_answers", "one_leader", "gapless_streams", "no_honest_accused")
	assert.Equal(t, []int{6, 1}, []int{report.Figures.Roles.BatchCount, report.Figures.AccusedCount})
}

func TestCountWorkersForOverlappingPhases(t *testing.T) {
	limit, second := getMaxConnectionCount(), history.Duration(time.Second)
	count := func(phases ...Phase) int { return countWorkers(&Config{Phases: phases}, time.Second) }
	assert.Equal(t, 0, count(Phase{SubscriberCount: maxMainConnectionCount}))
	assert.Equal(t, 2, count(Phase{To: second, SubscriberCount: 2 * limit}, Phase{From: second, SubscriberCount: 2 * limit}))
	assert.Equal(t, 8, count(Phase{SubscriberCount: 2 * limit}, Phase{From: second, TimeRate: float64(limit), BurstFactor: 2}))
}

func TestClassifyWrongTimeAnswers(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	buildReceipt := func(nonce string) string {
		var value document.HexBytes
		assert.NoError(t, value.UnmarshalText([]byte(nonce)))
		leaf := protocol.NewNonceLeaf(value)
		certificate, err := document.NewCertificate(network.Trust, network.BuildChain(1, func(header *protocol.Header) { header.StampsRoot = leaf.ComputeHash() })[0])
		assert.NoError(t, err)
		return string(document.Encode(document.NewReceipt(certificate, leaf, protocol.PathChain{{TreeSize: 1}})))
	}
	editReceipt := func(old, replacement string) func(string) string {
		return func(nonce string) string { return strings.Replace(buildReceipt(nonce), old, replacement, 1) }
	}
	for name, test := range map[string]struct {
		status    int
		buildBody func(nonce string) string
		expected  string
	}{
		"valid":           {http.StatusOK, buildReceipt, history.OutcomeOK},
		"reformatted":     {http.StatusOK, editReceipt(`"encoded":`, `"encoded": `), history.OutcomeOK},
		"altered time":    {http.StatusOK, editReceipt(`"time_unix_ms":1`, `"time_unix_ms":2`), history.OutcomeInvalid},
		"replayed":        {http.StatusOK, func(string) string { return buildReceipt("00") }, history.OutcomeInvalid},
		"named refusal":   {http.StatusServiceUnavailable, func(string) string { return fmt.Sprintf(`{"type":%q}`, document.ProblemOverloaded) }, history.OutcomeOverloaded},
		"unnamed refusal": {http.StatusServiceUnavailable, func(string) string { return "busy" }, history.OutcomeInvalid},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.WriteHeader(test.status)
			_, _ = response.Write([]byte(test.buildBody(request.URL.Query().Get("nonce"))))
		}))
		m, err := newMember(devnet.Member{APIURL: server.URL}, newConnectionLimit())
		require.NoError(t, err)
		g := &generator{trust: network.Trust, receipts: document.NewReceiptVerifier(network.Trust)}
		// The second request finds its idle connection closed.
		for range 2 {
			actual, receipt := g.requestTime(t.Context(), m)
			assert.Equal(t, test.expected, actual.Outcome, "%s: %s", name, actual.Detail)
			assert.Equal(t, test.expected == history.OutcomeOK, receipt != nil, name)
			server.CloseClientConnections()
		}
		m.closeConnections()
		server.Close()
	}
}

func TestRecordAGapInAnAdditionalStream(t *testing.T) {
	network, directory := testnet.New(4, 1, protocol.GetDefaultParameters()), t.TempDir()
	var stream []byte
	for _, certificate := range slices.Delete(network.BuildChain(4, nil), 2, 3) {
		encoded, err := document.NewCertificate(network.Trust, certificate)
		require.NoError(t, err)
		stream = sse.AppendEvent(stream, document.EventCertificate, document.Encode(encoded))
	}
	writer, err := history.CreateWriter(directory, "test")
	require.NoError(t, err)
	g := &generator{trust: network.Trust, writer: writer, totals: newTotals(writer)}
	g.checkStream(t.Context(), new(member), bytes.NewReader(stream), false)
	require.NoError(t, writer.Close())
	recorded, err := history.Load(directory)
	require.NoError(t, err)
	require.Len(t, recorded.Records, 3)
	actual := recorded.Records[2].Answer
	assert.Equal(t, []string{history.OutcomeInvalid, "batch=4, expected 3"}, []string{actual.Outcome, actual.Detail})
}

func TestLimitConnectionsToOneMember(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	m, err := newMember(devnet.Member{APIURL: server.URL}, newConnectionLimit())
	require.NoError(t, err)
	defer m.closeConnections()
	m.maxConnectionCount = 1
	first, err := m.openConnection(t.Context(), streamKeepAlive)
	require.NoError(t, err)
	require.Equal(t, history.OutcomeNotSent, m.requestStatus(t.Context()).Outcome)
	m.closeConnection(first)
	require.NotEqual(t, history.OutcomeNotSent, m.requestStatus(t.Context()).Outcome)
}

func newRankedGenerator(population []protocol.MemberID, ids ...protocol.MemberID) *generator {
	g := &generator{Options: Options{Population: population, Config: Config{Phases: []Phase{{TimeRate: 11}}}}}
	for _, id := range ids {
		g.members = append(g.members, &member{Member: devnet.Member{ID: id}})
	}
	g.rankMembers()
	return g
}

func TestMachinesShareOneZipfLaw(t *testing.T) {
	population := []protocol.MemberID{0, 1, 2}
	var rates []float64
	for _, id := range population {
		rates = append(rates, newRankedGenerator(population, id).Config.Phases[0].TimeRate)
	}
	slices.Sort(rates)
	assert.InDeltaSlice(t, []float64{2, 3, 6}, rates, 1e-9)
}

func TestArrivalsFollowTheRateTheBurstsAndZipf(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	phase := &Phase{BurstFactor: 5, BurstDuration: history.Duration(time.Second), BurstInterval: history.Duration(4 * time.Second)}
	countsBySecond, countsByRank, sampler := make([]float64, 4), make([]float64, 3), newRankedGenerator(nil, 0, 1, 2).zipf
	for offset := time.Duration(0); offset < 40*time.Second; offset = phase.computeNextArrival(offset, 1000, random) {
		countsBySecond[offset/time.Second%4]++
		countsByRank[sampler.drawIndex(random)]++
	}
	assert.InEpsilonSlice(t, []float64{10_000, 10_000, 10_000, 50_000}, countsBySecond, 0.04)
	assert.InEpsilonSlice(t, []float64{80_000 * 6 / 11, 80_000 * 3 / 11, 80_000 * 2 / 11}, countsByRank, 0.04)
}

func TestRefuseOutOfRangeConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"zipf_exponent=-1":  {ZipfExponent: -1},
		"late_share=0.6":    {Seals: &SealMix{LateShare: 0.6, NeverShare: 0.6}},
		"from=2ns to=1ns":   {Phases: []Phase{{From: 2, To: 1}}},
		"is negative":       {Phases: []Phase{{TimeRate: -1}}},
		"burst_interval=0s": {Phases: []Phase{{BurstFactor: 2, BurstDuration: 1}}},
	} {
		assert.ErrorContains(t, config.Validate(), expected)
	}
}
