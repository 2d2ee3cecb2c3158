package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
)

var areDigestsPrinted = flag.Bool("print-digests", false, "run TestPrintDigests")

// TestPrintDigests prints the digest of runs in each mode of delivery. Two commits that print the same lines send the same messages.
func TestPrintDigests(t *testing.T) {
	if !*areDigestsPrinted {
		t.Skip("needs -print-digests")
	}
	printDigest := func(name string, runSimulation func() *Simulation) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fmt.Printf("digest %s %x\n", name, runSimulation().digest.Sum(nil))
		})
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for name, scenario := range map[string]Scenario{"random": GenerateScenario(seed, 0), "grouped": generateGroupedScenario(seed)} {
			printDigest(fmt.Sprintf("%s-%d", name, seed), func() *Simulation {
				s := New(scenario)
				if _, err := s.Run(); err != nil {
					t.Errorf("%s seed=%d: %v", name, seed, err)
				}
				return s
			})
		}
	}
	for _, memberCount := range []int{groupedMemberCount, 385} {
		printDigest(fmt.Sprintf("attacked-%d", memberCount), func() *Simulation {
			scenario := newGroupedScenario(*firstSeed)
			scenario.MemberCount, scenario.LiarCount = memberCount, protocol.ComputeFaultLimit(memberCount)
			scenario.Behaviours, scenario.Parameters.EpochLength = adversary.ListCovertBehaviours(), 8
			scenario.Network.PacketLossRate, scenario.Network.BurstRate = 0.01, 0.005
			s := New(scenario)
			s.runFor(10 * time.Second)
			return s
		})
	}
}
