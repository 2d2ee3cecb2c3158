package config

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// These limits apply to new parameters only. The protocol's are wider, so that every stored member set stays valid.
const (
	// minTimeBound is what scheduling and clock noise take even on one host.
	minTimeBound = 10 * time.Millisecond
	// maxEpochDuration lets a correction or a key rotation, which takes up to two epochs, pass within two weeks.
	maxEpochDuration = 7 * 24 * time.Hour
	// processingTime is what a phase takes beyond its round trip, with retransmissions, at 300 members.
	processingTime = 60 * time.Millisecond
)

// ParameterOptions describes new parameters.
type ParameterOptions struct {
	Period time.Duration
	// MaxTimeError is 0 for the larger of half the period and ComputeTimeBound.
	MaxTimeError time.Duration
	// MaxRoundTrip is the longest round trip between two members, or 0 if it is not stated.
	MaxRoundTrip         time.Duration
	EpochLength, SealLag uint32
	Format               protocol.Format
	// RoundLead is nil for the default of the round trip. FormatV1 ignores it and MaxBatchMiB.
	RoundLead   *time.Duration
	MaxBatchMiB uint32
	// MaxRoundLead is nil for the default of the lead. Only FormatV3 has it.
	MaxRoundLead *time.Duration
}

// ComputeTimeBound returns the least time bound with which format keeps its pace at roundTrip. It is 0 for 0.
// Version 1 derives its timeouts from 0.7 of the bound. Version 2 only needs a prepare vote to arrive within it.
func ComputeTimeBound(format protocol.Format, roundTrip time.Duration) time.Duration {
	if roundTrip == 0 {
		return 0
	}
	if format != protocol.FormatV1 {
		return (roundTrip/2 + processingTime).Truncate(time.Millisecond)
	}
	return ((roundTrip + processingTime) * 10 / 7).Truncate(time.Millisecond)
}

// ComputeFullPaceRoundTrip returns the longest round trip at which every slot has a batch. It may be negative.
func ComputeFullPaceRoundTrip(parameters protocol.Parameters) time.Duration {
	if parameters.Format != protocol.FormatV1 {
		return min(computeRoundTripCapacity(parameters), computeSealedRoundTrip(parameters))
	}
	delayBound := (time.Duration(parameters.MaxTimeErrorMillis) * time.Millisecond * 7 / 10).Round(time.Millisecond)
	return min(delayBound-processingTime, ComputeMaxRoundTrip(parameters), computeSealedRoundTrip(parameters))
}

// ComputeMaxRoundTrip returns the longest round trip at which no coordinator can pass over a ticket:
// members hold their anchors for 1.5 declared round trips, and at least 0.7 periods.
func ComputeMaxRoundTrip(parameters protocol.Parameters) time.Duration {
	return max((parameters.GetPeriod() * 7 / 15).Truncate(time.Millisecond), time.Duration(parameters.MaxRoundTripMillis)*time.Millisecond)
}

// computeRoundTripCapacity returns the longest round trip at which a batch's three trips fit in 0.9 periods.
func computeRoundTripCapacity(parameters protocol.Parameters) time.Duration {
	return (parameters.GetPeriod() * 3 / 5).Truncate(time.Millisecond)
}

// computeSealedRoundTrip returns the longest round trip that a seal lag of 1 allows, and no limit for a higher one. No anchor is chained then, so
// a batch's four trips and its seal's trip must fit in 0.9 periods, and so must the lead and the trips of the certificate and the seal.
func computeSealedRoundTrip(parameters protocol.Parameters) time.Duration {
	if parameters.SealLag > 1 {
		return math.MaxInt64
	}
	usable := parameters.GetPeriod() * 9 / 10
	return min(usable*2/5, usable-parameters.GetRoundLead()).Truncate(time.Millisecond)
}

