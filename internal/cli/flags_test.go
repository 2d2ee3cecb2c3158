package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoFlagIgnoresValue(t *testing.T) {
	root := NewRootCommand()
	installFlagParsers(root)
	flagCount := 0
	for commands := []*cobra.Command{root}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			flagCount++
			name, valueType := commands[0].CommandPath()+" --"+flag.Name, flag.Value.Type()
			first, second := "1", "2"
			switch valueType {
			case "bool":
				first, second = "true", "false"
			case "duration":
				first, second = "1s", "2s"
			}
			assert.ErrorContains(t, flag.Value.Set(""), "empty", name)
			require.NoError(t, flag.Value.Set(first), name)
			if strings.HasSuffix(valueType, "Slice") || strings.HasSuffix(valueType, "Array") {
				assert.NoError(t, flag.Value.Set(second), name)
				assert.Equal(t, "[1,2]", flag.Value.String(), name)
				return
			}
			assert.NoError(t, flag.Value.Set(first), name)
			assert.ErrorContains(t, flag.Value.Set(second), "another value", name)
		})
	}
	require.Greater(t, flagCount, 100)
}
