// Package mutant builds test binaries from altered source text, to show that a test fails without a rule.
package mutant

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Substitution replaces the only occurrence of Old in the file at Path, which is relative to the repository.
type Substitution struct{ Path, Old, Replacement string }

// ApplySubstitutions returns the altered content of each file, by absolute path. It runs in a package directly under internal/lab.
func ApplySubstitutions(t *testing.T, name string, substitutions []Substitution) map[string]string {
	contents := make(map[string]string)
	for _, change := range substitutions {
		path, err := filepath.Abs(filepath.Join("..", "..", "..", change.Path))
		require.NoError(t, err)
		if contents[path] == "" {
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = strings.ReplaceAll(string(original), "\r\n", "\n")
		}
		require.Equal(t, 1, strings.Count(contents[path], change.Old), "mutation %s: occurrences of %q in %s", name, change.Old, change.Path)
		contents[path] = strings.Replace(contents[path], change.Old, change.Replacement, 1)
	}
	return contents
}

// BuildTestBinary returns the path of the test binary of packagePath, with contents in place of the files at its keys.
func BuildTestBinary(t *testing.T, contents map[string]string, packagePath string) string {
	directory, replacements := t.TempDir(), make(map[string]string)
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "mutant.exe")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	arguments := []string{"test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlayPath, "-o", binaryPath, packagePath}
	output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}
