//go:build cgo && unix

package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// devnetRun is one invocation of the devnet command.
type devnetRun struct {
	command *cobra.Command
	output  *Output
	// progress prints to standard error, so that standard output holds only rounds.
	progress *log.Logger

	directory              string
	memberCount, basePort  int
	duration, readyTimeout time.Duration
	parameterValues        *parameterFlags
	hasGateways, hasLanes  bool
	entryText              string
	isPipelined            bool
	// hasStartedNodes means that directory holds logs.
	hasStartedNodes bool
}

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a cluster on this machine and print its verified rounds",
		Long: `Devnet creates keys and a genesis, or reuses those in --dir, starts one "laketon run" process per
member on loopback, and prints each round after verifying it. Once every node is ready it writes
DIR/devnet.json, which lists each member's URL, process id, log file and command.

It stops its nodes when it exits. It does not restart a node that dies.`,
		Example: "  laketon devnet --duration 10s\n  laketon devnet --members 300 --dir /tmp/devnet",
		Args:    cobra.NoArgs,
	}
	run := &devnetRun{command: command, output: AddOutputFlag(command), parameterValues: addParameterFlags(command)}
	flags := command.Flags()
	flags.IntVar(&run.memberCount, "members", 7, "`number` of members")
	flags.StringVar(&run.directory, "dir", "", "`directory` to create or reuse (default: a temporary one, removed on exit)")
	flags.IntVar(&run.basePort, "base-port", 7000, "first `port`; member i has peer port base+2i and API port base+2i+1; 0 chooses a free range")
	flags.BoolVar(&run.hasGateways, "gateways", false, "also run each member's gateway, on the ports after the nodes'; --max-batch-mib then defaults to 8")
	flags.StringVar(&run.entryText, "post", "", "like --gateways, and first post this `text` as an entry and verify its proof")
	flags.BoolVar(&run.hasLanes, "lanes", false, "like --gateways, and set lanes in the configuration of each new gateway")
	flags.BoolVar(&run.isPipelined, "pipelined-round", false, "set pipelined_round in each member's configuration")
	flags.DurationVar(&run.duration, "duration", 0, "how long to run once every node is ready (default: until interrupted)")
	flags.DurationVar(&run.readyTimeout, "ready-timeout", 5*time.Minute, "how long the nodes may take to become ready")
	command.RunE = func(command *cobra.Command, _ []string) error {
		run.progress = log.New(command.ErrOrStderr(), "", 0)
		// Once SIGPIPE has a handler, a write to a closed pipe returns an error, and the nodes are stopped in order.
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGPIPE)
		defer stop()
		return run.executeInDirectory(ctx)
	}
	return command
}

func (run *devnetRun) executeInDirectory(ctx context.Context) error {
	parameters, err := run.validateFlags()
	if err != nil {
		return err
	}
	isTemporary := run.directory == ""
	if isTemporary {
		run.directory, err = os.MkdirTemp("", "laketon-devnet-")
	} else {
		err = os.MkdirAll(run.directory, 0o700)
	}
	if err != nil {
		return err
	}
	if err = run.executeCluster(ctx, parameters); ctx.Err() != nil || errors.Is(err, syscall.EPIPE) {
		err = nil
	}
	// After a failure the nodes' logs stay for diagnosis.
	if isTemporary && (err == nil || !run.hasStartedNodes) {
		return errors.Join(err, devnet.RemoveMarkers(run.directory), os.RemoveAll(run.directory))
	}
	return err
}

func (run *devnetRun) validateFlags() (protocol.Parameters, error) {
	if run.memberCount < protocol.MinMemberCount || run.memberCount > protocol.MaxMemberCount {
		return protocol.Parameters{}, fmt.Errorf("--members=%d, expected %d to %d", run.memberCount, protocol.MinMemberCount, protocol.MaxMemberCount)
	}
	if run.duration < 0 {
		return protocol.Parameters{}, fmt.Errorf("--duration=%s, expected a positive duration such as 10s", run.duration)
	}
	if len(run.entryText) > entry.MaxDataSize {
		return protocol.Parameters{}, fmt.Errorf("--post has %d bytes, expected at most %d", len(run.entryText), entry.MaxDataSize)
	}
	run.hasGateways = run.hasGateways || run.hasLanes || run.entryText != ""
	if run.hasGateways {
		run.parameterValues.options.MaxBatchMiB = devnetMaxBatchMiB
	}
	parameters, err := run.parameterValues.buildParameters()
	if err == nil && run.hasGateways && !parameters.HasGateway() {
		err = errors.New("--max-batch-mib=0, expected at least 1 with --gateways")
	}
	return parameters, err
}

