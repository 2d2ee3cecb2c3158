package config

import (
	"cmp"
	"fmt"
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
	// MaxTimeError is 0 for the larger of half the period and ComputeTimeBound(MaxRoundTrip).
	MaxTimeError time.Duration
	// MaxRoundTrip is the longest round trip between two members, or 0 if it is not stated.
	MaxRoundTrip         time.Duration
	EpochLength, SealLag uint32
	Format               protocol.Format
	// RoundLead is nil for the default of the round trip. FormatV1 ignores it and MaxBatchMiB.
	RoundLead   *time.Duration
	MaxBatchMiB uint32
}

// ComputeTimeBound returns the time bound whose delay bound, 0.7 of it, covers roundTrip and processing. It is 0 for 0.
func ComputeTimeBound(roundTrip time.Duration) time.Duration {
	if roundTrip == 0 {
		return 0
	}
	return ((roundTrip + processingTime) * 10 / 7).Truncate(time.Millisecond)
}

// ComputeFullPaceRoundTrip returns the longest round trip at which every slot has a batch. It may be negative.
func ComputeFullPaceRoundTrip(parameters protocol.Parameters) time.Duration {
	delayBound := (time.Duration(parameters.MaxTimeErrorMillis) * time.Millisecond * 7 / 10).Round(time.Millisecond)
	return min(delayBound-processingTime, ComputeMaxRoundTrip(parameters))
}

// ComputeMaxRoundTrip returns the longest round trip at which no coordinator can pass over a ticket:
// 1.5 round trips must fit in the 0.7 periods for which members hold their anchors.
func ComputeMaxRoundTrip(parameters protocol.Parameters) time.Duration {
	return (parameters.GetPeriod() * 7 / 15).Truncate(time.Millisecond)
}

// BuildParameters returns parameters that have passed [CheckParameters].
func (options ParameterOptions) BuildParameters() (protocol.Parameters, error) {
	const minPeriod, maxDuration = protocol.MinPeriodMillis * time.Millisecond, protocol.MaxPeriodMillis * time.Millisecond
	period := options.Period
	if period < minPeriod || period > maxDuration || period%time.Millisecond != 0 {
		return protocol.Parameters{}, fmt.Errorf("period is %s, expected whole milliseconds from %s to %s", period, minPeriod, maxDuration)
	}
	bound := cmp.Or(options.MaxTimeError, max((period/2).Truncate(time.Millisecond), min(ComputeTimeBound(options.MaxRoundTrip), maxDuration)))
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
	switch maxEpochLength := int64(maxEpochDuration / period); {
	case maxRoundTrip > ComputeMaxRoundTrip(parameters):
		roundTripMillis := (maxRoundTrip + time.Millisecond - 1).Milliseconds()
		return fmt.Errorf("period is %s, expected at least %s for a round trip of %s: with a shorter one, a coordinator can choose the leader",
			period, time.Duration((roundTripMillis*15+6)/7)*time.Millisecond, maxRoundTrip)
	case bound < max(minTimeBound, maxRoundTrip):
		return fmt.Errorf("max time error is %s, expected at least %s: a proposal would be older than that when it arrives, and every batch would need retries",
			bound, max(minTimeBound, maxRoundTrip))
	case int64(parameters.EpochLength) > maxEpochLength:
		return fmt.Errorf("epoch_length=%d, expected at most %d, which is 7 days at a period of %s: changes and key rotations take up to two epochs",
			parameters.EpochLength, maxEpochLength, period)
	}
	return checkSealWindow(parameters)
}
