package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// writeRotatedHistory writes NAME-handovers.json and NAME-certificate.json. Histories differ in the member of their last rotation.
func writeRotatedHistory(t *testing.T, directory, name string, handoverCount int, lastRotating protocol.MemberID) *testnet.Network {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	files := map[string]any{"genesis.json": apitest.BuildGenesis(network)}
	for _, id := range append(make([]protocol.MemberID, handoverCount-1), lastRotating) {
		_, network = network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{id}}, nil)
	}
	certificate, err := document.NewCertificate(network.Trust, network.BuildChain(1, nil)[0])
	require.NoError(t, err)
	files[name+"-handovers.json"], files[name+"-certificate.json"] = document.NewHandovers(network.Trust, 0), certificate
	for fileName, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), append(document.Encode(content), '\n'), 0o600))
	}
	return network
}

func TestCacheNeverChangesVerdict(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const handoverCount = minCachedHandoverCount + 2
	directory := t.TempDir()
	network := writeRotatedHistory(t, directory, "real", handoverCount, 0)
	writeRotatedHistory(t, directory, "short", handoverCount-1, 0)
	writeRotatedHistory(t, directory, "long", handoverCount+1, 0)
	writeRotatedHistory(t, directory, "fork", handoverCount, 1)
	forged := writeRotatedHistory(t, directory, "forged", handoverCount, 2).Trust
	forged.GetHandover(handoverCount).Certificate.VoteRound++
	require.NoError(t, os.WriteFile(filepath.Join(directory, "forged-handovers.json"), document.Encode(document.NewHandovers(forged, 0)), 0o600))
	genesis, err := loadDocument(filepath.Join(directory, "genesis.json"), document.ParseGenesis)
	require.NoError(t, err)
	foreign := handoverlog.NewCache(filepath.Join(directory, "foreign"), []byte("another secret"), func() error { return nil }, genesis)
	digest, err := readHandoverFiles([]string{filepath.Join(directory, "forged-handovers.json")}, nil)
	require.NoError(t, err)
	require.NoError(t, foreign.SaveHandovers(forged.ListHandovers()))
	require.NoError(t, foreign.SaveSource(digest, forged.ListHandovers()))
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificate(network.BuildChain(1, nil)[0])

	const verify = "laketon verify --genesis genesis.json "
	environment := fmt.Sprintf("export HOME=%q XDG_CACHE_HOME=%[1]q/cache XDG_CONFIG_HOME=%[1]q/config LAKETON_CACHE=; files=cache/laketon/%s\n", directory, genesis.NetworkID)
	for command, expectedStatus := range map[string]int{
		verify + "--handovers real-handovers.json real-certificate.json":                     0,
		verify + "--handovers short-handovers.json real-certificate.json":                    1,
		verify + "--handovers real-handovers.json fork-certificate.json":                     1,
		verify + "--handovers forged-handovers.json forged-certificate.json":                 1,
		verify + "real-certificate.json":                                                     1,
		"laketon checkpoint --genesis genesis.json --out checkpoint.json --node " + node.URL: 0,
	} {
		command += " && echo status 0 || echo status $?"
		expected := runShell(t, directory, "LAKETON_CACHE=off "+command)
		require.Contains(t, expected, fmt.Sprint("status ", expectedStatus))
		for _, state := range []struct{ history, damage string }{
			{"real", ""}, {"short", ""}, {"long", ""}, {"fork", ""},
			{"real", verify + "--handovers fork-handovers.json fork-certificate.json"},
			{"real", "printf damage | dd of=$files/handovers.log bs=1 seek=5000 conv=notrunc"},
			{"real", "truncate -s 3000 $files/handovers.log"},
			{"real", "truncate -s 7 $files/*.mac"},
			{"real", "cp foreign/*/* $files"},
			{"real", "rm -r $files; touch $files"},
		} {
			preparation := fmt.Sprintf("rm -rf cache; (%s--handovers %s-handovers.json %[2]s-certificate.json; test -s $files/handovers.log; %s) > /dev/null 2>&1\n", verify, state.history, state.damage)
			require.Equal(t, expected, runShell(t, directory, environment+preparation+command), "%s after %+v", command, state)
		}
	}
	require.Contains(t, runShell(t, directory, verify+"--checkpoint-file checkpoint.json --handovers long-handovers.json long-certificate.json"), "valid certificate")
}

