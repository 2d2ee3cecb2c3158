package audit

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const signaturesMark = "[signatures alone]"

// BatchLister passes a report's batches to visit in order, such as through [Report.ListBatches].
type BatchLister func(visit func(*Batch) error) error

// The writers below omit the batches if listBatches is nil. output must repeat
// its first error on later writes, as a bufio.Writer does.

// WriteJSON writes report as one line of JSON, with its batches in the field "batches".
func (report *Report) WriteJSON(output io.Writer, listBatches BatchLister) error {
	_, _ = output.Write(bytes.TrimSuffix(document.Encode(report), []byte("}")))
	if listBatches != nil {
		separator := `,"batches":[`
		if err := listBatches(func(batch *Batch) error {
			_, err := fmt.Fprintf(output, "%s%s", separator, document.Encode(batch))
			separator = ","
			return err
		}); err != nil {
			return err
		}
		_, _ = io.WriteString(output, "]")
	}
	_, err := io.WriteString(output, "}\n")
	return err
}

// WriteText writes report for a human reader. Without the batches, it lists how many each member led.
func (report *Report) WriteText(output io.Writer, listBatches BatchLister) (err error) {
	printLine := func(format string, arguments ...any) { _, err = fmt.Fprintf(output, format+"\n", arguments...) }
	// printFact marks a line that the report's checkpoint does not authenticate.
	printFact := func(authenticator Authenticator, format string, arguments ...any) {
		if report.CheckpointBatch != 0 && authenticator != ByCheckpoint {
			format += "  " + signaturesMark
		}
		printLine(format, arguments...)
	}
	verdict := "valid"
	if report.CheckComplete() != nil {
		verdict = "incomplete"
	}
	printLine("%s bundle of network %s", verdict, report.NetworkID)
	printFact(report.getAuthenticator(report.LastBatch), "batches            %d to %d, from %s to %s", report.FirstBatch, report.LastBatch, report.FirstTime, report.LastTime)
	if report.Instant != nil {
		printFact(report.Instant.AuthenticatedBy, "instant            %s", report.Instant.describeSlot())
	}
	printFact(report.getAuthenticator(report.FirstBatch), "parameters         period_ms %d, max_time_error_ms %d, epoch_length %d, seal_lag %d at batch %d",
		report.Parameters.PeriodMillis, report.Parameters.MaxTimeErrorMillis, report.Parameters.EpochLength, report.Parameters.SealLag, report.FirstBatch)
	if parameters := report.Parameters; parameters.Format != protocol.FormatV1 {
		values := fmt.Sprintf("version %s, max_round_trip_ms %d, round_lead_ms %d, max_batch_mib %d",
			parameters.Format, parameters.MaxRoundTripMillis, parameters.RoundLeadMillis, parameters.MaxBatchMiB)
		if parameters.Format >= protocol.FormatV3 {
			values += fmt.Sprintf(", max_round_lead_ms %d", parameters.MaxRoundLeadMillis)
		}
		printFact(report.getAuthenticator(report.FirstBatch), "format             %s at batch %d", values, report.FirstBatch)
	}
	printLine("authenticated by   %s", report.describeTrust())
	printLine("signatures checked %d", report.VerifiedSignatureCount)
	printFact(report.LatestHeaderAuthenticatedBy, "latest header      %s of batch %d", report.LatestHeaderHash, report.LatestBatch)
	printFact(report.BatchesAuthenticatedBy, "leaderless rounds  %d", report.LeaderlessRoundCount)
	printFact(report.BatchesAuthenticatedBy, "seals              %d sealed, %d void, %d open",
		report.SealCounts[document.SealSealed], report.SealCounts[document.SealVoid], report.SealCounts[document.SealOpen])
	if delay := report.LongestSealDelay; delay != nil {
		printFact(report.BatchesAuthenticatedBy, "longest seal delay %d ms, for batch %d", delay.DelayMillis, delay.Batch)
	}
	printFact(report.getAuthenticator(report.LastBatch), "member changes     %d", report.countMemberChanges())
	for _, change := range report.MemberChanges {
		printFact(report.getAuthenticator(change.LastBatch), "  %s", change.FormatSummary())
	}
	if batch := report.MissingHandoverBatch; batch != 0 {
		printFact(report.getAuthenticator(batch), "  %s", describeMissingHandover(batch))
	}
	printFact(report.getFindingsAuthenticator(), "convictions        %d", len(report.Convictions))
	for _, conviction := range report.Convictions {
		printFact(conviction.AuthenticatedBy, "  member %d (%q) is %s", conviction.ID, conviction.Name, conviction.describeCause())
	}
	for _, accusation := range report.Accusations {
		printFact(accusation.AuthenticatedBy, "  member %d (%q) is %s", accusation.ID, accusation.Name, accusation.describeCause())
	}
	for _, handover := range report.UnlinkedHandovers {
		printFact(BySignatures, "  %s", handover.describeDependency())
	}
	printFact(report.getAuthenticator(report.LastBatch), "slots served       %s", report.Service.describeSlots())
	for _, outage := range report.Service.Outages {
		printFact(report.getAuthenticator(outage.NextBatch), "  %s, before batch %d", outage.describeSlots(), outage.NextBatch)
	}
	printFact(report.getAuthenticator(report.LastBatch), "members            %d", len(report.Service.Members))
	for _, member := range report.Service.Members {
		printFact(report.BatchesAuthenticatedBy, "  member %d (%q): %s", member.ID, member.Name, member.describeCounts())
	}
	printFact(report.getAuthenticator(report.LastBatch), "leaders            %d", len(report.Leaders))
	if listBatches == nil {
		for _, leader := range report.Leaders {
			printFact(report.getAuthenticator(report.LastBatch), "  member %d (%q) led %d of %d batches", leader.ID, leader.Name, leader.BatchCount, report.CountBatches())
		}
		return err
	}
	return listBatches(func(batch *Batch) error {
		if batch.LeaderlessRoundCount > 0 {
			printFact(report.getAuthenticator(batch.Batch), "  %s", describeLeaderlessRounds(batch.Round, batch.LeaderlessRoundCount))
		}
		printFact(batch.AuthenticatedBy, "  batch %d  round %d  %s  member %d (%q)  %s", batch.Batch, batch.Round, batch.Time, batch.Leader, batch.LeaderName, batch.describeSeal())
		return err
	})
}

