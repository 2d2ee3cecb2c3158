package protocol_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestQuorumSizeMatchesReference(t *testing.T) {
	for memberCount := protocol.MinMemberCount; memberCount <= protocol.MaxMemberCount; memberCount++ {
		faultLimit, quorumSize := 0, 0
		for 3*(faultLimit+1) < memberCount {
			faultLimit++
		}
		for 2*quorumSize-memberCount <= faultLimit {
			quorumSize++
		}
		require.Equal(t, faultLimit, protocol.ComputeFaultLimit(memberCount))
		require.Equal(t, quorumSize, protocol.ComputeQuorumSize(memberCount))
		require.LessOrEqual(t, quorumSize, memberCount-faultLimit, "the honest members must form a quorum")
		require.Greater(t, 2*(quorumSize-faultLimit), memberCount-faultLimit, "a quorum must hold a majority of the honest members")
	}
}

func TestRefuseInvalidRecords(t *testing.T) {
	network := getSmallNetwork()
	other := network.Genesis.MemberSet.Members[0]
	nonMember := newNetwork(4, 2).Genesis.MemberSet.Members[0]
	type record = protocol.MemberRecord
	for _, test := range []struct {
		name, expectedText string
		edit               func(*record)
	}{
		{"missing possession", "possession", func(r *record) { r.Possession = protocol.VoteSignature{} }},
		{"possession of another member", "possession", func(r *record) { r.Possession = other.Possession }},
		{"key and possession of another owner", "possession", func(r *record) { r.VoteKey, r.Possession = nonMember.VoteKey, nonMember.Possession }},
		{"vote signature as possession", "possession", func(r *record) {
			r.Possession = aggregateShares(t, network.Verifier.Scheme, network.Keys[3].SignVote(r.BuildPossessionMessage()))
		}},
		{"duplicate vote key", "duplicated", func(r *record) { r.VoteKey = other.VoteKey }},
		{"duplicate identity key", "duplicated", func(r *record) { r.IdentityKey = other.IdentityKey }},
		{"ticket key is own identity key", "duplicated", func(r *record) { r.TicketKey = r.IdentityKey }},
		{"ticket key is another owner key", "duplicated", func(r *record) { r.TicketKey = other.OwnerKey }},
		{"duplicate name", "duplicated", func(r *record) { r.Name = other.Name }},
		{"control character in name", "printable", func(r *record) { r.Name = "a\nb" }},
	} {
		t.Run(test.name, func(t *testing.T) { requireInvalidGenesis(t, editRecord(network, 3, test.edit), test.expectedText) })
	}
	genesis := cloneGenesis(network)
	genesis.MemberSet.Members[3].KeySequence++
	requireInvalidGenesis(t, genesis, `"member-0003": owner_signature`)
}

func TestRefusePossessionProofsWhoseErrorsCancel(t *testing.T) {
	network := getSmallNetwork()
	genesis := cloneGenesis(network)
	for index, multiple := range map[int]int64{2: 5, 3: -5} {
		genesis.MemberSet.Members[index] = editRecord(network, index, func(record *protocol.MemberRecord) {
			record.Possession = offsetSignature(t, record.Possession[:], multiple).Bytes()
		}).MemberSet.Members[index]
	}
	requireInvalidGenesis(t, genesis, `"member-0002": possession`)
}

func TestRefusePossessionProofOutsideSubgroup(t *testing.T) {
	requireInvalidGenesis(t, editRecord(getSmallNetwork(), 3, func(record *protocol.MemberRecord) {
		record.Possession = addTorsion(t, offsetSignature(t, record.Possession[:], 0).RawBytes()).Bytes()
	}), `"member-0003": possession`)
}

// The fallback to single checks would hide a batch check that always fails.
func TestPossessionBatchAcceptsValidProofs(t *testing.T) {
	require.True(t, protocol.VerifyPossessionBatch(getSmallNetwork().Genesis.MemberSet.Members))
}

func BenchmarkValidateMemberSet(b *testing.B) {
	genesis := getLargeNetwork().Genesis
	for b.Loop() {
		_, err := protocol.NewVerifier(genesis)
		require.NoError(b, err)
	}
}

func TestRefuseInvalidStructure(t *testing.T) {
	type set = protocol.MemberSet
	for expectedText, edit := range map[string]func(*set){
		"memberCount=3":    func(s *set) { s.Members = s.Members[:3] },
		"memberCount=4097": func(s *set) { s.Members = make([]protocol.Member, 4097) },
		"id=1":             func(s *set) { s.Members[2].ID = 1 },
		"id=6":             func(s *set) { s.NextMemberID = 6 },
		"period_ms=0":      func(s *set) { s.Parameters.PeriodMillis = 0 },
	} {
		genesis := cloneGenesis(getSmallNetwork())
		edit(&genesis.MemberSet)
		requireInvalidGenesis(t, genesis, expectedText)
	}
}

