package remote

import (
	"crypto/x509"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/wire"
)

type leaseFixture struct {
	lease
	now              time.Time
	primary, standby contender
}

func startLease(t *testing.T) *leaseFixture {
	f := &leaseFixture{now: time.Unix(1, 0)}
	f.lease = lease{contenders: []*contender{&f.standby, &f.primary}, changedAt: f.now}
	f.primary.hasLinks = true
	f.runUntilPass(time.Second, &f.standby, &f.primary)
	require.Same(t, &f.primary, f.holder, "a vacant lease goes to the node that has links")
	require.Zero(t, f.runUntilPass(linkingDuration, &f.standby, &f.primary))
	f.setProgress(f.now, wire.Progress{Round: 2, Batch: 1})
	return f
}

// runUntilPass sends the heartbeats of senders, and returns the time until the lease passes, or 0 after timeout.
func (f *leaseFixture) runUntilPass(timeout time.Duration, senders ...*contender) time.Duration {
	for elapsed := heartbeatInterval; elapsed <= timeout; elapsed += heartbeatInterval {
		f.now = f.now.Add(heartbeatInterval)
		for _, sender := range senders {
			if reason, _ := f.handleHeartbeat(f.now, sender, sender.hasLinks, 500*time.Millisecond); reason != "" {
				return elapsed
			}
		}
	}
	return 0
}

func TestLeasePassesFromSilentOrDisconnectedHolder(t *testing.T) {
	f := startLease(t)
	require.Equal(t, silenceTimeout, f.runUntilPass(time.Minute, &f.standby))
	f.removeContender(f.now, &f.standby)
	f.primary.hasLinks = false
	require.Equal(t, reconnectDuration, f.runUntilPass(time.Minute, &f.primary))
}

func TestLeaseStaysAfterPauseOfSigner(t *testing.T) {
	f := startLease(t)
	f.now = f.now.Add(2 * silenceTimeout)
	require.Zero(t, f.runUntilPass(time.Second, &f.standby, &f.primary))
}

func TestLeasePassesOnlyWhileHolderLacksShownCertificate(t *testing.T) {
	f := startLease(t)
	f.noteCertificate(f.now, 2)
	require.Zero(t, f.runUntilPass(lagTimeout-heartbeatInterval, &f.standby, &f.primary))
	f.setProgress(f.now, wire.Progress{Round: 3, Batch: 2})
	f.noteCertificate(f.now, 3)
	require.Equal(t, lagTimeout, f.runUntilPass(time.Minute, &f.standby, &f.primary))
	require.Equal(t, linkingDuration, f.runUntilPass(time.Minute, &f.standby, &f.primary))
}

func TestLeasePassesToEveryNodeDuringStall(t *testing.T) {
	f, third := startLease(t), new(contender)
	f.contenders = append(f.contenders, third)
	for _, expected := range []*contender{&f.standby, third, &f.primary} {
		previous := f.holder
		require.Equal(t, minStallTimeout, f.runUntilPass(time.Minute, &f.primary, &f.standby, third))
		require.Same(t, expected, f.holder)
		// The previous holder connects again.
		f.removeContender(f.now, previous)
		f.contenders = append(f.contenders, previous)
	}
}

func TestStandbyMayCallNoMethodThatSigns(t *testing.T) {
	s, standby := &server{lease: lease{holder: new(contender)}}, new(serverSession)
	var actual []method
	for called := range methodReportQueryDuration + 1 {
		if s.checkLease(standby, &request{method: called}) == nil {
			actual = append(actual, called)
		}
	}
	require.Equal(t, []method{methodHeartbeat, methodListKeys, methodShowCertificate, methodFollowChain, methodAddHandover, methodPublishPage, methodReadPage, methodReportReach, methodReportQueryDuration}, actual)
}

func TestSessionLimitAppliesToEachCertificate(t *testing.T) {
	s := &server{sessions: make(map[*contender]*serverSession)}
	addSession := func(certificate string) error {
		return s.addSession(&serverSession{certificate: &x509.Certificate{Raw: []byte(certificate)}, logger: slog.New(slog.DiscardHandler)})
	}
	for range maxSessionCount {
		require.NoError(t, addSession("primary"))
	}
	require.ErrorContains(t, addSession("primary"), "8 connections already")
	require.NoError(t, addSession("standby"))
}

func TestAbandonedSessionDoesNotMakeItsNodeAStandby(t *testing.T) {
	now := time.Unix(1_000, 0)
	holder, reconnected := &contender{heardAt: now}, &contender{connectedAt: now.Add(heartbeatInterval)}
	l := lease{contenders: []*contender{holder, reconnected}, holder: holder}
	require.False(t, l.isHeldByOther(reconnected))
	l.handleHeartbeat(now.Add(2*heartbeatInterval), holder, true, time.Second)
	require.True(t, l.isHeldByOther(reconnected))
}

func TestStallPassesLeaseToSecondStandbyIfFirstLacksQuorum(t *testing.T) {
	for holderHasQuorum, expected := range map[bool]time.Duration{false: settleDuration, true: minStallTimeout - heartbeatInterval} {
		f, third := startLease(t), new(contender)
		f.contenders = append(f.contenders, third)
		require.Zero(t, f.runUntilPass(heartbeatInterval, &f.primary, &f.standby, third))
		f.primary.reach, f.standby.reach = &Reach{Progress: f.progress, HasQuorum: holderHasQuorum}, &Reach{Progress: f.progress}
		third.reach = &Reach{Progress: f.progress, HasQuorum: true}
		require.Equal(t, expected, f.runUntilPass(time.Minute, &f.primary, &f.standby, third))
		require.Same(t, third, f.holder)
	}
}

