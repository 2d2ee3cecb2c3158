package scenario

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseScenario(f *testing.F) {
	paths, err := filepath.Glob("../../../scenarios/*.json")
	require.NoError(f, err)
	require.NotEmpty(f, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := Parse("fuzz", content)
		if err != nil {
			return
		}
		// Hosts of one run derive their plans independently.
		expected, expectedErr := parsed.BuildPlan(Overrides{})
		actual, actualErr := parsed.BuildPlan(Overrides{})
		require.Equal(t, expectedErr == nil, actualErr == nil)
		require.Equal(t, expected, actual)
	})
}