func TestValidateParameterLimits(t *testing.T) {
	var parameters protocol.Parameters
	for _, test := range []struct {
		field          *uint32
		valid, invalid uint32
	}{
		{&parameters.PeriodMillis, protocol.MinPeriodMillis, protocol.MinPeriodMillis - 1},
		{&parameters.PeriodMillis, protocol.MaxPeriodMillis, protocol.MaxPeriodMillis + 1},
		{&parameters.MaxTimeErrorMillis, 1, 0},
		{&parameters.MaxTimeErrorMillis, protocol.MaxPeriodMillis, protocol.MaxPeriodMillis + 1},
		{&parameters.EpochLength, protocol.MinEpochLength, protocol.MinEpochLength - 1},
		{&parameters.SealLag, 1, 0},
		{&parameters.SealLag, protocol.MaxSealLag, protocol.MaxSealLag + 1},
	} {
		parameters = protocol.GetDefaultParameters()
		*test.field = test.valid
		require.NoError(t, parameters.Validate())
		*test.field = test.invalid
		require.Error(t, parameters.Validate(), "%+v", parameters)
	}
}

func TestValidateNamesAndAddresses(t *testing.T) {
	for _, name := range []string{"a", "Société Générale", strings.Repeat("a", protocol.MaxNameLength)} {
		require.NoError(t, protocol.ValidateName(name))
	}
	for _, name := range []string{"", " a", "a ", "a\x00", "\xff", "a\u202eb", strings.Repeat("a", protocol.MaxNameLength+1)} {
		require.Error(t, protocol.ValidateName(name), "%q", name)
	}
	for _, address := range []string{"node.example:1", "[::1]:65535"} {
		record := getSmallNetwork().Keys[0].SignAddress(address, 1)
		require.NoError(t, record.Validate())
		record.Sequence++
		require.ErrorIs(t, record.Validate(), protocol.ErrInvalidSignature)
	}
	for _, address := range []string{"", "host", ":1", "host:0", "host:65536", "a b:1", "é:1", strings.Repeat("a", 259) + ":1"} {
		require.Error(t, protocol.ValidateAddress(address), "%q", address)
	}
}

func TestNetworkIDIgnoresRecordOrder(t *testing.T) {
	genesis := getSmallNetwork().Genesis
	var records []protocol.MemberRecord
	for _, member := range slices.Backward(genesis.MemberSet.Members) {
		records = append(records, member.MemberRecord)
	}
	actual := protocol.NewGenesis(genesis.StartTimeUnixMillis, genesis.MemberSet.Parameters, records)
	require.Equal(t, genesis.ComputeNetworkID(), actual.ComputeNetworkID())
}

// buildSuccessorSet returns the successor of verifier's member set without the member at removedIndex.
func buildSuccessorSet(verifier *protocol.Verifier, removedIndex int) *protocol.MemberSet {
	set := *verifier.MemberSet
	set.Number, set.PreviousHash, set.ChangeCounter = set.Number+1, verifier.MemberSetHash, set.ChangeCounter+1
	set.Members = slices.Delete(slices.Clone(set.Members), removedIndex, removedIndex+1)
	return &set
}

func TestSuccessorReusesOnlyUnchangedKeys(t *testing.T) {
	network := getSmallNetwork()
	successor, err := network.Verifier.NewSuccessor(buildSuccessorSet(network.Verifier, 1))
	require.NoError(t, err)
	_, isMember := successor.MemberSet.FindIndex(1)
	require.False(t, isMember)
	index, isMember := successor.MemberSet.FindIndex(5)
	require.True(t, isMember)
	signature := aggregateShares(t, successor.Scheme, network.Keys[5].SignVote(nil))
	require.True(t, successor.Scheme.VerifyAggregate(nil, protocol.NewBitmap(6, index), signature))

	for _, edit := range []func(*protocol.MemberSet){
		func(set *protocol.MemberSet) { set.Number++ },
		func(set *protocol.MemberSet) { set.PreviousHash[0]++ },
		func(set *protocol.MemberSet) {
			set.Members[2].Possession, set.Members[2].KeySequence = set.Members[3].Possession, 1
		},
	} {
		set := buildSuccessorSet(network.Verifier, 1)
		edit(set)
		_, err = network.Verifier.NewSuccessor(set)
		require.ErrorIs(t, err, protocol.ErrInvalidMemberSet)
	}
}

func TestNameInvalidRecordInAnyBatch(t *testing.T) {
	network := getLargeNetwork()
	for _, index := range []int{0, 256, 299} {
		_, err := protocol.NewVerifier(editRecord(network, index, func(record *protocol.MemberRecord) {
			record.Possession = network.Genesis.MemberSet.Members[1].Possession
		}))
		require.ErrorContains(t, err, network.Genesis.MemberSet.Members[index].Name+`": possession`)
	}
}
