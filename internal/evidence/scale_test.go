package evidence_test

import (
	"flag"
	"testing"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

var isFullScale = flag.Bool("full-scale", false, "run the slow tests with 1,000 members")

const largeMemberCount, largeFaultyMemberCount = 1000, 333

func TestTwoProposalsMeetAmongAThousandMembers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkHiddenConflict(t, largeMemberCount, hiddenConflicts["two proposals in a skipped round"])
}

func checkHiddenConflict(t *testing.T, memberCount int, play func(c *cluster, holder *testNode, others []*testNode)) {
	faultyCount := (memberCount - 1) / 3
	c := newModelCluster(t, memberCount, faultyCount)
	c.readAllLogs()
	c.coordinator = 0
	play(c, c.nodes[1], c.nodes[len(c.nodes)-faultyCount-2:])
	t.Log(c.requireProofs([]int{0}))
}

func TestThousandMembers(t *testing.T) {
	if !*isFullScale {
		t.Skip("needs -full-scale")
	}
	runCase := func(name string, check func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t)
		})
	}
	runCase("failed rounds", func(t *testing.T) { checkFailedRoundCost(t, largeMemberCount) })
	runCase("offenders", func(t *testing.T) { checkOffenders(t, largeMemberCount) })
	runCase("false claims", func(t *testing.T) { checkFalseClaims(t, largeMemberCount) })
	for name, play := range hiddenConflicts {
		runCase("hidden/"+name, func(t *testing.T) { checkHiddenConflict(t, largeMemberCount, play) })
	}
	for _, current := range storms {
		runCase("storm/"+current.name, func(t *testing.T) {
			elapsed, cost := runStorm(t, largeMemberCount, current.play)
			t.Logf("%s %+v", elapsed, cost)
		})
	}
	for name, play := range equivocations {
		runCase("partition/"+name, func(t *testing.T) {
			c := newModelCluster(t, largeMemberCount, largeFaultyMemberCount)
			west, east := c.splitHalves()
			play(c, west, east)
			c.runFor(5 * time.Second)
			t.Log(c.healAndRequireProofs(c.faultyMembers))
		})
	}
	for _, statementType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeProposal} {
		runCase("stall without a link change/"+statementType.String(), func(t *testing.T) {
			c := newModelCluster(t, largeMemberCount, largeFaultyMemberCount)
			c.readAllLogs()
			sendPair(statementType, statementType)(c, c.nodes[:largeFaultyMemberCount], c.nodes[largeFaultyMemberCount:])
			t.Log(c.requireProofs(c.faultyMembers))
		})
	}
}
