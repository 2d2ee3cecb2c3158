package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// buildComparison has two handovers, the last of which removes one of 8 members. Only the first depends on timeOffsetMillis.
func buildComparison(timeOffsetMillis int64) *digestComparison {
	network := testnet.New(8, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, func(header *protocol.Header) { header.TimeUnixMillis += timeOffsetMillis })
	next.HandOver(testnet.Edit{Leaving: []protocol.MemberID{7}}, nil)
	return &digestComparison{trust: network.Trust}
}

// buildVerdict returns that of a holder which every member has answered.
func buildVerdict(isDisputed bool) DigestVerdict {
	return DigestVerdict{IsDisputed: isDisputed, IsConfirmed: !isDisputed}
}

func TestOnlyOverAThirdOfLatestSetRefuteHandovers(t *testing.T) {
	own, other := buildComparison(0), buildComparison(1)
	addDigest := func(from protocol.MemberID, source *digestComparison, setNumber uint32) bool {
		own.addDigest(from, &wire.HandoverDigest{SetNumber: setNumber, Digest: source.computeDigest(setNumber)})
		return own.isDisputed()
	}
	for _, from := range []protocol.MemberID{1, 1, 2, 7} {
		require.False(t, addDigest(from, other, 2), "member=%d is faulty or has left", from)
	}
	require.False(t, addDigest(3, other, 1), "the digest is for a retired set")
	own.addDigest(3, &wire.HandoverDigest{SetNumber: 3})
	require.False(t, own.isDisputed(), "the digest is for an unknown set")
	require.False(t, addDigest(2, own, 2))
	require.False(t, addDigest(3, other, 2), "member 2 has withdrawn its dissent")
	require.True(t, addDigest(4, other, 2))
	require.False(t, addDigest(4, own, 2))
}

func TestDifferingDigestGetsOneReply(t *testing.T) {
	own, other := buildComparison(0), buildComparison(1)
	own.sendDigest(1)
	other.addDigest(0, own.takeSends()[0].Message.Body.(*wire.HandoverDigest))
	own.addDigest(1, other.takeSends()[0].Message.Body.(*wire.HandoverDigest))
	require.Len(t, own.dissenters, 1)
	require.Empty(t, own.takeSends())
}

func TestLaterHandoverEndsDispute(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{3}}, nil)
	comparison := &digestComparison{trust: network.Trust}
	for _, from := range []protocol.MemberID{1, 2} {
		comparison.addDigest(from, &wire.HandoverDigest{SetNumber: 1})
	}
	require.True(t, comparison.isDisputed())
	next.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	require.False(t, comparison.isDisputed())
}

func TestStandbyFollowsLatestDigestOfHolder(t *testing.T) {
	own, other := buildComparison(0), buildComparison(1)
	for _, test := range []struct {
		digest                     *wire.HandoverDigest
		isHolderDisputed, expected bool
	}{
		{&wire.HandoverDigest{SetNumber: 2, Digest: own.computeDigest(2)}, true, true},
		{&wire.HandoverDigest{SetNumber: 2, Digest: own.computeDigest(2)}, false, false},
		{&wire.HandoverDigest{SetNumber: 1, Digest: other.computeDigest(1)}, false, true},
		{nil, false, false},
		{&wire.HandoverDigest{SetNumber: 1, Digest: own.computeDigest(1)}, false, false},
		{&wire.HandoverDigest{SetNumber: 3}, false, false},
	} {
		own.setHolderDigest(test.digest, buildVerdict(test.isHolderDisputed))
		require.Equal(t, test.expected, own.isDisputedByHolder, "%+v", test)
	}
}

func TestOnlyConfirmationResolvesDispute(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{3}}, nil)
	own, peer := &digestComparison{trust: network.Trust}, &digestComparison{trust: network.Trust}
	for _, from := range []protocol.MemberID{1, 2} {
		own.addDigest(from, &wire.HandoverDigest{SetNumber: 1, IsReply: true})
	}
	next.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	for _, from := range []protocol.MemberID{1, 1, 2} {
		require.True(t, own.isUnresolved, "at most one member has confirmed the handovers")
		own.sendDigest(from)
		peer.addDigest(0, own.takeSends()[0].Message.Body.(*wire.HandoverDigest))
		own.addDigest(from, peer.takeSends()[0].Message.Body.(*wire.HandoverDigest))
	}
	require.False(t, own.isUnresolved)

	standby, digest := &digestComparison{trust: network.Trust}, &wire.HandoverDigest{SetNumber: 2, Digest: own.computeDigest(2)}
	standby.setHolderDigest(digest, buildVerdict(true))
	standby.setHolderDigest(nil, buildVerdict(false))
	require.True(t, standby.isUnresolved, "after a takeover")
	standby.setHolderDigest(&wire.HandoverDigest{SetNumber: 1, Digest: own.computeDigest(1)}, buildVerdict(false))
	require.True(t, standby.isUnresolved, "the holder lacks a handover")
	standby.setHolderDigest(digest, buildVerdict(false))
	require.False(t, standby.isUnresolved)
}

func TestPageOfEndedSessionResolvesNoStoredDispute(t *testing.T) {
	restarted := buildComparison(0)
	restarted.isUnresolved = true
	for _, isHolderDisputed := range []bool{false, true, false} {
		restarted.setHolderDigest(&wire.HandoverDigest{SetNumber: 2, Digest: restarted.computeDigest(2)}, buildVerdict(isHolderDisputed))
		require.True(t, restarted.isUnresolved)
	}
}

// Of 7 members, this node and member 1 are misled, 2 and 3 lie, and the other three have not linked yet.
func TestLiarsAndMisledMemberResolveNoDispute(t *testing.T) {
	restarted := buildComparison(0)
	restarted.isUnresolved = true
	for _, from := range []protocol.MemberID{0, 1, 2, 3, 7, 4} {
		require.True(t, restarted.isUnresolved, "before the digest of member=%d", from)
		restarted.addDigest(from, &wire.HandoverDigest{SetNumber: 2, Digest: restarted.computeDigest(2)})
	}
	require.False(t, restarted.isUnresolved, "the two others cannot dispute")
}

func TestHolderWithoutConfirmationResolvesNoDispute(t *testing.T) {
	standby, holder := buildComparison(0), buildComparison(0)
	digest := &wire.HandoverDigest{SetNumber: 2, Digest: holder.computeDigest(2)}
	standby.setHolderDigest(digest, buildVerdict(true))
	for _, from := range []protocol.MemberID{1, 2, 3, 4} {
		standby.setHolderDigest(digest, DigestVerdict{IsConfirmed: holder.isConfirmed()})
		require.True(t, standby.isUnresolved, "before the new holder has the digest of member=%d", from)
		holder.addDigest(from, digest)
	}
	standby.setHolderDigest(digest, DigestVerdict{IsConfirmed: holder.isConfirmed()})
	require.False(t, standby.isUnresolved)
}
