package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// computeFileDigest returns the SHA-256 digest of the file at path, or of standard input for "-".
func computeFileDigest(command *cobra.Command, path string) (protocol.Hash, error) {
	source := command.InOrStdin()
	if path != standardStreamPath {
		file, err := os.Open(path)
		if err != nil {
			return protocol.Hash{}, err
		}
		defer func() { _ = file.Close() }()
		source = file
	}
	hasher := sha256.New()
	_, err := io.Copy(hasher, source)
	return protocol.Hash(hasher.Sum(nil)), err
}

// originalFile is the file that documents are checked against. The zero value accepts any document.
type originalFile struct {
	path   string
	digest protocol.Hash
}

func addOriginalFlag(command *cobra.Command) *originalFile {
	original := &originalFile{}
	command.Flags().StringVar(&original.path, "file", "", "original `FILE` that each receipt or seal must be for")
	return original
}

func (original *originalFile) readDigest(command *cobra.Command) (err error) {
	if command.Flags().Changed("file") {
		original.digest, err = computeFileDigest(command, original.path)
	}
	return err
}

// checkResults marks those of results, the documents of one file, that are about the original. If none is, it refuses all.
func (original *originalFile) checkResults(results []*verifyResult) {
	if original.path == "" {
		return
	}
	isMatch := func(result *verifyResult) bool {
		proof, hasDigest := result.Document.(document.DigestProof)
		return hasDigest && proof.CoversDigest(original.digest)
	}
	hasMatch := slices.ContainsFunc(results, isMatch)
	for _, result := range results {
		if isMatch(result) {
			result.Summary += "; matches " + original.path
		} else if result.IsValid && !hasMatch {
			result.setRefusal(fmt.Errorf("the document is not for %s, which has digest %s: it proves that %s", original.path, original.digest, result.Summary))
		}
	}
}