// BuildParameters returns parameters that have passed [CheckParameters].
func (options ParameterOptions) BuildParameters() (protocol.Parameters, error) {
	const minPeriod, maxDuration = protocol.MinPeriodMillis * time.Millisecond, protocol.MaxPeriodMillis * time.Millisecond
	period := options.Period
	if period < minPeriod || period > maxDuration || period%time.Millisecond != 0 {
		return protocol.Parameters{}, fmt.Errorf("period is %s, expected whole milliseconds from %s to %s", period, minPeriod, maxDuration)
	}
	bound := cmp.Or(options.MaxTimeError, max((period/2).Truncate(time.Millisecond), min(ComputeTimeBound(options.Format, options.MaxRoundTrip), maxDuration)))
	if bound < 0 || bound > maxDuration || bound%time.Millisecond != 0 {
		return protocol.Parameters{}, fmt.Errorf("max time error is %s, expected whole milliseconds from %s to %s", bound, minTimeBound, maxDuration)
	}
	parameters := protocol.Parameters{
		PeriodMillis: uint32(period.Milliseconds()), MaxTimeErrorMillis: uint32(bound.Milliseconds()), EpochLength: options.EpochLength, SealLag: options.SealLag,
	}
	if options.Format != protocol.FormatV1 {
		var err error
		if parameters, err = options.upgradeFormat(parameters); err != nil {
			return parameters, err
		}
	}
	return parameters, CheckParameters(parameters, options.MaxRoundTrip)
}

// CheckParameters returns nil if parameters are valid, and can work for members that are up to maxRoundTrip apart.
func CheckParameters(parameters protocol.Parameters, maxRoundTrip time.Duration) error {
	if maxRoundTrip < 0 || maxRoundTrip > protocol.RoundTripLimitMillis*time.Millisecond {
		return fmt.Errorf("max round trip is %s, expected 0 to 1m", maxRoundTrip)
	}
	if err := parameters.Validate(); err != nil {
		return err
	}
	maxRoundTrip = max(maxRoundTrip, time.Duration(parameters.MaxRoundTripMillis)*time.Millisecond)
	period, bound := parameters.GetPeriod(), time.Duration(parameters.MaxTimeErrorMillis)*time.Millisecond
	roundTripMillis, minBound := (maxRoundTrip + time.Millisecond - 1).Milliseconds(), max(minTimeBound, maxRoundTrip)
	if parameters.Format != protocol.FormatV1 {
		minBound = max(minTimeBound, maxRoundTrip/2)
	}
	switch maxEpochLength := int64(maxEpochDuration / period); {
	case parameters.Format != protocol.FormatV1 && maxRoundTrip > computeRoundTripCapacity(parameters):
		return fmt.Errorf("period is %s, expected at least %s for a round trip of %s: a batch takes three one-way trips",
			period, time.Duration((roundTripMillis*5+2)/3)*time.Millisecond, maxRoundTrip)
	case parameters.Format != protocol.FormatV1 && maxRoundTrip > ComputeMaxRoundTrip(parameters):
		return fmt.Errorf("max_round_trip_ms=%d, expected at least %d: with less, a coordinator can choose the leader", parameters.MaxRoundTripMillis, roundTripMillis)
	case maxRoundTrip > ComputeMaxRoundTrip(parameters):
		return fmt.Errorf("period is %s, expected at least %s for a round trip of %s: with a shorter one, a coordinator can choose the leader",
			period, time.Duration((roundTripMillis*15+6)/7)*time.Millisecond, maxRoundTrip)
	case maxRoundTrip > computeSealedRoundTrip(parameters):
		return fmt.Errorf("max round trip is %s, expected at most %s with seal_lag=1 round_lead_ms=%d: slots would lack a batch, and seals would be void; choose a shorter lead, a longer period or, at genesis or in version 3, a higher seal lag",
			maxRoundTrip, max(0, computeSealedRoundTrip(parameters)), parameters.RoundLeadMillis)
	case bound < minBound:
		return fmt.Errorf("max time error is %s, expected at least %s: a proposal would be older than that when it arrives, and every batch would need retries",
			bound, minBound)
	case int64(parameters.EpochLength) > maxEpochLength:
		return fmt.Errorf("epoch_length=%d, expected at most %d, which is 7 days at a period of %s: changes and key rotations take up to two epochs",
			parameters.EpochLength, maxEpochLength, period)
	}
	return CheckSealWindow(parameters)
}