func TestLeasePassesFromHolderWithHungDisk(t *testing.T) {
	f := startLease(t)
	f.primary.setReport(f.now, NodeReport{IsStarted: true, HasDiskFault: true})
	f.standby.setReport(f.now, NodeReport{IsStarted: true, HasDiskFault: true})
	require.Zero(t, f.runUntilPass(diskFaultTimeout+time.Second, &f.standby, &f.primary), "the standby's disk is no better")
	f.standby.setReport(f.now, NodeReport{IsStarted: true})
	require.Equal(t, diskFaultTimeout, f.runUntilPass(diskFaultTimeout, &f.standby, &f.primary))
	require.Same(t, &f.standby, f.holder)
}

func TestLeasePassesFromHolderWhoseDiskHangsRepeatedly(t *testing.T) {
	f := startLease(t)
	f.standby.setReport(f.now, NodeReport{IsStarted: true})
	for _, hasFault := range []bool{true, false} {
		f.primary.setReport(f.now, NodeReport{IsStarted: true, HasDiskFault: hasFault})
		require.Zero(t, f.runUntilPass(map[bool]time.Duration{true: 4500 * time.Millisecond, false: 500 * time.Millisecond}[hasFault], &f.standby, &f.primary))
	}
	f.primary.setReport(f.now, NodeReport{IsStarted: true, HasDiskFault: true})
	require.Equal(t, time.Second, f.runUntilPass(diskFaultTimeout, &f.standby, &f.primary))
}

// Expected failure: the signer cannot tell a replaced certificate from that of an absent standby.
func TestKnownIssueReplacedCertificateBlocksLeaseAfterRecover(t *testing.T) {
	isGranted := func(certificates ...*x509.Certificate) bool {
		f := &leaseFixture{now: time.Unix(1, 0)}
		f.lease = lease{contenders: []*contender{&f.primary}, changedAt: f.now, restoration: &restoration{absentNodes: slices.Clone(certificates)}}
		f.primary.report = NodeReport{IsStarted: true, LatestBatch: 15}
		f.restoration.addReport(certificates[0], f.primary.report)
		return f.runUntilPass(time.Minute, &f.primary) > 0
	}
	renewed, replaced := &x509.Certificate{Raw: []byte("renewed")}, &x509.Certificate{Raw: []byte("replaced")}
	require.True(t, isGranted(renewed), "control: only the current certificate is listed")
	knownissue.RequireReproduced(t, !isGranted(renewed, replaced))
}

func TestRestoredSignerTakesLeaseFromStandbyWhileOtherNodeImports(t *testing.T) {
	f, certificates := &leaseFixture{now: time.Unix(1, 0)}, []*x509.Certificate{{Raw: []byte("standby")}, {Raw: []byte("primary")}}
	f.lease = lease{contenders: []*contender{&f.standby, &f.primary}, changedAt: f.now, restoration: &restoration{listedNodes: certificates, latestBatch: 5}}
	f.standby.report = NodeReport{IsStarted: true, LatestBatch: 5}
	require.Positive(t, f.runUntilPass(time.Second, &f.standby))

	f.restoration.addAbsentNode(certificates[1])
	require.Zero(t, f.runUntilPass(time.Minute, &f.standby))
	require.Nil(t, f.holder)

	f.primary.report = NodeReport{IsStarted: true, LatestBatch: 15}
	f.restoration.addReport(certificates[1], f.primary.report)
	require.Positive(t, f.runUntilPass(time.Second, &f.standby, &f.primary))
	require.Same(t, &f.primary, f.holder)
}

func TestRestoredSignerGrantsLeaseOnlyToNodeWithLatestHistory(t *testing.T) {
	for _, importedBatch := range []uint64{0, 15} {
		f, certificates := &leaseFixture{now: time.Unix(1, 0)}, []*x509.Certificate{{Raw: []byte("standby")}, {Raw: []byte("primary")}}
		f.lease = lease{contenders: []*contender{&f.standby, &f.primary}, changedAt: f.now, restoration: &restoration{absentNodes: slices.Clone(certificates)}}
		f.standby.report = NodeReport{IsStarted: true}
		f.restoration.addReport(certificates[0], f.standby.report)
		f.restoration.addReport(certificates[1], f.primary.report)
		require.Zero(t, f.runUntilPass(time.Minute, &f.standby, &f.primary), "the primary has not opened its archive")

		f.primary.report = NodeReport{IsStarted: true, LatestBatch: importedBatch}
		f.restoration.addReport(certificates[1], f.primary.report)
		require.Positive(t, f.runUntilPass(time.Second, &f.standby, &f.primary))
		require.Equal(t, importedBatch > 0, f.holder == &f.primary)
		f.removeContender(f.now, f.holder)
		if importedBatch > 0 {
			require.Zero(t, f.runUntilPass(time.Minute, &f.standby), "the signer cannot supply the imported batch yet")
			f.setProgress(f.now, wire.Progress{Round: 16, Batch: importedBatch})
			require.Positive(t, f.runUntilPass(time.Second, &f.standby))
		}
	}
}
