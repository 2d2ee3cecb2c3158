package sim

import (
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
)

// upgradeToVersion3 returns parameters of any version in version 3 with sealLag.
func upgradeToVersion3(parameters protocol.Parameters, sealLag uint32) protocol.Parameters {
	if parameters.Format == protocol.FormatV1 {
		parameters = parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	}
	return parameters.UpgradeToVersion3(sealLag)
}

// DrawVersion3 changes a generated scenario to format version 3, and gives its liars the attacks on early seals. If it has
// random member changes, these also raise the seal lag, and in half of the seeds the first of them is what upgrades the format.
func (scenario *Scenario) DrawVersion3() {
	random := rand.New(rand.NewPCG(scenario.Seed, 4))
	sealLag := min(pickOne[uint32](random, 1, 2, 3, 3, 3, 3, 4, protocol.MaxSealLag), scenario.Parameters.EpochLength)
	if scenario.MeanChangeInterval > 0 {
		scenario.MeanUpgradeInterval = pickDuration(random, time.Second, 2, 6)
	}
	if scenario.MeanUpgradeInterval == 0 || random.IntN(2) == 0 {
		scenario.Parameters = upgradeToVersion3(scenario.Parameters, sealLag)
	}
	if len(scenario.Behaviours) > 0 && !scenario.HasMoveAcrossHandover {
		scenario.Behaviours = append(scenario.Behaviours, pickOne(random, adversary.ListParentSealBehaviours()...))
	}
}

// scheduleUpgrades submits changes to version 3 at random. Each raises the seal lag, while the epoch length allows that.
func (s *Simulation) scheduleUpgrades() {
	if s.scenario.MeanUpgradeInterval == 0 {
		return
	}
	s.scheduleBeforeHeal(s.drawDuration(2*s.scenario.MeanUpgradeInterval), func() {
		s.scheduleUpgrades()
		set := s.oracle.getCurrentVerifier().MemberSet
		next := upgradeToVersion3(set.Parameters, min(set.Parameters.SealLag+1, set.Parameters.EpochLength, protocol.MaxSealLag))
		if next != set.Parameters {
			submitter := s.members[pickOne(s.random, set.Members...).ID]
			submitter.submitRequests(s.approveChange(func(change *protocol.Change) { change.Parameters = &next }))
		}
	})
}
