package recovery

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// reportRenewalCount is the number of requests after which every peer is asked again, in case the signer has refused its report.
const reportRenewalCount = 16

// reportCollection gathers the signed replies that a remote signer needs, because it does not trust its node's horizon.
type reportCollection struct {
	nextRequestAt time.Duration
	requestCount  int
	// isFencing is set once queries have failed to confirm the signer's log.
	isFencing bool
	// isRelayed limits each peer to one signature check by the signer.
	isRelayed map[*local.Peer]bool
}

func (r *Recovery) isSignerAwaitingWitnesses() bool {
	return r.hasLease && r.signerState == restart.LogUnconfirmed
}

// needsReports stays true after a quorum of reports, because faulty members can deny the matches that confirm the signer's log.
func (r *Recovery) needsReports() bool {
	return r.hasLease && !r.IsPast && r.signerState != restart.LogConfirmed
}

func (r *Recovery) requestReports() {
	m, reports := r.member, &r.reports
	// The unsigned replies show whether queries can succeed, but faulty members can deny their matches in the reports.
	haveQueriesFailed := len(reports.isRelayed) >= r.fence.GetWitnessThreshold() && m.Now.Monotonic >= reports.nextRequestAt
	if !reports.isFencing && r.isSignerAwaitingWitnesses() && (haveQueriesFailed || r.fence.NeedsFencing()) {
		*reports = reportCollection{isFencing: true}
	}
	if hasMarker := r.log.AcceptsRecord(r.log.GetLogNonce()); !reports.isFencing && !hasMarker {
		r.repeatRequest()
		return
	}
	if !m.HasReached(reports.nextRequestAt) {
		return
	}
	maxCount := sampleSize
	if reports.requestCount == 0 {
		maxCount = len(m.Members)
	}
	if reports.requestCount%reportRenewalCount == 0 {
		reports.isRelayed = make(map[*local.Peer]bool)
	}
	reports.requestCount, reports.nextRequestAt = reports.requestCount+1, m.ScheduleAfter(r.getAskInterval())
	isMissing := func(peer *local.Peer) bool { return peer.IsMember() && !reports.isRelayed[peer] }
	request := &wire.ReportRequest{Probe: r.Probe, Claimant: r.buildClaimant(), LogNonce: r.getLogNonce(), IsFencing: reports.isFencing, Ballot: r.selectBallot(reports.isFencing)}
	m.SendStream(request, m.SamplePeers(maxCount, isMissing)...)
}

// HandleReportRequest has the sender's log nonce recorded, and then this member's round signed.
func (r *Recovery) HandleReportRequest(sender *local.Peer, request *wire.ReportRequest) {
	if request.LogNonce >= signer.MinLogNonce {
		r.queueRequest(sender, (*wire.RecoveryRequest)(request), request)
	}
}

func (r *Recovery) requestReportSignature(requester protocol.MemberID, request *wire.ReportRequest, record uint64, reservation protocol.Reservation) {
	if m := r.member; m.HasKeys && m.HaltReason == "" && r.Suspension == "" {
		m.RequestUnlogged(signer.UnloggedRequest{RoundReport: &protocol.RoundReport{
			MemberSetHash: m.Verifier.MemberSetHash, Member: m.Self.ID, Requester: requester, Nonce: request.Nonce, Round: m.Round,
			LogNonce: request.LogNonce, Record: record, IsFencing: request.IsFencing, Reservation: reservation,
		}})
	}
}

// SendReport sends the signed report to its requester.
func (r *Recovery) SendReport(result signer.UnloggedResult) {
	report := *result.RoundReport
	report.Signature = result.Signature
	m := r.member
	recipients := []*local.Peer{m.GetPeer(report.Requester)}
	for _, relay := range r.registrar.ListRelays(m.Now.Monotonic, report.Requester) {
		if report.Nonce == 0 && signer.AreNoncesRelated(relay.LogNonce, report.LogNonce) && r.admitRelayedSend(m.GetPeer(relay.ID)) {
			recipients = append(recipients, m.GetPeer(relay.ID))
		}
	}
	m.SendStream(&report, recipients...)
}

// HandleReport relays a requested report to the remote signer, if this member has reached its round.
func (r *Recovery) HandleReport(sender *local.Peer, report *protocol.RoundReport) {
	if report.Nonce == 0 {
		r.relayRenewal(sender, report)
		return
	}
	m, isRelayed := r.member, r.reports.isRelayed
	isRequested := r.isWitness(report.IsFencing, report.Reservation) == r.reports.isFencing && report.IsFencing == r.reports.isFencing
	if isRelayed != nil && !isRelayed[sender] && r.needsReports() && isRequested &&
		report.Nonce == r.Probe.Nonce && report.MemberSetHash == m.Verifier.MemberSetHash && report.Round <= m.Round {
		isRelayed[sender], m.Actions.RoundReports = true, append(m.Actions.RoundReports, report)
	}
}
