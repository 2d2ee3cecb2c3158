// Package load drives clients against a cluster's honest members and records what they send and receive.
package load

import (
	"fmt"
	"math"
	"slices"

	"laketon.example/laketon/internal/lab/history"
)

// Config describes the clients. With the zero value, each honest member gets one subscriber and a status poll.
type Config struct {
	// Phases may overlap; their loads add up.
	Phases []Phase `json:"phases,omitempty"`
	// ZipfExponent gives the member of rank k a weight of 1/k^ZipfExponent. The default is 1.
	ZipfExponent float64 `json:"zipf_exponent,omitempty"`
	// StatusInterval is the time between status requests to each member. The default is 2 s.
	StatusInterval history.Duration `json:"status_interval,omitempty"`
	// EvidenceInterval, if set, is the time between requests for each member's accused. Each served proof is fetched.
	EvidenceInterval history.Duration `json:"evidence_interval,omitempty"`
	// ExportInterval, if set, is the time between audits of a random member's bundle.
	ExportInterval history.Duration `json:"export_interval,omitempty"`
	// FailoverInterval, if set, is the time between calls of a client whose first node lies.
	FailoverInterval history.Duration `json:"failover_interval,omitempty"`
	// Seals, if set, makes the honest leaders seal their batches.
	Seals *SealMix `json:"seals,omitempty"`
}

// Phase is a load that lasts from From to To, which are offsets from the run's start. To defaults to the end.
type Phase struct {
	From history.Duration `json:"from,omitempty"`
	To   history.Duration `json:"to,omitempty"`
	// The rates are requests per second over all members, as a Poisson process that does not wait for answers.
	// Reads are batch, round and status requests in equal shares.
	ReadRate  float64 `json:"reads_per_second,omitempty"`
	TimeRate  float64 `json:"time_requests_per_second,omitempty"`
	StampRate float64 `json:"stamps_per_second,omitempty"`
	// The rates are multiplied by BurstFactor during the last BurstDuration of each BurstInterval.
	BurstFactor   float64          `json:"burst_factor,omitempty"`
	BurstDuration history.Duration `json:"burst_duration,omitempty"`
	BurstInterval history.Duration `json:"burst_interval,omitempty"`
	// SubscriberCount event streams are read promptly. SlowSubscriberCount replay from batch 1 and are barely read.
	SubscriberCount     int `json:"subscribers,omitempty"`
	SlowSubscriberCount int `json:"slow_subscribers,omitempty"`
	// TimeClientCount clients each ask a random member for the time as soon as they have the previous answer.
	TimeClientCount int `json:"time_clients,omitempty"`
}

// SealMix gives the shares of batches whose leader seals after the deadline or not at all. The rest are sealed at once.
type SealMix struct {
	LateShare  float64 `json:"late_share,omitempty"`
	NeverShare float64 `json:"never_share,omitempty"`
}

// Validate returns nil if no value of config is out of range.
func (config *Config) Validate() error {
	if interval := min(config.StatusInterval, config.EvidenceInterval, config.ExportInterval, config.FailoverInterval); config.ZipfExponent < 0 || interval < 0 {
		return fmt.Errorf("load has zipf_exponent=%g and an interval of %s, expected no negative value", config.ZipfExponent, interval)
	}
	if mix := config.Seals; mix != nil && (min(mix.LateShare, mix.NeverShare) < 0 || mix.LateShare+mix.NeverShare > 1) {
		return fmt.Errorf("load late_share=%g never_share=%g, expected shares with a sum of at most 1", mix.LateShare, mix.NeverShare)
	}
	for index, phase := range config.Phases {
		switch {
		case phase.From < 0 || phase.To != 0 && phase.To <= phase.From:
			return fmt.Errorf("load phase %d: from=%s to=%s, expected 0 <= from < to", index, phase.From, phase.To)
		case min(phase.ReadRate, phase.TimeRate, phase.StampRate) < 0 || min(phase.SubscriberCount, phase.SlowSubscriberCount, phase.TimeClientCount) < 0:
			return fmt.Errorf("load phase %d: a rate or count is negative, expected at least 0", index)
		case phase.BurstFactor != 0 && (phase.BurstFactor < 1 || phase.BurstDuration <= 0 || phase.BurstDuration > phase.BurstInterval):
			return fmt.Errorf("load phase %d: burst_factor=%g burst_duration=%s burst_interval=%s, expected a factor of at least 1 and 0 < duration <= interval",
				index, phase.BurstFactor, phase.BurstDuration, phase.BurstInterval)
		}
	}
	return nil
}

// ScalePhases returns config with its rates and client counts multiplied: by remoteShare those that a machine
// without members can send, and the others by localShare. Counts are rounded up.
func (config *Config) ScalePhases(localShare, remoteShare float64) Config {
	scaled := *config
	scaled.Phases = slices.Clone(config.Phases)
	scaleCount := func(count *int, share float64) { *count = int(math.Ceil(float64(*count) * share)) }
	for index := range scaled.Phases {
		phase := &scaled.Phases[index]
		phase.ReadRate *= localShare
		scaleCount(&phase.TimeClientCount, localShare)
		phase.TimeRate *= remoteShare
		phase.StampRate *= remoteShare
		scaleCount(&phase.SubscriberCount, remoteShare)
		scaleCount(&phase.SlowSubscriberCount, remoteShare)
	}
	return scaled
}
