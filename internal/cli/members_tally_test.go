package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestTallyNamesApprovalsBeforeAndAfterHandover(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	paths, otherPaths := o.approveChange(3, "--epoch-length", "32", "--max-round-trip", "1ms"), o.approveChange(3, "--epoch-length", "48", "--max-round-trip", "1ms")
	output := o.runCommand(1, "members", "tally", paths[0], paths[1], paths[2], paths[2], otherPaths[3])
	require.Regexp(t, `valid +member 0 .*\nvalid +member 1 .*\nmissing +member 2 .*\nmissing +member 3 .*\ninvalid .*approval is for the change with.*\n.* has 2 valid approvals, and needs 3`, output)
	require.Contains(t, o.runCommand(0, append([]string{"members", "tally"}, paths...)...), "do not show it in effect")

	o.submitFiles(0, paths...)
	o.waitForSet(func(set *protocol.MemberSet) bool { return set.ChangeCounter == 1 })
	archived, err := filepath.Glob(filepath.Join(o.Members[0].Config.DataDirectory, "approved-changes", "*"))
	require.NoError(t, err)
	require.Len(t, archived, 1)
	arguments := []string{"members", "tally", "--handovers", o.saveHandovers(0)}
	require.Regexp(t, `missing +member 3 .*\n.* has 3 valid approvals.*took effect with member set 1`, o.runCommand(0, append(arguments, archived...)...))
	require.Contains(t, o.runCommand(1, append(arguments, otherPaths...)...), "voided it")

	expired, err := loadDocument(archived[0], document.ParseChange)
	require.NoError(t, err)
	expired.ExpiryUnixMillis, expired.Approvals = 1, nil
	expiredPath := o.newPath()
	require.NoError(t, os.WriteFile(expiredPath, document.Encode(document.NewChange(expired)), 0o600))
	require.Contains(t, o.runCommand(1, append(arguments, "--json", expiredPath)...), `"applied":false,"undetermined":true`)
}
