package protocol

import (
	"encoding/json"
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol/codec"
)

// Limits on [Parameters].
const (
	MinPeriodMillis      = 20
	MaxPeriodMillis      = 3_600_000
	MinEpochLength       = 4
	MaxSealLag           = 8
	MaxEarlySealCount    = MaxSealLag - 1
	RoundTripLimitMillis = 60_000
	BatchLimitMiB        = 64
)

// DefaultMaxRoundTripMillis is the round trip for which a new network is sized.
const DefaultMaxRoundTripMillis = 80

// Parameters are the constants that a member set agrees on.
type Parameters struct {
	// Format is that of the member set and its headers.
	Format Format `json:"version"`
	// PeriodMillis is the length of a slot. A slot has at most one batch.
	PeriodMillis uint32 `json:"period_ms"`
	// MaxTimeErrorMillis bounds the distance between a certified time and the
	// median clock of the honest members.
	MaxTimeErrorMillis uint32 `json:"max_time_error_ms"`
	// EpochLength is the number of batches with one seed and coordinator order.
	EpochLength uint32 `json:"epoch_length"`
	// SealLag is the distance from a batch to the header that records it as sealed or void.
	SealLag uint32 `json:"seal_lag"`

	// The remaining fields are 0 in FormatV1.

	// MaxRoundTripMillis is the longest round trip between two members. Read it with GetMaxRoundTrip.
	MaxRoundTripMillis uint32 `json:"max_round_trip_ms"`
	// RoundLeadMillis is how long before its slot a batch opens.
	RoundLeadMillis uint32 `json:"round_lead_ms"`
	// MaxBatchMiB limits the content of a gateway batch. If it is not 0, a seal needs proof of availability.
	MaxBatchMiB uint32 `json:"max_batch_mib"`

	// MaxRoundLeadMillis limits [Header.LeadMillis]. It is 0 before FormatV3. Read it with GetMaxRoundLead.
	MaxRoundLeadMillis uint32 `json:"max_round_lead_ms"`
}

// GetDefaultParameters returns a 500 ms period, a 250 ms time bound, epochs of
// 1,024 batches and a seal lag of 2, in FormatV1. See [Parameters.UpgradeFormat].
func GetDefaultParameters() Parameters {
	return Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 1024, SealLag: 2}
}

// UpgradeFormat returns p in FormatV2, with maxRoundTripMillis and its default lead.
func (p Parameters) UpgradeFormat(maxRoundTripMillis uint32) Parameters {
	p.Format, p.MaxRoundTripMillis = FormatV2, maxRoundTripMillis
	p.RoundLeadMillis = ComputeDefaultLeadMillis(p.PeriodMillis, maxRoundTripMillis)
	return p
}

// UpgradeToVersion3 returns p, which is in FormatV2 or later, in FormatV3 with sealLag and the default limit of its lead.
func (p Parameters) UpgradeToVersion3(sealLag uint32) Parameters {
	const maxExtraLeadMillis = 500
	p.Format, p.SealLag = FormatV3, sealLag
	p.MaxRoundLeadMillis = uint32(min(uint64(p.RoundLeadMillis)+maxExtraLeadMillis, 9*uint64(p.PeriodMillis)/5))
	return p
}

// ComputeDefaultLeadMillis returns three one-way trips plus 80 ms, and at most 0.8 periods.
func ComputeDefaultLeadMillis(periodMillis, maxRoundTripMillis uint32) uint32 {
	return uint32(min(3*uint64(maxRoundTripMillis)/2+80, 4*uint64(periodMillis)/5))
}

// Transcode implements [codec.Value]. FormatV1 starts with the period. Each later format starts with
// its version number in four bytes, which is below MinPeriodMillis.
func (p *Parameters) Transcode(c *codec.Codec) {
	first := p.PeriodMillis
	if p.Format != FormatV1 {
		first = uint32(p.Format.GetVersion())
	}
	c.Uint32(&first)
	if c.IsDecoding() {
		*p = Parameters{PeriodMillis: first}
		if uint32(FormatV2.GetVersion()) <= first && first <= uint32(latestFormat.GetVersion()) {
			p.Format = Format(first - 1)
		}
	}
	if p.Format != FormatV1 {
		c.Uint32(&p.PeriodMillis)
	}
	c.Uint32(&p.MaxTimeErrorMillis)
	c.Uint32(&p.EpochLength)
	c.Uint32(&p.SealLag)
	if p.Format != FormatV1 {
		c.Uint32(&p.MaxRoundTripMillis)
		c.Uint32(&p.RoundLeadMillis)
		c.Uint32(&p.MaxBatchMiB)
	}
	if p.Format >= FormatV3 {
		c.Uint32(&p.MaxRoundLeadMillis)
	}
}

// MarshalJSON returns only the keys of p.Format, because its released verifiers refuse others.
func (p Parameters) MarshalJSON() ([]byte, error) {
	if p.Format == FormatV1 {
		return fmt.Appendf(nil, `{"period_ms":%d,"max_time_error_ms":%d,"epoch_length":%d,"seal_lag":%d}`,
			p.PeriodMillis, p.MaxTimeErrorMillis, p.EpochLength, p.SealLag), nil
	}
	type allFields Parameters
	if p.Format == FormatV2 {
		return json.Marshal(struct {
			allFields
			Hidden *uint32 `json:"max_round_lead_ms,omitempty"`
		}{allFields: allFields(p)})
	}
	return json.Marshal(allFields(p))
}

// GetPeriod returns PeriodMillis as a duration.
func (p Parameters) GetPeriod() time.Duration {
	return time.Duration(p.PeriodMillis) * time.Millisecond
}

