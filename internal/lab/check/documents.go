package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// verifiedDocument has either err or the field of its type. A round or seal also has its certificate, if any.
type verifiedDocument struct {
	documentType document.Type
	certificate  *document.Certificate
	round        *document.Round
	seal         *document.Seal
	evidence     *document.Evidence
	err          error
}

func (c *recording) verifyDocuments() {
	c.documents = make([]verifiedDocument, len(c.Documents))
	// Handovers extend the trust store, so they go first and in order. The second pass finds their errors again.
	for _, record := range c.Records {
		if answer := record.Answer; answer != nil && answer.Kind == history.RequestHandovers {
			_, _ = document.VerifyHandovers(c.trust, []byte(c.Documents[answer.Document]))
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id, text := range c.Documents {
		group.Go(func() error {
			c.documents[id] = verifyDocument(c.trust, []byte(text))
			return nil
		})
	}
	_ = group.Wait() // No task fails.
}

func verifyDocument(trust *protocol.TrustStore, data []byte) (result verifiedDocument) {
	var envelope struct{ Type document.Type }
	if err := json.Unmarshal(data, &envelope); err != nil {
		return verifiedDocument{err: err}
	}
	switch result.documentType = envelope.Type; envelope.Type {
	case document.TypeRound:
		if result.round, result.err = document.ParseRound(trust, data); result.err == nil {
			result.certificate = result.round.Certificate
		}
	case document.TypeSeal:
		if result.seal, result.err = document.ParseSeal(trust, data); result.err == nil {
			result.certificate = result.seal.GetCertificate()
		}
	case document.TypeEvidence:
		result.evidence, result.err = document.VerifyEvidence(trust, data)
	case document.TypeCertificate:
		result.certificate, result.err = document.VerifyCertificate(trust, data)
	default:
		_, result.err = document.Verify(trust, data)
	}
	if result.err != nil {
		return verifiedDocument{err: result.err}
	}
	return result
}

// getDocument returns the verified document that record refers to. It has no type if there is none.
func (c *recording) getDocument(record *history.Record) *verifiedDocument {
	switch {
	case record.Event != nil:
		return &c.documents[record.Event.Document]
	case record.Answer != nil:
		return &c.documents[record.Answer.Document]
	case record.Receipts != nil:
		return &c.documents[record.Receipts.Certificate]
	}
	return &c.documents[0]
}

func (verified *verifiedDocument) requireType(expected document.Type) error {
	if verified.err == nil && verified.documentType != expected {
		return fmt.Errorf("type=%q, expected %q", verified.documentType, expected)
	}
	return verified.err
}

var eventTypes = map[string]document.Type{
	"":                       document.TypeCertificate,
	document.EventLeaderless: document.TypeRound,
	document.EventSeal:       document.TypeSeal,
	document.EventEarlySeal:  document.TypeSeal,
	document.EventEvidence:   document.TypeEvidence,
}

func (c *clientChecker) checkAnswers(result *Result) {
	for _, record := range c.Records {
		verified := c.getDocument(&record)
		switch {
		case record.Event != nil && eventTypes[record.Event.Name] != "":
			err := verified.requireType(eventTypes[record.Event.Name])
			result.judgeCase(err == nil, "member=%d sent an invalid %s event at %s: %v",
				record.Event.Member, cmp.Or(record.Event.Name, document.EventCertificate), c.formatInstant(record.At), err)
		case record.Answer != nil && record.Answer.Outcome != history.OutcomeNoAnswer && record.Answer.Outcome != history.OutcomeNotSent:
			answer := record.Answer
			err := validateAnswer(answer, verified)
			result.judgeCase(err == nil, "member=%d answered a %s request with key=%d at %s: %v", answer.Member, answer.Kind, answer.Key, c.formatInstant(record.At), err)
		case record.Receipts != nil:
			err := verified.requireType(document.TypeCertificate)
			result.judgeCase(err == nil, "receipts at %s have an invalid certificate: %v", c.formatInstant(record.At), err)
		}
	}
}

func validateAnswer(answer *history.Answer, verified *verifiedDocument) (err error) {
	if answer.Outcome == history.OutcomeInvalid {
		return fmt.Errorf("invalid answer: %s", answer.Detail)
	}
	if answer.Outcome != history.OutcomeOK {
		return nil
	}
	isRequested := true
	switch answer.Kind {
	case history.RequestTime, history.RequestDelivery:
		err = verified.requireType(document.TypeCertificate)
	case history.RequestBatch:
		err = verified.requireType(document.TypeCertificate)
		isRequested = err != nil || verified.certificate.Batch == answer.Key
	case history.RequestRound:
		err = verified.requireType(document.TypeRound)
		isRequested = err != nil || verified.round.Round == answer.Key
	case history.RequestProof:
		err = verified.requireType(document.TypeEvidence)
		isRequested = err != nil || slices.Contains(verified.evidence.Accused, protocol.MemberID(answer.Key))
	case history.RequestGetSeal, history.RequestPutSeal:
		err = verified.requireType(document.TypeSeal)
		isRequested = err != nil || verified.seal.Batch == answer.Key && (answer.Kind == history.RequestGetSeal || verified.seal.CoversDigest(answer.Digest))
	case history.RequestHandovers:
		err = verified.requireType(document.TypeHandovers)
	}
	if !isRequested {
		return fmt.Errorf("the %s is valid but for another request", verified.documentType)
	}
	return err
}
