package protocol_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

var shortEpochParameters = protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}

// getLongSuccession returns the networks of 71 consecutive member sets, with every kind of edit.
var getLongSuccession = sync.OnceValue(func() []*testnet.Network {
	networks := []*testnet.Network{testnet.New(4, 1, shortEpochParameters)}
	for index := range 70 {
		network := networks[index]
		_, next := network.HandOver([]testnet.Edit{
			{Rotating: []protocol.MemberID{0, 2}}, {JoinCount: 1}, {Reinstated: []protocol.MemberID{1}},
			{Leaving: []protocol.MemberID{network.Verifier.MemberSet.Members[3].ID}, Rotating: []protocol.MemberID{1}},
		}[index%4], nil)
		networks = append(networks, next)
	}
	return networks
})

func copyGenesisStore(network *testnet.Network) *protocol.TrustStore {
	return protocol.NewTrustStoreWithVerifier(network.Genesis, network.Trust.GetVerifier(0))
}

func TestRebuildEveryRetiredMemberSet(t *testing.T) {
	networks := getLongSuccession()
	handovers, trust := networks[0].Trust.ListHandovers(), copyGenesisStore(networks[0])
	count, err := trust.AddHandovers(handovers)
	require.NoError(t, err)
	require.Len(t, handovers, count)
	held := trust.GetVerifier(3)
	for number, network := range networks {
		runtime.GC()
		actual := trust.GetVerifier(uint32(number))
		require.Equal(t, network.Verifier.MemberSetHash, actual.MemberSet.ComputeHash())
		require.Equal(t, actual.GetMemberCount(), trust.GetSetSummary(uint32(number)).MemberCount)
		require.NoError(t, actual.VerifyCertificate(network.BuildChain(1, nil)[0]))
	}
	require.Same(t, held, trust.GetVerifier(3))
}

// listForgeries returns invalid replacements for the handover that retires network, most of them signed by its quorum.
func listForgeries(network *testnet.Network) map[string]*protocol.Handover {
	valid := network.Trust.GetTerm(network.Verifier).End
	forge := func(isSigned bool, edit func(*protocol.Handover)) *protocol.Handover {
		forged := new(protocol.Handover)
		_ = codec.Decode(codec.Encode(valid), forged)
		if edit(forged); isSigned {
			if set, err := network.Verifier.ApplyUpdate(&forged.Update); err == nil {
				forged.Certificate.Header.NextMemberSetHash = set.ComputeHash()
			}
			forged.Certificate = *network.CertifyHeader(&forged.Certificate.Header, network.ListQuorum()...)
		}
		return forged
	}
	return map[string]*protocol.Handover{
		"signature":   forge(false, func(h *protocol.Handover) { h.Certificate.VoteRound++ }),
		"unnamed set": forge(false, func(h *protocol.Handover) { h.Update.Updated = h.Update.Updated[:1] }),
		"no members": forge(false, func(h *protocol.Handover) {
			h.Update.Removed, h.Update.Updated = []protocol.MemberID{0, 1, 2, 3, 4, 5}, nil
		}),
		"no quorum":       forge(false, func(h *protocol.Handover) { h.Certificate = *network.CertifyHeader(&h.Certificate.Header, 0) }),
		"order":           forge(false, func(h *protocol.Handover) { slices.Reverse(h.Update.Updated) }),
		"ticket":          forge(true, func(h *protocol.Handover) { h.Certificate.Header.TicketProof[40]++ }),
		"epoch":           forge(true, func(h *protocol.Handover) { h.Certificate.Header.EpochStart++ }),
		"term":            forge(true, func(h *protocol.Handover) { h.Certificate.Header.TimeUnixMillis = 0 }),
		"change counter":  forge(true, func(h *protocol.Handover) { h.Update.ChangeCounter++ }),
		"vote key":        forge(true, func(h *protocol.Handover) { h.Update.Updated[0].VoteKey = protocol.VoteKey{} }),
		"possession":      forge(true, func(h *protocol.Handover) { h.Update.Updated[0].Possession = h.Update.Updated[1].Possession }),
		"owner signature": forge(true, func(h *protocol.Handover) { h.Update.Updated[0].OwnerSignature[0]++ }),
	}
}

func TestBatchedAndRememberedHandoversGetVerdictOfSingleOnes(t *testing.T) {
	const forgedIndex = 8
	networks := getLongSuccession()
	valid := networks[0].Trust.ListHandovers()
	for name, forged := range listForgeries(networks[forgedIndex]) {
		reference, err := protocol.RestoreTrustStore(networks[0].Genesis, valid[:forgedIndex])
		require.NoError(t, err)
		_, expected := reference.AddHandover(forged)
		require.Error(t, expected, name)
		for _, following := range [][]*protocol.Handover{nil, valid[forgedIndex+1 : 16]} {
			for _, remembered := range [][]*protocol.Handover{nil, valid} {
				trust := copyGenesisStore(networks[0])
				trust.Hooks.ListVerified = func() []*protocol.Handover { return remembered }
				count, actual := trust.AddHandovers(slices.Concat(valid[:forgedIndex], []*protocol.Handover{forged}, following))
				require.EqualError(t, actual, expected.Error(), name)
				require.Equal(t, forgedIndex, count, name)
				require.Len(t, trust.ListHandovers(), forgedIndex, name)
			}
		}
	}
}

