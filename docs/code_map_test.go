package docs_test

import (
	"go/ast"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCodeMapNamesExistingPathsAndFunctions(t *testing.T) {
	page, err := os.ReadFile("internals/code-map.md")
	require.NoError(t, err)
	findMatches := func(pattern string) [][]string {
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(page), -1)
		require.NotEmpty(t, matches, pattern)
		return matches
	}
	for _, match := range findMatches("`(?:internal)?(\\w*/[\\w/.]*)`") {
		_, err := os.Stat("../internal/" + match[1])
		assert.NoError(t, err)
	}
	for _, match := range findMatches("`([\\w/]+\\.go)` \\| `(\\w+)`") {
		isDeclared := slices.ContainsFunc(listDeclaredNames(t, "../internal/"+match[1]), func(name *ast.Ident) bool { return name.Name == match[2] })
		assert.True(t, isDeclared, "%s does not declare %s", match[1], match[2])
	}
}
