package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// computeFileDigest returns the SHA-256 digest of the file at path, or of standard input for "-".
func computeFileDigest(command *cobra.Command, path string) (protocol.Hash, error) {
	source := command.InOrStdin()
	if path != "-" {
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

// checkResult returns nil if result is about the original, and says so in its summary.
func (original *originalFile) checkResult(result *document.Result) error {
	if original.path == "" {
		return nil
	}
	if proof, hasDigest := result.Proof.(document.DigestProof); !hasDigest || !proof.CoversDigest(original.digest) {
		return fmt.Errorf("the document is not for %s, which has digest %s: it proves that %s", original.path, original.digest, result.Summary)
	}
	result.Summary += "; matches " + original.path
	return nil
}
