package sim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/lab/sites"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// Scenario determines a run completely.
type Scenario struct {
	Seed        uint64
	MemberCount int
	LiarCount   int
	// LyingCoordinatorCount, if set, is the number of consecutive liars that coordinate from the first batch on.
	LyingCoordinatorCount *int
	// Behaviours holds the names of the liars' behaviours in package adversary.
	Behaviours []string
	// AreProofsShared runs the evidence machine in each honest member.
	AreProofsShared bool
	Parameters      protocol.Parameters
	// IsPipelined selects the pipelined round in every member.
	IsPipelined bool
	// The members with an id below AbsentGatewayCount run no gateway.
	AbsentGatewayCount int
	// AreStampsGuaranteed makes it a violation if an honest member that votes refuses a time request.
	AreStampsGuaranteed bool
	// StampWait is the wait parameter of each time request, or 0 for the default.
	StampWait time.Duration
	// HasMemberChanges runs the membership manager. It needs the model.
	HasMemberChanges bool
	// ApplicantCount further members may each replace one, so the member count stays the same.
	ApplicantCount int
	// MeanChangeInterval, if set, is the time between random rotations and replacements.
	MeanChangeInterval time.Duration
	// MeanAmendmentInterval, if set, is the time between random reinstatements and changes of the period.
	MeanAmendmentInterval time.Duration
	// MeanUpgradeInterval, if set, is the time between random changes to format version 3 and to a higher seal lag.
	MeanUpgradeInterval time.Duration
	// HasMoveAcrossHandover moves one member to another machine and back, around a replacement.
	HasMoveAcrossHandover bool
	// IsRealCryptography selects BLS, Ed25519 and ECVRF instead of the model.
	IsRealCryptography bool
	// HasCancellingKeys gives members 0 and 1 of the model vote keys whose sum is zero.
	HasCancellingKeys bool

	Network Conditions
	// The members with an id below BlockedUDPCount have no datagrams.
	BlockedUDPCount int
	// The members with an id below MisstatedSiteCount state the site of the next member.
	MisstatedSiteCount int
	// CoreCount, unless 0, is the number of cores of an honest member, whose work then takes time.
	CoreCount int
	// HasImpairments gives a fifth of the members the defects of [sites.GetImpairment].
	HasImpairments bool
	// SealDelay, if set, is when every leader seals after its certificate. Otherwise leaders seal at random.
	SealDelay time.Duration
	// MaxStampInterval, if set, bounds the time between two time requests to one member.
	MaxStampInterval time.Duration
	// AreLiarSealsWithheld keeps liars from sealing.
	AreLiarSealsWithheld bool
	// MaxJobDelay bounds a further delay of each verification job.
	MaxJobDelay time.Duration
	// MaxSyncDelay bounds the duration of a vote log write.
	MaxSyncDelay  time.Duration
	LogBlockCount uint32
	// MaxClockSkew bounds the offset of a correct clock.
	MaxClockSkew time.Duration

	// FaultDuration is the time from the start until all faults but lying end.
	FaultDuration     time.Duration
	MeanFaultInterval time.Duration
	Faults            []Fault
	// LongShutdownCount is how often the whole cluster stops for over a day.
	LongShutdownCount int
}

// Conditions describes the delivery of each message between connected processes.
type Conditions struct {
	MinDelay, Jitter time.Duration
	// These rates apply to whole messages, also on a stream. LateRate is the share that takes up to maxLateDelay longer.
	LossRate, DuplicateRate, LateRate float64
	Topology
}

func (conditions *Conditions) getRoundTrip(from, to protocol.MemberID) time.Duration {
	return 2 * (conditions.MinDelay + conditions.getDelay(from, to))
}

// NewRegionalScenario returns a cluster without faults in three regions, with round
// trips of 40, 60 and 80 ms. Each member has four cores and an uplink of 1 Gbit/s.
func NewRegionalScenario(seed uint64, memberCount int) Scenario {
	scenario := NewHealthyScenario(seed, memberCount)
	scenario.Network.RoundTrips = [regionCount]time.Duration{40 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond}
	scenario.Network.UplinkBytesPerSecond, scenario.CoreCount = 125_000_000, 4
	return scenario
}

