package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/cli"
)

func joinExamples(command *cobra.Command) string {
	text := command.Example + "\n"
	for _, subcommand := range command.Commands() {
		text += joinExamples(subcommand)
	}
	return text
}

// .ci/steps/lab-examples runs the examples with smaller values. This test parses them as they are written.
func TestExamplesMatchTheirCommands(t *testing.T) {
	text := joinExamples(newRootCommand()) + joinExamples(cli.NewRootCommand())
	for _, page := range []string{"internals/lab.md", "internals/checker.md", "performance.md", "internals/testing.md"} {
		content, err := os.ReadFile(filepath.Join("../../docs", page))
		require.NoError(t, err)
		text += string(content)
	}
	pattern := regexp.MustCompile(`(?m)^ *(?:go run )?\S*(laketon(?:-lab)?) ([^\n#>|&<]*)`)
	examples := pattern.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", ""), -1)
	require.NotEmpty(t, examples)
	for _, example := range examples {
		if strings.Contains(example[0], "`") {
			continue
		}
		words, err := exec.CommandContext(t.Context(), "sh", "-fc", `printf '%s\n' `+strings.ReplaceAll(example[2], "members/*.json", "a b c d")).Output()
		require.NoError(t, err, example[0])
		root := map[string]*cobra.Command{"laketon": cli.NewRootCommand(), "laketon-lab": newRootCommand()}[example[1]]
		command, arguments, err := root.Find(strings.Split(strings.TrimSpace(string(words)), "\n"))
		require.NoError(t, err, example[0])
		for _, err := range []error{command.ParseFlags(arguments), command.ValidateArgs(command.Flags().Args()), command.ValidateRequiredFlags(), command.ValidateFlagGroups()} {
			assert.NoError(t, err, example[0])
		}
		for _, argument := range arguments {
			if strings.HasPrefix(argument, "scenarios/") {
				paths, _ := filepath.Glob(filepath.Join("../..", argument))
				assert.NotEmpty(t, paths, example[0])
			}
		}
	}
}
