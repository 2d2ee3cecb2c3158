package remote_test

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/seallog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func (f *fixture) waitUntil(isDone func() bool) {
	f.t.Helper()
	require.Eventually(f.t, isDone, nodetest.Timeout, 20*time.Millisecond)
}

func (f *fixture) hasMetric(index int, sample string) bool {
	response, err := http.Get(f.Members[index].APIURL + "/metrics")
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	return err == nil && strings.Contains(string(content), "\n"+sample+"\n")
}

func (f *fixture) captureHandler(index int) (handler *atomic.Value) {
	handler = new(atomic.Value)
	f.Members[index].Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
		handler.Store(configuration.Handler)
		return transport.NewMesh(configuration)
	}
	return handler
}

func (f *fixture) submitParameterChange() {
	parameters := f.Trust.GetVerifier(0).MemberSet.Parameters
	parameters.MaxTimeErrorMillis++
	f.submitChange(protocol.Change{Parameters: &parameters})
}

// submitChange has node 0 accept a change that the first four owners approve.
func (f *fixture) submitChange(content protocol.Change) {
	content.NetworkID, content.ExpiryUnixMillis = f.Trust.GetVerifier(0).NetworkID, time.Now().Add(time.Hour).UnixMilli()
	change := &protocol.ApprovedChange{Change: content}
	for _, member := range f.Members[:4] {
		owner, err := config.LoadOwnerKey(filepath.Join(filepath.Dir(member.ConfigFile), config.OwnerKeyFileName))
		require.NoError(f.t, err)
		change.Approvals = append(change.Approvals, owner.SignApproval(&change.Change))
	}
	_, err := f.NewSealingClient(0).SubmitChange(f.t.Context(), change)
	require.NoError(f.t, err)
}

func TestConflictIsProvedFromHalvesOnTwoStandbys(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	f.createSigner(1).startProcess()
	handlers := []*atomic.Value{f.captureHandler(0), f.captureHandler(1)}
	f.StartAll()
	for index := 1; index < 4; index++ {
		f.StopMember(index)
	}
	// Each node gets its half while no other runs.
	for index, frame := range f.BuildConflictingVotes(3) {
		if previous := handlers[index].Load(); index > 0 {
			f.StartMember(index)
			f.waitUntil(func() bool { return handlers[index].Load() != previous })
		}
		handlers[index].Load().(transport.Handler).HandleFrame(transport.PeerID(f.Members[3].ID), transport.LaneVoting, frame)
		f.StopMember(index)
	}
	f.StartMember(2)
	for index := range handlers {
		standby := f.addStandby(index)
		f.StartMember(standby)
		f.WaitForStatus(standby, func(status *document.Status) bool { return status.PeerCount > 0 })
		// The stall would otherwise return the lease to the first nodes.
		if index == 0 {
			f.StartMember(3)
		}
	}
	f.StartMember(0)
	f.StartMember(1)
	for _, index := range []int{2, 0} {
		f.waitUntil(func() bool {
			_, err := f.Members[index].Client.GetEvidence(t.Context(), f.Members[3].ID)
			return err == nil
		})
	}
}

func TestStandbyAdoptsRequestLotterySettingAndQuorumMargin(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetParameters()
	parameters.EpochLength = 4096
	f := createFixture(t, parameters)
	process := f.createSigner(0).startProcess()
	standby := f.addStandby(0)
	f.startStandby(standby)
	f.waitUntil(func() bool { return f.hasMetric(standby, "laketon_quorum_margin 1") })

	f.submitParameterChange()
	f.waitUntil(func() bool {
		report, err := f.Members[standby].Client.GetMembership(t.Context())
		return err == nil && len(report.PendingChanges) == 1
	})

	_, err := f.NewSealingClient(0).ExchangeLottery(t.Context(), &document.Lottery{IsStandingOut: true})
	require.NoError(t, err)
	f.waitUntil(func() bool { return f.hasMetric(standby, "laketon_standing_out 1") })
	// The later setting prevails over that of a node that was down.
	f.StopMember(0)
	_, err = f.NewSealingClient(standby).ExchangeLottery(t.Context(), new(document.Lottery))
	require.NoError(t, err)
	f.StopMember(standby)
	process.stopProcess()
	process.startProcess()
	f.StartMember(0)
	f.waitUntil(func() bool { return f.hasMetric(0, "laketon_standing_out 1") })
	f.StartMember(standby)
	f.waitUntil(func() bool {
		return f.hasMetric(0, "laketon_standing_out 0") && f.hasMetric(standby, "laketon_standing_out 0")
	})
}

