package signer

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// deliveryHost starts signers as a node does.
type deliveryHost struct {
	t       *testing.T
	logPath string
	log     strings.Builder
}

func newDeliveryHost(t *testing.T) *deliveryHost {
	return &deliveryHost{t: t, logPath: filepath.Join(t.TempDir(), LogFileName)}
}

func createMarkerDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "laketon-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func (host *deliveryHost) startSigner(markerDirectory string, contents [2][]byte) *Signer {
	host.t.Setenv(MarkerDirectoryVariable, markerDirectory)
	options := Options{OwnerKey: testOptions.OwnerKey}
	closeMarker := options.AttachMarkerFile(host.logPath, slog.New(slog.NewTextHandler(&host.log, nil)))
	opened, err := Open(testNetworkID, hashKeys(1), loadFixture(host.t, contents).getCopies(), options)
	require.NoError(host.t, err)
	require.NoError(host.t, closeMarker())
	return opened
}

func (host *deliveryHost) recoverLostLog(markerDirectory string, delivery *RiskDelivery) (contents [2][]byte) {
	host.t.Setenv(MarkerDirectoryVariable, markerDirectory)
	f := loadFixture(host.t, [2][]byte{})
	require.NoError(host.t, delivery.AcceptRisk(f.getCopies(), host.logPath))
	return f.getContents()
}

func TestAcceptedRiskReachesRecordedMarkerDirectory(t *testing.T) {
	host, directory, delivery := newDeliveryHost(t), createMarkerDirectory(t), new(RiskDelivery)
	host.startSigner(directory, [2][]byte{})
	contents := host.recoverLostLog("", delivery)
	require.True(t, host.startSigner(directory, contents).IsRiskAccepted())
	require.Zero(t, *delivery)
}

func TestAcceptedRiskWaitsForStartWithOtherMarkerLocation(t *testing.T) {
	for name, editLocation := range map[string]func(*markerLocation){
		"user":        func(location *markerLocation) { location.UserID++ },
		"file_system": func(location *markerLocation) { location.FileSystemID = readFileSystemID("/proc") },
	} {
		t.Run(name, func(t *testing.T) {
			host, directory, delivery := newDeliveryHost(t), createMarkerDirectory(t), new(RiskDelivery)
			location := findMarkerLocation(directory, host.logPath)
			editLocation(&location)
			require.NoError(t, location.saveLocation())
			contents := host.recoverLostLog(directory, delivery)
			require.True(t, host.startSigner(createMarkerDirectory(t), contents).IsRiskAccepted())
			require.NoError(t, delivery.WaitForStart(t.Context()))
		})
	}
}

func TestMissedRiskMarkerIsReportedAndWaitingDeliversIt(t *testing.T) {
	host, directory, delivery := newDeliveryHost(t), createMarkerDirectory(t), new(RiskDelivery)
	contents := host.recoverLostLog(directory, delivery)
	require.Equal(t, resolvePath(directory), delivery.UnverifiedDirectory)
	require.True(t, host.startSigner(createMarkerDirectory(t), contents).IsLost())
	require.Contains(t, host.log.String(), "--wait")

	host, delivery = newDeliveryHost(t), &RiskDelivery{MustWait: true}
	contents = host.recoverLostLog(directory, delivery)
	require.True(t, host.startSigner(createMarkerDirectory(t), contents).IsRiskAccepted())
	require.NoError(t, delivery.WaitForStart(t.Context()))
}

func TestSnapshotDoesNotKeepAcceptedRiskWithoutMarker(t *testing.T) {
	host, restored, missingDirectory, delivery := newDeliveryHost(t), newDeliveryHost(t), filepath.Join(t.TempDir(), "missing"), new(RiskDelivery)
	snapshot := host.recoverLostLog(missingDirectory, delivery)
	require.NoError(t, os.CopyFS(filepath.Dir(restored.logPath), os.DirFS(filepath.Dir(host.logPath))))
	require.True(t, host.startSigner(missingDirectory, snapshot).MatchesMarker())
	require.NoError(t, delivery.WaitForStart(t.Context()))
	require.False(t, restored.startSigner(missingDirectory, snapshot).MatchesMarker())
}

func TestInterruptedWaitCancelsAcceptedRisk(t *testing.T) {
	host, directory, delivery := newDeliveryHost(t), createMarkerDirectory(t), &RiskDelivery{MustWait: true}
	contents := host.recoverLostLog(directory, delivery)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, delivery.WaitForStart(ctx), "no effect")
	require.True(t, host.startSigner(directory, contents).IsLost())
}

func TestAcceptedRiskReachesMovedDirectoryWithoutWaiting(t *testing.T) {
	host, moved, directory, delivery := newDeliveryHost(t), newDeliveryHost(t), createMarkerDirectory(t), new(RiskDelivery)
	host.startSigner(directory, [2][]byte{})
	require.NoError(t, os.CopyFS(filepath.Dir(moved.logPath), os.DirFS(filepath.Dir(host.logPath))))
	contents := moved.recoverLostLog(directory, delivery)
	require.False(t, delivery.MustWait)
	require.True(t, moved.startSigner(directory, contents).IsRiskAccepted())
}
