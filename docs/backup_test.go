package docs_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupStoresContentOfLinkedKeyFile(t *testing.T) {
	page, err := os.ReadFile("operating.md")
	require.NoError(t, err)
	backup := strings.NewReplacer("/var/lib/laketon", ".", "/var/backups", ".").Replace(string(regexp.MustCompile(`(?m)^.*tar -cz.*$`).Find(page)))
	command := exec.CommandContext(t.Context(), "sh", "-ec", `touch config.toml genesis.json member.json api-token
echo keys >target; ln -s target online-keys.json
`+backup+`
tar -xzOf laketon.tar.gz online-keys.json`)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, "keys\n", string(output))
}
