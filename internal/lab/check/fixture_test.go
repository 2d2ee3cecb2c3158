package check_test

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// The valid run has 7 members, of which 5 and 6 lie. Batches 1 to 10 fill the first 5 s. A partition without a quorum
// lasts from 5 s to 12 s, in which round 11 fails and member 6 sends conflicting votes. Batches 11 to 34 fill 12 s to 24 s.
const (
	batchCount      = 34
	equivocator     = 6
	convictionBatch = 20
	ticketBatch     = 27
	period          = 500 * time.Millisecond
	deliveryDelay   = 40 * time.Millisecond
)

var (
	honestMembers = []protocol.MemberID{0, 1, 2, 3, 4}
	getNetwork    = sync.OnceValue(func() *testnet.Network { return testnet.NewWithKeys(7, protocol.GetDefaultParameters(), deriveKeys) })
)

func deriveKeys(id protocol.MemberID) (*signer.OwnerKey, signer.OnlineSeeds) {
	return runkeys.DeriveOwnerKey(0, id), runkeys.DeriveOnlineSeeds(0, id, 0)
}

func getInstant(seconds float64) history.Instant {
	return history.Instant(testnet.StartTimeUnixMillis*1000 + int64(seconds*1e6))
}

func convertSeconds(seconds float64) history.Duration {
	return history.Duration(seconds * float64(time.Second))
}

func getSlotStart(batch uint64) history.Instant {
	if batch > 10 {
		batch += 14
	}
	return getInstant(0).Add(time.Duration(batch-1) * period)
}

func getDigest(batch uint64) protocol.Hash { return protocol.Hash{byte(batch)} }

// getLeader gives batch 6 to the equivocator, batch 5 to the other liar and the rest to honest members.
func getLeader(batch uint64) protocol.MemberID {
	if batch <= equivocator {
		return protocol.MemberID(batch)
	}
	return protocol.MemberID(batch % 5)
}

// fixture is a history under construction.
type fixture struct {
	t         *testing.T
	network   *testnet.Network
	directory string
	writer    *history.Writer
	run       *history.Run
	records   []history.Record
	// certificates is indexed by batch.
	certificates []*document.Certificate
}

// newEmptyFixture returns a history that only describes a run on network.
func newEmptyFixture(t *testing.T, network *testnet.Network) *fixture {
	f := &fixture{t: t, network: network, directory: t.TempDir(), certificates: []*document.Certificate{nil}}
	var err error
	f.writer, err = history.CreateWriter(f.directory, "test")
	require.NoError(t, err)
	f.run = &history.Run{Name: "test", Genesis: document.Encode(apitest.BuildGenesis(f.network)), Start: getInstant(0)}
	f.addRecord(getInstant(-1), history.Record{Run: f.run})
	return f
}

// newFixture returns the valid run, after editHeader, which may be nil, has changed its headers.
func newFixture(t *testing.T, editHeader func(*protocol.Header)) *fixture {
	return newFixtureOnNetwork(t, getNetwork(), editHeader)
}

func newFixtureOnNetwork(t *testing.T, network *testnet.Network, editHeader func(*protocol.Header)) *fixture {
	f := newEmptyFixture(t, network)
	f.run.Byzantine, f.run.Duration = []protocol.MemberID{5, equivocator}, convertSeconds(24)
	f.addRecord(getInstant(25), history.Record{Observed: &history.Observed{Members: honestMembers, Start: getInstant(-1)}})
	f.addRecord(getInstant(5), history.Record{Partition: &history.Partition{Sides: [][]protocol.MemberID{{0, 1, 2}, {3, 4, 5, 6}}}})
	f.addRecord(getInstant(12), history.Record{Partition: &history.Partition{}})
	f.addRecord(getInstant(2), history.Record{LogCheck: &history.LogCheck{Member: 1, StatementCount: 8}})
	for _, certificate := range f.network.BuildChain(batchCount, func(header *protocol.Header) {
		header.TimeUnixMillis, header.Leader = int64(getSlotStart(header.Batch))/1000+1, getLeader(header.Batch)
		if header.Batch == 11 {
			header.Round++
		}
		if header.SealDigest = nil; header.Batch > 2 {
			header.SealDigest = new(getDigest(header.Batch - 2))
		}
		if header.Batch == convictionBatch {
			header.Convicted = protocol.NewBitmap(7, equivocator)
		}
		if editHeader != nil {
			editHeader(header)
		}
		f.proveTicket(header)
	}) {
		f.certificates = append(f.certificates, f.buildCertificate(certificate))
	}
	for batch := uint64(1); batch <= batchCount; batch++ {
		f.addBatch(f.certificates[batch])
	}
	f.addOutage()
	// Only the leader of ticketBatch is known to vote, and only in time for that batch.
	f.addStatus(getSlotStart(ticketBatch-2), getLeader(ticketBatch), document.StateVoting)
	f.addStatus(getSlotStart(ticketBatch+1), getLeader(ticketBatch), document.StateStalled)
	f.addBundle(23.9, history.Bundle{LatestBatch: batchCount})
	f.addAnswer(getInstant(23), history.Answer{Kind: history.RequestFailover})
	return f
}