func (report *Report) countMemberChanges() int {
	if report.MissingHandoverBatch != 0 {
		return len(report.MemberChanges) + 1
	}
	return len(report.MemberChanges)
}

func (report *Report) describeTrust() string {
	switch {
	case report.CheckpointBatch == 0:
		return "signatures alone; pin a checkpoint to rule out leaked retired keys"
	case report.BatchesAuthenticatedBy != ByCheckpoint:
		return fmt.Sprintf("the checkpoint only up to batch %d, then signatures alone; pin a later checkpoint to rule out leaked retired keys", report.CheckpointBatch)
	case report.getFindingsAuthenticator() != ByCheckpoint:
		return fmt.Sprintf("the checkpoint at batch %d, except for the lines marked %s, which leaked retired keys could have forged", report.CheckpointBatch, signaturesMark)
	}
	return fmt.Sprintf("the checkpoint at batch %d", report.CheckpointBatch)
}

// describeLeaderlessRounds describes the roundCount rounds before nextRound.
func describeLeaderlessRounds(nextRound, roundCount uint64) string {
	if roundCount == 1 {
		return fmt.Sprintf("round %d is leaderless", nextRound-1)
	}
	return fmt.Sprintf("rounds %d to %d are leaderless", nextRound-roundCount, nextRound-1)
}

func (batch *Batch) describeSeal() string {
	outcome := strings.TrimSpace(string(batch.SealStatus) + " " + formatDigest(batch.SealDigest))
	if batch.SealBatch == 0 {
		return outcome
	}
	return fmt.Sprintf("%s  recorded in batch %d at %s", outcome, batch.SealBatch, batch.SealTime)
}

func (conviction *Conviction) describeCause() string {
	text := fmt.Sprintf("convicted in batch %d at %s", conviction.Batch, conviction.Time)
	if !conviction.IsExact {
		text += " or earlier"
	}
	if conviction.IsFromHandover {
		text += ", according to the signatures of a handover"
	}
	if conviction.ReinstatedBySet != 0 {
		text += fmt.Sprintf(", and reinstated by member set %d", conviction.ReinstatedBySet)
	}
	if conviction.isReinstatedAfterCheckpoint {
		text += ", which follows the checkpoint"
	}
	if conviction.Evidence == nil {
		return text + "; the bundle has no proof"
	}
	return text + "; " + describeEvidence(conviction.Evidence)
}

func (accusation *Accusation) describeCause() string {
	text := "not convicted for this conflict by a header in the bundle; " + describeEvidence(accusation.Evidence)
	if accusation.RetiredAt != "" {
		text += fmt.Sprintf(", but in member set %d, which was retired at %s and whose keys may have leaked", accusation.Evidence.MemberSetNumber, accusation.RetiredAt)
	}
	if accusation.ReinstatedBySet != 0 {
		text += fmt.Sprintf("; member set %d has reinstated it since", accusation.ReinstatedBySet)
	}
	return text
}

func (handover UnlinkedHandover) describeDependency() string {
	return fmt.Sprintf("whether members %v were convicted before member set %d removed or reinstated them depends on the handover at batch %d",
		handover.Members, handover.MemberSetNumber, handover.LastBatch)
}

func describeEvidence(evidence *document.Evidence) string {
	decoded := evidence.GetDecoded()
	return fmt.Sprintf("its key signed both a %s and a %s", decoded.First.Statement, decoded.Second.Statement)
}

func formatDigest(digest *protocol.Hash) string {
	if digest == nil {
		return ""
	}
	return digest.String()
}