func (run *devnetRun) executeCluster(ctx context.Context, parameters protocol.Parameters) error {
	lock := flock.New(filepath.Join(run.directory, "devnet.lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("another devnet is running in %s", run.directory)
	}
	defer func() { _ = lock.Close() }()

	startedAt := time.Now()
	manifest, trust, err := run.prepareDirectory(ctx, parameters)
	if err != nil {
		return err
	}
	manifestFile := filepath.Join(run.directory, devnet.ManifestFileName)
	if err := os.Remove(manifestFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	run.progress.Printf("starting %d members in %s", len(manifest.Members), run.directory)
	cluster, err := devnet.StartCluster(ctx, manifest)
	if err != nil {
		return err
	}
	run.hasStartedNodes = true
	defer cluster.Terminate()
	readyCtx, cancel := context.WithTimeoutCause(ctx, run.readyTimeout, fmt.Errorf("not ready after --ready-timeout=%s", run.readyTimeout))
	defer cancel()
	if err := cluster.WaitUntilReady(readyCtx); err != nil {
		return err
	}
	clusters := []*devnet.Cluster{cluster}
	if run.hasGateways {
		gateways, err := run.startGateways(ctx, manifest)
		if err != nil {
			return err
		}
		defer gateways.Terminate()
		if err := gateways.WaitUntilReady(readyCtx); err != nil {
			return err
		}
		clusters = append(clusters, gateways)
	}
	if err := manifest.WriteFile(manifestFile); err != nil {
		return err
	}
	run.progress.Printf("ready after %s, with a quorum of %d; %s lists the members, and %s serves %s/v1/batches/latest",
		time.Since(startedAt).Round(100*time.Millisecond), trust.GetLatestVerifier().QuorumSize,
		manifestFile, manifest.Members[0].Name, manifest.Members[0].APIURL)
	if run.entryText != "" {
		if err := run.settleEntry(readyCtx, trust, manifest.Members[0], manifest.Members[1]); err != nil {
			return err
		}
	}
	return run.printRounds(ctx, clusters, trust)
}

// prepareDirectory creates the cluster's files, or checks the existing ones against the flags.
func (run *devnetRun) prepareDirectory(ctx context.Context, parameters protocol.Parameters) (*devnet.Manifest, *protocol.TrustStore, error) {
	genesisFile := filepath.Join(run.directory, config.GenesisFileName)
	_, err := os.Stat(genesisFile)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err := run.createDirectory(ctx, parameters); err != nil {
			return nil, nil, err
		}
	}
	genesis, trust, err := config.LoadTrustStore(genesisFile)
	if err != nil {
		return nil, nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	manifest, err := devnet.BuildManifest(run.directory, executable, "run")
	if err == nil && !isNew {
		err = run.checkReuse(genesis, manifest)
	}
	if err == nil && run.isPipelined {
		err = devnet.EnablePipelinedRound(manifest)
	}
	if err == nil {
		err = devnet.RecordValidatedGenesis(genesis, manifest.ListConfigFiles())
	}
	return manifest, trust, err
}

func (run *devnetRun) createDirectory(ctx context.Context, parameters protocol.Parameters) error {
	if err := devnet.CheckLimits(run.memberCount); err != nil {
		return err
	}
	addresses, err := devnet.AssignLoopbackAddresses(run.memberCount, run.basePort)
	if err != nil {
		return fmt.Errorf("%w; choose another --base-port, or 0 for a free range", err)
	}
	return devnet.CreateDirectory(ctx, run.directory, addresses, parameters)
}

// checkReuse refuses a flag that contradicts the existing cluster, and a cluster that this machine cannot run now.
func (run *devnetRun) checkReuse(genesis *document.Genesis, manifest *devnet.Manifest) error {
	if run.hasGateways && !genesis.Parameters.HasGateway() {
		return fmt.Errorf("--gateways, but the genesis in %s has max_batch_mib=0: omit the flag, or choose another --dir", run.directory)
	}
	_, basePort, _ := net.SplitHostPort(manifest.Members[0].PeerAddress)
	if run.basePort == 0 {
		basePort = "0"
	}
	for _, existing := range []struct {
		flagName string
		value    any
	}{
		{"members", len(genesis.Members)},
		{"base-port", basePort},
		{"period", genesis.Parameters.GetPeriod()},
		{"max-time-error", time.Duration(genesis.Parameters.MaxTimeErrorMillis) * time.Millisecond},
		{"epoch-length", genesis.Parameters.EpochLength},
		{"format-version", genesis.Parameters.Format},
		{"max-round-trip", genesis.Parameters.GetMaxRoundTrip()},
		{"round-lead", genesis.Parameters.GetRoundLead()},
		{"max-round-lead", genesis.Parameters.GetMaxRoundLead()},
		{"seal-lag", genesis.Parameters.SealLag},
		{"max-batch-mib", genesis.Parameters.MaxBatchMiB},
	} {
		if flag := run.command.Flag(existing.flagName); flag.Changed && flag.Value.String() != fmt.Sprint(existing.value) {
			return fmt.Errorf("--%s=%s, but the cluster in %s has %v: omit the flag, or choose another --dir", flag.Name, flag.Value, run.directory, existing.value)
		}
	}
	return errors.Join(devnet.CheckLimits(len(genesis.Members)), devnet.CheckAddressesFree(manifest.ListAddresses()))
}

// printRounds prints verified rounds and process exits until ctx or the duration ends. clusters[0] holds the nodes.
func (run *devnetRun) printRounds(ctx context.Context, clusters []*devnet.Cluster, trust *protocol.TrustStore) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if run.duration > 0 {
		defer time.AfterFunc(run.duration, cancel).Stop()
	}
	for _, cluster := range clusters {
		cluster.WatchExits(ctx, func(member devnet.Member, description string) {
			run.progress.Printf("%s exited and is not restarted: %s", member.Name, description)
		})
	}
	nodes, err := client.New(trust, clusters[0].Manifest.ListAPIURLs()...)
	if err != nil {
		return err
	}
	err = nodes.Watch(ctx, client.WatchOptions{}, func(event client.Event) error { return printEvent(run.output, event) })
	if ctx.Err() != nil {
		return nil
	}
	return classifyClientError(err)
}
