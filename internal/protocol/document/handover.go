package document

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The types of a [Handover] and of [Handovers].
const (
	TypeHandover  Type = "handover"
	TypeHandovers Type = "handovers"
)

// Limits on one [Handovers] page, which keep it within those of a document.
const (
	maxPageHandoverCount = 512
	maxPageByteCount     = 1 << 20
)

func init() {
	registerType(TypeHandover, VerifyHandover)
	registerType(TypeHandovers, VerifyHandovers)
}

// Handover proves which member set took office after a batch.
type Handover struct {
	Type            Type          `json:"type"`
	MemberSetNumber uint32        `json:"member_set_number"`
	MemberSetHash   protocol.Hash `json:"member_set_hash"`
	// LastBatch and Time are those of the previous set's last header.
	LastBatch   uint64              `json:"last_batch"`
	Time        string              `json:"time"`
	MemberCount int                 `json:"member_count"`
	Parameters  protocol.Parameters `json:"parameters"`
	Joined      []protocol.MemberID `json:"joined"`
	Left        []protocol.MemberID `json:"left"`
	Rotated     []protocol.MemberID `json:"rotated"`
	Reinstated  []protocol.MemberID `json:"reinstated"`
	// Sites lists the members whose site changes, and those that join with one.
	Sites []protocol.SiteAssignment `json:"sites,omitempty"`
	// Encoded is the canonical encoding of a protocol.Handover.
	Encoded HexBytes `json:"encoded"`

	certificate        *protocol.LeaderCertificate
	previousParameters protocol.Parameters
}

// NewHandover returns the document for handover, which trust must have accepted.
func NewHandover(trust *protocol.TrustStore, handover *protocol.Handover) *Handover {
	update, header := &handover.Update, &handover.Certificate.Header
	previous := trust.GetSetSummary(update.Number - 1)
	result := &Handover{
		Type:            TypeHandover,
		MemberSetNumber: update.Number,
		MemberSetHash:   header.NextMemberSetHash,
		LastBatch:       header.Batch,
		Time:            FormatTime(header.TimeUnixMillis),
		MemberCount:     trust.GetSetSummary(update.Number).MemberCount,
		Parameters:      update.Parameters,
		Joined:          []protocol.MemberID{},
		Left:            append([]protocol.MemberID{}, update.Removed...),
		Rotated:         []protocol.MemberID{},
		Reinstated:      append([]protocol.MemberID{}, update.Reinstated...),
		Encoded:         codec.Encode(handover),

		certificate:        &handover.Certificate,
		previousParameters: previous.Parameters,
	}
	// Only an approved change of version 2 or later can assign sites. Other handovers need no verifier, which is slow to build.
	previousSet := new(protocol.MemberSet)
	if update.Parameters.Format != protocol.FormatV1 && update.ChangeCounter != previous.ChangeCounter {
		previousSet = trust.GetVerifier(update.Number - 1).MemberSet
	}
	for _, member := range update.Updated {
		replaced := cmp.Or(previousSet.FindMember(member.ID), &protocol.Member{Site: member.Site})
		if member.ID >= previous.NextMemberID {
			result.Joined, replaced = append(result.Joined, member.ID), new(protocol.Member)
		} else if replaced.MemberRecord != member.MemberRecord {
			result.Rotated = append(result.Rotated, member.ID)
		}
		if replaced.Site != member.Site {
			result.Sites = append(result.Sites, protocol.SiteAssignment{Member: member.ID, Site: member.Site})
		}
	}
	return result
}

// VerifyHandover decodes data, verifies it and adds its member set to trust.
func VerifyHandover(trust *protocol.TrustStore, data []byte) (*Handover, error) {
	page, err := ParseHandover(data)
	if err == nil {
		_, err = addHandovers(trust, page.Handovers)
	}
	if err != nil {
		return nil, err
	}
	return &page.Handovers[0], nil
}

// ParseHandover returns data, a single handover, as a page. It verifies nothing.
func ParseHandover(data []byte) (*Handovers, error) {
	page := &Handovers{Type: TypeHandovers, Handovers: make([]Handover, 1)}
	return page, decodeStrictly(data, TypeHandover, &page.Handovers[0])
}

// addHandovers verifies handovers and completes their unexported fields. If one is invalid, it adds none to trust and returns the first such index.
func addHandovers(trust *protocol.TrustStore, handovers []Handover) (invalidIndex int, err error) {
	var decoded []*protocol.Handover
	var decodeErr error
	for index := range handovers {
		handover := new(protocol.Handover)
		if err := codec.Decode(handovers[index].Encoded, handover); err != nil {
			decodeErr = fmt.Errorf("decode the handover in field \"encoded\": %w", err)
			break
		}
		decoded = append(decoded, handover)
	}
	err = trust.AddAtomically(func(staged *protocol.TrustStore) error {
		validCount, addErr := staged.AddHandovers(decoded)
		for ; invalidIndex < validCount; invalidIndex++ {
			expected := NewHandover(staged, decoded[invalidIndex])
			if err := compareFields(&handovers[invalidIndex], expected); err != nil {
				return fmt.Errorf("verify handover to member set %d: %w", expected.MemberSetNumber, err)
			}
			handovers[invalidIndex] = *expected
		}
		return cmp.Or(addErr, decodeErr)
	})
	return invalidIndex, err
}

