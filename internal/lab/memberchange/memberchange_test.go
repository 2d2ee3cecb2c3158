// Package memberchange measures handovers on real processes under client load.
package memberchange

import (
	"context"
	"crypto/rand"
	"flag"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/load"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

var (
	memberCount   = flag.Int("members", 0, "number of members; 0 skips the test, which asserts timing")
	replacedCount = flag.Int("replace", 10, "number of members that leave, and of firms that join")
	rotatedCount  = flag.Int("rotate", 50, "number of members that rotate their keys")
	epochLength   = flag.Uint("epoch-length", 48, "batches in an epoch")
	requestRate   = flag.Float64("rate", 200, "requests per second of each kind: reads, time requests and stamps")
	executable    = flag.String("laketon", "", "laketon binary; the default is built from the checkout")
)

// observedSlotCount is how long after the last handover is recorded. It covers the end of the retired keys' links.
const observedSlotCount = 32

type experiment struct {
	*testing.T
	directory string
	cluster   *devnet.Cluster
	trust     *protocol.TrustStore
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (e *experiment) newClient(member devnet.Member) *client.Client {
	nodeClient := requireValue(client.New(e.trust, member.APIURL))
	nodeClient.Token = requireValue(config.LoadToken(member.TokenFile))
	return nodeClient
}

func loadOwnerKey(member devnet.Member) *signer.OwnerKey {
	return requireValue(config.LoadOwnerKey(filepath.Join(filepath.Dir(member.ConfigFile), config.OwnerKeyFileName)))
}

// startApplicant starts the node of a new firm, which waits for its admission.
func (e *experiment) startApplicant(index int, addresses devnet.Addresses) protocol.Applicant {
	name := devnet.FormatMemberName(index, *memberCount)
	directory := filepath.Join(e.directory, name)
	member := requireValue(config.CreateMemberDirectory(directory, config.MemberOptions{
		Name: name, AdvertisedAddress: addresses.Peer, APIListenAddress: addresses.API, GenesisFile: e.cluster.Manifest.GenesisFile, IsJoining: true,
	}))
	e.cluster.Processes = append(e.cluster.Processes, nil)
	e.cluster.Manifest.Members = append(e.cluster.Manifest.Members, devnet.Member{
		ID: protocol.MemberID(index), Name: name, APIURL: "http://" + addresses.API, TokenFile: filepath.Join(directory, config.TokenFileName),
		LogFile: filepath.Join(directory, "node.log"), Command: []string{*executable, "run", "--config", filepath.Join(directory, config.ConfigFileName)},
	})
	require.NoError(e, e.cluster.StartMember(index))
	return protocol.Applicant{MemberRecord: member.MemberRecord, AddressRecord: member.AddressRecord}
}

// rotateKeys extends the key file of the running member, and submits the rotation to its own node.
func (e *experiment) rotateKeys(member devnet.Member) {
	path, genesis := filepath.Join(filepath.Dir(member.ConfigFile), config.OnlineKeysFileName), e.trust.GetVerifier(0)
	added := config.KeyGeneration{KeySequence: 1, Seeds: requireValue(signer.GenerateOnlineSeeds(rand.Reader))}
	require.NoError(e, atomicfile.WriteFile(path, config.EncodeOnlineKeys(append(requireValue(config.LoadOnlineKeys(path)), added)), 0o600))
	rotation := loadOwnerKey(member).SignRotation(genesis.NetworkID, genesis.MemberSet.FindMember(member.ID), 1, signer.NewOnlineKeys(added.Seeds))
	requireValue(e.newClient(member).SubmitRotation(e.Context(), rotation))
}

func (e *experiment) isComplete() bool {
	set, actualRotatedCount := e.trust.GetLatestVerifier().MemberSet, 0
	for _, member := range set.Members {
		actualRotatedCount += int(member.KeySequence)
	}
	return actualRotatedCount == *rotatedCount && int(set.NextMemberID) == *memberCount+*replacedCount
}

func TestReplaceMembersAndRotateKeysUnderLoad(t *testing.T) {
	if *memberCount == 0 {
		t.Skip("run it with -members 300 on an idle machine")
	}
	e := &experiment{T: t, directory: t.TempDir()}
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = uint32(*epochLength)
	period := parameters.GetPeriod()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute+5*time.Duration(*epochLength)*period)
	defer cancel()
	if *executable == "" {
		*executable = requireValue(measure.BuildExecutable(ctx, e.directory))
	}
	addresses := requireValue(devnet.AssignLoopbackAddresses(*memberCount+*replacedCount, 0))
	require.NoError(t, devnet.CreateDirectory(ctx, e.directory, addresses[:*memberCount], parameters))
	e.cluster = requireValue(devnet.StartCluster(ctx, requireValue(devnet.BuildManifest(e.directory, *executable, "run"))))
	defer e.cluster.Terminate()
	require.NoError(t, e.cluster.WaitUntilReady(ctx))
	original := slices.Clone(e.cluster.Manifest.Members)
	staying, leaving := original[*replacedCount:], original[:*replacedCount]
	_, e.trust, _ = config.LoadTrustStore(e.cluster.Manifest.GenesisFile)

	genesis := e.trust.GetLatestVerifier()
	change := &protocol.ApprovedChange{Change: protocol.Change{NetworkID: genesis.NetworkID, ExpiryUnixMillis: time.Now().Add(time.Hour).UnixMilli()}}
	for index, member := range leaving {
		change.Leaving = append(change.Leaving, member.ID)
		change.Joining = append(change.Joining, e.startApplicant(*memberCount+index, addresses[*memberCount+index]))
	}
	for _, member := range staying[:genesis.QuorumSize] {
		change.Approvals = append(change.Approvals, loadOwnerKey(member).SignApproval(&change.Change))
	}

	loadContext, stopLoad := context.WithCancel(ctx)
	loadResult := make(chan error, 1)
	go func() {
		loadResult <- load.RecordClients(loadContext, load.Options{
			Manifest: &devnet.Manifest{GenesisFile: e.cluster.Manifest.GenesisFile, Members: staying}, Directory: e.directory, Start: time.Now(),
			Config: load.Config{Phases: []load.Phase{{ReadRate: *requestRate, TimeRate: *requestRate, StampRate: *requestRate}}, Seals: &load.SealMix{}},
		})
	}()
	recorder := measure.StartRecorder(ctx, e.trust, staying)
	require.NoError(t, devnet.SleepFor(ctx, 8*period))
	startedAt := time.Now()
	requireValue(e.newClient(staying[0]).SubmitChange(ctx, change))
	for _, member := range staying[:*rotatedCount] {
		e.rotateKeys(member)
	}
	require.NoError(t, devnet.PollUntil(ctx, e.isComplete))
	require.NoError(t, devnet.SleepFor(ctx, observedSlotCount*period))
	window := measure.NewWindow(e.trust.GetGenesis(), startedAt, time.Since(startedAt)-4*period)
	histories, lostCount, err := recorder.FinishRecording()
	stopLoad()
	require.NoError(t, <-loadResult)
	require.NoError(t, err)
	require.NoError(t, measure.CheckHistories(histories))
	assert.Zero(t, lostCount)
	assert.Len(t, histories, len(staying))

	for index, member := range e.cluster.Manifest.Members {
		status := requireValue(e.newClient(member).GetStatus(ctx))
		assert.Equal(t, index >= len(leaving), status.State == document.StateVoting, "status=%+v", status)
	}
	e.reportMissedSlots(histories[len(histories)-1].Deliveries, period)
	t.Logf("all slots: %+v", measure.ComputeStatistics(window, histories))
	for _, handover := range e.trust.ListHandovers() {
		around := measure.NewWindow(e.trust.GetGenesis(), time.UnixMilli(handover.Certificate.Header.TimeUnixMillis).Add(-period), 4*period)
		t.Logf("%s\nits slot and the next three: %+v", document.NewHandover(e.trust, handover).FormatSummary(), measure.ComputeStatistics(around, histories))
	}
}

// reportMissedSlots allows one slot without a batch directly after each handover, and no other.
func (e *experiment) reportMissedSlots(deliveries []measure.Delivery, period time.Duration) {
	verifier, total := e.trust.GetLatestVerifier(), int64(0)
	for index, delivery := range deliveries[1:] {
		parent := deliveries[index]
		missedCount := (verifier.ComputeSlotStart(delivery.CertifiedTime.UnixMilli())-verifier.ComputeSlotStart(parent.CertifiedTime.UnixMilli()))/period.Milliseconds() - 1
		var limit int64
		if slices.ContainsFunc(e.trust.ListHandovers(), func(handover *protocol.Handover) bool { return handover.Certificate.Header.Batch == parent.Batch }) {
			limit = 1
			e.Logf("missed slots at the handover after batch %d: %d", parent.Batch, missedCount)
		}
		total += missedCount
		assert.LessOrEqual(e, missedCount, limit, "missed slots after batch %d", parent.Batch)
	}
	e.Logf("missed slots in all: %d in %d batches", total, len(deliveries))
}
