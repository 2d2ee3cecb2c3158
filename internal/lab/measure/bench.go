package measure

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol"
)

// devnetTerminationTimeout exceeds the time that the devnet command gives its nodes to exit.
const devnetTerminationTimeout = 30 * time.Second

// Benchmark describes a measurement of a new cluster.
type Benchmark struct {
	// Executable is the laketon binary. If it is empty, the module in the working directory is built.
	Executable string
	// DeadCount of the MemberCount members are killed before the warm-up.
	MemberCount, DeadCount   int
	Period, Warmup, Duration time.Duration
}

// RunBenchmark starts the executable's own devnet in a temporary directory, so that any release
// can be measured. It warms the cluster up, measures it and removes it.
func RunBenchmark(ctx context.Context, benchmark Benchmark) (report *Report, err error) {
	if benchmark.MemberCount < protocol.MinMemberCount || benchmark.DeadCount < 0 || benchmark.DeadCount >= benchmark.MemberCount {
		return nil, fmt.Errorf("members=%d dead=%d, expected at least %d members and fewer dead ones than members",
			benchmark.MemberCount, benchmark.DeadCount, protocol.MinMemberCount)
	}
	directory, err := os.MkdirTemp("", "laketon-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, devnet.RemoveMarkers(directory), os.RemoveAll(directory)) }()
	if benchmark.Executable == "" {
		if benchmark.Executable, err = BuildExecutable(ctx, directory); err != nil {
			return nil, err
		}
	}
	startedAt := time.Now()
	process, err := devnet.StartProcess([]string{
		benchmark.Executable, "devnet", "--dir", directory, "--base-port", "0",
		"--members", strconv.Itoa(benchmark.MemberCount), "--period", benchmark.Period.String(),
	}, nil, filepath.Join(directory, "devnet.log"))
	if err != nil {
		return nil, err
	}
	defer process.Terminate(devnetTerminationTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(fmt.Errorf("devnet exited: %s", process.DescribeExit())) }()

	manifest, err := devnet.WaitForManifest(ctx, directory)
	if err != nil {
		return nil, err
	}
	readyDuration := time.Since(startedAt)
	for _, member := range manifest.Members[benchmark.MemberCount-benchmark.DeadCount:] {
		if err := member.SendSignal(syscall.SIGKILL); err != nil {
			return nil, err
		}
	}
	if err := devnet.SleepFor(ctx, benchmark.Warmup); err != nil {
		return nil, err
	}
	if report, err = MeasureCluster(ctx, manifest, benchmark.Duration); err != nil {
		return nil, err
	}
	report.ReadyMillis = readyDuration.Milliseconds()
	return report, nil
}

// BuildExecutable compiles the laketon command of the module in the working directory into directory, and returns its path.
func BuildExecutable(ctx context.Context, directory string) (string, error) {
	executable := filepath.Join(directory, "laketon")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", executable, "laketon.example/laketon/cmd/laketon").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build laketon from the checkout in the working directory: %w: %s", err, output)
	}
	return executable, nil
}
