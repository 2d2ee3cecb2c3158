// Package sites defines the worldwide network on which the simulator and the scenarios measure.
package sites

import (
	"slices"
	"time"
)

// Site is one of the six sites.
type Site int

// The sites, in descending order of size.
const (
	London Site = iota
	NewYork
	Frankfurt
	Singapore
	Tokyo
	Sydney
	// Count is the number of sites.
	Count
)

const (
	// MaxRoundTrip is the round trip between Frankfurt and Sydney.
	MaxRoundTrip = 265 * time.Millisecond
	// LossShare of the packets between two sites are lost.
	LossShare = 0.001
	// SlowSyncDelay is the duration of each sync of a member with SlowSyncs.
	SlowSyncDelay = 20 * time.Millisecond
	// MaxClockError bounds the offset of a member with WrongClock.
	MaxClockError = 50 * time.Millisecond
)

var (
	names       = [Count]string{"london", "new-york", "frankfurt", "singapore", "tokyo", "sydney"}
	percentages = [Count]int{31, 25, 19, 13, 6, 6}
	// roundTripMillis holds Azure's published medians, and 2 inside a site.
	roundTripMillis = [Count][Count]int{
		{2, 80, 17, 167, 229, 260},
		{80, 2, 95, 235, 172, 199},
		{17, 95, 2, 167, 235, 265},
		{167, 235, 167, 2, 74, 96},
		{229, 172, 235, 74, 2, 103},
		{260, 199, 265, 96, 103, 2},
	}
	assignments = buildAssignments()
)

// buildAssignments gives each index to the site that is furthest below its percentage, so every prefix has nearly those percentages.
func buildAssignments() (assigned [100]Site) {
	var deficits [Count]int
	for index := range assigned {
		for site, percentage := range percentages {
			deficits[site] += percentage
		}
		assigned[index] = Site(slices.Index(deficits[:], slices.Max(deficits[:])))
		deficits[assigned[index]] -= len(assigned)
	}
	return assigned
}

// GetSite returns the site of the member or host with the given index.
func GetSite(index int) Site { return assignments[index%len(assignments)] }

// GetRoundTrip returns the round trip between two sites.
func GetRoundTrip(from, to Site) time.Duration {
	return time.Duration(roundTripMillis[from][to]) * time.Millisecond
}

func (site Site) String() string { return names[site] }

// Impairment is a permanent defect of one member's machine.
type Impairment string

// A tenth of the members have one of the first three impairments, and another tenth have WrongClock.
const (
	SlowSyncs  Impairment = "slow_syncs"
	LimitedCPU Impairment = "limited_cpu"
	BlockedUDP Impairment = "blocked_udp"
	WrongClock Impairment = "wrong_clock"
)

// GetImpairment returns the impairment of the member with the given index, or "".
func GetImpairment(index int) Impairment {
	switch index % 10 {
	case 3:
		return []Impairment{SlowSyncs, LimitedCPU, BlockedUDP}[index/10%3]
	case 8:
		return WrongClock
	default:
		return ""
	}
}
