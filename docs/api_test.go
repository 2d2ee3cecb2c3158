package docs_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/client"
	internalprotocol "laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/protocol/document"
)

func listDeclaredNames(t *testing.T, path string) (names []*ast.Ident) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
	require.NoError(t, err)
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.FuncDecl:
			names = append(names, node.Name)
		case *ast.TypeSpec:
			names = append(names, node.Name)
		case *ast.ValueSpec:
			names = append(names, node.Names...)
		}
	}
	return names
}

func TestEveryExportedNameIsDocumented(t *testing.T) {
	page, err := os.ReadFile("reference/go-client.md")
	require.NoError(t, err)
	for _, directory := range []string{"client", "protocol", "protocol/document"} {
		paths, _ := filepath.Glob(filepath.Join("..", directory, "*.go"))
		require.NotEmpty(t, paths)
		for _, path := range paths {
			for _, name := range listDeclaredNames(t, path) {
				// The page gives the rule by which the constants for refusals are named.
				if name.IsExported() && filepath.Base(path) != "problem.go" && !strings.HasSuffix(path, "_test.go") {
					assert.True(t, strings.Contains(string(page), name.Name+"`"), "%s exports %s", path, name)
				}
			}
		}
	}
}

// addReachableTypes adds the types that a caller can obtain from a value of type root.
func addReachableTypes(reachable map[reflect.Type]bool, root reflect.Type) {
	if reachable[root] {
		return
	}
	reachable[root] = true
	for method := range reflect.PointerTo(root).Methods() {
		addReachableTypes(reachable, method.Type)
	}
	switch root.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		addReachableTypes(reachable, root.Elem())
	case reflect.Func:
		for result := range root.Outs() {
			addReachableTypes(reachable, result)
		}
	case reflect.Struct:
		for field := range root.Fields() {
			if field.IsExported() {
				addReachableTypes(reachable, field.Type)
			}
		}
	}
}

// The internal store accepts unverified handovers, and a verifier's quorum size is a field.
func TestExportedTypesGiveNoAccessToVerificationState(t *testing.T) {
	reachable := map[reflect.Type]bool{}
	for _, root := range []any{client.New, client.Event{}, document.ParseGenesis, document.Verify} {
		addReachableTypes(reachable, reflect.TypeOf(root))
	}
	require.True(t, reachable[reflect.TypeFor[document.Receipt]()])
	assert.False(t, reachable[reflect.TypeFor[internalprotocol.TrustStore]()])
	assert.False(t, reachable[reflect.TypeFor[internalprotocol.Verifier]()])
}