func (f *fixture) proveTicket(header *protocol.Header) {
	header.TicketProof = f.network.Keys[header.Leader].ProveTicket(f.network.Verifier.BuildTicketInput(header.Seed, header.Batch))
}

func (f *fixture) buildCertificate(certificate *protocol.LeaderCertificate) *document.Certificate {
	result, err := document.NewCertificate(f.network.Trust, certificate)
	require.NoError(f.t, err)
	return result
}

// forkBatch returns a valid certificate for an edited copy of the header of batch.
func (f *fixture) forkBatch(batch uint64, editHeader func(*protocol.Header)) *document.Certificate {
	header := f.certificates[batch].GetDecoded().Header
	editHeader(&header)
	f.proveTicket(&header)
	return f.buildCertificate(f.network.CertifyHeader(&header, f.network.ListQuorum()...))
}

func (f *fixture) storeDocument(value any) history.DocumentID {
	return f.writer.StoreDocument(document.Encode(value))
}

func (f *fixture) addRecord(at history.Instant, record history.Record) {
	record.At = at
	f.records = append(f.records, record)
}

func (f *fixture) addEvent(at history.Instant, member protocol.MemberID, name string, value any) {
	f.addRecord(at, history.Record{Event: &history.Event{Member: member, Name: name, Document: f.storeDocument(value)}})
}

// addAnswer adds a request that took 1 ms. Its outcome defaults to success.
func (f *fixture) addAnswer(at history.Instant, answer history.Answer) {
	if answer.Start = at.Add(-time.Millisecond); answer.Outcome == "" {
		answer.Outcome = history.OutcomeOK
	}
	f.addRecord(at, history.Record{Answer: &answer})
}

func (f *fixture) addStatus(at history.Instant, member protocol.MemberID, state document.State) {
	f.addAnswer(at, history.Answer{Kind: history.RequestStatus, Member: member, State: string(state)})
}

// addBundle adds an export of member 0. The header hash defaults to the true one.
func (f *fixture) addBundle(seconds float64, bundle history.Bundle) {
	bundle.LatestHeaderHash = cmp.Or(bundle.LatestHeaderHash, f.certificates[bundle.LatestBatch].HeaderHash)
	f.addAnswer(getInstant(seconds), history.Answer{Kind: history.RequestExport, Bundle: &bundle})
}

// extendRun observes the honest members until seconds. From the last batch on, they report a stall.
func (f *fixture) extendRun(seconds float64) {
	f.addRecord(getInstant(seconds), history.Record{Observed: &history.Observed{Members: honestMembers, Start: getInstant(-1)}})
	for _, member := range honestMembers {
		f.addEvent(getInstant(25), member, document.EventLeaderless, document.NewOpenRound(batchCount+2, document.RoundLeaderless, "timeout"))
	}
}

func (f *fixture) addFault(kind history.FaultKind, fromSeconds, toSeconds float64, members ...protocol.MemberID) {
	f.addRecord(getInstant(fromSeconds), history.Record{Fault: &history.Fault{Kind: kind, Members: members}})
	f.addRecord(getInstant(toSeconds), history.Record{Heal: &history.Fault{Kind: kind, Members: members}})
}

func (f *fixture) addClockStep(seconds float64, offset time.Duration, members ...protocol.MemberID) {
	f.addRecord(getInstant(seconds), history.Record{Clock: &history.ClockOffset{Members: members, Offset: history.Duration(offset)}})
}

func (f *fixture) addTally(seconds float64, outcome string, latency time.Duration, count int) {
	f.addRecord(getInstant(seconds), history.Record{Tally: &history.Tally{Kind: history.RequestTime, Outcome: outcome, Latency: history.Histogram{latency.Microseconds(): count}}})
}

func (f *fixture) buildVote(voteType protocol.StatementType, round uint64, headerHash protocol.Hash) protocol.Statement {
	return protocol.Statement{Type: voteType, MemberSetHash: f.network.Verifier.MemberSetHash, Round: round, HeaderHash: headerHash}
}

func (f *fixture) addSent(at history.Instant, member protocol.MemberID, statement protocol.Statement) {
	f.addRecord(at, history.Record{Sent: &history.MemberStatement{Member: member, Statement: history.Statement(statement)}})
}

func (f *fixture) buildEvidence(accused int) *document.Evidence {
	evidence, err := document.NewEvidence(f.network.Trust, protocol.NewEvidence(
		f.network.SignStatement(f.buildVote(protocol.TypePrepare, 11, protocol.Hash{1}), accused),
		f.network.SignStatement(f.buildVote(protocol.TypePrepare, 11, protocol.Hash{2}), accused)))
	require.NoError(f.t, err)
	return evidence
}

