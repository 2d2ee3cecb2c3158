// Package docs_test keeps promises.md in step with the tests.
package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var codePattern = regexp.MustCompile("`([^`]+)`")

// hasCheck reports whether reference is a file of the repository, or DIRECTORY.NAME for a test function TestNAME.
// DIRECTORY is relative to the repository root or to internal/.
func hasCheck(t *testing.T, reference string) bool {
	t.Helper()
	if info, err := os.Stat(filepath.Join("..", reference)); err == nil {
		return !info.IsDir()
	}
	directory, name, _ := strings.Cut(reference, ".")
	for _, root := range []string{"..", "../internal", "../internal/lab", "../internal/storage", "../internal/node", "../internal/signer", "../internal/feed", "../internal/consensus"} {
		paths, err := filepath.Glob(filepath.Join(root, directory, "*_test.go"))
		require.NoError(t, err)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			if strings.Contains(string(source), "\nfunc Test"+name+"(t *testing.T)") {
				return true
			}
		}
	}
	return false
}

func TestEveryPromiseNamesExistingChecks(t *testing.T) {
	content, err := os.ReadFile("concepts/promises.md")
	require.NoError(t, err)
	rowCount := 0
	for line := range strings.Lines(string(content)) {
		cells := strings.Split(strings.TrimSpace(line), " | ")
		if len(cells) != 2 || cells[0] == "| Promise" || cells[0] == "| ---" {
			continue
		}
		rowCount++
		references := codePattern.FindAllStringSubmatch(cells[1], -1)
		assert.NotEmpty(t, references, "the row names no check: %s", line)
		for _, reference := range references {
			assert.True(t, hasCheck(t, reference[1]), "promises.md names %s, which is neither a test nor a file", reference[1])
		}
	}
	require.Positive(t, rowCount)
}

func TestMissingCheckIsNotFound(t *testing.T) {
	for _, reference := range []string{"docs.Missing", "sim.MissingCheckIsNotFound", "scenarios/missing.json", "scenarios"} {
		assert.False(t, hasCheck(t, reference), reference)
	}
}
