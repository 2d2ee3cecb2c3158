package docs_test

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var rootDirectory = flag.String("root", "..", "the checkout or unpacked release whose links are checked")

func findMatches(t *testing.T, path, pattern string) [][]string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1)
}

// listPages returns the paths of the Markdown files in directory and its subdirectories.
func listPages(t *testing.T, directory string) (pages []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, err error) error {
		if filepath.Ext(path) == ".md" {
			pages = append(pages, path)
		}
		return err
	}))
	require.NotEmpty(t, pages)
	return pages
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range findMatches(t, path, `(?m)^#+ (.*)`) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksResolve(t *testing.T) {
	pages := listPages(t, filepath.Join(*rootDirectory, "docs"))
	for _, page := range append(pages, filepath.Join(*rootDirectory, "README.md"), filepath.Join(*rootDirectory, "CHANGELOG.md")) {
		for _, link := range findMatches(t, page, `\]\(([^):#]*)(?:#([^)]*))?\)`) {
			target := page
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); assert.NoError(t, err, page) && link[2] != "" {
				assert.Contains(t, listAnchors(t, target), link[2], "%s links to %s", page, target)
			}
		}
	}
}
