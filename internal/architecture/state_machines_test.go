package architecture_test

import (
	"go/ast"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// stateMachines, with their subpackages, do no I/O, read no clock and start no goroutine, so that the simulator can replay them from a seed.
var stateMachines = []string{"internal/consensus", "internal/restart", "internal/evidence", "internal/membership", "internal/pause", "internal/backoff", "internal/gateway/lane"}

// allowedImports holds what state machines may import besides each other.
var allowedImports = []string{
	"bytes", "cmp", "container/heap", "container/list", "crypto/ed25519", "crypto/sha256", "encoding/binary", "encoding/hex", "errors", "fmt", "hash/crc32",
	"iter", "maps", "math", "math/big", "math/bits", "math/rand/v2", "net", "net/netip", "reflect", "slices", "sort", "strconv", "strings", "sync", "sync/atomic", "time",
	"internal/admission", "internal/curve", "internal/gateway/entry", "internal/protocol", "internal/protocol/codec", "internal/protocol/document", "internal/signer", "internal/verify", "internal/wire",
}

// forbiddenNames matches the names in allowedImports that do I/O, read a clock or use unseeded randomness.
var forbiddenNames = regexp.MustCompile(`^(` +
	`time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|fmt\.(Print|Scan).*|net\.(Dial|Listen|Lookup|Resolve|Default|Interface|File).*|` +
	`rand\.(N|Int.*|Uint.*|.*Float.*|Perm|Shuffle)|signer\.(Open|Lock|CheckLog).*)$`)

func isStateMachine(packagePath string) bool {
	return slices.ContainsFunc(stateMachines, func(parent string) bool { return isWithin(packagePath, parent) })
}

func listSideEffects(packagePath string, file *ast.File) (violations []string) {
	if !isStateMachine(packagePath) {
		return nil
	}
	// packageNames maps the name of each import in file to the package's own name.
	packageNames := make(map[string]string)
	for _, spec := range file.Imports {
		imported := strings.TrimPrefix(getImportPath(spec), modulePrefix)
		if !isStateMachine(imported) && !slices.Contains(allowedImports, imported) {
			violations = append(violations, "imports "+imported+", which is not in allowedImports")
		}
		name := path.Base(strings.TrimSuffix(imported, "/v2"))
		if spec.Name != nil {
			packageNames[spec.Name.Name] = name
		} else {
			packageNames[name] = name
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt:
			violations = append(violations, "starts a goroutine")
		case *ast.SelectorExpr:
			if qualifier, isIdentifier := node.X.(*ast.Ident); isIdentifier {
				if name := packageNames[qualifier.Name] + "." + node.Sel.Name; forbiddenNames.MatchString(name) {
					violations = append(violations, "uses "+name)
				}
			}
		}
	}
	return violations
}

func TestStateMachinesHaveNoSideEffects(t *testing.T) {
	for _, packagePath := range stateMachines {
		assert.DirExists(t, rootDirectory+packagePath)
	}
	checkSourceFiles(t, listSideEffects)
}

func TestSideEffectCheckReportsViolations(t *testing.T) {
	for _, source := range []string{
		`import "os"`,
		`import "crypto/rand"`,
		`import "` + modulePrefix + `internal/atomicfile"`,
		`import "time"; var readClock = time.Now`,
		`import clock "time"; var now = clock.Now()`,
		`import "net"; var dialer net.Dialer`,
		`import "math/rand/v2"; var index = rand.IntN(2)`,
		`func startTask() { go startTask() }`,
	} {
		file := parseDeclarations(t, source)
		assert.Len(t, listSideEffects("internal/consensus/voter", file), 1, source)
		assert.Empty(t, listSideEffects("internal/node", file), source)
	}
}
