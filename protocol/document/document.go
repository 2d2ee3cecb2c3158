// Package document has the JSON documents that nodes serve and users save, and verifies them offline.
//
// A verifier trusts only the genesis and a document's canonical bytes. It refuses a document whose
// other fields differ from those. docs/reference/http-api.md describes the fields.
package document

import (
	internalprotocol "laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/protocol"
)

type (
	// Certificate proves one batch's leader and time.
	Certificate = document.Certificate
	// Round is the outcome of a round. Only a final one is a proof.
	Round = document.Round
	// Seal is the outcome of a batch. Only a final one is a proof.
	Seal = document.Seal
	// Receipt proves that a digest or nonce existed at a certified time.
	Receipt = document.Receipt
	// ReceiptList is the answer to one stamp request.
	ReceiptList = document.ReceiptList
	// Evidence proves that members signed conflicting statements.
	Evidence = document.Evidence
	// EvidenceList holds proofs. It does not show that no others exist.
	EvidenceList = document.EvidenceList
	// Status is a node's unsigned report about itself.
	Status = document.Status
	// StreamStatus is a node's unsigned report of whether it IsCurrent, with its latest Batch.
	StreamStatus = document.StreamStatus
	// Result is the outcome of [Verify]. Its Proof is the document, such as a *Certificate.
	Result = document.Result
)

// The values of Seal.Status, Round.Status and Status.State.
const (
	SealOpen   = document.SealOpen
	SealSealed = document.SealSealed
	SealVoid   = document.SealVoid

	RoundCertified  = document.RoundCertified
	RoundLeaderless = document.RoundLeaderless
	RoundPending    = document.RoundPending

	StateVoting     = document.StateVoting
	StateRecovering = document.StateRecovering
	StateStalled    = document.StateStalled
	StateHalted     = document.StateHalted
)

// Genesis is a network's first member set. Compare its NetworkID with a copy that you trust.
type Genesis document.Genesis

// ParseGenesis checks the structure of data, the content of a genesis.json.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis, err := document.ParseGenesis(data)
	return (*Genesis)(genesis), err
}

// NewTrustStore verifies every key and signature of genesis, and returns a store that trusts its members.
func (genesis *Genesis) NewTrustStore() (*protocol.TrustStore, error) {
	trust, err := (*document.Genesis)(genesis).NewTrustStore()
	return (*protocol.TrustStore)(trust), err
}

// LoadCheckpoint returns a store that trusts data, the content of a file from laketon checkpoint. That file stands for
// all earlier handovers, and must come from a trusted source. The store refuses documents of earlier member sets.
func (genesis *Genesis) LoadCheckpoint(data []byte) (*protocol.TrustStore, error) {
	trust, err := (*document.Genesis)(genesis).LoadCheckpoint(data)
	return (*protocol.TrustStore)(trust), err
}

// Verify checks data, one saved document of any verifiable type. It adds valid handovers to trust.
func Verify(trust *protocol.TrustStore, data []byte) (*Result, error) {
	return document.Verify((*internalprotocol.TrustStore)(trust), data)
}

// VerifyCertificate is [Verify] for a certificate.
func VerifyCertificate(trust *protocol.TrustStore, data []byte) (*Certificate, error) {
	return document.VerifyCertificate((*internalprotocol.TrustStore)(trust), data)
}

// VerifySeal is [Verify] for a final seal.
func VerifySeal(trust *protocol.TrustStore, data []byte) (*Seal, error) {
	return document.VerifySeal((*internalprotocol.TrustStore)(trust), data)
}

// VerifyReceipt is [Verify] for a receipt. Its method CoversDigest compares it with the original.
func VerifyReceipt(trust *protocol.TrustStore, data []byte) (*Receipt, error) {
	return document.VerifyReceipt((*internalprotocol.TrustStore)(trust), data)
}

// SplitDocuments returns the documents of a file that may have one on each line, such as a receipt after its handovers.
func SplitDocuments(content []byte) [][]byte { return document.SplitDocuments(content) }

// EncodeIndented returns the content of a JSON file for value.
func EncodeIndented(value any) []byte { return document.EncodeIndented(value) }
