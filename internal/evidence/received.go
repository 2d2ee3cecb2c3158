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
}

// Transcode implements [codec.Value].
func (received *Received) Transcode(c *codec.Codec) {
	received.From.Transcode(c)
	codec.Optional(c, &received.CitedSigner)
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
	if intake.receivedCount <= minCompactedReceivedCount {
		return
	}
	var unclassified []Received
	for _, sender := range m.members {
		unclassified = append(unclassified, sender.retries...)
	}
	for _, pending := range intake.pending {
		if pending.class != ClassAccepted {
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
	if !m.isCovered(s, r.statement, r.signerIndex) && !slices.ContainsFunc(m.chain.readStored(s), isAccepted) {
		m.admitRecord(r)
	}
}
