package audit

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Authenticator is what a reported fact depends on.
type Authenticator string

const (
	// ByCheckpoint means that hashes link every part of the fact to the checkpoint.
	ByCheckpoint Authenticator = "checkpoint"
	// BySignatures means that leaked keys could have forged a part of the fact.
	BySignatures Authenticator = "signatures"
)

// UnlinkedHandover is a handover that removes or reinstates Members, and whose header is not among the bundle's
// certificates. Only that header shows whether they were convicted, and leaked keys could have replaced it.
type UnlinkedHandover struct {
	MemberSetNumber uint32              `json:"member_set_number"`
	LastBatch       uint64              `json:"last_batch"`
	Members         []protocol.MemberID `json:"members"`
}

// getAuthenticator returns the authenticator of the bundle's certificate of batch.
func (report *Report) getAuthenticator(batch uint64) Authenticator {
	if batch <= report.CheckpointBatch {
		return ByCheckpoint
	}
	return BySignatures
}

// setAuthenticators completes report once its CheckpointBatch is known.
func (report *Report) setAuthenticators() {
	// The report's last seals come from the headers after LastBatch.
	report.BatchesAuthenticatedBy = report.getAuthenticator(min(report.LatestBatch, report.trust.FindRecordingBatch(report.LastBatch)))
	report.LatestHeaderAuthenticatedBy = report.getAuthenticator(report.LatestBatch)
	if instant := report.Instant; instant != nil {
		if instant.AuthenticatedBy = report.getAuthenticator(instant.LatestBatch); instant.Gap != nil {
			instant.AuthenticatedBy = report.getAuthenticator(instant.Gap.NextBatch)
		}
	}
	for _, conviction := range report.Convictions {
		conviction.AuthenticatedBy = report.getAuthenticator(conviction.Batch)
		// The checkpoint names its member set, and each set its predecessor, so an earlier reinstatement needs no linked header.
		if number := conviction.ReinstatedBySet; number != 0 && conviction.AuthenticatedBy == ByCheckpoint {
			conviction.isReinstatedAfterCheckpoint = report.trust.GetHandover(number).Certificate.Header.Batch > report.CheckpointBatch
		}
		if conviction.IsFromHandover || conviction.isReinstatedAfterCheckpoint {
			conviction.AuthenticatedBy = BySignatures
		}
	}
	for _, accusation := range report.Accusations {
		accusation.AuthenticatedBy = BySignatures
	}
}

// getFindingsAuthenticator returns the weakest authenticator of the statements about members' conduct.
func (report *Report) getFindingsAuthenticator() Authenticator {
	if len(report.Accusations)+len(report.UnlinkedHandovers) > 0 ||
		slices.ContainsFunc(report.Convictions, func(conviction *Conviction) bool { return conviction.AuthenticatedBy != ByCheckpoint }) {
		return BySignatures
	}
	return report.getAuthenticator(report.LastBatch)
}
