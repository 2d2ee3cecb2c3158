package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/runner"
	"laketon.example/laketon/internal/lab/scenario"
)

func newHostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "host SCENARIO.json --hosts A,B,C --index I --start-at TIME --data DIR --out DIR",
		Short: "Run one machine's share of a fault scenario",
		Long: `Host derives the keys and the genesis from the scenario's seed, runs the members whose id modulo the number of
hosts is --index, applies their faults by the wall clock, and drives their clients. All machines get the same flags
except --index, early enough for the cluster to be ready at --start-at. After a power loss, the same command resumes
the run. Afterwards, give all machines' output directories to "check".

The delay and the independent loss between regions are the real network's. The members add the scenario's bursts, as root.

Anyone who knows the seed knows the keys, and members accept peers on all interfaces: use a private network.`,
		Example: "  laketon-lab host scenarios/hosts-power-loss.json --hosts a,b,c,d --index 0 \\\n    --start-at 2030-01-01T12:00:00Z --data /srv/lab --out /var/tmp/lab",
	}
	flags := command.Flags()
	hosts := flags.StringSlice("hosts", nil, "the `names` or IP addresses of all machines")
	index := flags.Int("index", 0, "this machine's `index` in --hosts")
	start := flags.Time("start-at", time.Time{}, []string{time.RFC3339}, "the origin of the timeline, in RFC 3339 format")
	dataDirectory := flags.String("data", "", "`directory` for the members' disks")
	basePort := flags.Int("base-port", 7000, "first `port`; member i has peer port base+2i and API port base+2i+1")
	isMachineShared := flags.Bool("shared-machine", false, "all hosts run on this machine: choose the members' thread counts as \"run\" does")
	loadHostCount := flags.Int("load-hosts", 0, "this `number` of machines at the end of --hosts run no members, and send the time requests, stamps and additional subscriptions")
	cli.RequireFlags(command, "hosts", "index", "start-at", "data")
	setScenarioAction(command, func() int { return max(len(*hosts)-*loadHostCount, 0) }, func(options runner.Options) (err error) {
		hostCount := len(*hosts) - *loadHostCount
		switch plan := options.Plan; {
		case *loadHostCount < 0 || hostCount < 1:
			return fmt.Errorf("--load-hosts=%d, expected 0 to %d", *loadHostCount, len(*hosts)-1)
		case len(plan.SignerMembers) > 0 || slices.ContainsFunc(plan.Occurrences, scenario.Occurrence.NeedsRouter):
			return fmt.Errorf("scenario %s has signers, a link_delay, a bandwidth_limit or a second process with a side: start it with 'laketon-lab run'", plan.Name)
		case *index < 0 || *index >= len(*hosts) || hostCount > plan.MemberCount:
			return fmt.Errorf("--index=%d with %d hosts, expected an index into --hosts and at most %d hosts", *index, len(*hosts), plan.MemberCount)
		case plan.HostCount != 0 && plan.HostCount != hostCount:
			return fmt.Errorf("--hosts has %d machines for members, expected the %d of scenario %s", hostCount, plan.HostCount, plan.Name)
		case time.Since(*start) > plan.Duration:
			return fmt.Errorf("--start-at=%s, expected a time after %s, because the run lasts %s",
				start.Format(time.RFC3339), time.Now().Add(-plan.Duration).Format(time.RFC3339), plan.Duration)
		}
		options.HostIndex, options.HostCount, options.Start, options.DataDirectory = *index, hostCount, *start, *dataDirectory
		options.IsMachineShared, options.LoadHostCount = *isMachineShared, *loadHostCount
		if options.Addresses, err = runner.AssignHostAddresses(options.Plan.MemberCount, (*hosts)[:hostCount], *basePort, *loadHostCount > 0); err != nil {
			return err
		}
		return runner.RunPlan(command.Context(), options)
	})
	return command
}