// FormatSummary implements [Proof].
func (handover *Handover) FormatSummary() string {
	summary := fmt.Sprintf("member set %d with %d members takes office after batch %d at %s: joined %v, left %v, rotated %v, reinstated %v",
		handover.MemberSetNumber, handover.MemberCount, handover.LastBatch, handover.Time, handover.Joined, handover.Left, handover.Rotated, handover.Reinstated)
	for _, change := range handover.ListParameterChanges() {
		summary += fmt.Sprintf(", %s from %d to %d", change.Name, change.OldValue, change.NewValue)
	}
	for _, assignment := range handover.Sites {
		summary += fmt.Sprintf(", member %d at site %q", assignment.Member, assignment.Site)
	}
	return summary
}

// ParameterChange is a parameter that has a new value after LastBatch.
type ParameterChange struct {
	LastBatch uint64 `json:"last_batch"`
	// Name is the parameter's JSON key.
	Name     string `json:"name"`
	OldValue uint32 `json:"old_value"`
	NewValue uint32 `json:"new_value"`
}

// ListParameterChanges returns the parameters that differ from those of the previous member set.
func (handover *Handover) ListParameterChanges() []ParameterChange {
	previous, next := handover.previousParameters, handover.Parameters
	return slices.DeleteFunc([]ParameterChange{
		{handover.LastBatch, "version", uint32(previous.Format.GetVersion()), uint32(next.Format.GetVersion())},
		{handover.LastBatch, "period_ms", previous.PeriodMillis, next.PeriodMillis},
		{handover.LastBatch, "max_time_error_ms", previous.MaxTimeErrorMillis, next.MaxTimeErrorMillis},
		{handover.LastBatch, "epoch_length", previous.EpochLength, next.EpochLength},
		{handover.LastBatch, "seal_lag", previous.SealLag, next.SealLag},
		{handover.LastBatch, "max_round_trip_ms", previous.MaxRoundTripMillis, next.MaxRoundTripMillis},
		{handover.LastBatch, "round_lead_ms", previous.RoundLeadMillis, next.RoundLeadMillis},
		{handover.LastBatch, "max_batch_mib", previous.MaxBatchMiB, next.MaxBatchMiB},
		{handover.LastBatch, "max_round_lead_ms", previous.MaxRoundLeadMillis, next.MaxRoundLeadMillis},
	}, func(change ParameterChange) bool { return change.OldValue == change.NewValue })
}

// Handovers is one page of consecutive handovers.
type Handovers struct {
	Type      Type       `json:"type"`
	Handovers []Handover `json:"handovers"`
	// HasMore is the sender's unproven claim that later handovers exist.
	HasMore bool `json:"has_more"`
}

// NewHandovers returns the page of trust's handovers to the member sets after afterNumber.
func NewHandovers(trust *protocol.TrustStore, afterNumber uint32) *Handovers {
	page := &Handovers{Type: TypeHandovers, Handovers: []Handover{}}
	all := trust.ListHandovers()
	byteCount := 0
	for _, handover := range all[min(max(0, int64(afterNumber)-int64(trust.GetFirstSetNumber())), int64(len(all))):] {
		if page.HasMore = len(page.Handovers) == maxPageHandoverCount || byteCount > maxPageByteCount; page.HasMore {
			break
		}
		entry := NewHandover(trust, handover)
		page.Handovers = append(page.Handovers, *entry)
		byteCount += entry.computePageByteCount()
	}
	return page
}

// VerifyHandovers decodes data, verifies each handover in order and adds its member set to trust.
// If one is invalid, it adds none.
func VerifyHandovers(trust *protocol.TrustStore, data []byte) (*Handovers, error) {
	page, err := ParseHandovers(data)
	if err == nil {
		err = page.AddToTrustStore(trust)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

// ParseHandovers decodes data and verifies nothing.
func ParseHandovers(data []byte) (*Handovers, error) {
	return ParseHandoversContext(context.Background(), data)
}

// ParseHandoversContext is [ParseHandovers], but returns context.Canceled if ctx is canceled while data is queued behind another large document.
func ParseHandoversContext(ctx context.Context, data []byte) (*Handovers, error) {
	page := new(Handovers)
	return page, decodeStrictlyContext(ctx, data, TypeHandovers, page)
}

// AddToTrustStore is [VerifyHandovers] for a result of [ParseHandovers].
func (page *Handovers) AddToTrustStore(trust *protocol.TrustStore) error {
	if index, err := addHandovers(trust, page.Handovers); err != nil {
		return fmt.Errorf("handovers[%d]: %w", index, err)
	}
	return nil
}

// FormatSummary implements [Proof].
func (page *Handovers) FormatSummary() string {
	if len(page.Handovers) == 0 {
		return "the list is empty, which does not prove that no handover exists"
	}
	return fmt.Sprintf("%d handovers; in the last, %s", len(page.Handovers), page.Handovers[len(page.Handovers)-1].FormatSummary())
}