// GetMaxRoundTrip returns MaxRoundTripMillis as a duration. FormatV1 implies 0.7 of the time bound less 60 ms, and at least 2 ms.
func (p Parameters) GetMaxRoundTrip() time.Duration {
	if p.Format == FormatV1 {
		return time.Duration(max(int64(p.MaxTimeErrorMillis)*7/10-60, 2)) * time.Millisecond
	}
	return time.Duration(p.MaxRoundTripMillis) * time.Millisecond
}

// GetRoundLead returns RoundLeadMillis as a duration.
func (p Parameters) GetRoundLead() time.Duration {
	return time.Duration(p.RoundLeadMillis) * time.Millisecond
}

// GetMaxRoundLead returns the longest time by which a batch opens before its slot. Before FormatV3 the lead is constant.
func (p Parameters) GetMaxRoundLead() time.Duration {
	return time.Duration(max(p.RoundLeadMillis, p.MaxRoundLeadMillis)) * time.Millisecond
}

// HasGateway reports whether a seal needs proof that its batch is available.
func (p Parameters) HasGateway() bool { return p.MaxBatchMiB > 0 }

// GetMaxBatchBytes returns MaxBatchMiB in bytes.
func (p Parameters) GetMaxBatchBytes() int { return int(p.MaxBatchMiB) << 20 }

// CountEarlySeals returns how many of the first [Header.EarlySeals] a header may set. FormatV2 has one field, and allows it
// only with a seal lag of 2: with a higher one, a restored member could lack the header that made a seal final.
func (p Parameters) CountEarlySeals() int {
	if p.Format >= FormatV3 || p.Format == FormatV2 && p.SealLag == 2 {
		return int(p.SealLag) - 1
	}
	return 0
}

// Validate returns nil if every parameter is within its limits.
func (p Parameters) Validate() error {
	switch {
	case p.Format > latestFormat:
		return fmt.Errorf("version=%s, expected 1, 2 or 3", p.Format)
	case p.PeriodMillis < MinPeriodMillis || p.PeriodMillis > MaxPeriodMillis:
		return fmt.Errorf("period_ms=%d, expected %d to %d", p.PeriodMillis, MinPeriodMillis, MaxPeriodMillis)
	case p.MaxTimeErrorMillis < 1 || p.MaxTimeErrorMillis > MaxPeriodMillis:
		return fmt.Errorf("max_time_error_ms=%d, expected 1 to %d", p.MaxTimeErrorMillis, MaxPeriodMillis)
	case p.EpochLength < MinEpochLength:
		return fmt.Errorf("epoch_length=%d, expected at least %d", p.EpochLength, MinEpochLength)
	case p.SealLag < 1 || p.SealLag > min(MaxSealLag, p.EpochLength):
		return fmt.Errorf("seal_lag=%d, expected 1 to %d", p.SealLag, min(MaxSealLag, p.EpochLength))
	case p.Format == FormatV1 && p.MaxRoundTripMillis|p.RoundLeadMillis|p.MaxBatchMiB != 0:
		return fmt.Errorf("max_round_trip_ms=%d round_lead_ms=%d max_batch_mib=%d, expected none of them in version 1", p.MaxRoundTripMillis, p.RoundLeadMillis, p.MaxBatchMiB)
	case p.Format != FormatV1 && (p.MaxRoundTripMillis < 1 || p.MaxRoundTripMillis > RoundTripLimitMillis):
		return fmt.Errorf("max_round_trip_ms=%d, expected 1 to %d", p.MaxRoundTripMillis, RoundTripLimitMillis)
	case p.RoundLeadMillis >= p.PeriodMillis:
		return fmt.Errorf("round_lead_ms=%d, expected less than period_ms=%d", p.RoundLeadMillis, p.PeriodMillis)
	case p.MaxBatchMiB > BatchLimitMiB:
		return fmt.Errorf("max_batch_mib=%d, expected 0 to %d", p.MaxBatchMiB, BatchLimitMiB)
	case p.Format < FormatV3 && p.MaxRoundLeadMillis != 0:
		return fmt.Errorf("max_round_lead_ms=%d, expected none before version 3", p.MaxRoundLeadMillis)
	case p.Format >= FormatV3 && (p.MaxRoundLeadMillis < p.RoundLeadMillis || p.MaxRoundLeadMillis >= 2*p.PeriodMillis):
		return fmt.Errorf("max_round_lead_ms=%d, expected from round_lead_ms=%d to less than twice period_ms=%d",
			p.MaxRoundLeadMillis, p.RoundLeadMillis, p.PeriodMillis)
	}
	return nil
}

// validateSuccessor returns nil if the next member set may have the parameters next.
func (p Parameters) validateSuccessor(next Parameters) error {
	switch {
	case next.Format < FormatV3 && next.SealLag != p.SealLag:
		return fmt.Errorf("seal_lag=%d, expected %d: it is fixed before version 3", next.SealLag, p.SealLag)
	case next.SealLag != p.SealLag && next.SealLag != p.SealLag+1:
		return fmt.Errorf("seal_lag=%d, expected %d or %d: one change raises it by at most 1", next.SealLag, p.SealLag, p.SealLag+1)
	case next.Format < p.Format:
		return fmt.Errorf("version=%s, expected at least %s: it never decreases", next.Format, p.Format)
	case p.HasGateway() && !next.HasGateway():
		return fmt.Errorf("max_batch_mib=0, expected 1 to %d: it never returns to 0", BatchLimitMiB)
	}
	return nil
}
