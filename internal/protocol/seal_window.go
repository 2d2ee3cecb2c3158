package protocol

import "time"

// storageTime is a shard's sync and the storers' signatures.
const storageTime = 20 * time.Millisecond

// SealSchedule divides the time in which a leader's gateway must seal its batch.
type SealSchedule struct {
	// Window runs from the certificate's arrival at the leader until its seal must leave.
	Window time.Duration
	// MinCollection and MaxCollection bound the time to collect runs. Window is too short if MaxCollection is the lesser.
	MinCollection, MaxCollection time.Duration
	// Upload is the time for all shards to leave the leader.
	Upload time.Duration
}

// ComputeSealDeadline returns the time from the start of a batch's slot until members may anchor the header that voids it.
// The adaptive lead of FormatV3 takes at most one period from it, and none from a seal lag below 3. The deadline
// is thus constant within a member set, and never earlier than with a seal lag of 2 in FormatV2.
func (p Parameters) ComputeSealDeadline() time.Duration {
	lead := p.GetRoundLead()
	if p.SealLag > 2 {
		lead = min(p.GetMaxRoundLead(), lead+p.GetPeriod())
	}
	return time.Duration(p.SealLag)*p.GetPeriod() - lead
}

// ComputeSealSchedule returns the schedule at the longest round trip of p.
func (p Parameters) ComputeSealSchedule() SealSchedule {
	period, roundTrip := p.GetPeriod(), p.GetMaxRoundTrip()
	// The certificate takes one trip to the leader, and the seal one to the members, before the recording batch opens.
	schedule := SealSchedule{Window: p.ComputeSealDeadline() - roundTrip, MinCollection: period * 2 / 5, Upload: period * 2 / 5}
	schedule.MaxCollection = schedule.Window - schedule.Upload - roundTrip - storageTime
	return schedule
}
