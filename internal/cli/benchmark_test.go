package cli

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer/remote/remotetest"
)

var clusterSize = flag.Int("cluster-size", 4, "number of node processes in BenchmarkCluster")

// serviceFunction defines "start_service CONDITION COMMAND...", which runs COMMAND until the shell command CONDITION succeeds.
const serviceFunction = `start_service() { condition=$1; shift; "$@" & until eval "$condition"; do kill -0 $!; sleep 0.05; done; kill $!; wait $!; }
`

// measureCommands times each line of scripts, in order. A line is a name, a colon and a shell command.
func measureCommands(b *testing.B, directory, variables, scripts string) {
	for line := range strings.Lines(strings.TrimSpace(scripts)) {
		name, script, _ := strings.Cut(strings.TrimSpace(line), ": ")
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				command := exec.CommandContext(b.Context(), "sh", "-euc", serviceFunction+variables+"\n"+script)
				command.Dir, command.Env = directory, append(os.Environ(), "XDG_CACHE_HOME="+directory, "XDG_CONFIG_HOME="+directory)
				output, err := command.CombinedOutput()
				require.NoError(b, err, "%.500s", output)
				b.ReportMetric(float64((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Milliseconds()), "CPU-ms")
			}
		})
	}
}

func measureRoutes(b *testing.B, nodeURL string, paths ...string) {
	for _, path := range paths {
		b.Run("GET"+path, func(b *testing.B) {
			for b.Loop() {
				response, err := http.Get(nodeURL + path)
				require.NoError(b, err)
				size, err := io.Copy(io.Discard, response.Body)
				require.NoError(b, err)
				require.NoError(b, response.Body.Close())
				require.Equal(b, http.StatusOK, response.StatusCode)
				b.ReportMetric(float64(size), "bytes")
			}
		})
	}
}

// BenchmarkHistory times the commands and routes that read a history with one key rotation in each epoch, and a third of the members accused.
func BenchmarkHistory(b *testing.B) {
	for _, size := range []struct{ memberCount, handoverCount int }{{4, 2}, {300, 300}} {
		b.Run(fmt.Sprintf("members=%d", size.memberCount), func(b *testing.B) {
			parameters := protocol.GetDefaultParameters()
			parameters.EpochLength = protocol.MinEpochLength
			network, directory := testnet.New(size.memberCount, 1, parameters), b.TempDir()
			node := apitest.StartNode(b, network, api.Limits{})
			require.NoError(b, os.WriteFile(filepath.Join(directory, "genesis.json"), document.Encode(node.Config.GenesisDocument), 0o600))
			for index := range size.handoverCount {
				var epoch []*protocol.LeaderCertificate
				epoch, network = network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{protocol.MemberID(index % size.memberCount)}}, nil)
				node.PublishCertificates(epoch...)
			}
			for index := range protocol.ComputeFaultLimit(size.memberCount) {
				signVote := func(hash protocol.Hash) *protocol.SignedStatement {
					return network.SignStatement(protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: network.Verifier.MemberSetHash, Round: 1 << 20, HeaderHash: hash}, index)
				}
				node.PublishEvidence(protocol.NewEvidence(signVote(protocol.Hash{1}), signVote(protocol.Hash{2})), []protocol.MemberID{protocol.MemberID(index)})
			}
			measureRoutes(b, node.URL, "/v1/batches/1", "/v1/batches/latest", "/v1/batches?at=2027-01-01T00:00:01Z", "/v1/batches/1/seal", "/v1/rounds/1",
				"/v1/evidence", "/v1/evidence/0", "/v1/handovers", "/v1/genesis", "/v1/export")
			measureCommands(b, directory, fmt.Sprintf("trust='--genesis genesis.json' node='--node %s' count=%d", node.URL, 4*size.handoverCount), `
				status: laketon status $trust $node
				watch: laketon watch $trust $node --from-batch 1 --count $count --json > watch.json
				evidence: laketon evidence $trust $node --json > evidence.json
				checkpoint: laketon checkpoint $trust $node --out checkpoint-$$.json
				export: laketon export $node --out bundle
				audit: laketon audit $trust --format csv bundle
				verify-watch: laketon verify $trust --bundle bundle watch.json
				verify-evidence: laketon verify $trust --bundle bundle evidence.json
				prove: head -n 1 watch.json > first.json; ! laketon prove $trust first.json first.json`)
		})
	}
}

// BenchmarkMembers times the commands and routes that depend on the member count. One node runs, so submit is refused after its checks.
func BenchmarkMembers(b *testing.B) {
	for _, memberCount := range []int{4, 300} {
		b.Run(fmt.Sprintf("members=%d", memberCount), func(b *testing.B) {
			cluster := nodetest.CreateCluster(b, memberCount, protocol.GetDefaultParameters())
			cluster.StartMember(0)
			cluster.WaitForStatus(0, func(*document.Status) bool { return true })
			nodeURL := cluster.Members[0].APIURL
			measureRoutes(b, nodeURL, "/", "/page/worker.js", "/healthz", "/metrics", "/v1/status", "/v1/overview", "/v1/members")
			measureCommands(b, filepath.Dir(cluster.GenesisFile), fmt.Sprintf("trust='--genesis genesis.json' node='--node %s' own=member-000", nodeURL), `
				keygen: laketon keygen --dir firm-$$ --name Acme --address 127.0.0.1:7000
				genesis: laketon genesis --out genesis-$$.json member-*/member.json
				recover: rm member-001/votes.log member-001/data/votes.log; laketon recover --config member-001/config.toml --accept-risk
				list: laketon members list $trust $node
				propose: rm -f change.json; laketon members propose $trust $node --period 1s --out change.json
				approve: laketon members approve $trust --owner-key $own/owner-key.json --out approval-$$.json change.json
				rotate: rm -f rotation.json; laketon members rotate $trust --owner-key $own/owner-key.json --key-file $own/online-keys.json --out rotation.json
				submit: laketon members submit $trust $node --token-file $own/api-token rotation.json || test $? = 1`)
		})
	}
}