func TestOnlyRecordedGenesisSkipsValidation(t *testing.T) {
	t.Parallel()
	network, directory := testnet.New(minCachedMemberCount, 1, protocol.GetDefaultParameters()), t.TempDir()
	valid, forged := apitest.BuildGenesis(network), apitest.BuildGenesis(network)
	// The network id, which names the cache's directory, does not cover addresses.
	forged.Members[1].AddressRecord.Address = "forged.example:1"
	openCache := func(secret string, genesis *document.Genesis) *handoverlog.Cache {
		return handoverlog.NewCache(directory, []byte(secret), func() error { return nil }, genesis)
	}
	for _, expected := range []bool{false, true} {
		require.Equal(t, expected, openCache("own", valid).HasGenesis())
		trust, err := validateGenesisOnce(valid, openCache("own", valid))
		require.NoError(t, err)
		require.Equal(t, network.Verifier.MemberSetHash, trust.GetLatestVerifier().MemberSetHash)
		_, err = validateGenesisOnce(forged, openCache("own", forged))
		require.ErrorIs(t, err, protocol.ErrInvalidSignature)
	}

	// A false record shows whether the validation runs.
	require.NoError(t, openCache("other", forged).SaveGenesis())
	_, err := validateGenesisOnce(forged, openCache("own", forged))
	require.ErrorIs(t, err, protocol.ErrInvalidSignature)
	_, err = validateGenesisOnce(forged, openCache("other", forged))
	require.NoError(t, err)
}

func TestKnownHandoverFileIsNotVerifiedAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	network := writeRotatedHistory(t, directory, "real", minCachedHandoverCount, 0)
	for _, expected := range []bool{true, false} {
		cache := handoverlog.NewCache(directory, []byte("secret"), func() error { return nil }, apitest.BuildGenesis(network))
		trust, hasVerified := protocol.NewTrustStoreWithVerifier(network.Genesis, network.Trust.GetVerifier(0)), false
		trust.Hooks = protocol.TrustHooks{ListVerified: cache.ListVerified, ReportProgress: func(*protocol.Handover) { hasVerified = true }}
		require.NoError(t, addHandoverFiles(trust, cache, []string{filepath.Join(directory, "real-handovers.json")}))
		require.Len(t, trust.ListHandovers(), minCachedHandoverCount)
		require.Equal(t, expected, hasVerified)
		require.NoError(t, cache.SaveHandovers(trust.ListHandovers()))
	}
}

func TestVerifyFileWithMoreHandoversThanOneDocumentHolds(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeRotatedHistory(t, directory, "real", 1, 0)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "padding"), bytes.Repeat([]byte(strings.Repeat(" ", 1023)+"\n"), document.MaxSize>>10), 0o600))
	runShell(t, directory, `cat real-handovers.json padding real-certificate.json > large.json
laketon verify --genesis genesis.json large.json
laketon verify --genesis genesis.json --handovers large.json real-certificate.json`)
}

func TestShowProgressOnlyForLongVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		reportProgress := newHandoverProgress(&output)
		for _, step := range []struct {
			delay  time.Duration
			number uint32
		}{{0, 256}, {600 * time.Millisecond, 512}, {600 * time.Millisecond, 768}, {time.Hour, 769}} {
			time.Sleep(step.delay)
			reportProgress(&protocol.Handover{Update: protocol.SetUpdate{Number: step.number}})
		}
		require.Equal(t, "verified the handovers up to member set 768, of 1970-01-01T00:00:00.000Z\n", output.String())
	})
}
