package consensus_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// rotatingMember is a process of member 0, whose keys rotate at the first handover. It knows only the genesis.
type rotatingMember struct {
	*testMember
	next             *testnet.Network
	oldKeys, newKeys *signer.OnlineKeys
	keyFile          []*signer.OnlineKeys
	offenders        admission.Offenders
}

func startRotatingMember(t *testing.T, hasOldKeys, hasNewKeys bool) *rotatingMember {
	network := testnet.New(4, 1, parameters)
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	m := &rotatingMember{testMember: startWithLostLog(t, network), next: next, oldKeys: network.Keys[0], newKeys: next.Keys[0]}
	if hasOldKeys {
		m.keyFile = append(m.keyFile, m.oldKeys)
	}
	if hasNewKeys {
		m.keyFile = append(m.keyFile, m.newKeys)
	}
	m.engine = consensus.New(consensus.Config{
		Genesis: network.Verifier, Trust: m.trust, Signer: m.signer, Random: rand.New(rand.NewPCG(1, 0)), Offenders: &m.offenders,
		SelectKeys: func(verifier *protocol.Verifier) bool {
			return slices.ContainsFunc(m.keyFile, func(keys *signer.OnlineKeys) bool {
				return keys.GetIdentityKey() == verifier.MemberSet.FindMember(0).IdentityKey
			})
		},
	}, m.now)
	for id := range protocol.MemberID(3) {
		m.engine.HandleLinkState(m.now, id+1, 1)
	}
	m.runFor(0)
	return m
}

// relayAnswer delivers, through member 1, the answer of a voting process with keys.
func (m *rotatingMember) relayAnswer(keys *signer.OnlineKeys) consensus.Reason {
	answer := wire.ProbeAnswer{Nonce: m.probe.Nonce, IsVoting: true}
	m.deliverBody(1, &wire.ProbeReply{Answer: answer, Signature: keys.SignIdentity(protocol.DomainProbe.BuildMessage(&m.network.Verifier.NetworkID, &answer))})
	require.False(m.t, m.offenders.ContainsMember(m.now.Monotonic, 1), "a relay does not verify the answer")
	return m.engine.GetStatus().Reason
}

func (m *rotatingMember) learnNamedSet() {
	m.engine.SetCandidates(m.now, []consensus.Candidate{{Verifier: m.next.Verifier}})
}

func (m *rotatingMember) listAnsweredSets() (hashes []protocol.Hash) {
	m.deliverBody(1, new(wire.Probe))
	for _, request := range m.engine.AdvanceState(m.now).UnloggedRequests {
		hashes = append(hashes, request.MemberSetHash)
	}
	return hashes
}

func TestSecondProcessHaltsBeforeItReachesItsRotation(t *testing.T) {
	m := startRotatingMember(t, true, true)
	m.relayAnswer(m.newKeys)
	m.learnHandover()
	require.NotEqual(t, consensus.ReasonSecondProcess, m.relayAnswer(m.oldKeys), "retired keys may have leaked")
	require.Equal(t, consensus.ReasonSecondProcess, m.relayAnswer(m.newKeys))
}

func TestProcessesConflictOnlyIfTheyShareKeys(t *testing.T) {
	for _, hasNewKeys := range []bool{false, true} {
		m := startRotatingMember(t, !hasNewKeys, hasNewKeys)
		m.learnNamedSet()
		otherKeys := m.newKeys
		if hasNewKeys {
			otherKeys = m.oldKeys
		}
		require.NotEqual(t, consensus.ReasonSecondProcess, m.relayAnswer(otherKeys), "hasNewKeys=%t", hasNewKeys)
		require.Equal(t, consensus.ReasonSecondProcess, m.relayAnswer(m.keyFile[0]), "hasNewKeys=%t", hasNewKeys)
	}
}

func TestProbeIsAnsweredWithEachUnretiredKey(t *testing.T) {
	m := startRotatingMember(t, true, true)
	m.learnNamedSet()
	require.Equal(t, []protocol.Hash{m.network.Verifier.MemberSetHash, m.next.Verifier.MemberSetHash}, m.listAnsweredSets())
	m.learnHandover()
	require.Equal(t, []protocol.Hash{m.next.Verifier.MemberSetHash}, m.listAnsweredSets())
}

func TestKeysThatArriveLateStartARecovery(t *testing.T) {
	m := startRotatingMember(t, false, false)
	m.deliverReplies(true, 1, 2, 3)
	m.deliverChain(buildChain(testnet.New(4, 1, parameters).BuildChain(3, nil), 1, 3))
	m.runFor(time.Second)
	require.Equal(t, consensus.ReasonKeysMissing, m.engine.GetStatus().Reason)

	previousProbe := m.probe
	m.keyFile = append(m.keyFile, m.oldKeys)
	m.engine.SetCandidates(m.now, nil)
	m.runFor(2 * time.Second)
	require.Empty(t, m.signed)
	require.NotEqual(t, previousProbe, m.probe)
}

func TestInvalidProbeAnswersCostFewChecks(t *testing.T) {
	m := startRotatingMember(t, true, false)
	scheme := &countingScheme{Scheme: m.network.Verifier.Scheme}
	m.network.Verifier.Scheme = scheme
	for range 200 {
		m.relayAnswer(m.newKeys)
	}
	require.Equal(t, 16, scheme.checkCount)
}
