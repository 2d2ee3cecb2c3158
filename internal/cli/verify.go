package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/tsa"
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
	// CertificateBatch is the highest batch among the certificates in Document.
	CertificateBatch uint64 `json:"certificate_batch,omitempty"`

	isUnreadable bool
	// token is set if Document is the receipt of a valid RFC 3161 token.
	token *tsa.Token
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
printed them, and tokens from 'laketon tsa'. No node is contacted. Documents that cannot belong to one history are refused.

Keys that were retired long ago may have leaked. With --checkpoint, a document is valid only if it is in that header's
history. A --bundle proves that, and also supplies the handovers. It must have the batch of the document's certificate,
which --json prints as certificate_batch.

Anyone can obtain a receipt of any file. To check a seal or an entry, require its --type, and for a seal its --batch.

Every document is checked. The exit status is 2 if one is unreadable, and otherwise 1 if one is refused.`,
		Example: `  curl -s http://127.0.0.1:7001/v1/batches/latest > certificate.json
  laketon verify --genesis genesis.json certificate.json
  laketon verify --genesis genesis.json --checkpoint "$HEADER_HASH" --bundle batch.bundle --file contract.pdf receipt.json`,
		Args: cobra.MinimumNArgs(1),
	}
	var flags trustFlags
	addTrustFlags(command, &flags)
	output, expected, parseCheckpoint := AddOutputFlag(command), addExpectationFlags(command), addCheckpointFlag(command)
	bundlePath := command.Flags().String("bundle", "", "`FILE` from laketon export, or a directory of consecutive ones, whose history the documents must agree with")
	loadSignatureCheck := addTokenFlags(command)
	command.RunE = func(_ *cobra.Command, paths []string) (err error) {
		if err := expected.checkFlags(command); err != nil {
			return err
		}
		signatureCheck, err := loadSignatureCheck()
		if err != nil {
			return err
		}
		set := new(audit.DocumentSet)
		if set.Checkpoint, err = parseCheckpoint(); err != nil {
			return err
		}
		if set.Trust, err = flags.loadTrustStore(); err != nil {
			return err
		}
		verifyDocuments := func() error {
			results, verified, err := verifyFiles(command.Context(), set, paths, signatureCheck)
			if err != nil {
				return err
			}
			flags.trust = verified // The cache saves only signature checks, so it may hold refused handovers.
			if err := expected.original.readDigests(command, slices.Concat(results...)); err != nil {
				return err
			}
			for _, fileResults := range results {
				expected.checkResults(fileResults)
			}
			return printVerdicts(output, slices.Concat(results...))
		}
		if *bundlePath == "" {
			return verifyDocuments()
		}
		return useBundleInput(command.Context(), *bundlePath, func(input *bundleInput) error {
			if err := attachBundle(command.Context(), set, input); err != nil {
				return fmt.Errorf("--bundle: %w", err)
			}
			return verifyDocuments()
		})
	}
	return command
}

func attachBundle(ctx context.Context, set *audit.DocumentSet, input *bundleInput) (err error) {
	if set.Bundle, err = input.verifyBundle(ctx, set.Trust, audit.Options{Checkpoint: set.Checkpoint}); err != nil {
		return err
	}
	set.RereadBundle = input.rereadBundle
	return input.checkComplete(set.Bundle)
}

// verifyFiles returns the verdicts of set on the documents in each of paths, and a store with the handovers that are worth caching.
func verifyFiles(ctx context.Context, set *audit.DocumentSet, paths []string, signatureCheck tsa.SignatureCheck) ([][]*verifyResult, *protocol.TrustStore, error) {
	results, documents := make([][]*verifyResult, len(paths)), make([][][]byte, len(paths))
	tokens := make([]*tsa.Token, len(paths))
	for fileIndex, path := range paths {
		var err error
		if documents[fileIndex], tokens[fileIndex], err = readVerifyInput(path, signatureCheck); err != nil {
			results[fileIndex] = []*verifyResult{{File: path, Error: err.Error(), isUnreadable: !errors.As(err, new(refusalError))}}
		}
	}
	verdicts, branches, err := set.VerifyFiles(ctx, documents)
	if err != nil {
		return nil, nil, err
	}
	for fileIndex, path := range paths {
		results[fileIndex] = append(results[fileIndex], buildResults(path, verdicts[fileIndex], documents[fileIndex])...)
		if tokens[fileIndex] != nil {
			results[fileIndex][0].applyToken(tokens[fileIndex])
		}
	}
	return results, branches.Stores[0], nil
}

// buildResults converts the verdicts on documents, the content of the file at path. It omits the documents that have none.
func buildResults(path string, verdicts []audit.Verdict, documents [][]byte) (results []*verifyResult) {
	var certificates []*protocol.LeaderCertificate
	for _, verdict := range verdicts {
		if verdict.Result != nil {
			certificates = append(certificates, document.ListCertificates(verdict.Result.Proof)...)
		}
	}
	for index, verdict := range verdicts {
		result := &verifyResult{File: path}
		if len(documents) > 1 {
			result.Number = index + 1
		}
		switch valid := verdict.Result; {
		case valid != nil:
			result.IsValid, result.Type, result.Summary, result.Document = true, valid.Type, valid.Summary, valid.Proof
			for _, certificate := range document.ListCertificates(valid.Proof) {
				result.CertificateBatch = max(result.CertificateBatch, certificate.Header.Batch)
			}
		case verdict.Refusal == nil || isSupersededClaim(documents[index], certificates):
			continue
		default:
			result.setRefusal(verdict.Refusal)
		}
		results = append(results, result)
	}
	return results
}

// claimPattern matches the line that watch --json prints for a round that is leaderless so far.
var claimPattern = regexp.MustCompile(`^\{"type":"round","round":(\d{1,19}),"status":"leaderless","final":false,"leader":null,"reason":"\w*","certificate":null\}$`)

// isSupersededClaim reports whether data is a claim about a round that one of certificates decides.
func isSupersededClaim(data []byte, certificates []*protocol.LeaderCertificate) bool {
	groups := claimPattern.FindSubmatch(data)
	if groups == nil {
		return false
	}
	round, _ := strconv.ParseUint(string(groups[1]), 10, 64) // 19 digits fit.
	return slices.ContainsFunc(certificates, func(c *protocol.LeaderCertificate) bool {
		return c.Header.ParentRound < round && round <= c.Header.Round
	})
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
