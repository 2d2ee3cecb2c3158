package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/protocol/document"
)

// outcomeTypes are the documents that prove the outcome of a batch. A receipt proves none, because anyone can stamp any file.
var outcomeTypes = []document.Type{document.TypeSeal, document.TypeEntryProof}

func isOutcome(result *verifyResult) bool { return slices.Contains(outcomeTypes, result.Type) }

// expectation describes a document that each verified file must hold. A field with its zero value admits any.
type expectation struct {
	original     *originalFile
	documentType document.Type
	batch        uint64
}

func addExpectationFlags(command *cobra.Command) *expectation {
	expected := &expectation{original: addOriginalFlag(command)}
	command.Flags().StringVar((*string)(&expected.documentType), "type", "", "`TYPE` of the document that each file must hold: seal or entry_proof")
	command.Flags().Uint64Var(&expected.batch, "batch", 0, "batch `N` that the document of --type must be about")
	return expected
}

func (expected *expectation) checkFlags(command *cobra.Command) error {
	hasBatch := command.Flags().Changed("batch")
	if hasBatch && expected.batch == 0 {
		return fmt.Errorf("--batch=%d, expected at least 1", expected.batch)
	}
	if (hasBatch || expected.documentType != "") && !slices.Contains(outcomeTypes, expected.documentType) {
		return fmt.Errorf("--type=%q, expected one of %q", expected.documentType, outcomeTypes)
	}
	return nil
}

// checkResults marks those of results, the documents of one file, that are about the original. If none is the expected document, it refuses all.
func (expected expectation) checkResults(results []*verifyResult) {
	firstOutcomeIndex := slices.IndexFunc(results, isOutcome)
	findMismatch := func(result *verifyResult) error {
		// A document of another kind does not make up for a void seal, or for the proof of other data.
		if firstOutcomeIndex >= 0 && expected.documentType == "" && !isOutcome(result) {
			return fmt.Errorf("type=%s, expected %s", result.Type, results[firstOutcomeIndex].Type)
		}
		return expected.findMismatch(result)
	}
	hasMatch := slices.ContainsFunc(results, func(result *verifyResult) bool { return findMismatch(result) == nil })
	for _, result := range results {
		switch err := findMismatch(result); {
		case !result.IsValid:
		case err == nil && expected.original.path != "":
			result.Summary += "; matches " + expected.original.path
		case !hasMatch:
			result.setRefusal(fmt.Errorf("%w: it proves that %s", err, result.Summary))
		}
	}
}

func (expected expectation) findMismatch(result *verifyResult) error {
	var batch uint64
	switch proof := result.Document.(type) {
	case *document.Seal:
		batch = proof.Batch
	case *document.EntryProof:
		batch = proof.Batch
	}
	switch original := expected.original; {
	case expected.documentType != "" && result.Type != expected.documentType:
		return fmt.Errorf("type=%s, expected %s", result.Type, expected.documentType)
	case expected.batch != 0 && batch != expected.batch:
		return fmt.Errorf("batch=%d, expected %d", batch, expected.batch)
	case original.path != "" && !original.matchesResult(result):
		return fmt.Errorf("the document is not for %s, which has digest %s", original.path, original.getDigest())
	}
	return nil
}
