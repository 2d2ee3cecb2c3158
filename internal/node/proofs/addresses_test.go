package proofs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func getKnownAddress(id protocol.MemberID) string { return fmt.Sprint("member-", id) }

func listAddresses(book *rotatedAddressBook, ids []protocol.MemberID) (addresses []string) {
	for _, id := range ids {
		addresses = append(addresses, book.findAddress(id))
	}
	return addresses
}

func TestRotatedAddressNeedsValidHandoverAndSignature(t *testing.T) {
	slowtest.SkipIfShort(t)
	first := testnet.New(4, 1, protocol.GetDefaultParameters())
	trust := protocol.NewTrustStoreWithVerifier(first.Trust.GetGenesis(), first.Verifier)
	book, rotation := newRotatedAddressBook(trust, getKnownAddress), testnet.Edit{Rotating: []protocol.MemberID{1}}
	_, second := first.HandOver(rotation, nil)
	_, third := second.HandOver(rotation, nil)
	handovers := []protocol.Handover{*third.Trust.GetHandover(1), *third.Trust.GetHandover(2)}
	adoptRecord := func(record protocol.AddressRecord, handovers ...protocol.Handover) error {
		return book.adoptDirectory(0, &wire.Directory{Handovers: handovers, Addresses: []wire.MemberAddress{{Member: 1, Record: record}}})
	}
	record := second.Keys[1].SignAddress("second.example:1", 5)
	forgedHandover, forgedRecord := handovers[0], record
	forgedHandover.Certificate.Header.TimeUnixMillis++
	forgedRecord.Address = "forged.example:1"

	require.NoError(t, adoptRecord(record))
	require.Error(t, adoptRecord(record, forgedHandover))
	require.Error(t, adoptRecord(forgedRecord, handovers[0]))
	require.Empty(t, book.listLaterReceivers())

	require.NoError(t, adoptRecord(record))
	require.NoError(t, adoptRecord(second.Keys[1].SignAddress("older.example:1", 4)))
	require.NoError(t, adoptRecord(first.Keys[1].SignAddress("retired.example:1", 9)))
	require.NoError(t, adoptRecord(second.Keys[2].SignAddress("other-member.example:1", 9)))
	require.Equal(t, []string{"second.example:1"}, listAddresses(book, book.listLaterReceivers()))

	require.NoError(t, adoptRecord(third.Keys[1].SignAddress("third.example:1", 1), handovers...))
	require.Equal(t, []string{"second.example:1", "third.example:1"}, listAddresses(book, book.listLaterReceivers()))
	require.Equal(t, "member-1", book.findAddress(1), "a forged rotation must not redirect the uploads")
	require.EqualValues(t, 2, book.getSetNumber(0))
	require.Zero(t, trust.GetLatestVerifier().MemberSet.Number)

	_, err := trust.AddHandovers(third.Trust.ListHandovers())
	require.NoError(t, err)
	require.NotContains(t, listAddresses(book, book.listLaterReceivers()), "third.example:1", "the node's own address book applies once it trusts the key")
}
