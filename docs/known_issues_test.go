package docs_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var knownIssueTestPattern = regexp.MustCompile(`(?m)^func TestKnownIssue(\w*)\(`)

// listKnownIssueTests returns the names of the repository's expected-failure tests, without the prefix TestKnownIssue.
func listKnownIssueTests(t *testing.T) (names []string) {
	t.Helper()
	repository := os.DirFS("..")
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || path != "." && strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range knownIssueTestPattern.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	}))
	return names
}

func TestPageListsEveryKnownIssueTest(t *testing.T) {
	content, err := os.ReadFile("known-issues.md")
	require.NoError(t, err)
	var listedNames []string
	for line := range strings.Lines(string(content)) {
		cells := strings.Split(line, " | ")
		if len(cells) == 1 || cells[0] == "| Precondition and effect" || cells[0] == "| ---" {
			continue
		}
		require.Len(t, cells, 3, "expected a description, a remedy and tests: %s", line)
		references := codePattern.FindAllStringSubmatch(cells[2], -1)
		require.NotEmpty(t, references, "the row names no test: %s", line)
		for _, reference := range references {
			listedNames = append(listedNames, reference[1])
		}
	}
	require.ElementsMatch(t, listKnownIssueTests(t), listedNames, "list A has the TestKnownIssue functions, and list B the names in known-issues.md")
}
