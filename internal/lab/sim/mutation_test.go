package sim

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/mutant"
	"laketon.example/laketon/internal/protocol"
)

var isMutationEnabled = flag.Bool("mutate", false, "run the mutation tests, which build one test binary for each mutation")

const mutationSeedCount = 3000

// substitution replaces the only occurrence of old in a file of the repository.
type substitution struct{ path, old, replacement string }

// mutation removes one safety check.
type mutation struct {
	name          string
	substitutions []substitution
	// behaviours and faults select the generated scenarios, unless directedTest names a test.
	behaviours, faults string
	directedTest       string
	// isStallExpected accepts a lack of progress as the violation, because another check keeps the mutant safe.
	isStallExpected bool
	memberCount     int
}

// applyMutation returns the mutated content of each file, by absolute path.
func applyMutation(t *testing.T, mutated mutation) map[string]string {
	var substitutions []mutant.Substitution
	for _, change := range mutated.substitutions {
		substitutions = append(substitutions, mutant.Substitution{Path: change.path, Old: change.old, Replacement: change.replacement})
	}
	return mutant.ApplySubstitutions(t, mutated.name, substitutions)
}

func TestMutationsApply(t *testing.T) {
	for _, mutated := range mutations {
		applyMutation(t, mutated)
	}
}

// buildMutant returns the path of the test binary of packagePath with mutated applied.
func buildMutant(t *testing.T, mutated mutation, packagePath string) string {
	return mutant.BuildTestBinary(t, applyMutation(t, mutated), packagePath)
}

var violationPattern = regexp.MustCompile(`(?:seed=(\d+): )?violation of ([a-z ]+) at .*`)

func TestMutationsAreDetected(t *testing.T) {
	if !*isMutationEnabled {
		t.Skip("needs -mutate")
	}
	for _, mutated := range mutations {
		t.Run(mutated.name, func(t *testing.T) {
			t.Parallel()
			selected := selection{memberCount: cmp.Or(mutated.memberCount, protocol.MinMemberCount), behaviours: mutated.behaviours, faults: mutated.faults}
			arguments := append(selected.formatFlags(), "-test.run=^TestSeeds$", "-test.failfast", fmt.Sprintf("-safety-only=%t", !mutated.isStallExpected), fmt.Sprintf("-seeds=%d", mutationSeedCount))
			if mutated.directedTest != "" {
				arguments = []string{"-test.run=^" + mutated.directedTest + "$"}
			}
			command := exec.CommandContext(t.Context(), buildMutant(t, mutated, "."), arguments...)
			command.Env = append(os.Environ(), "GOMAXPROCS=1")
			output, err := command.CombinedOutput()
			require.Error(t, err, "the simulator passed without this check")
			match := violationPattern.FindStringSubmatch(string(output))
			require.NotNil(t, match, "expected a violation in the output:\n%s", output)
			require.NotEqual(t, PropertyNoPanic, Property(match[2]), "%s", output)
			t.Logf("%s: %.160s", mutated.name, match[0])
			if mutated.directedTest == "" {
				seed, err := strconv.ParseUint(match[1], 10, 64)
				require.NoError(t, err)
				for _, scenario := range selected.listScenarios(seed) {
					_, err = New(scenario).Run()
					require.NoError(t, err, "seed=%d also fails without the mutation", seed)
				}
			}
		})
	}
}