func TestMemoryOfRotationDoesNotGrowWithMemberCount(t *testing.T) {
	const handoverCount, maxSizePerHandover = 1200, 1 << 10
	network := testnet.New(300, 1, shortEpochParameters)
	network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	// A restored store checks only that the handovers are linked.
	handovers := network.Trust.ListHandovers()
	for len(handovers) < handoverCount {
		next := *handovers[len(handovers)-1]
		header := &next.Certificate.Header
		header.MemberSetHash, header.NextMemberSetHash = header.NextMemberSetHash, header.ComputeHash()
		next.Update.Number, header.Batch, header.Round, header.TimeUnixMillis = next.Update.Number+1, header.Batch+4, header.Round+4, header.TimeUnixMillis+2000
		handovers = append(handovers, &next)
	}
	measureHeapSize := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialSize := measureHeapSize()
	trust, err := protocol.RestoreTrustStore(network.Genesis, handovers)
	require.NoError(t, err)
	for number := range uint32(handoverCount) {
		require.Equal(t, 300, trust.GetVerifier(number).GetMemberCount())
	}
	require.Less(t, measureHeapSize()-initialSize, int64(2<<20+handoverCount*maxSizePerHandover))
	runtime.KeepAlive(trust)
	runtime.KeepAlive(network)
}

func TestCheckpointStandsForEarlierHandovers(t *testing.T) {
	networks := getLongSuccession()
	full, genesis := networks[0].Trust, networks[0].Genesis
	for _, number := range []int{0, 60} {
		trust, err := full.BuildCheckpoint(networks[number].Verifier).NewTrustStore(genesis)
		require.NoError(t, err)
		_, err = trust.AddHandovers(full.ListHandovers()[number : number+10])
		require.NoError(t, err)
		_, err = trust.VerifyCertificate(networks[number+10].BuildChain(1, nil)[0])
		require.NoError(t, err)
	}
	trust, err := full.BuildCheckpoint(networks[60].Verifier).NewTrustStore(genesis)
	require.NoError(t, err)
	_, err = trust.VerifyCertificate(networks[59].BuildChain(1, nil)[0])
	require.ErrorContains(t, err, "older than the checkpoint of member set 60")
	_, err = trust.AddHandover(full.GetHandover(60))
	require.ErrorIs(t, err, protocol.ErrUnknownMemberSet)
	_, err = trust.VerifyCertificate(networks[60].BuildChain(1, func(header *protocol.Header) { header.TimeUnixMillis = 0 })[0])
	require.ErrorIs(t, err, protocol.ErrOutsideTerm)

	for index, edit := range []func(*protocol.Checkpoint){
		func(checkpoint *protocol.Checkpoint) { checkpoint.NetworkID[0]++ },
		func(checkpoint *protocol.Checkpoint) { checkpoint.StartTimeUnixMillis++ },
		func(checkpoint *protocol.Checkpoint) { checkpoint.MemberSet.Members = genesis.MemberSet.Members },
		func(checkpoint *protocol.Checkpoint) { checkpoint.Start = nil },
		func(checkpoint *protocol.Checkpoint) { checkpoint.Start = full.GetHandover(59) },
	} {
		checkpoint := full.BuildCheckpoint(networks[60].Verifier)
		edit(checkpoint)
		_, err := checkpoint.NewTrustStore(genesis)
		require.Error(t, err, fmt.Sprint("edit ", index))
	}
}

func FuzzCheckpoint(f *testing.F) {
	network := testnet.New(4, 1, shortEpochParameters)
	_, next := network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	f.Add(codec.Encode(network.Trust.BuildCheckpoint(network.Verifier)))
	f.Add(codec.Encode(network.Trust.BuildCheckpoint(next.Verifier)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var checkpoint protocol.Checkpoint
		if codec.Decode(encoded, &checkpoint) != nil {
			return
		}
		if trust, err := checkpoint.NewTrustStore(network.Genesis); err == nil {
			require.Equal(t, encoded, codec.Encode(trust.BuildCheckpoint(trust.GetLatestVerifier())))
		}
	})
}

func TestBatchCheckAloneAcceptsValidHandovers(t *testing.T) {
	network := getLongSuccession()[0]
	require.True(t, copyGenesisStore(network).AddRun(network.Trust.ListHandovers()))
}
