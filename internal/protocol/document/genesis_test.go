package document_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func listMembers() []*document.Member {
	var members []*document.Member
	for _, member := range apitest.BuildGenesis(network).Members {
		members = append(members, document.NewMember(member.MemberRecord, member.AddressRecord))
	}
	return members
}

func TestParseGenesisAcceptsSavedForms(t *testing.T) {
	expected := apitest.BuildGenesis(network)
	forms := listSavedForms(t, document.EncodeIndented(expected))
	forms["zone offset"] = replaceOnce(t, forms["unchanged"], "2027-01-01T00:00:00.000Z", "2027-01-01T01:00:00+01:00")
	for name, data := range forms {
		actual, err := document.ParseGenesis(data)
		require.NoError(t, err, name)
		assert.Equal(t, expected, actual, name)
		assert.Equal(t, network.Genesis, actual.GetDecoded(), name)
		assert.Equal(t, "member-2.invalid:7000", actual.ListAddresses()[2].Address, name)
		_, err = actual.NewTrustStore()
		assert.NoError(t, err, name)
	}
}

func TestNewGenesisIgnoresMemberOrder(t *testing.T) {
	members := listMembers()
	slices.Reverse(members)
	assert.Equal(t, apitest.BuildGenesis(network), document.NewGenesis(testnet.StartTimeUnixMillis, protocol.GetDefaultParameters(), members))
}

func TestRefuseAlteredGenesis(t *testing.T) {
	data := document.Encode(apitest.BuildGenesis(network))
	swapped := listMembers()
	swapped[0].AddressRecord = swapped[1].AddressRecord
	for expected, mutant := range map[string][]byte{
		"network_id=":                         replaceOnce(t, data, `"period_ms":500`, `"period_ms":501`),
		"members[1].id=7, expected 1":         replaceOnce(t, data, `"id":1`, `"id":7`),
		"version=2, expected 1":               replaceOnce(t, data, `"version":1`, `"version":2`),
		"with a time zone":                    replaceOnce(t, data, `.000Z`, ``),
		"nameLength=70011":                    replaceOnce(t, data, `"name":"`, `"name":"`+string(slices.Repeat([]byte("a"), 70000))),
		`key "members[0].Name" is unknown`:    replaceOnce(t, data, `"id":0`, `"id":0,"Name":"x"`),
		`verify address "other.invalid:7000"`: replaceOnce(t, data, `member-0.invalid`, `other.invalid`),
		"address_record.identity_key=":        document.Encode(document.NewGenesis(0, protocol.GetDefaultParameters(), swapped)),
		"memberCount=3":                       document.Encode(document.NewGenesis(0, protocol.GetDefaultParameters(), listMembers()[:3])),
	} {
		genesis, err := document.ParseGenesis(mutant)
		if err == nil {
			_, err = genesis.NewTrustStore()
		}
		assert.ErrorContains(t, err, expected)
	}
}

func TestParseMember(t *testing.T) {
	expected := listMembers()[1]
	data := document.EncodeIndented(expected)
	for name, form := range listSavedForms(t, data) {
		actual, err := document.ParseMember(form)
		require.NoError(t, err, name)
		assert.Equal(t, expected, actual, name)
	}
	for _, old := range []string{"member-0001", "member-1.invalid"} {
		_, err := document.ParseMember(replaceOnce(t, data, old, "other"))
		assert.ErrorIs(t, err, protocol.ErrInvalidSignature)
	}
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(document.Encode(apitest.BuildGenesis(network)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if genesis, err := document.ParseGenesis(data); err == nil {
			require.Equal(t, network.Genesis, genesis.GetDecoded())
		}
	})
}
