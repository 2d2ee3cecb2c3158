package cli

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"hash"
	"io"
	"os"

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

// matchesResult reports whether result is about the original, which has been read.
func (original *originalFile) matchesResult(result *verifyResult) bool {
	if token := result.token; token != nil {
		return bytes.Equal(token.Imprint, original.hashers[token.Algorithm].Sum(nil))
	}
	proof, hasDigest := result.Document.(document.DigestProof)
	return hasDigest && proof.CoversDigest(original.getDigest())
}

func (original *originalFile) getDigest() protocol.Hash {
	return protocol.Hash(original.hashers[crypto.SHA256].Sum(nil))
}
