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
	page, err := os.ReadFile("guides/operating.md")
	require.NoError(t, err)
	backup := strings.NewReplacer("/var/lib/laketon", ".", "/var/backups", ".").Replace(string(regexp.MustCompile(`(?m)^.*tar -cz.*$`).Find(page)))
	command := exec.CommandContext(t.Context(), "sh", "-ec", `touch config.toml genesis.json member.json api-token
echo keys >target; ln -s target online-keys.json
`+backup+`
mkdir -p data/approved-changes data/observations; echo change >data/approved-changes/0.json; echo hour >data/observations/0
`+backup+`
tar -xzOf laketon.tar.gz online-keys.json data/approved-changes data/observations`)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, "keys\nchange\nhour\n", string(output))
}
