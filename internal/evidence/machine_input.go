package evidence

import (
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// HandleCommit takes a certified header. It ignores one that is not the latest.
// The certificates of a catch-up go first, because they would otherwise count as late.
func (m *Machine) HandleCommit(header *protocol.Header) {
	m.chain.addHeader(header)
}

// HandleCertificate takes a verified certificate of any vote type. The archive
// stores the first of each type and round, and the machine any that has further signers.
func (m *Machine) HandleCertificate(certificate *protocol.SignedStatement) {
	m.classifier.addCertificate(certificate)
}

// HandleStatement takes a verified proposal or seal that the node acts on. No sender can displace it.
func (m *Machine) HandleStatement(signed *protocol.SignedStatement) {
	m.classifier.addAccepted(signed)
}

// HandleFork takes two verified certificates that contradict each other, which
// the node has found itself or an earlier process has stored.
func (m *Machine) HandleFork(fork *Fork) {
	m.forks.acceptFork(fork)
}

// HandleSuspectedFork verifies fork, and passes it to [Machine.HandleFork] once it is
// clear that leaked keys of a retired member set cannot explain it. It returns false if a certificate is invalid.
func (m *Machine) HandleSuspectedFork(fork *Fork) bool {
	return m.forks.checkFork(fork)
}

// HandleMessage takes an unrequested message that the link has authenticated as sent by from.
// It is cheapest after the certificates and the accepted statements of the message's round.
func (m *Machine) HandleMessage(now time.Duration, from protocol.MemberID, body wire.Body) {
	m.HandleCarried(now, SourceLink, from, ListCarried(body))
}

// HandleCarried is like HandleMessage for any part of the result of [ListCarried].
func (m *Machine) HandleCarried(now time.Duration, source Source, from protocol.MemberID, statements []Carried) {
	m.intake.addCarried(now, source, from, statements)
}

// RestoreMessage is like HandleMessage for a message that an earlier process received. It counts against no rate.
func (m *Machine) RestoreMessage(now time.Duration, from protocol.MemberID, body wire.Body) {
	m.HandleCarried(now, sourceRestored, from, ListCarried(body))
}

// HandleLinkState reports each new link to a peer, and the loss of the last one.
func (m *Machine) HandleLinkState(id protocol.MemberID, isLinked bool) {
	delete(m.forks.reporters, id)
	m.links.setLinkState(id, isLinked)
}

// HandleFrame takes a frame that the link has authenticated as sent by from. It verifies no signature.
func (m *Machine) HandleFrame(now time.Duration, from protocol.MemberID, encoded []byte) {
	m.links.handleFrame(now, from, encoded)
}

// RestoreProof takes a proof that an earlier process stored. It verifies nothing. The next output has its accusations.
func (m *Machine) RestoreProof(stored Proof) {
	m.proofs.restoreProof(stored)
}

// SetProvedAge states that no header after the latest of [Machine.HandleCommit] was certified more than age ago.
// It holds until the next call, and nil states nothing.
func (m *Machine) SetProvedAge(age *time.Duration) { m.proofs.provedAge = age }

// HandleProof takes a verified proof that the node acts on.
func (m *Machine) HandleProof(proof *protocol.Evidence) {
	if verifier, err := m.config.Trust.FindVerifier(proof.First.MemberSetHash); err == nil {
		m.proofs.addProof(verifier, proof)
	}
}

// HandleRefetch reports that [Config.ReadCertificates] has further certificates of past rounds.
func (m *Machine) HandleRefetch() { m.chain.needsComparison = true }

// FlushTable writes everything that the machine has taken to Config.Table.
func (m *Machine) FlushTable() { m.store.flushChanges() }

// RestoreTable resumes the classification and the announcement of the entries of earlier processes. It follows [Machine.RestoreProof].
func (m *Machine) RestoreTable() {
	m.classifier.restoreTable()
}

// RestoreRecord takes a record that an earlier release stored, and counts it against no rate. It returns false if the member set is unknown.
// The machine then reads the peers' claims again, because they may have preceded it.
func (m *Machine) RestoreRecord(stored *Record) (isKnown bool) {
	m.chain.needsComparison = true
	return m.classifier.restoreRecord(stored)
}

// RestoreReceived is like RestoreRecord for an entry of an earlier release's log of received statements.
func (m *Machine) RestoreReceived(received *Received) {
	m.chain.needsComparison = true
	m.intake.source = sourceRestored
	if !received.isPartialAbstention() {
		m.intake.addReceived(received)
	}
}

// AdoptStatement stores and announces a verified statement that another node of this member cannot announce.
func (m *Machine) AdoptStatement(signed *protocol.SignedStatement) {
	m.classifier.adoptStatement(signed)
}

// HandleTransfer takes a transfer from an unauthenticated sender. It verifies only what would prove a further member faulty, and stops at the first invalid entry.
func (m *Machine) HandleTransfer(transfer *Transfer) {
	m.transfers.handleTransfer(transfer)
}

// HandleLeaverTransfer is like HandleTransfer for a transfer that the former member from has signed.
// It also stores the statements in the quota of from, and announces the unexpected ones.
func (m *Machine) HandleLeaverTransfer(now time.Duration, from protocol.MemberID, transfer *Transfer) {
	m.now = now
	m.transfers.handleTransfer(transfer)
	var list carriedList
	for index := range transfer.Statements {
		list.addSigned(&transfer.Statements[index])
	}
	m.HandleCarried(now, sourceUploaded, from, list)
}
