package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// startNodeProcess runs the member at index as a process, and returns the function that kills it.
func (o *memberOperator) startNodeProcess(index int) (killProcess func()) {
	process, err := devnet.StartProcess([]string{"laketon", "run", "--config", o.Members[index].ConfigFile}, nil, o.Members[index].LogFile)
	require.NoError(o.t, err)
	killProcess = func() {
		process.SendSignal(syscall.SIGKILL)
		<-process.GetExitChannel()
	}
	o.t.Cleanup(killProcess)
	return killProcess
}

func computeBatchDigest(batch uint64) protocol.Hash {
	return protocol.Hash{7, byte(batch >> 8), byte(batch)}
}

// sealAges holds, for consecutive batches, how many later ones precede the seal. 3 stands for no seal.
var sealAges = []uint64{0, 0, 1, 2, 3}

// sealWatch seals each batch at its age in sealAges, and records the seals of its watch.
type sealWatch struct {
	mutex sync.Mutex
	// due holds each event's Seal, and ordered the first report of each outcome.
	due, ordered []*document.Seal
}

func (watch *sealWatch) runUntilCanceled(ctx context.Context, watcher *client.Client, sealers []*client.Client) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	leaders := make(map[uint64]protocol.MemberID)
	return watcher.Watch(ctx, client.WatchOptions{FromBatch: 1}, func(event client.Event) error {
		if event.Certificate == nil {
			return nil
		}
		leaders[event.Certificate.Batch] = event.Certificate.Leader
		for age := range min(3, event.Certificate.Batch) {
			if batch := event.Certificate.Batch - age; sealAges[batch%uint64(len(sealAges))] == age {
				sealer := sealers[leaders[batch]]
				// A leader that is down or too late leaves its batch void.
				requests.Go(func() { _, _ = sealer.SealBatch(ctx, batch, computeBatchDigest(batch)) })
			}
		}
		watch.mutex.Lock()
		defer watch.mutex.Unlock()
		if event.Seal != nil {
			watch.due = append(watch.due, event.Seal)
		}
		if event.Seal != nil && event.Seal.Batch > uint64(len(watch.ordered)) {
			watch.ordered = append(watch.ordered, event.Seal)
		}
		watch.ordered = append(watch.ordered, event.EarlySeals...)
		return nil
	})
}

// hasSealsAtDistances reports whether, for each distance, a batch from firstBatch on was reported as sealed that many batches later.
func (watch *sealWatch) hasSealsAtDistances(firstBatch uint64, distances ...uint64) bool {
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	isSeen := make(map[uint64]bool)
	for _, seal := range watch.ordered {
		if seal.Batch >= firstBatch && seal.Digest != nil {
			isSeen[seal.CertificateBatch-seal.Batch] = true
		}
	}
	for _, distance := range distances {
		if !isSeen[distance] {
			return false
		}
	}
	return true
}

