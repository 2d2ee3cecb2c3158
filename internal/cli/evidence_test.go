package cli_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/transport"
)

const equivocator = 3

// equivocatingNetwork withholds evidence, and adds to each frame for members 0 and 1 a vote that conflicts with the other's.
type equivocatingNetwork struct {
	transport.Network
	votes [2][]byte
}

func (network equivocatingNetwork) Send(to []transport.PeerID, frame transport.Frame) {
	if frame.Lane != transport.LaneEvidence {
		network.Network.Send(to, frame)
	}
	for receiver, vote := range network.votes {
		network.Network.Send([]transport.PeerID{transport.PeerID(receiver)}, transport.Frame{Lane: transport.LaneVoting, Payload: vote})
	}
}

func startEquivocatingCluster(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	liar, votes := cluster.Members[equivocator], cluster.BuildConflictingVotes(equivocator)
	liar.Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		mesh, err := transport.NewMesh(networkConfig)
		return equivocatingNetwork{mesh, votes}, err
	}
	cluster.StartAll()
	return cluster
}

func waitForProof(t *testing.T, member *nodetest.Member) {
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	require.NoError(t, devnet.PollUntil(ctx, func() bool {
		_, err := member.Client.GetEvidence(ctx, equivocator)
		return err == nil
	}))
}

// runDocumentedSession returns the output of the console commands in docs/concepts/evidence.md.
func runDocumentedSession(t *testing.T, genesisFile, nodeURL string) string {
	page, err := os.ReadFile("../../docs/concepts/evidence.md")
	require.NoError(t, err)
	script := strings.Join(regexp.MustCompile(`(?m)^\$ .*`).FindAllString(string(page), -1), "\n")
	script = strings.NewReplacer("$ ", "", "http://127.0.0.1:7001", nodeURL, "genesis.json", genesisFile, "--member 17", "--member 3").Replace(script)
	command := exec.CommandContext(t.Context(), "sh", "-euc", script)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestEquivocatorIsProvedConvictedAndRemembered(t *testing.T) {
	t.Parallel()
	cluster := startEquivocatingCluster(t)
	witness := cluster.Members[2]
	waitForProof(t, witness)
	executeCommand := func(arguments ...string) (string, error) {
		var output bytes.Buffer
		root := cli.NewRootCommand()
		root.SetOut(&output)
		root.SetErr(t.Output())
		root.SetArgs(append(arguments, "--genesis", cluster.GenesisFile))
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
	for _, selection := range [][]string{nil, {"--member", "3"}} {
		saved, err := executeCommand(append([]string{"evidence", "--json", "--node", witness.APIURL}, selection...)...)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "proof.json")
		require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
		verdict, err := executeCommand("verify", path)
		require.NoError(t, err)
		require.Regexp(t, `member 3 \(".+"\) signed both a prepare vote for header 00.* and a prepare vote for header 01`, verdict)
	}
	require.Contains(t, runDocumentedSession(t, cluster.GenesisFile, witness.APIURL), "proof.json: valid evidence: member 3 (")
	_, err := nodetest.RetryWhileStale(t, func(context.Context) (string, error) {
		return executeCommand("evidence", "--node", witness.APIURL, "--member", "0")
	})
	require.ErrorContains(t, err, string(document.ProblemEvidenceNotFound))

	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	errDone, proofCount, convictedBatchCount := errors.New("done"), 0, 0
	err = witness.Client.Watch(ctx, client.WatchOptions{FromBatch: 1}, func(event client.Event) error {
		if event.Evidence != nil {
			proofCount++
		} else if certificate := event.Certificate; certificate != nil && certificate.GetDecoded().Header.Convicted.Contains(equivocator) {
			require.True(t, convictedBatchCount == 0 || certificate.Leader != equivocator, "batch=%d has the convicted leader", certificate.Batch)
			convictedBatchCount++
		}
		if convictedBatchCount >= 20 && proofCount == 1 {
			return errDone
		}
		return nil
	})
	require.ErrorIs(t, err, errDone)

	// The proof comes first from the peers, and then from the node's own disk.
	cluster.StopMember(equivocator)
	cluster.StopMember(2)
	require.NoError(t, os.RemoveAll(witness.Config.DataDirectory))
	cluster.StartMember(2)
	waitForProof(t, witness)
	for index := range equivocator {
		cluster.StopMember(index)
	}
	findings, err := evidencelog.LoadFindings(nil, witness.Config.DataDirectory)
	require.NoError(t, err)
	require.Len(t, findings.Proofs, 1)
	cluster.StartMember(2)
	waitForProof(t, witness)
}

func TestLoneNodeServesProvisionalProofAfterADayWithoutBatches(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	witness := cluster.Members[0]
	witness.Environment.ReadWallClock = func() time.Time { return time.Now().Add(25 * time.Hour) }
	signVotes := func(voteType protocol.StatementType) *protocol.SignedStatement {
		return cluster.SignVotes(protocol.Statement{Type: voteType, MemberSetHash: cluster.Trust.GetVerifier(0).MemberSetHash, Round: 1})
	}
	proof := evidence.Proof{Evidence: protocol.NewEvidence(signVotes(protocol.TypeCommit), signVotes(protocol.TypeSkip)), Accused: []protocol.MemberID{equivocator}}
	require.NoError(t, evidencelog.SaveFindings(nil, witness.Config.DataDirectory, evidencelog.Findings{Proofs: []evidence.Proof{proof}}))
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })

	_, err := witness.Client.GetEvidence(t.Context(), equivocator)
	require.ErrorAs(t, err, new(*document.Problem), "a request without the preference gets no provisional proof")
	for _, selection := range [][]string{nil, {"--member", "3"}} {
		var output, errorOutput bytes.Buffer
		root := cli.NewRootCommand()
		root.SetOut(&output)
		root.SetErr(&errorOutput)
		root.SetArgs(append([]string{"evidence", "--node", witness.APIURL, "--genesis", cluster.GenesisFile}, selection...))
		require.NoError(t, root.ExecuteContext(t.Context()))
		require.Contains(t, output.String(), "skip vote in round 1")
		require.Contains(t, errorOutput.String(), "the proofs against members [3] are provisional")
	}
}