// NewWorldwideScenario is NewRegionalScenario at the six sites of package sites, with their loss and impairments.
func NewWorldwideScenario(seed uint64, memberCount int) Scenario {
	scenario := NewRegionalScenario(seed, memberCount)
	scenario.Network.HasSixSites, scenario.Network.PacketLossRate, scenario.HasImpairments = true, sites.LossShare, true
	return scenario
}

// healthyParameters are those of a new network, unless the tests' flags change the version or the lead.
var healthyParameters = protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis)

// isPipelinedByDefault is set by the tests' flag -pipelined.
var isPipelinedByDefault bool

// setPeriod sets the period of parameters, and shortens a lead that is too long for it.
func setPeriod(parameters *protocol.Parameters, periodMillis uint32) {
	parameters.PeriodMillis, parameters.RoundLeadMillis = periodMillis, min(parameters.RoundLeadMillis, periodMillis*4/5)
	parameters.MaxRoundLeadMillis = min(parameters.MaxRoundLeadMillis, periodMillis*9/5)
}

// NewHealthyScenario returns a LAN cluster with default parameters and no fault.
func NewHealthyScenario(seed uint64, memberCount int) Scenario {
	return Scenario{
		Seed: seed, MemberCount: memberCount, Parameters: healthyParameters, IsPipelined: isPipelinedByDefault,
		Network:      Conditions{MinDelay: 200 * time.Microsecond, Jitter: 2 * time.Millisecond},
		MaxSyncDelay: time.Millisecond, LogBlockCount: signer.MinBlockCount, MaxClockSkew: 2 * time.Millisecond,
		FaultDuration: 20 * time.Second,
	}
}

// GenerateScenario draws a scenario from seed, and with a memberCount of 0 also
// a size of 4 to 31. Each scenario enables a random subset of the faults, which
// reaches rare interleavings sooner than enabling all.
func GenerateScenario(seed uint64, memberCount int) Scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	if drawnCount := 4 + random.IntN(pickOne(random, 1, 4, 10, 28)); memberCount == 0 {
		memberCount = drawnCount
	}
	faultLimit := protocol.ComputeFaultLimit(memberCount)
	scenario := NewHealthyScenario(seed, memberCount)
	scenario.LiarCount = pickOne(random, 0, random.IntN(faultLimit+1), faultLimit, faultLimit)
	scenario.Parameters.EpochLength = pickOne[uint32](random, 4, 4, 7, 16, 1024)
	scenario.Parameters.SealLag = pickOne[uint32](random, 1, 2, 2, 4)
	scenario.Network = Conditions{
		MinDelay:      pickDuration(random, time.Millisecond, 0, 1, 10, 30),
		Jitter:        pickDuration(random, time.Millisecond, 1, 5, 30),
		LossRate:      pickOne(random, 0, 0, 0.01, 0.05, 0.15),
		DuplicateRate: pickOne(random, 0, 0.05),
		LateRate:      pickOne(random, 0, 0, 0.01, 0.1),
	}
	scenario.MaxSyncDelay = pickDuration(random, time.Millisecond, 1, 5, 20)
	scenario.LogBlockCount = pickOne[uint32](random, signer.MinBlockCount, 48)
	scenario.MaxClockSkew = pickDuration(random, time.Millisecond, 1, 10, 40)
	scenario.FaultDuration = pickDuration(random, time.Second, 15, 25, 45)
	scenario.MeanFaultInterval = pickDuration(random, time.Millisecond, 300, 1000, 3000)
	for _, fault := range allFaults {
		if random.IntN(5) < 2 {
			scenario.Faults = append(scenario.Faults, fault)
		}
	}
	for range 1 + random.IntN(4) {
		scenario.Behaviours = append(scenario.Behaviours, pickOne(random, adversary.ListBehaviours()...))
	}
	if random.IntN(4) == 0 {
		scenario.Behaviours = []string{adversary.All}
	}
	scenario.AreProofsShared = random.IntN(2) == 0
	if scenario.Network.MinDelay <= time.Millisecond && random.IntN(2) == 0 {
		scenario.Network.Topology = NewRegionalScenario(seed, memberCount).Network.Topology
		scenario.Network.PacketLossRate, scenario.Network.BurstRate = pickOne(random, 0, 0.01, 0.05), pickOne(random, 0, 0.005, 0.05)
	}
	scenario.BlockedUDPCount = pickOne(random, 0, 0, 0, random.IntN(memberCount+1))
	scenario.BlockedUDPCount = max(scenario.BlockedUDPCount, pickOne(random, 0, 0, 0, 0, 0, random.IntN(memberCount+1)))
	scenario.CoreCount, scenario.MaxJobDelay = pickOne(random, 0, 1, 4), pickDuration(random, time.Millisecond, 0, 1, 10)
	if parameters := &scenario.Parameters; parameters.RoundLeadMillis > 0 {
		parameters.RoundLeadMillis = pickOne(random, 0, 0, parameters.RoundLeadMillis, parameters.RoundLeadMillis, parameters.RoundLeadMillis, 400)
	}
	if parameters := &scenario.Parameters; parameters.RoundLeadMillis == 0 && random.IntN(2) == 0 {
		parameters.Format, parameters.MaxRoundTripMillis = protocol.FormatV1, 0
	}
	return scenario
}