func TestSealOfFormerHolderIsRecorded(t *testing.T) {
	t.Parallel()
	checkSealOfFormerHolder(t, false)
}

func TestSealOfFormerHolderIsRecordedAfterRestartOfSigners(t *testing.T) {
	t.Parallel()
	checkSealOfFormerHolder(t, true)
}

func checkSealOfFormerHolder(t *testing.T, restartsSigners bool) {
	parameters := nodetest.GetSealingParameters()
	parameters.EpochLength = 64
	f := createFixture(t, parameters)
	var processes []*signerProcess
	for index := range 4 {
		processes = append(processes, f.createSigner(index).startProcess())
	}
	f.StartAll()
	expected := protocol.Hash{1}
	led := f.SealNextBatch(expected)
	leader := int(led.Leader)
	holder := (leader + 1) % 4
	f.waitUntil(func() bool {
		seal, err := f.Members[holder].Client.GetSeal(t.Context(), led.Batch)
		return err == nil && seal.Digest != nil
	})
	var stops sync.WaitGroup
	for index := range 4 {
		stops.Go(func() { f.StopMember(index) })
	}
	stops.Wait()
	for _, process := range processes {
		if restartsSigners {
			process.stopProcess()
			process.startProcess()
		}
	}
	// Of the nodes that continue, none has received the seal.
	standby := f.addStandby(holder)
	for _, index := range []int{standby, (leader + 2) % 4, (leader + 3) % 4} {
		require.NoError(t, os.RemoveAll(filepath.Join(f.Members[index].Config.DataDirectory, seallog.FileName)))
		f.StartMember(index)
	}
	require.Equal(t, &expected, f.WaitForBatch(standby, led.Batch+protocol.MaxSealLag).GetDecoded().Header.SealDigest)
}

func TestStandbysOfAllMembersFindEachOther(t *testing.T) {
	t.Parallel()
	f := startStandbysOfAllMembers(t)
	f.stopMembers(0, 1, 2, 3)
	f.WaitForProgress(4, 5)
}

func TestRestartedStandbysFindEachOther(t *testing.T) {
	t.Parallel()
	f := startStandbysOfAllMembers(t)
	for _, standby := range f.Members[4:] {
		f.waitUntil(func() bool {
			_, err := os.Stat(filepath.Join(standby.Config.DataDirectory, "node-addresses.json"))
			return err == nil
		})
	}
	f.stopMembers(4, 5, 6, 7)
	f.stopMembers(0, 1, 2, 3)
	for index := 4; index < 8; index++ {
		f.StartMember(index)
	}
	f.WaitForProgress(4, 5)
}

// Members 0 and 1 are linked and lack a quorum. Only the first node of member 1 names its standby, and it stops doing so before the standby of member 0 starts.
func TestStandbyFindsStandbyThatOnlyItsHolderHasLearned(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	f.createSigner(1).startProcess()
	var isDeclining atomic.Bool
	f.filterNodesRequests(1, func() bool { return !isDeclining.Load() })
	f.StartAll()
	standby, otherStandby := f.addStandby(0), f.addStandby(1)
	getAddressFile := func(index int) string {
		return filepath.Join(f.Members[index].Config.DataDirectory, "node-addresses.json")
	}
	waitForAddress := func(index int) {
		t.Helper()
		f.waitUntil(func() bool {
			content, err := os.ReadFile(getAddressFile(index))
			return err == nil && strings.Contains(string(content), strconv.Quote(f.Members[otherStandby].Config.AdvertisedAddress))
		})
	}
	f.StartMember(standby)
	f.StartMember(otherStandby)
	f.stopMembers(2, 3)
	waitForAddress(0)
	f.StopMember(standby)
	require.NoError(t, os.RemoveAll(getAddressFile(standby)))
	isDeclining.Store(true)
	f.StartMember(standby)
	waitForAddress(standby)
}

