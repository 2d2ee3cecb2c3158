package api_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

var nodeBinary = flag.String("node-binary", "", "absolute path of laketon, for the tests and benchmarks that load a real process")

// loadedProcess is member 0 of a cluster of four in which one member is stopped, so that every batch needs its vote.
type loadedProcess struct {
	address   string
	processID int
	// certificates holds what a subscriber of member 1 has received.
	mutex        sync.Mutex
	certificates []receivedCertificate
}

type receivedCertificate struct {
	SlotStartUnixMillis int64 `json:"slot_start_unix_ms"`
	receivedAt          time.Time
}

// startLoadedProcess runs member 0 on four threads under commandPrefix, with TLS if serverTLS is set.
func startLoadedProcess(t testing.TB, serverTLS *tls.Config, commandPrefix ...string) *loadedProcess {
	if *nodeBinary == "" {
		t.Skip("needs -node-binary; .ci/steps/client-memory passes it")
	}
	directory := t.TempDir()
	addresses, err := devnet.AssignLoopbackAddresses(4, 0)
	require.NoError(t, err)
	require.NoError(t, devnet.CreateDirectory(t.Context(), directory, addresses, protocol.GetDefaultParameters()))
	manifest, err := devnet.BuildManifest(directory, *nodeBinary, "run")
	require.NoError(t, err)
	loaded := &manifest.Members[0]
	loaded.Command = slices.Concat([]string{"env", "-i", "PATH=" + os.Getenv("PATH"), "GOMAXPROCS=4"}, commandPrefix, loaded.Command)
	if serverTLS != nil {
		configureTLS(t, loaded.ConfigFile, serverTLS.Certificates[0])
	}
	cluster, err := devnet.StartCluster(t.Context(), manifest)
	require.NoError(t, err)
	t.Cleanup(func() {
		defer cluster.Terminate()
		if !t.Failed() {
			return
		}
		// These tell a slow shared disk from a fault of the loaded node.
		_, exposition, _ := fetchBody(http.DefaultClient, manifest.Members[1].APIURL+"/metrics")
		log, _ := os.ReadFile(loaded.LogFile)
		t.Logf("member 1: %s\nmember 0: %.8000s", regexp.MustCompile(`laketon_sync_duration.*vote_log.*\n`).FindAll(exposition, -1), log)
	})
	// A member that starts late with a new vote log needs a quorum of the others.
	for _, member := range manifest.Members {
		require.Eventually(t, func() bool {
			log, _ := os.ReadFile(member.LogFile)
			return bytes.Contains(log, []byte("node is voting"))
		}, testTimeout, 50*time.Millisecond)
	}
	require.NoError(t, manifest.Members[3].SendSignal(syscall.SIGTERM))

	process := &loadedProcess{address: addresses[0].API, processID: loaded.ProcessID}
	response, err := http.Get(manifest.Members[1].APIURL + "/v1/events") //nolint:bodyclose // It ends with the cluster.
	require.NoError(t, err)
	go func() { _ = sse.ReadEvents(response.Body, process.recordEvent) }()
	process.waitForBatches(t, 4)
	return process
}

func (process *loadedProcess) recordEvent(name string, data []byte) error {
	received := receivedCertificate{receivedAt: time.Now()}
	if name == document.EventCertificate && json.Unmarshal(data, &received) == nil {
		process.mutex.Lock()
		defer process.mutex.Unlock()
		process.certificates = append(process.certificates, received)
	}
	return nil
}

// readStat returns zeros once the process has exited.
func (process *loadedProcess) readStat() (stat procfs.ProcStat) {
	if entry, err := procfs.NewProc(process.processID); err == nil {
		stat, _ = entry.Stat()
	}
	return stat
}

func (process *loadedProcess) listCertificates() []receivedCertificate {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return slices.Clip(process.certificates)
}

func (process *loadedProcess) waitForBatches(t testing.TB, batchCount int) {
	expectedCount := len(process.listCertificates()) + batchCount
	require.Eventually(t, func() bool { return len(process.listCertificates()) >= expectedCount }, 20*time.Second, pollInterval, "member 0 does not vote")
}

// measureVoting runs applyLoad, and returns the slots without a batch and the longest wait until the batch after it.
func (process *loadedProcess) measureVoting(t testing.TB, applyLoad func()) (missedSlotCount int64, longestWait time.Duration) {
	firstIndex, periodMillis := len(process.listCertificates()), int64(protocol.GetDefaultParameters().PeriodMillis)
	applyLoad()
	process.waitForBatches(t, 1)
	certificates := process.listCertificates()
	for index := firstIndex; index < len(certificates); index++ {
		dueUnixMillis := certificates[index-1].SlotStartUnixMillis + periodMillis
		missedSlotCount += (certificates[index].SlotStartUnixMillis - dueUnixMillis) / periodMillis
		longestWait = max(longestWait, certificates[index].receivedAt.Sub(time.UnixMilli(dueUnixMillis)))
	}
	return missedSlotCount, longestWait
}

func configureTLS(t testing.TB, configFile string, certificate tls.Certificate) {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	content, err := os.ReadFile(configFile)
	require.NoError(t, err)
	var settings map[string]any
	require.NoError(t, toml.Unmarshal(content, &settings))
	for setting, block := range map[string]*pem.Block{"api_tls_certificate_file": {Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}, "api_tls_key_file": {Type: "PRIVATE KEY", Bytes: key}} {
		path := filepath.Join(filepath.Dir(configFile), setting)
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		settings[setting] = path
	}
	content, err = toml.Marshal(settings)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configFile, content, 0o600))
}
