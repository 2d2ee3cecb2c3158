package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// These checks precede the verification of a list, which costs signature checks for each element and ignores the caller's context.
// They run without a decoding slot, so their memory must not grow with the number of elements.

// checkReceiptListShape requires expectedCount receipts with one certificate. Faulty members can add
// any subset of their signatures, so one batch has many valid certificates.
func checkReceiptListShape(data []byte, expectedCount int) error {
	list := struct {
		Receipts receiptArrayCheck `json:"receipts"`
	}{receiptArrayCheck{expectedCount}}
	return json.Unmarshal(document.DecodeText(data), &list)
}

// receiptArrayCheck checks every occurrence of its key, because a compact list is verified before a duplicate key is refused.
type receiptArrayCheck struct{ expectedCount int }

// UnmarshalJSON implements [json.Unmarshaler].
func (check *receiptArrayCheck) UnmarshalJSON(data []byte) error {
	type entry struct {
		Encoded document.HexBytes `json:"encoded"`
	}
	// The decoder discards the elements beyond an array's length.
	var entries [document.MaxDigestCount + 1]*entry
	if err := json.Unmarshal(data, &entries); err != nil {
		return err
	}
	count := slices.Index(entries[:], nil)
	if count < 0 {
		return fmt.Errorf("receiptCount>%d, expected %d", document.MaxDigestCount, check.expectedCount)
	}
	if count != check.expectedCount {
		return fmt.Errorf("receiptCount=%d, expected %d", count, check.expectedCount)
	}
	var firstCertificate []byte
	for index, entry := range entries[:count] {
		var receipt protocol.Receipt
		if err := codec.Decode(entry.Encoded, &receipt); err != nil {
			return fmt.Errorf("receipts[%d]: decode field \"encoded\": %w", index, err)
		}
		if certificate := codec.Encode(&receipt.Certificate); index == 0 {
			firstCertificate = certificate
		} else if !bytes.Equal(certificate, firstCertificate) {
			return fmt.Errorf("receipts[%d]: the certificate differs from that of receipts[0]", index)
		}
	}
	return nil
}

// checkEvidenceListShape allows one proof for each member id that trust knows. Its error
// wraps protocol.ErrUnknownMemberSet, because later handovers can add ids.
func checkEvidenceListShape(trust *protocol.TrustStore, data []byte) error {
	var list struct {
		Proofs []struct{} `json:"proofs"`
	}
	if err := json.Unmarshal(document.DecodeText(data), &list); err != nil {
		return fmt.Errorf("%w: %w", document.ErrInvalidDocument, err)
	}
	if maxCount := int(trust.GetLatestVerifier().MemberSet.NextMemberID); len(list.Proofs) > maxCount {
		return fmt.Errorf("proofCount=%d, expected at most %d unless members have joined: %w", len(list.Proofs), maxCount, protocol.ErrUnknownMemberSet)
	}
	return nil
}
