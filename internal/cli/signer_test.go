package cli

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
	"laketon.example/laketon/internal/signer/remote/remotetest"
)

// startService runs commandLine until the test ends or killProcess is called.
func (o *memberOperator) startService(commandLine string) (killProcess func()) {
	service := exec.Command("sh", "-c", "exec "+commandLine)
	service.Dir, service.Stderr = o.directory, o.t.Output()
	require.NoError(o.t, service.Start())
	killProcess = func() {
		_ = service.Process.Kill()
		_ = service.Wait()
	}
	o.t.Cleanup(killProcess)
	return killProcess
}

// listSignerSteps returns the manual's commands that create the certificates, move the keys and add a standby.
func listSignerSteps(t *testing.T) []string {
	page, err := os.ReadFile("../../docs/guides/operating.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "## Remote signer\n")
	blocks := slices.DeleteFunc(strings.Split(section, "```"), func(block string) bool { return !strings.HasPrefix(block, "sh\n") })[:3]
	for index, block := range blocks {
		blocks[index] = strings.TrimPrefix(block, "sh\n")
	}
	return blocks
}

func TestDocumentedSignerRotatesKeysAndFailsOver(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("the documented steps need openssl")
	}
	o := newMemberOperator(t, 4)
	o.StopMember(1)
	primary, standbyAddresses := o.Members[1].Config, o.drawAddresses()
	_, signerPort, _ := net.SplitHostPort(o.drawAddresses().Peer)
	examples := listShellExamples(t, "guides/operating.md", "### Start the signer and its nodes")
	script := fmt.Sprintf("ln -s %q acme; cp %q acme/; cp acme/genesis.json .\n", filepath.Dir(o.Members[1].ConfigFile), o.GenesisFile)
	script += strings.Join(listSignerSteps(t), "")
	// All three share this machine.
	script += fmt.Sprintf("sed -i 's/%s/%s/; s/%s/%s/' standby/config.toml\n", primary.PeerListenAddress, standbyAddresses.Peer, primary.APIListenAddress, standbyAddresses.API)
	runShell(t, o.directory, strings.NewReplacer("signer.acme.example", "localhost", ":7002", ":"+signerPort, "standby.acme.example:7000", standbyAddresses.Peer).Replace(script))
	commandLines := strings.Split(examples[0], "\n")
	standbyClient, err := client.New(o.Trust, "http://"+standbyAddresses.API)
	require.NoError(t, err)
	o.Members = append(o.Members, &nodetest.Member{Client: standbyClient})

	killSigner, killPrimary := o.startService(commandLines[0]), o.startService(commandLines[1])
	o.requireVoteOf(1, 3)
	o.startService(commandLines[2])
	o.waitForReason(4, "standby")
	o.submitFiles(0, o.signAsOwner(1, "rotate", "--key-file", filepath.Join(o.directory, "signer", config.OnlineKeysFileName)))
	o.waitForKeySequence(1, 1)
	o.requireVoteOf(1, 3)
	killPrimary()
	o.requireVoteOf(4, 3)

	killSigner()
	output, status := runLaketon(t, "recover", "--accept-risk", "--config", o.Members[1].ConfigFile)
	require.NotZero(t, status)
	require.Contains(t, output, "run recover there")
	require.Contains(t, runShell(t, o.directory, "laketon recover --accept-risk --config signer/signer.toml"), "start the signer")
	o.startService(commandLines[0])
	o.requireVoteOf(4, 3)
}

func TestDocumentedSignerAndStandbyGetSetNumberFile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runShell(t, directory, `mkdir -p acme/data signer/data standby
cd acme && touch online-keys.json votes.log data/votes.log genesis.json api-token config.toml member.set && cd ..
`+strings.Join(listSignerSteps(t)[1:], ""))
	for _, name := range []string{"acme", "signer", "standby"} {
		require.FileExists(t, filepath.Join(directory, name, "member.set"))
	}
}

func TestFirmJoinsWithRemoteSigner(t *testing.T) {
	t.Parallel()
	joinWithRemoteSigner(t, true)
}

// The vote log of a signer on another machine than that of keygen is unconfirmed.
func TestFirmJoinsWithUnconfirmedRemoteSigner(t *testing.T) {
	t.Parallel()
	joinWithRemoteSigner(t, false)
}

func joinWithRemoteSigner(t *testing.T, isLogConfirmed bool) {
	o := newMemberOperator(t, 4)
	memberFile := o.startApplicant()
	o.StopMember(4)
	configFile := filepath.Join(filepath.Dir(memberFile), config.ConfigFileName)
	runShell(t, o.directory, fmt.Sprintf("cp %q zenith/", o.GenesisFile))
	require.NoError(t, remotetest.MoveToSigner(configFile, filepath.Join(o.directory, "signer"), o.drawAddresses().Peer))
	if !isLogConfirmed {
		require.NoError(t, os.RemoveAll(filepath.Join(o.directory, "signer", signer.SentinelFileName)))
	}
	var err error
	o.Members[4].Config, err = config.Load(configFile)
	require.NoError(t, err)
	o.startService("laketon signer --config signer/signer.toml 2>signer.log")
	o.StartMember(4)
	o.submitFiles(0, o.approveChange(3, "--join", memberFile, "--leave", "3")...)
	o.waitForSet(func(set *protocol.MemberSet) bool { return set.FindMember(4) != nil })
	o.requireVoteOf(4, 2)
	signerLog, err := os.ReadFile(filepath.Join(o.directory, "signer.log"))
	require.NoError(t, err)
	require.Contains(t, string(signerLog), "node takes the lease")
	require.NotContains(t, string(signerLog), guard.ErrNoHorizon.Error(), "the node must learn at the handover that its signer needs witnesses")
}
