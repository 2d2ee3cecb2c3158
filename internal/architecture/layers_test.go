// Package architecture_test enforces the layers of docs/internals/code-map.md on the non-test code under internal.
package architecture_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	modulePrefix  = "laketon.example/laketon/"
	rootDirectory = "../../"
)

// layers lists the packages under internal/, lowest first. A package may import its own layer and earlier ones.
// An unlisted package has the layer of its parent, and all packages outside internal/ have the last one.
var layers = [][]string{
	{"atomicfile", "backoff", "channels", "credentialcheck", "curve", "descriptors", "fairshare", "hosttuning", "hsm", "literal", "logqueue", "pause", "priority", "slowtest", "sse", "storage/statefile"},
	{"protocol", "wire", "verify", "admission", "version", "gateway/entry", "gateway/erasure", "gateway/lane", "gateway/stream"},
	{"signer", "config", "gateway/lanekeys"},
	{"consensus/safety", "restart"},
	{"consensus", "evidence", "membership", "stamp"},
	{"storage"},
	{"transport"},
	{"signer/guard", "signer/remote"},
	{"replica", "audit", "explain", "observation", "feed", "freshness"},
	{"api", "client"},
	{"node/core", "node/route"},
	{"node/health", "node/lottery", "node/observing", "node/stamps", "node/trace", "node/turnout"},
	{"node/persistence"},
	{"node/members"},
	{"node/proofs"},
	{"node/signing"},
	{"node/failover", "node/metrics"},
	{"gateway/broadcast", "gateway/chunkstore", "gateway/mesh"},
	{"gateway/chain", "gateway/httpserve", "gateway/peer", "gateway/queue", "gateway/store"},
	{"gateway/core", "gateway/fetch"},
	{"gateway", "tsa"},
	{"node", "observer", "support", "devnet", "cli"},
	{"lab", "fuzz", "api/apitest"},
}

// forbiddenImports holds the edges that the layers would allow. Each name includes its subpackages.
var forbiddenImports = []struct{ importer, imported string }{
	{"internal/api", "internal/consensus"},
	{"internal/client", "internal/consensus"},
	{"internal/audit", "internal/consensus"},
	{"internal/feed", "internal/consensus"},
	{"internal/consensus", "internal/evidence"},
}

func isWithin(packagePath, parent string) bool { return strings.HasPrefix(packagePath+"/", parent+"/") }

// findLayer returns the index in layers of packagePath, which is relative to the module, or -1.
func findLayer(packagePath string) int {
	name, isInternal := strings.CutPrefix(packagePath, "internal/")
	if !isInternal {
		return len(layers) - 1
	}
	for ; name != "."; name = filepath.Dir(name) {
		if index := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, name) }); index >= 0 {
			return index
		}
	}
	return -1
}

func getImportPath(spec *ast.ImportSpec) string { return strings.Trim(spec.Path.Value, `"`) }

func listLayerViolations(packagePath string, file *ast.File) (violations []string) {
	layer := findLayer(packagePath)
	if layer < 0 {
		return []string{"the package has no layer"}
	}
	for _, spec := range file.Imports {
		imported, isInModule := strings.CutPrefix(getImportPath(spec), modulePrefix)
		if isInModule && findLayer(imported) > layer {
			violations = append(violations, fmt.Sprintf("imports %s of layer %d, expected at most %d", imported, findLayer(imported), layer))
		}
		for _, edge := range forbiddenImports {
			if isWithin(packagePath, edge.importer) && isWithin(imported, edge.imported) {
				violations = append(violations, "imports the forbidden package "+imported)
			}
		}
	}
	return violations
}

// checkSourceFiles applies listViolations to each non-test file, whatever its build constraints.
func checkSourceFiles(t *testing.T, listViolations func(packagePath string, file *ast.File) []string) {
	require.NoError(t, filepath.WalkDir(rootDirectory+"internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err == nil {
			assert.Empty(t, listViolations(strings.TrimPrefix(filepath.Dir(path), rootDirectory), file), path)
		}
		return err
	}))
}

func parseDeclarations(t *testing.T, source string) *ast.File {
	file, err := parser.ParseFile(token.NewFileSet(), "", "package example;"+source, parser.SkipObjectResolution)
	require.NoError(t, err)
	return file
}

func TestImportsFollowLayers(t *testing.T) {
	for _, name := range slices.Concat(layers...) {
		assert.DirExists(t, rootDirectory+"internal/"+name)
	}
	checkSourceFiles(t, listLayerViolations)
}

func TestLayerCheckReportsViolations(t *testing.T) {
	for _, edge := range [][2]string{
		{"internal/node/health", "internal/node"},
		{"internal/node/members", "internal/node/proofs"},
		{"internal/consensus/safety", "internal/consensus/local"},
		{"internal/signer", "internal/signer/guard"},
		{"internal/storage/archive", "internal/transport"},
		{"internal/api/budget", "internal/consensus/local"},
		{"internal/client", "internal/consensus"},
		{"internal/node", "internal/lab/testnet"},
		{"internal/wire", "client"},
		{"internal/unlisted", "internal/wire"},
	} {
		assert.Len(t, listLayerViolations(edge[0], parseDeclarations(t, fmt.Sprintf("import %q", modulePrefix+edge[1]))), 1, edge)
	}
}