// BenchmarkStamps times the commands whose input is the caller's files, at a period of 100 ms.
func BenchmarkStamps(b *testing.B) {
	cluster := nodetest.StartCluster(b, 4, nodetest.GetParameters())
	measureRoutes(b, cluster.Members[0].APIURL, "/readyz", "/v1/time")
	measureCommands(b, filepath.Dir(cluster.GenesisFile), fmt.Sprintf("trust='--genesis genesis.json' node='--node %s'", cluster.Members[0].APIURL), `
		create-files: for n in $(seq 1024); do echo $n > $n.txt; done; truncate -s 1G large
		time: laketon time $trust $node
		stamp-1: laketon stamp $trust $node --json 1.txt > one.json
		stamp-1024: laketon stamp $trust $node --json *.txt > many.json
		stamp-1GiB: laketon stamp $trust $node --json large > large.json
		verify-1: laketon verify $trust --file 1.txt one.json
		verify-1024: laketon verify $trust --file 1.txt many.json
		verify-1GiB: laketon verify $trust --file large large.json`)
}

// BenchmarkCluster times the commands that start a process or need a quorum. Each can run only once, so pass -benchtime 1x.
func BenchmarkCluster(b *testing.B) {
	directory := b.TempDir()
	measureCommands(b, directory, "", fmt.Sprintf("devnet: laketon devnet --members %d --base-port 0 --dir . --duration 1ms", *clusterSize))
	manifest, err := devnet.BuildManifest(directory, "laketon", "run")
	require.NoError(b, err)
	processes, err := devnet.StartCluster(b.Context(), manifest)
	require.NoError(b, err)
	defer processes.Terminate()
	require.NoError(b, processes.WaitUntilReady(b.Context()))
	cluster := nodetest.LoadCluster(b, directory)
	spare, err := devnet.AssignLoopbackAddresses(1, 0)
	require.NoError(b, err)
	formatVariables := func(member *nodetest.Member) string {
		return fmt.Sprintf("trust='--genesis genesis.json' url=%s; node=\"--node $url\" own=%s spare=%s quorum=%d\n",
			member.APIURL, member.Name, spare[0].API, cluster.Trust.GetLatestVerifier().QuorumSize)
	}
	for _, size := range []string{"1K", "64M"} {
		led := cluster.WaitForProgress(0, 4)
		measureCommands(b, directory, formatVariables(cluster.Members[led.Leader]),
			fmt.Sprintf("seal-%[1]s: truncate -s %[1]s content; laketon seal $trust $node --token-file $own/api-token --batch %[2]d content", size, led.Batch))
	}
	measureRoutes(b, cluster.Members[0].APIURL, "/readyz", "/metrics", "/v1/status", "/v1/overview", "/v1/lottery", "/v1/time")
	variables := formatVariables(cluster.Members[0])
	measureCommands(b, directory, variables, `
		stamp: laketon stamp $trust $node genesis.json
		stamp-root: curl -fsS --json "{\"type\": \"root_request\", \"root\": \"$(printf %064d 1)\"}" $url/v1/stamps/roots
		lottery: laketon lottery $trust $node --token-file $own/api-token stand-out
		propose: laketon members propose $trust $node --period 1s --out change.json
		approve-by-quorum: ls -d member-* | head -n $quorum | xargs -P 4 -I % laketon members approve $trust --owner-key %/owner-key.json --out %/approval.json change.json
		submit-change: laketon members submit $trust $node --token-file $own/api-token change.json member-*/approval.json
		rotate: laketon members rotate $trust --owner-key $own/owner-key.json --key-file $own/online-keys.json --out rotation.json
		submit-rotation: laketon members submit $trust $node --token-file $own/api-token rotation.json
		observe: start_service "curl -fs http://$spare/v1/batches/latest" laketon observe $trust $node --dir observer --listen $spare`)

	processes.Processes[1].Terminate(nodetest.Timeout)
	variables += fmt.Sprintf("own=%s url=%s", cluster.Members[1].Name, cluster.Members[1].APIURL)
	measureCommands(b, directory, variables, `
		check: laketon check --config $own/config.toml
		import: rm -r $own/data/archive; laketon import --config $own/config.toml $node
		run: start_service "curl -fs $url/readyz" laketon run --config $own/config.toml
		keys-encrypt: laketon keys encrypt --new-passphrase-file $own/api-token $own/online-keys.json
		keys-decrypt: laketon keys decrypt --passphrase-file $own/api-token $own/online-keys.json
		version: laketon version
		completion: laketon completion bash`)
	require.NoError(b, remotetest.MoveToSigner(cluster.Members[1].ConfigFile, filepath.Join(directory, "signer"), spare[0].Peer))
	measureCommands(b, directory, variables, `signer: start_service "grep started signer.log" laketon signer --config signer/signer.toml 2>signer.log`)
}
