package evidence

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// minCompactedReceivedCount is the length below which the log of received statements keeps its classified entries.
const minCompactedReceivedCount = 1024

// Received is an unverified statement as it arrived. A write-ahead log holds it until the machine has dropped it or output its [Record].
type Received struct {
	From protocol.MemberID
	// CitedSigner is set if From has forwarded the statement, and does not vouch for its signature.
	CitedSigner *protocol.MemberID
	Statement   protocol.Statement
	// Signature is as in [Record].
	Signature protocol.VoteShare
	// Certificate, if set, is a certificate for Statement, and replaces CitedSigner and Signature.
	Certificate *protocol.SignedStatement
}

// The tags of an encoded [Received].
const (
	receivedFirstHand uint8 = iota
	receivedCited
	receivedCertificate
)

// Transcode implements [codec.Value].
func (received *Received) Transcode(c *codec.Codec) {
	received.From.Transcode(c)
	tag := receivedFirstHand
	if received.Certificate != nil {
		tag = receivedCertificate
	} else if received.CitedSigner != nil {
		tag = receivedCited
	}
	if c.Uint8(&tag); c.IsDecoding() {
		*received = Received{From: received.From}
	}
	switch tag {
	case receivedFirstHand:
	case receivedCited:
		if c.IsDecoding() {
			received.CitedSigner = new(protocol.MemberID)
		}
		received.CitedSigner.Transcode(c)
	case receivedCertificate:
		if c.IsDecoding() {
			received.Certificate = new(protocol.SignedStatement)
		}
		if received.Certificate.Transcode(c); c.IsDecoding() {
			received.Statement = received.Certificate.Statement
		}
		if !received.Statement.Type.IsVote() {
			c.Fail("statementType=%s in a certificate, expected a vote", received.Statement.Type)
		}
		return
	default:
		c.Fail("tag=%d, expected at most %d", tag, receivedCertificate)
	}
	received.Statement.Transcode(c)
	c.Fixed(received.Signature[:])
}

func (m *Machine) logReceived(received *Received) {
	m.output.Received = append(m.output.Received, *received)
	m.intake.receivedCount++
}

// compactReceived replaces the log of received statements once most of its entries are classified, which at most doubles the writes.
func (m *Machine) compactReceived() {
	intake := &m.intake
	if intake.receivedCount <= minCompactedReceivedCount+2*m.store.counts[ClassRelayed] {
		return
	}
	var unclassified []Received
	for _, sender := range m.members {
		unclassified = append(unclassified, sender.retries...)
	}
	for _, queue := range m.store.queues[ClassRelayed] {
		for element := queue.Front(); element != nil; element = element.Next() {
			unclassified = append(unclassified, *element.Value.(*record).relayed)
		}
	}
	for _, pending := range intake.pending {
		if pending.class != ClassAccepted && pending.relayed == nil {
			unclassified = append(unclassified, Received{From: pending.getSignerID(), Statement: *pending.statement, Signature: pending.signature})
		}
	}
	if intake.receivedCount > minCompactedReceivedCount+2*len(unclassified) {
		m.output.Received, m.output.ReplacesReceived, intake.receivedCount = unclassified, true, len(unclassified)
	}
}

// RestoreReceived takes an entry of an earlier process's log of received statements, after all its records. No quota applies to it.
func (m *Machine) RestoreReceived(received *Received) {
	m.intake.receivedCount++
	verifier, err := m.config.Trust.FindVerifier(received.Statement.MemberSetHash)
	if err != nil {
		m.addRetry(received)
		return
	}
	r := m.buildNewRecord(verifier, received)
	if r == nil {
		return
	}
	s := r.getSubject()
	isAccepted := func(stored *record) bool {
		return stored.signerIndex == r.signerIndex && stored.hasContent(r.statement)
	}
	if !m.isCovered(r) && !slices.ContainsFunc(m.chain.readStored(s), isAccepted) {
		m.admitRecord(r, true)
	}
}