// filterNodesRequests has the node at index decline each wire.NodesRequest for which admitRequest returns false.
func (f *fixture) filterNodesRequests(index int, admitRequest func() bool) {
	f.Members[index].Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
		answerQuery := configuration.AnswerQuery
		configuration.AnswerQuery = func(callerHost string, request []byte) []byte {
			if codec.Decode(request, new(wire.NodesRequest)) == nil && !admitRequest() {
				return nil
			}
			return answerQuery(callerHost, request)
		}
		return transport.NewMesh(configuration)
	}
}

// startStandbysOfAllMembers returns once each of four standbys has queried the four first nodes.
func startStandbysOfAllMembers(t *testing.T) *fixture {
	f := createFixture(t, nodetest.GetParameters())
	var answerCount atomic.Int32
	for index := range 4 {
		f.createSigner(index).startProcess()
		f.filterNodesRequests(index, func() bool { return answerCount.Add(1) > 0 })
	}
	f.StartAll()
	for index := range 4 {
		standby, expectedCount := f.addStandby(index), answerCount.Load()+4
		f.StartMember(standby)
		f.waitUntil(func() bool { return answerCount.Load() >= expectedCount })
	}
	return f
}

func (f *fixture) stopMembers(indexes ...int) {
	var stops sync.WaitGroup
	for _, index := range indexes {
		stops.Go(func() { f.StopMember(index) })
	}
	stops.Wait()
}

func TestStandbyGivesSignerTheHandoverThatHolderLacks(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	process, log := f.createSigner(0), new(passLog)
	process.environment.Logger = slog.New(slog.NewTextHandler(log, nil))
	process.startProcess()
	filter := f.insertPeerFilter(0, nil)
	f.StartAll()
	f.submitParameterChange()
	f.waitUntil(func() bool {
		report, err := f.Members[1].Client.GetMembership(t.Context())
		return err == nil && (len(report.PendingChanges) > 0 || report.MemberSetNumber > 0)
	})
	filter.isCut.Store(true)
	f.waitUntil(func() bool {
		report, err := f.Members[1].Client.GetMembership(t.Context())
		return err == nil && report.MemberSetNumber > 0
	})
	f.WaitForProgress(1, 2)
	standby := f.addStandby(0)
	f.StartMember(standby)
	f.waitUntilVoting(standby)
	require.True(t, log.hasLagPass.Load())
}

type passLog struct{ hasLagPass atomic.Bool }

func (log *passLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the holder lacks a certificate") {
		log.hasLagPass.Store(true)
	}
	return len(line), nil
}

func TestStandbyHaltsOnForkThatOnlyHolderHasSeen(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	// CertifyHeader reads each member's keys from its directory.
	require.NoError(t, os.Link(f.createSigner(0).startProcess().config.KeyFile, filepath.Join(filepath.Dir(f.Members[0].ConfigFile), "online-keys.json")))
	standby, sender := f.addStandby(0), new(nodetest.ForkSender)
	f.Members[0].Environment.OpenNetwork = sender.OpenNetwork
	f.startStandby(standby)
	for index := 1; index < 4; index++ {
		f.StopMember(index)
	}
	held := f.WaitForBatch(0, 1).GetDecoded()
	sibling := held.Header
	sibling.TimeUnixMillis++
	fork := &evidence.Fork{First: *held, Second: *f.CertifyHeader(&sibling)}
	f.WaitForStatus(0, func(status *document.Status) bool { return status.PeerCount == 0 })
	sender.SendFork(fork)
	f.waitForReason(0, "fork")
	f.waitForReason(standby, "fork")
}
