package audit

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Report is what a valid bundle proves. The counts, Leaders and the changes
// cover FirstBatch to LastBatch; Convictions and Accusations cover the whole bundle.
type Report struct {
	Manifest
	FirstTime string `json:"first_time"`
	LastTime  string `json:"last_time"`
	// Instant is nil unless the manifest has one.
	Instant *Instant `json:"instant,omitempty"`
	// Parameters are those of FirstBatch.
	Parameters protocol.Parameters `json:"parameters"`
	// LatestBatch is the bundle's last certificate.
	LatestBatch      uint64        `json:"latest_batch"`
	LatestHeaderHash protocol.Hash `json:"latest_header_hash"`
	// CheckpointBatch is the batch of the checkpoint, or 0 without one. Only
	// signatures authenticate the batches after it.
	CheckpointBatch uint64 `json:"checkpoint_batch"`
	// BatchesAuthenticatedBy covers the times, parameters, counts, Leaders and the changes.
	BatchesAuthenticatedBy      Authenticator `json:"batches_authenticated_by"`
	LatestHeaderAuthenticatedBy Authenticator `json:"latest_header_authenticated_by"`
	VerifiedSignatureCount      uint64        `json:"verified_signature_count"`
	LeaderlessRoundCount        uint64        `json:"leaderless_round_count"`
	// SealCounts counts a batch as open if the header that records its seal is not in the bundle.
	SealCounts map[document.SealStatus]uint64 `json:"seal_counts"`
	// LongestSealDelay is nil if no batch is sealed.
	LongestSealDelay *SealDelay                 `json:"longest_seal_delay"`
	Leaders          []*Leader                  `json:"leaders"`
	MemberChanges    []*document.Handover       `json:"member_changes"`
	ParameterChanges []document.ParameterChange `json:"parameter_changes"`
	Convictions      []*Conviction              `json:"convictions"`
	Accusations      []*Accusation              `json:"accusations"`
	Service          Service                    `json:"service"`
	// MissingHandoverBatch is LastBatch if that retires its member set and neither the bundle nor the caller has the handover, or else 0.
	// MemberChanges and ParameterChanges then omit that change.
	MissingHandoverBatch uint64 `json:"missing_handover_batch,omitempty"`
	// UnlinkedHandovers is empty without a checkpoint.
	UnlinkedHandovers []UnlinkedHandover `json:"unlinked_handovers,omitempty"`

	trust *protocol.TrustStore
}

// Member identifies a firm.
type Member struct {
	ID   protocol.MemberID `json:"member"`
	Name string            `json:"name"`
}

// Leader is a member that led at least one batch.
type Leader struct {
	Member
	BatchCount uint64 `json:"batch_count"`
}

// SealDelay is the certified time from a batch to the header that records its digest.
type SealDelay struct {
	Batch       uint64 `json:"batch"`
	DelayMillis int64  `json:"delay_ms"`
}

// Batch is one certified batch.
type Batch struct {
	Batch          uint64            `json:"batch"`
	Round          uint64            `json:"round"`
	Time           string            `json:"time"`
	TimeUnixMillis int64             `json:"time_unix_ms"`
	Leader         protocol.MemberID `json:"leader"`
	LeaderName     string            `json:"leader_name"`
	HeaderHash     protocol.Hash     `json:"header_hash"`
	// LeaderlessRoundCount counts the leaderless rounds directly before Round.
	LeaderlessRoundCount uint64              `json:"leaderless_round_count"`
	SealStatus           document.SealStatus `json:"seal_status"`
	SealDigest           *protocol.Hash      `json:"seal_digest"`
	// SealBatch and SealTime are those of the header that records the seal, if the bundle has it.
	// The sealed content existed at SealTime, but not necessarily at Time.
	SealBatch uint64 `json:"seal_recorded_batch,omitempty"`
	SealTime  string `json:"seal_recorded_time,omitempty"`
	// AuthenticatedBy covers the seal too.
	AuthenticatedBy Authenticator `json:"authenticated_by"`
}

// reportBuilder accumulates a report from the records of a bundle, in order.
type reportBuilder struct {
	report      *Report
	leaders     map[protocol.MemberID]*Leader
	convictions *convictionTracker
	service     *serviceCounter
	// recentTimes holds the times of the last headers, indexed by batch modulo its length.
	recentTimes [protocol.MaxSealLag]int64
	// finalBatches holds the last batches whose outcomes are counted, indexed likewise.
	finalBatches [protocol.MaxSealLag]uint64
	// visitHeader, if not nil, receives each header of the bundle's certificates.
	visitHeader func(*protocol.Header)

	// visit, if not nil, receives each reported batch until it returns visitErr.
	visit    func(*Batch) error
	visitErr error
	// unsealed holds the batches that visit has not received, which await their seal.
	unsealed []*Batch
}

func newReportBuilder(trust *protocol.TrustStore, visit func(*Batch) error) *reportBuilder {
	return &reportBuilder{
		report: &Report{
			SealCounts: map[document.SealStatus]uint64{document.SealSealed: 0, document.SealVoid: 0},
			Leaders:    []*Leader{}, MemberChanges: []*document.Handover{}, ParameterChanges: []document.ParameterChange{},
			trust: trust,
		},
		leaders:     map[protocol.MemberID]*Leader{},
		convictions: newConvictionTracker(trust),
		service:     newServiceCounter(),
		visit:       visit,
	}
}