// GenerateCombinedScenario draws a scenario in which seals, evidence, restarts, long shutdowns, clock
// steps, disk replacements, rotations, removals, reinstatements and changes of the period all meet.
func GenerateCombinedScenario(seed uint64, memberCount int) Scenario {
	random := rand.New(rand.NewPCG(seed, 2))
	scenario := GenerateScenario(seed, cmp.Or(memberCount, 4+random.IntN(9)))
	scenario.LiarCount = 1 + random.IntN(protocol.ComputeFaultLimit(scenario.MemberCount))
	scenario.Behaviours = pickOne(random, []string{adversary.All}, []string{
		pickOne(random, "conflicting_seals", "unrequested_seals", "mislabelled_seals"),
		pickOne(random, "conflicting_proposals", "masked_proposals", "conflicting_votes", "single_conflict"),
	})
	scenario.AreProofsShared, scenario.HasMemberChanges, scenario.ApplicantCount = true, true, 2
	scenario.Network.LossRate, scenario.Network.LateRate = 0, min(scenario.Network.LateRate, maxTolerableLossRate)
	scenario.Parameters.EpochLength = min(scenario.Parameters.EpochLength, 8)
	scenario.MeanChangeInterval, scenario.MeanAmendmentInterval = 3*time.Second, 5*time.Second
	scenario.FaultDuration, scenario.MeanFaultInterval = time.Minute, pickDuration(random, time.Second, 1, 2, 4)
	scenario.Faults = listFaults("crash", "power_loss", "clock_step", "disk_replacement", pickOne(random, "partition", "pause"))
	scenario.LongShutdownCount = random.IntN(3)
	return scenario
}

// GenerateMoveScenario draws a scenario in which a member's former machine returns after a replacement, and f liars match every log nonce.
// That member's old disk is one fault more, so no other fault loses a log, and the liars withhold nothing unless the honest others are a quorum.
func GenerateMoveScenario(seed uint64, memberCount int) Scenario {
	random := rand.New(rand.NewPCG(seed, 3))
	scenario := GenerateScenario(seed, cmp.Or(memberCount, 4+random.IntN(9)))
	if scenario.MemberCount%3 != 0 {
		scenario.Behaviours = nil
	}
	scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(scenario.MemberCount), append(scenario.Behaviours, "understated_recovery_replies")
	scenario.HasMoveAcrossHandover, scenario.HasMemberChanges, scenario.ApplicantCount, scenario.AreProofsShared = true, true, 1, false
	scenario.Parameters.EpochLength, scenario.Network.LossRate = min(scenario.Parameters.EpochLength, 8), min(scenario.Network.LossRate, maxTolerableLossRate)
	scenario.FaultDuration, scenario.MeanFaultInterval = 35*time.Second, pickDuration(random, time.Second, 2, 5)
	scenario.Faults = listFaults(pickOne(random, "none", "crash", "pause"), pickOne(random, "none", "partition", "selective_loss", "nonce_records_loss", "power_loss"))
	return scenario
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func pickDuration(random *rand.Rand, unit time.Duration, multiples ...int) time.Duration {
	return time.Duration(pickOne(random, multiples...)) * unit
}
