package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// verifyResult is the verdict on one document.
type verifyResult struct {
	File string `json:"file"`
	// Number counts the documents of a file that has several, from 1.
	Number   int            `json:"number,omitempty"`
	IsValid  bool           `json:"valid"`
	Type     document.Type  `json:"type,omitempty"`
	Summary  string         `json:"summary,omitempty"`
	Document document.Proof `json:"document,omitempty"`
	Error    string         `json:"error,omitempty"`

	isUnreadable bool
}

func (result *verifyResult) formatLocation() string {
	if result.Number == 0 {
		return result.File
	}
	return fmt.Sprintf("%s, document %d", result.File, result.Number)
}

func (result *verifyResult) setRefusal(cause error) {
	*result = verifyResult{File: result.File, Number: result.Number, Error: fmt.Sprintf("%s: %v", result.formatLocation(), cause)}
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --genesis FILE [--handovers FILE] [--checkpoint HASH] [--bundle FILE] DOCUMENT...",
		Short: "Check saved documents offline, from public keys alone",
		Long: `Check receipts, certificates, evidence, handovers, and final seals and round answers, saved as the API or a command
printed them. No node is contacted. Documents that cannot belong to one history are refused.

Keys that were retired long ago may have leaked. With --checkpoint, a document is valid only if it is in that header's
history. A --bundle that has the document's batch proves that, and also supplies the handovers.

Every document is checked. The exit status is 2 if one is unreadable, and otherwise 1 if one is refused.`,
		Example: `  curl -s http://127.0.0.1:7001/v1/batches/latest > certificate.json
  laketon verify --genesis genesis.json certificate.json
  laketon verify --genesis genesis.json --checkpoint "$HEADER_HASH" --bundle batch.bundle --file contract.pdf receipt.json`,
		Args: cobra.MinimumNArgs(1),
	}
	var flags trustFlags
	addTrustFlags(command, &flags)
	output, original, parseCheckpoint := AddOutputFlag(command), addOriginalFlag(command), addCheckpointFlag(command)
	bundlePath := command.Flags().String("bundle", "", "`FILE` from laketon export, whose history the documents must agree with")
	command.RunE = func(_ *cobra.Command, paths []string) (err error) {
		set := new(audit.DocumentSet)
		if set.Checkpoint, err = parseCheckpoint(); err != nil {
			return err
		}
		if set.Trust, err = flags.loadTrustStore(); err != nil {
			return err
		}
		if err := original.readDigest(command); err != nil {
			return err
		}
		if command.Flags().Changed("bundle") {
			file, err := os.Open(*bundlePath)
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			if err := attachBundle(command.Context(), set, file); err != nil {
				return fmt.Errorf("--bundle: %w", err)
			}
		}
		results, err := verifyFiles(command.Context(), set, paths)
		if err != nil {
			return err
		}
		for _, fileResults := range results {
			original.checkResults(fileResults)
		}
		return printVerdicts(output, slices.Concat(results...))
	}
	return command
}

func attachBundle(ctx context.Context, set *audit.DocumentSet, file *os.File) (err error) {
	if set.Bundle, err = verifyBundleFile(ctx, set.Trust, file, audit.Options{Checkpoint: set.Checkpoint}); err != nil {
		return classifyBundleError(file, err)
	}
	set.BundleInput = file
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return fmt.Errorf("expected a regular file, because it is read twice: %w", err)
	}
	return nil
}

// verifyFiles returns the verdicts on the documents in each of paths, each by itself and then as part of set.
func verifyFiles(ctx context.Context, set *audit.DocumentSet, paths []string) ([][]*verifyResult, error) {
	results := verifyDocuments(set.Trust, paths)
	var accepted []*verifyResult
	for _, fileResults := range results {
		for _, result := range fileResults {
			if result.IsValid {
				accepted, set.Proofs = append(accepted, result), append(set.Proofs, result.Document)
			}
		}
	}
	refusals, err := set.ListRefusals(ctx)
	for index, refusal := range refusals {
		if refusal != nil {
			accepted[index].setRefusal(refusal)
		} else if set.Checkpoint != nil {
			accepted[index].Summary += "; linked to the checkpoint"
		}
	}
	return results, err
}

// verifyDocuments returns the verdict on each document in each of paths, by itself.
func verifyDocuments(trust *protocol.TrustStore, paths []string) [][]*verifyResult {
	results, documents := make([][]*verifyResult, len(paths)), make([][][]byte, len(paths))
	for fileIndex, path := range paths {
		var err error
		if documents[fileIndex], err = config.ListDocuments(path); err != nil {
			results[fileIndex] = []*verifyResult{{File: path, Error: err.Error(), isUnreadable: true}}
		}
	}
	verified, failures := document.VerifySequence(trust, slices.Concat(documents...))
	for fileIndex, path := range paths {
		var fileResults []*verifyResult
		for index := range documents[fileIndex] {
			result := &verifyResult{File: path}
			if len(documents[fileIndex]) > 1 {
				result.Number = index + 1
			}
			if failures[0] != nil {
				result.setRefusal(failures[0])
			} else {
				result.IsValid, result.Type, result.Summary, result.Document = true, verified[0].Type, verified[0].Summary, verified[0].Proof
			}
			fileResults, verified, failures = append(fileResults, result), verified[1:], failures[1:]
		}
		results[fileIndex] = append(results[fileIndex], omitSupersededClaims(fileResults, documents[fileIndex])...)
	}
	return results
}

// claimPattern matches the line that watch --json prints for a round that is leaderless so far.
var claimPattern = regexp.MustCompile(`^\{"type":"round","round":(\d{1,19}),"status":"leaderless","final":false,"leader":null,"reason":"\w*","certificate":null\}$`)

// omitSupersededClaims returns results, the verdicts on documents, without those on claims about rounds that a valid one of documents decides.
func omitSupersededClaims(results []*verifyResult, documents [][]byte) (remaining []*verifyResult) {
	var certificates []*protocol.LeaderCertificate
	for _, result := range results {
		certificates = append(certificates, document.ListCertificates(result.Document)...)
	}
	for index, result := range results {
		if groups := claimPattern.FindSubmatch(documents[index]); groups != nil {
			round, _ := strconv.ParseUint(string(groups[1]), 10, 64) // 19 digits fit.
			if slices.ContainsFunc(certificates, func(c *protocol.LeaderCertificate) bool {
				return c.Header.ParentRound < round && round <= c.Header.Round
			}) {
				continue
			}
		}
		remaining = append(remaining, result)
	}
	return remaining
}

// printVerdicts prints results and returns the refusals among them. As text, those go only to standard error.
func printVerdicts(output *Output, results []*verifyResult) error {
	var failures []error
	hasUnreadableFile := false
	for _, result := range results {
		if !result.IsValid {
			failures, hasUnreadableFile = append(failures, errors.New(result.Error)), hasUnreadableFile || result.isUnreadable
		}
		if result.IsValid || output.isJSON {
			if err := output.PrintResult(result, "%s: valid %s: %s", result.formatLocation(), result.Type, result.Summary); err != nil {
				return err
			}
		}
	}
	if hasUnreadableFile {
		return errors.Join(failures...)
	}
	return MarkRefusal(errors.Join(failures...))
}
