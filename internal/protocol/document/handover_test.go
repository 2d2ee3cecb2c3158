package document_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var replacementEdit = testnet.Edit{JoinCount: 1, Leaving: []protocol.MemberID{2}, Rotating: []protocol.MemberID{1}}

func newChangingNetwork() *testnet.Network {
	return testnet.New(4, 9, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
}

func TestVerifyHandoversComparesReadableFields(t *testing.T) {
	network := newChangingNetwork()
	network.HandOver(replacementEdit, nil)
	data := document.Encode(document.NewHandovers(network.Trust, 0))
	require.Empty(t, document.NewHandovers(network.Trust, 2).Handovers)

	result, err := document.Verify(protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier), data)
	require.NoError(t, err)
	require.Contains(t, result.Summary, "joined [4], left [2], rotated [1]")
	_, err = document.VerifyHandovers(network.Trust, bytes.Replace(data, []byte(`"left":[2]`), []byte(`"left":[3]`), 1))
	require.ErrorIs(t, err, document.ErrFieldMismatch)
}

func TestParseChangeRefusesEditedFields(t *testing.T) {
	network := newChangingNetwork()
	expected := network.BuildSuccession(replacementEdit).Change
	data := document.Encode(document.NewChange(expected))
	actual, err := document.ParseChange(data)
	require.NoError(t, err)
	require.Equal(t, expected.ComputeHash(), actual.ComputeHash())
	require.Equal(t, expected.Approvals, actual.Approvals)
	_, err = document.ParseChange(bytes.Replace(data, []byte(`"leaving":[2]`), []byte(`"leaving":[3]`), 1))
	require.ErrorIs(t, err, document.ErrFieldMismatch)

	approval := document.Encode(document.NewApproval(&expected.Change, expected.Approvals[0]))
	actual.ExpiryUnixMillis++
	_, err = document.VerifyApproval(&actual.Change, approval)
	require.ErrorIs(t, err, protocol.ErrInvalidChange)
}
