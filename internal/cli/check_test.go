package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
)

func TestCheckReportsEachFaultAndWritesNothing(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.StartCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForProgress(0, 3)
	directory := filepath.Dir(cluster.Members[0].ConfigFile)
	require.Regexp(t, `warning +api_listen_address: .* is in use`, runShell(t, directory, "laketon check --config config.toml"))
	cluster.StopMember(0)

	for fault, expected := range map[string]string{
		"true":                                `ok +keys: member 0\nok +vote log.*ok +history: the latest stored batch is [1-9].*status=0`,
		"rm -r data":                          `warning +vote log: .* is missing.*status=0`,
		"chmod 644 online-keys.json":          `failed +keys: .*mode=0644.*status=1`,
		"cp ../member-001/online-keys.json .": `failed +vote log: .*status=1`,
		"cp " + other.Members[0].Config.KeyFile + " .": `failed +keys: no member has the keys.*status=1`,
		"echo short >api-token":                        `failed +credentials: .*status=1`,
		"rm -r data; touch data":                       `failed +data_dir: .*status=1`,
		"sed -n s/^api_listen_address/privileged_listen_address/p config.toml >added; cat added >>config.toml": `failed +privileged_listen_address: .* overlaps api_listen_address.*status=1`,
		"ulimit -n 64": `failed +limits: .*status=1`,
		"echo \"log_format = 'xml'\" >>config.toml":                                            `log_format: format="xml".*status=2`,
		"echo \"seal_client_ca_file = 'a.pem'\" >>config.toml":                                 `a client certificate needs TLS.*status=2`,
		"sed -i \"s|^genesis_file.*|genesis_file = '" + other.GenesisFile + "'|\" config.toml": `failed +history: .*another network.*status=1`,
	} {
		assert.Regexp(t, "(?s)"+expected, runShell(t, directory, `rm -rf ../copy; cp -a . ../copy; cd ../copy; `+fault+`
before=$(find . -type f -exec cksum {} +)
status=0; laketon check --config config.toml || status=$?
echo status=$status
test "$before" = "$(find . -type f -exec cksum {} +)"`), fault)
	}
}