func (manifest *Manifest) containsBatch(batch uint64) bool {
	return manifest.FirstBatch <= batch && batch <= manifest.LastBatch
}

func (builder *reportBuilder) addHandover(handover *protocol.Handover) {
	builder.convictions.addHandover(handover)
	if report := builder.report; report.containsBatch(handover.Certificate.Header.Batch) {
		change := document.NewHandover(report.trust, handover)
		report.MemberChanges, report.ParameterChanges = append(report.MemberChanges, change), append(report.ParameterChanges, change.ListParameterChanges()...)
	}
}

func (builder *reportBuilder) addHeader(verifier *protocol.Verifier, header *protocol.Header, headerHash protocol.Hash, leader *protocol.Member) {
	report := builder.report
	if builder.visitHeader != nil {
		builder.visitHeader(header)
	}
	builder.convictions.addHeader(verifier.MemberSet, header)
	report.LatestBatch, report.LatestHeaderHash = header.Batch, headerHash
	if batch, exists := verifier.FindRecordedBatch(header); exists {
		builder.addSeal(batch, header.SealDigest, header)
		builder.releaseBatches(batch)
	}
	for batch, digest := range header.IterateEarlySeals() {
		builder.addSeal(batch, digest, header)
	}
	builder.releaseBatches(0)
	builder.recentTimes[header.Batch%protocol.MaxSealLag] = header.TimeUnixMillis
	if !report.containsBatch(header.Batch) {
		return
	}
	if header.Batch == report.FirstBatch {
		report.FirstTime, report.Parameters = document.FormatTime(header.TimeUnixMillis), verifier.MemberSet.Parameters
	}
	if header.Batch == report.LastBatch {
		report.LastTime = document.FormatTime(header.TimeUnixMillis)
	}
	tally := builder.leaders[leader.ID]
	if tally == nil {
		tally = &Leader{Member: Member{leader.ID, leader.Name}}
		builder.leaders[leader.ID], report.Leaders = tally, append(report.Leaders, tally)
	}
	tally.BatchCount++
	builder.service.addHeader(verifier, header)
	leaderlessRoundCount := header.Round - header.ParentRound - 1
	report.LeaderlessRoundCount += leaderlessRoundCount
	if builder.visit != nil {
		builder.unsealed = append(builder.unsealed, &Batch{
			Batch: header.Batch, Round: header.Round, Time: document.FormatTime(header.TimeUnixMillis), TimeUnixMillis: header.TimeUnixMillis,
			Leader: leader.ID, LeaderName: leader.Name, HeaderHash: headerHash, LeaderlessRoundCount: leaderlessRoundCount, SealStatus: document.SealOpen,
		})
	}
}

// addSeal adds the outcome of batch, which header records, unless an earlier header has. digest is nil for a void batch.
func (builder *reportBuilder) addSeal(batch uint64, digest *protocol.Hash, header *protocol.Header) {
	report, status := builder.report, document.SealVoid
	if !report.containsBatch(batch) || builder.finalBatches[batch%protocol.MaxSealLag] == batch {
		return
	}
	builder.finalBatches[batch%protocol.MaxSealLag] = batch
	if digest != nil {
		status = document.SealSealed
		delayMillis := header.TimeUnixMillis - builder.recentTimes[batch%protocol.MaxSealLag]
		if report.LongestSealDelay == nil || delayMillis > report.LongestSealDelay.DelayMillis {
			report.LongestSealDelay = &SealDelay{batch, delayMillis}
		}
	}
	report.SealCounts[status]++
	builder.service.addSeal(batch, digest != nil)
	for _, entry := range builder.unsealed {
		if entry.Batch == batch {
			entry.SealStatus, entry.SealDigest = status, digest
			entry.SealBatch, entry.SealTime = header.Batch, document.FormatTime(header.TimeUnixMillis)
		}
	}
}

// releaseBatches passes the batches up to lastBatch to visit, and then those before the first open one.
func (builder *reportBuilder) releaseBatches(lastBatch uint64) {
	isReleased := func(entry *Batch) bool { return entry.Batch <= lastBatch || entry.SealStatus != document.SealOpen }
	for ; len(builder.unsealed) > 0 && isReleased(builder.unsealed[0]); builder.unsealed = builder.unsealed[1:] {
		if builder.visitErr == nil {
			builder.visitErr = builder.visit(builder.unsealed[0])
		}
	}
}

func (builder *reportBuilder) finishReport() (*Report, error) {
	report := builder.report
	builder.releaseBatches(report.LastBatch)
	report.Convictions, report.Accusations = builder.convictions.convictions, builder.convictions.accusations
	report.SealCounts[document.SealOpen] = report.CountBatches() - report.SealCounts[document.SealSealed] - report.SealCounts[document.SealVoid]
	slices.SortFunc(report.Leaders, func(a, b *Leader) int { return cmp.Compare(a.ID, b.ID) })
	if report.CheckpointBatch != 0 {
		report.UnlinkedHandovers = builder.convictions.unlinkedHandovers
	}
	report.Service = builder.service.finishService()
	report.setAuthenticators()
	return report, builder.visitErr
}

// CountBatches returns the number of batches from FirstBatch to LastBatch.
func (manifest *Manifest) CountBatches() uint64 { return manifest.LastBatch - manifest.FirstBatch + 1 }
