package history

import (
	"fmt"
	"time"
)

// EntryLoad says when each sender's entries are due and how large they are.
type EntryLoad struct {
	// EntriesPerSecond is the sum over all senders, outside phases and bursts.
	EntriesPerSecond float64 `json:"entries_per_second"`
	// BusiestShare selects the exponent s of the shares 1/rank^s, so that the first sender has that share. 0 selects s = 1.
	BusiestShare float64 `json:"busiest_share,omitempty"`
	// Sizes defaults to 200 bytes.
	Sizes  *EntrySizes  `json:"sizes,omitempty"`
	Phases []EntryPhase `json:"phases,omitempty"`
	Bursts *EntryBursts `json:"bursts,omitempty"`
	// IsAsync replaces the client's producer by one request at a time with "Prefer: respond-async", which earlier releases also take.
	IsAsync bool `json:"async,omitempty"`
}

// EntrySizes describes the bytes of data in an entry.
type EntrySizes struct {
	Min  int `json:"min"`
	Mean int `json:"mean"`
	Max  int `json:"max"`
}

// EntryPhase multiplies every sender's rate by Factor between the offsets From and To. The factors of overlapping phases multiply.
type EntryPhase struct {
	From   Duration `json:"from"`
	To     Duration `json:"to"`
	Factor float64  `json:"factor"`
}

// EntryBursts raises the first sender's rate until it has BusiestShare, for the last Duration of each Interval. The others keep theirs.
type EntryBursts struct {
	Interval     Duration `json:"interval"`
	Duration     Duration `json:"duration"`
	BusiestShare float64  `json:"busiest_share"`
}

// Validate returns nil if no value of load is out of range, and no entry has over maxSize bytes.
func (load *EntryLoad) Validate(maxSize int) error {
	if load.EntriesPerSecond <= 0 || load.BusiestShare < 0 || load.BusiestShare > 1 {
		return fmt.Errorf("entries_per_second=%g busiest_share=%g, expected a positive rate and a share of 0 to 1",
			load.EntriesPerSecond, load.BusiestShare)
	}
	if sizes := load.Sizes; sizes != nil {
		isConstant := sizes.Min == sizes.Mean && sizes.Mean == sizes.Max
		if sizes.Min < 0 || sizes.Max > maxSize || !isConstant && (sizes.Mean <= sizes.Min || sizes.Mean >= sizes.Max) {
			return fmt.Errorf("sizes has min=%d mean=%d max=%d, expected equal or ascending values from 0 to %d",
				sizes.Min, sizes.Mean, sizes.Max, maxSize)
		}
	}
	for index, phase := range load.Phases {
		if phase.From < 0 || phase.To <= phase.From || phase.Factor < 0 {
			return fmt.Errorf("phases[%d] has from=%s to=%s factor=%g, expected 0 <= from < to and a factor of at least 0",
				index, phase.From, phase.To, phase.Factor)
		}
	}
	if bursts := load.Bursts; bursts != nil {
		if bursts.Duration < minBurstDuration || bursts.Interval <= bursts.Duration || bursts.BusiestShare <= 0 || bursts.BusiestShare >= 1 {
			return fmt.Errorf("bursts has duration=%s interval=%s busiest_share=%g, expected %s <= duration < interval and 0 < share < 1",
				bursts.Duration, bursts.Interval, bursts.BusiestShare, minBurstDuration)
		}
	}
	return nil
}

// minBurstDuration bounds the number of rate changes in a run.
const minBurstDuration = Duration(100 * time.Millisecond)