func (f *fixture) addBatch(certificate *document.Certificate) {
	start, id := getSlotStart(certificate.Batch), f.storeDocument(certificate)
	delivered := start.Add(deliveryDelay)
	for _, member := range honestMembers {
		f.addSent(start.Add(10*time.Millisecond), member, f.buildVote(protocol.TypePrepare, certificate.Round, certificate.HeaderHash))
		f.addSent(start.Add(20*time.Millisecond), member, f.buildVote(protocol.TypeCommit, certificate.Round, certificate.HeaderHash))
		for _, round := range document.ListLeaderlessRounds(certificate) {
			f.addEvent(delivered, member, document.EventLeaderless, round)
		}
		f.addEvent(delivered, member, "", certificate)
	}
	if certificate.Batch%8 == 0 {
		f.addEvent(delivered, 0, document.EventSeal, document.NewFinalSeal(certificate))
	}
	f.addRecord(delivered, history.Record{Receipts: &history.Receipts{Certificate: id, Count: 10, LatestStart: start, EarliestEnd: delivered}})
	f.addAnswer(delivered, history.Answer{Kind: history.RequestTime, Client: 1, Document: id})
	f.addAnswer(start.Add(period/2), history.Answer{Kind: history.RequestBatch, Key: certificate.Batch, Document: id})
	if !slices.Contains(honestMembers, certificate.Leader) {
		return
	}
	// One signed seal is enough; the checker needs only the digest of a request without an answer.
	seal := history.Answer{Kind: history.RequestPutSeal, Member: certificate.Leader, Key: certificate.Batch, Digest: getDigest(certificate.Batch), Outcome: history.OutcomeNoAnswer}
	if certificate.Batch == 2 {
		signed := f.network.SignStatement(certificate.GetDecoded().Header.BuildSealStatement(seal.Digest), int(certificate.Leader))
		seal.Outcome, seal.Document = history.OutcomeOK, f.storeDocument(document.NewOpenSeal(certificate, &protocol.SealClaim{Digest: seal.Digest, Signature: signed.Signature}))
	}
	f.addAnswer(start.Add(100*time.Millisecond), seal)
}

func (f *fixture) addOutage() {
	for index, holder := range []protocol.MemberID{0, 3} {
		vote := f.buildVote(protocol.TypePrepare, 11, protocol.Hash{byte(index + 1)})
		f.addRecord(getInstant(6), history.Record{Received: &history.Received{Member: holder, Signers: []protocol.MemberID{equivocator}, Statement: history.Statement(vote)}})
	}
	proof := f.storeDocument(f.buildEvidence(equivocator))
	for _, member := range honestMembers {
		f.addEvent(getInstant(5.6), member, document.EventLeaderless, document.NewOpenRound(11, document.RoundLeaderless, "no_quorum"))
		f.addAnswer(getInstant(0), history.Answer{Kind: history.RequestAccused, Member: member})
		f.addAnswer(getInstant(13), history.Answer{Kind: history.RequestAccused, Member: member, Accused: []protocol.MemberID{equivocator}})
		f.addAnswer(getInstant(13.5), history.Answer{Kind: history.RequestProof, Member: member, Key: equivocator, Document: proof})
	}
}

// editRecords calls edit for each record that isSelected accepts, of which there must be one.
func (f *fixture) editRecords(isSelected func(history.Record) bool, edit func(*history.Record)) {
	require.True(f.t, slices.ContainsFunc(f.records, isSelected), "no record is selected")
	for index := range f.records {
		if isSelected(f.records[index]) {
			edit(&f.records[index])
		}
	}
}

func (f *fixture) removeRecords(isSelected func(history.Record) bool) {
	require.True(f.t, slices.ContainsFunc(f.records, isSelected), "no record is selected")
	f.records = slices.DeleteFunc(f.records, isSelected)
}

// selectEvents accepts the events of member with name from fromSeconds to just before toSeconds.
func selectEvents(member protocol.MemberID, name string, fromSeconds, toSeconds float64) func(history.Record) bool {
	return func(record history.Record) bool {
		return record.Event != nil && record.Event.Member == member && record.Event.Name == name && getInstant(fromSeconds) <= record.At && record.At < getInstant(toSeconds)
	}
}

func selectAnswers(member protocol.MemberID, kind history.RequestKind) func(history.Record) bool {
	return func(record history.Record) bool {
		return record.Answer != nil && record.Answer.Member == member && record.Answer.Kind == kind
	}
}

// delayEvents delivers the certificates of member from fromSeconds to toSeconds at toSeconds.
func (f *fixture) delayEvents(member protocol.MemberID, fromSeconds, toSeconds float64) {
	f.editRecords(selectEvents(member, "", fromSeconds, toSeconds), func(record *history.Record) { record.At = getInstant(toSeconds) })
}

func (f *fixture) checkHistory() *check.Report {
	for _, record := range f.records {
		f.writer.BufferRecord(record)
	}
	require.NoError(f.t, f.writer.Close())
	report, err := check.CheckDirectories(f.directory)
	require.NoError(f.t, err)
	return report
}

func listNames(results []*check.Result, status check.Status) (names []string) {
	for _, result := range results {
		if result.Status == status {
			names = append(names, result.Name)
		}
	}
	return names
}
