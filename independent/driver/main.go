// Driver runs one host's share of a cluster under a seeded fault plan, and records what its clients send and receive.
// verifier/independent checks the records. See independent/README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

type options struct {
	hosts                                           []string
	hostIndex, memberCount, basePort                int
	seed                                            uint64
	startUnixSeconds                                int64
	dataDirectory, outputDirectory, binaryDirectory string
	simulatesClockSteps, sharesCores                bool
}

type driver struct {
	options
	plan     *plan
	clock    *referenceClock
	recorder *recorder
	nodes    []*node
	position position
	// heardAt holds the time of the latest heartbeat from each host.
	heardAt []atomic.Int64
}

func main() {
	var parsed options
	hosts := flag.String("hosts", "", "comma-separated host `names`, the same on every host")
	flag.IntVar(&parsed.hostIndex, "index", 0, "this host's `index` in -hosts")
	flag.IntVar(&parsed.memberCount, "members", 300, "member `count` of the genesis")
	flag.IntVar(&parsed.basePort, "base-port", 9000, "node i listens on `port`+2i and port+2i+1, and host h on UDP port-1-h")
	flag.Uint64Var(&parsed.seed, "seed", 0, "`seed` of the keys and the plan")
	flag.Int64Var(&parsed.startUnixSeconds, "start", 0, "Unix `seconds` of the plan's time 0; nodes start at once")
	flag.StringVar(&parsed.dataDirectory, "data", "", "`directory` of the nodes' disks")
	flag.StringVar(&parsed.outputDirectory, "out", "", "`directory` of the record, which must survive a power loss")
	flag.StringVar(&parsed.binaryDirectory, "bin", "bin", "`directory` with laketon and laketon-lab")
	flag.BoolVar(&parsed.simulatesClockSteps, "simulate-clock-steps", false, "run all nodes as laketon-lab members and step their clocks, for hosts that share one clock")
	flag.BoolVar(&parsed.sharesCores, "shared-cores", false, "schedule the nodes as laketon devnet does when they outnumber the cores")
	printsPlan := flag.Bool("print-plan", false, "print the plan as JSON and exit")
	flag.Parse()
	parsed.hosts = strings.Split(*hosts, ",")
	if len(parsed.hosts) < 3 || parsed.hostIndex < 0 || parsed.hostIndex >= len(parsed.hosts) || parsed.memberCount < 13 || parsed.seed == 0 {
		log.Fatal("expected at least 3 -hosts, an -index among them, at least 13 -members and a -seed other than 0")
	}
	d := &driver{options: parsed, plan: derivePlan(parsed.seed, parsed.memberCount, len(parsed.hosts)), heardAt: make([]atomic.Int64, len(parsed.hosts))}
	if *printsPlan {
		requireSuccess(json.NewEncoder(os.Stdout).Encode(d.plan))
		return
	}
	if d.startUnixSeconds == 0 || d.dataDirectory == "" || d.outputDirectory == "" {
		log.Fatal("-start, -data and -out are required")
	}
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
	d.runPlan(ctx)
}

// requireSuccess ends the driver on an error of its own. The checker then reports an incomplete record.
func requireSuccess(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (d *driver) runPlan(ctx context.Context) {
	for _, directory := range []string{d.dataDirectory, d.getOutputPath("logs"), d.getOutputPath("operator")} {
		requireSuccess(os.MkdirAll(directory, 0o700))
	}
	lock := flock.New(d.getOutputPath("lock"))
	if !requireValue(lock.TryLock()) || hasFile(d.getOutputPath("finished")) {
		requireSuccess(errors.New("-out belongs to a running driver or a finished run"))
	}
	defer func() { requireSuccess(lock.Unlock()) }()
	d.clock = loadReferenceClock(d.getOutputPath("clock.json"))
	d.recorder = openRecorder(d.outputDirectory, d.clock)
	d.recorder.writeRecord("driver", fields{"host": d.hostIndex, "start": d.startUnixSeconds * 1000, "plan": d.plan})
	for index, host := range d.plan.HostOfNode {
		if host == d.hostIndex {
			d.nodes = append(d.nodes, newNode(d, index))
		}
	}
	d.prepareDirectories()
	d.recorder.writeRecord("genesis", fields{"document": d.recorder.storeDocument(requireValue(os.ReadFile(d.getGenesisPath())))})
	d.position.loadFile(d.getOutputPath("position"))
	d.writeSettings()

	loadContext, cancelLoad := context.WithCancel(ctx)
	defer cancelLoad()
	var background, sweeps sync.WaitGroup
	for _, task := range []func(context.Context){d.recordClock, d.recordLinks, d.updateSettings, d.generateLoad, d.changeMembers} {
		background.Go(func() { task(loadContext) })
	}
	for _, n := range d.nodes {
		background.Go(func() { n.applyFaults(loadContext) })
		for _, split := range d.plan.Splits {
			if split.Liar == n.index {
				background.Go(func() { n.sendSplitConflict(loadContext, split) })
			}
		}
		if !n.isLiar {
			n.startClients(loadContext, &background)
			sweeps.Go(func() { n.sweepArchive(loadContext) })
		}
	}
	sweeps.Wait()
	d.waitUntilSecond(ctx, d.plan.EndSecond)
	d.recorder.writeRecord("stop", fields{})
	cancelLoad()
	background.Wait()
	for _, n := range d.nodes {
		background.Go(func() { n.stopProcess(syscall.SIGTERM) })
	}
	background.Wait()
	if ctx.Err() == nil {
		d.auditArchives()
		d.recorder.writeRecord("end", fields{})
	}
	d.recorder.closeFile()
	if ctx.Err() == nil {
		requireSuccess(os.WriteFile(d.getOutputPath("finished"), nil, 0o600))
	}
}

func (d *driver) getOutputPath(elements ...string) string {
	return filepath.Join(d.outputDirectory, filepath.Join(elements...))
}

func (d *driver) getGenesisPath() string { return filepath.Join(d.dataDirectory, "genesis.json") }

func formatName(index int) string { return fmt.Sprintf("firm-%04d", index) }

// getPlanSecond returns the current time of the plan.
func (d *driver) getPlanSecond() float64 {
	return float64(d.clock.readMillis()-d.startUnixSeconds*1000) / 1000
}

// waitUntilSecond returns false if ctx ends before that time of the plan.
func (d *driver) waitUntilSecond(ctx context.Context, second float64) bool {
	return waitDuration(ctx, time.Duration((second-d.getPlanSecond())*float64(time.Second)))
}

// waitDuration returns false if ctx ends first.
func waitDuration(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
