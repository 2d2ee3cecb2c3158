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

func TestReadmeListsEveryKnownIssueTest(t *testing.T) {
	content, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	_, section, hasSection := strings.Cut(string(content), "\n## Known issues\n")
	require.True(t, hasSection, `README.md has no section "Known issues"`)
	section, _, _ = strings.Cut(section, "\n## ")
	var listedNames []string
	for line := range strings.Lines(section) {
		description, tests, isRow := strings.Cut(line, " | ")
		if !isRow || description == "| Bug" || description == "| ---" {
			continue
		}
		references := codePattern.FindAllStringSubmatch(tests, -1)
		require.NotEmpty(t, references, "the row names no test: %s", line)
		for _, reference := range references {
			listedNames = append(listedNames, reference[1])
		}
	}
	require.ElementsMatch(t, listKnownIssueTests(t), listedNames, `list A has the TestKnownIssue functions, and list B the names under "Known issues" in README.md`)
}
