package cli

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// copyInputFile writes the file at path, or standard input for "-", to destination.
func copyInputFile(command *cobra.Command, destination io.Writer, path string) error {
	source := command.InOrStdin()
	if path != standardStreamPath {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		source = file
	}
	_, err := io.Copy(destination, source)
	return err
}

// computeFileDigest returns the SHA-256 digest of the file at path, or of standard input for "-".
func computeFileDigest(command *cobra.Command, path string) (protocol.Hash, error) {
	hasher := sha256.New()
	err := copyInputFile(command, hasher, path)
	return protocol.Hash(hasher.Sum(nil)), err
}

// originalFile is the file that documents are checked against. The zero value accepts any document.
type originalFile struct {
	path    string
	hashers map[crypto.Hash]hash.Hash
}

func addOriginalFlag(command *cobra.Command) *originalFile {
	original := &originalFile{}
	command.Flags().StringVar(&original.path, "file", "", "original `FILE` that each receipt or seal must be for")
	return original
}

// readDigests hashes the original in one pass, with SHA-256 and the algorithm of each token in results.
func (original *originalFile) readDigests(command *cobra.Command, results []*verifyResult) error {
	if original.path == "" {
		return nil
	}
	original.hashers = map[crypto.Hash]hash.Hash{crypto.SHA256: sha256.New()}
	for _, result := range results {
		if result.token != nil {
			original.hashers[result.token.Algorithm] = result.token.Algorithm.New()
		}
	}
	var writers []io.Writer
	for _, hasher := range original.hashers {
		writers = append(writers, hasher)
	}
	return copyInputFile(command, io.MultiWriter(writers...), original.path)
}

// checkResults marks those of results, the documents of one file, that are about the original. If none is, it refuses all.
func (original *originalFile) checkResults(results []*verifyResult) {
	if original.path == "" {
		return
	}
	digest := protocol.Hash(original.hashers[crypto.SHA256].Sum(nil))
	isMatch := func(result *verifyResult) bool {
		if token := result.token; token != nil {
			return bytes.Equal(token.Imprint, original.hashers[token.Algorithm].Sum(nil))
		}
		proof, hasDigest := result.Document.(document.DigestProof)
		return hasDigest && proof.CoversDigest(digest)
	}
	hasMatch := slices.ContainsFunc(results, isMatch)
	for _, result := range results {
		if isMatch(result) {
			result.Summary += "; matches " + original.path
		} else if result.IsValid && !hasMatch {
			result.setRefusal(fmt.Errorf("the document is not for %s, which has digest %s: it proves that %s", original.path, digest, result.Summary))
		}
	}
}