func TestVerifiersAuditAcrossUpgradeToVersion3(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetParameters()
	parameters.PeriodMillis, parameters.MaxRoundTripMillis, parameters.RoundLeadMillis = 300, 80, 50
	o := newOperatorOfCluster(t, nodetest.CreateCluster(t, 4, parameters))
	var killers []func()
	var sealers []*client.Client
	for index := range o.Members {
		killers, sealers = append(killers, o.startNodeProcess(index)), append(sealers, o.NewSealingClient(index))
	}
	restartMember := func(index int) {
		killers[index]()
		killers[index] = o.startNodeProcess(index)
	}
	waitUntilVoting := func() {
		for index := range o.Members {
			o.WaitForStatus(index, func(status *document.Status) bool { return status.State == document.StateVoting })
		}
	}
	waitUntilVoting()
	var watch sealWatch
	var background errgroup.Group
	ctx, stopWatch := context.WithCancel(t.Context())
	defer stopWatch()
	watcher := o.NewSealingClient(0)
	background.Go(func() error { return watch.runUntilCanceled(ctx, watcher, sealers) })

	nodeURL := o.Members[0].APIURL
	requireRefusal := func(expectedStatus int, expected, flags string) {
		arguments := append([]string{"members", "propose", "--node", nodeURL, "--out", o.newPath()}, strings.Fields(flags)...)
		require.Contains(t, o.runCommand(expectedStatus, arguments...), expected)
	}
	requireRefusal(exitRefused, "it is fixed before version 3", "--seal-lag 3")
	requireRefusal(exitRefused, "raises it by at most 1", "--format-version 3 --seal-lag 4")
	requireRefusal(exitFailure, "expected --format-version 3", "--max-round-lead 300ms")
	o.submitFiles(exitSuccess, o.approveChange(3, "--format-version", "3")...)

	var header protocol.Header
	for header.NextMemberSetHash == header.MemberSetHash {
		header = o.WaitForProgress(0, 1).GetDecoded().Header
	}
	handoverBatch := header.EpochStart + uint64(parameters.EpochLength) - 1
	o.WaitForBatch(0, handoverBatch-3)
	restartMember(1)
	o.WaitForBatch(0, handoverBatch+1)
	restartMember(0)
	restartMember(2)
	waitUntilVoting()
	require.Eventually(t, func() bool { return watch.hasSealsAtDistances(handoverBatch+1, 1, 2, 3) }, nodetest.Timeout, 10*time.Millisecond)
	stopWatch()
	require.ErrorIs(t, background.Wait(), context.Canceled)
	require.Regexp(t, `format version 3, .*seal lag 3`, o.runCommand(exitSuccess, "members", "list", "--node", nodeURL))
	requireRefusal(exitRefused, "it never decreases", "--format-version 2")
	requireRefusal(exitRefused, "raises it by at most 1", "--seal-lag 2")

	lastBatch := uint64(len(watch.due))
	fixture := &verdictFixture{t: t, directory: t.TempDir()}
	require.NoError(t, os.Symlink(o.GenesisFile, filepath.Join(fixture.directory, "genesis")))
	bundlePath := filepath.Join(fixture.directory, "all.bundle")
	for index := range o.Members {
		o.WaitForBatch(index, lastBatch+3)
	}
	output, exitStatus := runLaketon(t, "export", "--node", nodeURL, "--from", "1", "--to", fmt.Sprint(lastBatch), "--out", bundlePath)
	require.Equal(t, exitSuccess, exitStatus, output)
	require.Regexp(t, `(?s)version from 2 to 3.*seal_lag from 2 to 3`, o.runCommand(exitSuccess, "audit", bundlePath))
	rows := o.runCommand(exitSuccess, "audit", "--format", "csv", bundlePath)
	var served []any
	for index, due := range watch.due {
		require.Equal(t, uint64(index+1), due.Batch)
		require.Equal(t, due.Batch, watch.ordered[index].Batch)
		require.Equal(t, due.Digest, watch.ordered[index].Digest)
		seal, err := o.Members[index%len(o.Members)].Client.WaitForSeal(t.Context(), due.Batch)
		require.NoError(t, err)
		require.Equal(t, due.Digest, seal.Digest)
		outcome := "void,"
		if seal.Digest != nil {
			outcome = "sealed," + computeBatchDigest(seal.Batch).String()
		}
		require.Contains(t, rows, fmt.Sprintf("%s,,%d,", outcome, seal.CertificateBatch), "batch=%d", seal.Batch)
		if seal.Batch+4 > handoverBatch && seal.Batch < handoverBatch+8 {
			served = append(served, seal)
		}
		fixture.chain = append(fixture.chain, seal.GetCertificate().GetDecoded())
	}
	fixture.writeDocuments("seals", served...)
	fixture.requireRefusals(t, "--bundle all.bundle", "seals", "")
}

// The history is correctly signed. Batch 4 is the handover, which voids batch 2 and has the early seal of batch 3.
func TestVerifiersRefuseBundleThatChangesAnOutcomeOfVersion3(t *testing.T) {
	t.Parallel()
	final := &protocol.Hash{1}
	for name, testCase := range map[string]struct {
		batch         uint64
		editHeader    func(*protocol.Header)
		expectedError string
	}{
		"unchanged":           {5, func(*protocol.Header) {}, ""},
		"void becomes sealed": {5, func(h *protocol.Header) { h.SealDigest = final }, "batch 4 made final"},
		"unmarked raise": {
			5, func(h *protocol.Header) { h.SealDigest, h.RaisesSealLag, h.RepeatedSeals = final, false, 0b10 }, "raises_seal_lag=false",
		},
		"early seal is dropped":  {5, func(h *protocol.Header) { h.EarlySeals[1], h.RepeatedSeals = nil, 0b100 }, "batch 4 made final"},
		"early seal is replaced": {5, func(h *protocol.Header) { h.EarlySeals[1] = &protocol.Hash{2} }, "batch 4 made final"},
		"sealed becomes void":    {6, func(h *protocol.Header) { h.SealDigest = nil }, "batch 5 made final"},
		"new seal is marked":     {6, func(h *protocol.Header) { h.EarlySeals[1], h.RepeatedSeals = final, 0b110 }, "batch 5 made final"},
		"second raise": {
			7, func(h *protocol.Header) { h.SealDigest, h.RaisesSealLag, h.RepeatedSeals = final, true, 0b100 }, "raises_seal_lag=true",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}.UpgradeFormat(80)
			network := testnet.New(4, 1, parameters)
			chain, next := network.HandOver(testnet.Edit{Parameters: new(parameters.UpgradeToVersion3(3))}, func(header *protocol.Header) {
				if header.Batch == 4 {
					header.EarlySeals[0] = final
				}
			})
			chain = append(chain, next.BuildChain(5, func(header *protocol.Header) {
				if header.Batch == testCase.batch {
					testCase.editHeader(header)
				}
			})...)
			fixture := &verdictFixture{t: t, directory: t.TempDir(), network: network, chain: chain}
			fixture.writeDocuments("genesis", apitest.BuildGenesis(network))
			fixture.writeDocuments("seal", document.NewFinalSeal(fixture.renderCertificate(chain[3])))
			fixture.writeBundle("all.bundle", 1, 7, nil, network.Trust.GetHandover(1))
			expectedRefused := ""
			if testCase.expectedError != "" {
				expectedRefused = "seal"
			}
			for _, output := range fixture.requireRefusals(t, "--bundle all.bundle", "seal", expectedRefused) {
				require.Contains(t, output, testCase.expectedError)
			}
		})
	}
}