// WriteCSV writes one row for the instant and for each member change, conviction, accusation, unlinked handover, run of leaderless rounds, batch and service figure.
func (report *Report) WriteCSV(output io.Writer, listBatches BatchLister) (err error) {
	writer := csv.NewWriter(output)
	columns := []string{"record", "batch", "round", "time", "member", "name", "header_hash", "seal_status", "seal_digest", "detail", "seal_recorded_batch", "seal_recorded_time", "authenticated_by"}
	detailIndex := slices.Index(columns, "detail")
	// writeRow fills the columns from the left, and then the columns "detail" and "authenticated_by".
	writeRow := func(authenticator Authenticator, detail string, cells ...string) error {
		row := make([]string, len(columns))
		copy(row, cells)
		row[detailIndex], row[len(row)-1] = detail, string(authenticator)
		return writer.Write(row)
	}
	formatNumber := func(number uint64) string { return strconv.FormatUint(number, 10) }
	_ = writer.Write(columns) // writer.Error returns the first error.
	if instant := report.Instant; instant != nil {
		slotBatch := ""
		if instant.SlotBatch != nil {
			slotBatch = formatNumber(*instant.SlotBatch)
		}
		_ = writeRow(instant.AuthenticatedBy, instant.describeSlot(), "instant", slotBatch, "", instant.Time)
		if gap := instant.Gap; gap != nil && gap.LeaderlessRoundCount > 0 {
			_ = writeRow(instant.AuthenticatedBy, describeLeaderlessRounds(gap.NextRound, gap.LeaderlessRoundCount), "leaderless", formatNumber(gap.NextBatch), formatNumber(gap.NextRound-gap.LeaderlessRoundCount))
		}
	}
	for _, change := range report.MemberChanges {
		_ = writeRow(report.getAuthenticator(change.LastBatch), change.FormatSummary(), "member_change", formatNumber(change.LastBatch), "", change.Time)
	}
	if batch := report.MissingHandoverBatch; batch != 0 {
		_ = writeRow(report.getAuthenticator(batch), describeMissingHandover(batch), "member_change", formatNumber(batch), "", report.LastTime)
	}
	for _, c := range report.Convictions {
		_ = writeRow(c.AuthenticatedBy, c.describeCause(), "conviction", formatNumber(c.Batch), "", c.Time, formatNumber(uint64(c.ID)), EscapeFormula(c.Name))
	}
	for _, a := range report.Accusations {
		_ = writeRow(a.AuthenticatedBy, a.describeCause(), "accusation", "", "", "", formatNumber(uint64(a.ID)), EscapeFormula(a.Name))
	}
	for _, handover := range report.UnlinkedHandovers {
		_ = writeRow(BySignatures, handover.describeDependency(), "unlinked_handover", formatNumber(handover.LastBatch))
	}
	if listBatches != nil {
		err = listBatches(func(b *Batch) error {
			if b.LeaderlessRoundCount > 0 {
				_ = writeRow(report.getAuthenticator(b.Batch), describeLeaderlessRounds(b.Round, b.LeaderlessRoundCount), "leaderless", formatNumber(b.Batch), formatNumber(b.Round-b.LeaderlessRoundCount))
			}
			sealBatch := ""
			if b.SealBatch != 0 {
				sealBatch = formatNumber(b.SealBatch)
			}
			return writeRow(b.AuthenticatedBy, "", "batch", formatNumber(b.Batch), formatNumber(b.Round), b.Time, formatNumber(uint64(b.Leader)), EscapeFormula(b.LeaderName),
				b.HeaderHash.String(), string(b.SealStatus), formatDigest(b.SealDigest), "", sealBatch, b.SealTime)
		})
	}
	_ = writeRow(report.getAuthenticator(report.LastBatch), formatNumber(report.Service.ServedSlotCount), "slots_served")
	_ = writeRow(report.getAuthenticator(report.LastBatch), formatNumber(report.Service.SlotCount), "slots_total")
	for _, outage := range report.Service.Outages {
		_ = writeRow(report.getAuthenticator(outage.NextBatch), formatNumber(outage.SlotCount), "outage", formatNumber(outage.NextBatch), "", outage.From)
	}
	for _, m := range report.Service.Members {
		counts := []uint64{m.LedCount, m.SealedCount, m.VoidCount, m.CoordinatedCount}
		for index, record := range []string{"member_led", "member_sealed", "member_void", "member_coordinated"} {
			_ = writeRow(report.BatchesAuthenticatedBy, formatNumber(counts[index]), record, "", "", "", formatNumber(uint64(m.ID)), EscapeFormula(m.Name))
		}
	}
	writer.Flush()
	return cmp.Or(err, writer.Error())
}

// EscapeFormula prefixes an apostrophe to a name that a spreadsheet would
// evaluate. A valid name has no control character or leading space.
func EscapeFormula(name string) string {
	if strings.IndexAny(name, "=+-@＝＋－＠") == 0 {
		return "'" + name
	}
	return name
}
