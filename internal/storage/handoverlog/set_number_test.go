package handoverlog

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func trackSetNumber(t *testing.T, log *Log, directory string) uint32 {
	number, err := log.TrackSetNumber(directory)
	require.NoError(t, err)
	return number
}

func TestStoredHandoverHashExcludesForgery(t *testing.T) {
	buildNetwork := func(timeOffsetMillis int64) *testnet.Network {
		network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
		network.HandOver(testnet.Edit{JoinCount: 1}, func(header *protocol.Header) { header.TimeUnixMillis += timeOffsetMillis })
		return network
	}
	genuine, forged, keyDirectory := buildNetwork(0), buildNetwork(1), t.TempDir()
	startTracking := func(trust *protocol.TrustStore) error {
		log, err := Open(t.TempDir(), trust)
		require.NoError(t, err)
		require.NoError(t, log.Sync())
		_, err = log.TrackSetNumber(keyDirectory)
		return err
	}
	restored := protocol.NewTrustStoreWithVerifier(genuine.Genesis, genuine.Verifier)
	require.NoError(t, startTracking(genuine.Trust))
	require.ErrorContains(t, startTracking(forged.Trust), SetNumberFileName)
	require.NoError(t, startTracking(restored))
	_, err := restored.AddHandover(forged.Trust.GetHandover(1))
	require.ErrorIs(t, err, protocol.ErrUnknownMemberSet)
	_, err = restored.AddHandover(genuine.Trust.GetHandover(1))
	require.NoError(t, err)
}

func TestSetNumberOutlastsDataDirectory(t *testing.T) {
	keyDirectory, network := t.TempDir(), writeLog(t, t.TempDir(), 4, 2)
	openEmptyLog := func(network *testnet.Network, expected uint32) *Log {
		log, err := Open(t.TempDir(), protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier))
		require.NoError(t, err)
		require.Equal(t, expected, trackSetNumber(t, log, keyDirectory))
		return log
	}
	addHandovers := func(log *Log, count int) error {
		for _, handover := range network.Trust.ListHandovers()[:count] {
			_, err := log.trust.AddHandover(handover)
			require.NoError(t, err)
		}
		return log.Sync()
	}
	// A handover that is on no disk may have to be certified again by its own set.
	failing := openEmptyLog(network, 0)
	require.NoError(t, os.Remove(failing.directory))
	require.Error(t, addHandovers(failing, 2))
	require.NoError(t, addHandovers(openEmptyLog(network, 0), 2))
	require.NoError(t, addHandovers(openEmptyLog(network, 2), 1))
	openEmptyLog(network, 2)
	openEmptyLog(writeLog(t, t.TempDir(), 5, 0), 0)
}

func TestDamagedSetNumberIsReplaced(t *testing.T) {
	directory := t.TempDir()
	network, path := writeLog(t, directory, 4, 1), filepath.Join(directory, SetNumberFileName)
	log, err := Open(t.TempDir(), network.Trust)
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	require.Zero(t, trackSetNumber(t, log, directory))
	for bit := range 8 {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, EncodeSetNumber(network.Verifier.NetworkID, 1, network.Trust.GetHandover(1).Certificate.Header.ComputeHash()), content)
		content[len(network.Verifier.NetworkID.String())+1] ^= 1 << bit
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.Zero(t, trackSetNumber(t, log, directory), "bit=%d", bit)
		require.ErrorContains(t, log.SetNumberReadError, SetNumberFileName)
	}
}

func TestEmptyLogAcceptsEditedSetNumberAndRefusesDamagedOne(t *testing.T) {
	network := writeLog(t, t.TempDir(), 4, 1)
	line := strings.TrimSpace(string(EncodeSetNumber(network.Verifier.NetworkID, 1, network.Trust.GetHandover(1).Certificate.Header.ComputeHash())))
	loadSetNumber := func(createFile func(path string) error) (uint32, error) {
		directory := t.TempDir()
		require.NoError(t, createFile(filepath.Join(directory, SetNumberFileName)))
		log, err := Open(t.TempDir(), protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier))
		require.NoError(t, err)
		return log.LoadSetNumber(directory)
	}
	for content, isIntact := range map[string]bool{
		line: true, line + "\r\n": true, "\ufeff" + line + "\n\n": true, strings.ReplaceAll(line, " ", "\n"): true,
		"\xff\xfe" + strings.Join(strings.Split(line, ""), "\x00") + "\x00": true,
		"": false, line[:len(line)-1]: false, line + " 0": false, strings.Replace(line, " 1 ", " 0 ", 1): false,
	} {
		number, err := loadSetNumber(func(path string) error { return os.WriteFile(path, []byte(content), 0o600) })
		require.Equal(t, isIntact, err == nil, "content=%q error=%v", content, err)
		require.Equal(t, isIntact, number == 1, "content=%q", content)
	}
	_, err := loadSetNumber(func(path string) error { return os.Mkdir(path, 0o700) })
	require.ErrorContains(t, err, SetNumberFileName, "the file is unreadable")
}

func TestFailedSetNumberWriteIsReportedOnce(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	log, err := Open(t.TempDir(), network.Trust)
	require.NoError(t, err)
	var reported []error
	log.ReportSetNumberError = func(err error) { reported = append(reported, err) }
	directory := filepath.Join(t.TempDir(), "missing")
	trackSetNumber(t, log, directory)
	network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	require.NoError(t, log.Sync())
	require.NoError(t, log.Sync())
	require.Len(t, reported, 1)
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, log.Sync())
	require.FileExists(t, filepath.Join(directory, SetNumberFileName))
	require.Len(t, reported, 1)
}
