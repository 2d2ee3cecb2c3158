package config

import (
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// upgradeFormat returns parameters in the format of options, with the values that version 1 lacks.
func (options ParameterOptions) upgradeFormat(parameters protocol.Parameters) (protocol.Parameters, error) {
	roundTrip := options.MaxRoundTrip
	if roundTrip == 0 {
		roundTrip = min(protocol.DefaultMaxRoundTripMillis*time.Millisecond, ComputeSupportedRoundTrip(parameters))
	}
	parameters = parameters.UpgradeFormat(uint32((roundTrip + time.Millisecond - 1).Milliseconds()))
	// The default lead leaves a seal its time.
	if maxLead := options.Period*9/10 - parameters.GetMaxRoundTrip(); parameters.SealLag == 1 {
		parameters.RoundLeadMillis = min(parameters.RoundLeadMillis, uint32(max(0, maxLead.Milliseconds())))
	}
	if lead := options.RoundLead; lead != nil {
		if *lead < 0 || *lead >= options.Period || *lead%time.Millisecond != 0 {
			return parameters, fmt.Errorf("round lead is %s, expected whole milliseconds from 0 to less than the period of %s", lead, options.Period)
		}
		parameters.RoundLeadMillis = uint32(lead.Milliseconds())
	}
	parameters.MaxBatchMiB = options.MaxBatchMiB
	if options.Format == protocol.FormatV2 {
		return parameters, nil
	}
	parameters = parameters.UpgradeToVersion3(parameters.SealLag)
	if limit := options.MaxRoundLead; limit != nil {
		if *limit < parameters.GetRoundLead() || *limit >= 2*options.Period || *limit%time.Millisecond != 0 {
			return parameters, fmt.Errorf("max round lead is %s, expected whole milliseconds from the round lead of %s to less than %s",
				limit, parameters.GetRoundLead(), 2*options.Period)
		}
		parameters.MaxRoundLeadMillis = uint32(limit.Milliseconds())
	}
	return parameters, nil
}

// ComputeSupportedRoundTrip returns the round trip that parameters state or imply, limited to what their period allows.
// The seal lag limits only an implied one, so that a change of other parameters keeps a stated one.
func ComputeSupportedRoundTrip(parameters protocol.Parameters) time.Duration {
	roundTrip := min(parameters.GetMaxRoundTrip(), ComputeMaxRoundTrip(parameters))
	if parameters.Format == protocol.FormatV1 {
		return min(roundTrip, computeSealedRoundTrip(parameters))
	}
	return roundTrip
}

// CheckSealWindow returns nil unless parameters turn gateways on and leave a leader too little time to seal.
func CheckSealWindow(parameters protocol.Parameters) error {
	schedule := parameters.ComputeSealSchedule()
	if required := schedule.Window - schedule.MaxCollection + schedule.MinCollection; parameters.HasGateway() && schedule.Window < required {
		return fmt.Errorf("seal window is %s with seal_lag=%d round_lead_ms=%d max_round_trip_ms=%d, expected at least %s for max_batch_mib=%d: choose a shorter lead, a longer period or, at genesis or in version 3, a higher seal lag",
			schedule.Window, parameters.SealLag, parameters.RoundLeadMillis, parameters.MaxRoundTripMillis, required, parameters.MaxBatchMiB)
	}
	return nil
}
