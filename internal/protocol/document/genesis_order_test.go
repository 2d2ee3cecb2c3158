package document_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestRefuseConsistentGenesisOutOfNameOrder(t *testing.T) {
	genesis := apitest.BuildGenesis(network)
	members, decoded := genesis.Members, genesis.GetDecoded()
	members[0], members[1] = members[1], members[0]
	for index := range members {
		members[index].ID = protocol.MemberID(index)
		decoded.MemberSet.Members[index] = members[index].Member
	}
	genesis.NetworkID = decoded.ComputeNetworkID()
	_, err := document.ParseGenesis(document.Encode(genesis))
	require.ErrorIs(t, err, document.ErrFieldMismatch)
}
