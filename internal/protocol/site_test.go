package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestChangeAssignsSitesCanonically(t *testing.T) {
	version1 := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	version2, verifier := version1.UpgradeFormat(80), testnet.New(5, 1, version1).Verifier
	buildChange := func(parameters *protocol.Parameters, site string, ids ...protocol.MemberID) *protocol.Change {
		change := &protocol.Change{NetworkID: verifier.NetworkID, Leaving: []protocol.MemberID{4}, Parameters: parameters}
		for _, id := range ids {
			change.Sites = append(change.Sites, protocol.SiteAssignment{Member: id, Site: site})
		}
		return change
	}
	var decoded protocol.Change
	require.NoError(t, codec.Decode(codec.Encode(buildChange(&version2, "london", 1, 2)), &decoded))
	require.NotEqual(t, buildChange(&version2, "tokyo", 1, 2).ComputeHash(), decoded.ComputeHash())
	next, err := verifier.BuildNextSet(&decoded, nil)
	require.NoError(t, err)
	require.Equal(t, "london", next.Members[2].Site)
	require.Empty(t, verifier.MemberSet.Members[2].Site)

	for name, change := range map[string]*protocol.Change{
		"no parameters": buildChange(nil, "london", 1), "version 1": buildChange(&version1, "london", 1),
		"descending": buildChange(&version2, "london", 2, 1), "leaver": buildChange(&version2, "london", 4),
		"unchanged": buildChange(&version2, "", 1), "upper case": buildChange(&version2, "London", 1),
	} {
		_, err := verifier.BuildNextSet(change, nil)
		require.ErrorContains(t, err, "site", name)
	}
}
