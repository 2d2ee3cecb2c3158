package cli

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/slowtest"
)

func TestMain(m *testing.M) {
	testscript.Main(signertest.PrivateMarkers{Tests: m}, map[string]func(){
		"laketon": func() { os.Exit(ExecuteCommand(NewRootCommand())) },
	})
}

// scriptCommands are available to every script, beside testscript's own.
var scriptCommands = map[string]func(*testscript.TestScript, bool, []string){
	"expect_exit": expectExitStatus,
}

// TestScripts runs testdata/*.txtar.
func TestScripts(t *testing.T) {
	slowtest.SkipIfShort(t)
	testscript.Run(t, testscript.Params{Dir: "testdata", Cmds: scriptCommands, RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		env.Setenv(signer.MarkerDirectoryVariable, os.Getenv(signer.MarkerDirectoryVariable))
		return nil
	}})
}

// expectExitStatus implements "expect_exit STATUS PROGRAM [ARGUMENT...]".
func expectExitStatus(script *testscript.TestScript, negated bool, arguments []string) {
	if negated || len(arguments) < 2 {
		script.Fatalf("usage: expect_exit STATUS PROGRAM [ARGUMENT...]")
	}
	expected, err := strconv.Atoi(arguments[0])
	script.Check(err)
	actual := 0
	var exitError *exec.ExitError
	if err := script.Exec(arguments[1], arguments[2:]...); errors.As(err, &exitError) {
		actual = exitError.ExitCode()
	} else {
		script.Check(err)
	}
	if actual != expected {
		script.Fatalf("exit status %d, expected %d", actual, expected)
	}
}
