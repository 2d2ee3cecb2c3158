package adversary_test

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

const memberCount = 10

// fixture is a network with real keys, whose members 0 to liarCount-1 are liars.
type fixture struct {
	*testnet.Network
	t         *testing.T
	liarCount int
	now       consensus.Instant
}

func newFixture(t *testing.T, liarCount int) *fixture {
	return &fixture{Network: testnet.New(memberCount, 1, protocol.GetDefaultParameters()), t: t, liarCount: liarCount}
}

func (f *fixture) buildConfig(self protocol.MemberID, behaviours ...string) adversary.Config {
	coalition := make(map[protocol.MemberID]signer.Keys)
	for index, keys := range f.Keys[:f.liarCount] {
		coalition[protocol.MemberID(index)] = keys
	}
	return adversary.Config{Genesis: f.Verifier, Self: self, Coalition: coalition, Seed: 1, Behaviours: behaviours}
}

func (f *fixture) newLiar(self protocol.MemberID, behaviours ...string) *adversary.Liar {
	liar, err := adversary.New(f.buildConfig(self, behaviours...))
	require.NoError(f.t, err)
	return liar
}

func (f *fixture) buildVote(voter protocol.MemberID, voteType protocol.StatementType, round uint64, headerHash protocol.Hash) *wire.Vote {
	statement := protocol.Statement{Type: voteType, MemberSetHash: f.Verifier.MemberSetHash, Round: round, HeaderHash: headerHash}
	return &wire.Vote{Statement: statement, Share: f.Keys[voter].SignVote(statement.BuildMessage(f.Verifier.NetworkID))}
}

func (f *fixture) sendBody(liar *adversary.Liar, round uint64, body wire.Body, to ...protocol.MemberID) adversary.Output {
	liar.HandleOutgoing(f.now, consensus.Send{To: to, Message: &wire.Message{Progress: wire.Progress{Round: round, Batch: round - 1}, Body: body}})
	return liar.AdvanceState(f.now)
}

// answerWithVotes has every honest receiver of sends vote for the header that
// it received, and returns the certificates that the liar then sends.
func (f *fixture) answerWithVotes(liar *adversary.Liar, sends []consensus.Send, voteType protocol.StatementType) []consensus.Send {
	for _, send := range sends {
		var headerHash protocol.Hash
		switch body := send.Message.Body.(type) {
		case *wire.Proposal:
			headerHash = body.Header.ComputeHash()
		case *wire.Certificate:
			headerHash = body.HeaderHash
		}
		for _, voter := range send.To {
			if int(voter) >= f.liarCount {
				liar.HandleIncoming(f.now, voter, &wire.Message{Body: f.buildVote(voter, voteType, 1, headerHash)})
			}
		}
	}
	return liar.AdvanceState(f.now).Sends
}

func TestRefuseInvalidConfig(t *testing.T) {
	f := newFixture(t, 3)
	_, err := adversary.New(f.buildConfig(0, "Silence"))
	require.ErrorContains(t, err, `behaviour="Silence", expected all or one of silence`)
	_, err = adversary.New(f.buildConfig(3))
	require.ErrorContains(t, err, "no keys for self=3")
	config := f.buildConfig(0)
	config.FloodRate = -1
	_, err = adversary.New(config)
	require.ErrorContains(t, err, "floodRate=-1")
}

func TestBehavioursChangeDuringRun(t *testing.T) {
	f := newFixture(t, 3)
	liar, vote := f.newLiar(0, "silence"), f.buildVote(0, protocol.TypeSkip, 1, protocol.Hash{})
	require.Error(t, liar.SetBehaviours([]string{"unknown"}))
	require.Empty(t, f.sendBody(liar, 1, vote, 5).Sends)
	require.NoError(t, liar.SetBehaviours(nil))
	output := f.sendBody(liar, 1, vote, 5)
	require.Same(t, vote, output.Sends[0].Message.Body)
	require.Equal(t, adversary.NoDeadline, output.Deadline)
	require.Equal(t, map[string]int{"silence": 1}, liar.GetCounts())
}

func TestStatementFloodsAreDistinctAndNeverConflict(t *testing.T) {
	for name, expectedTypeCount := range map[string]int{"consistent_statements": 4, "quota_filling_votes": 1} {
		f := newFixture(t, 3)
		liar := f.newLiar(0, name)
		isSent, isTypeSent := make(map[protocol.Statement]bool), make(map[protocol.StatementType]bool)
		for f.now.Monotonic < time.Second {
			output := liar.AdvanceState(f.now)
			require.Empty(t, output.Conflicts, name)
			for _, send := range output.Sends {
				decoded, err := wire.Decode(codec.Encode(send.Message))
				require.NoError(t, err, name)
				statement, _ := adversary.FindStatement(decoded.Body)
				isSent[statement], isTypeSent[statement.Type] = true, true
			}
			f.now.Monotonic = output.Deadline
		}
		require.GreaterOrEqual(t, len(isSent), adversary.DefaultFloodRate/2, name)
		require.Len(t, isTypeSent, expectedTypeCount, name)
	}
}

func TestDelayedMessageLeavesAtDeadline(t *testing.T) {
	f := newFixture(t, 3)
	liar := f.newLiar(0, "delayed_messages")
	output := f.sendBody(liar, 1, new(wire.Status), 5)
	require.Empty(t, output.Sends)
	require.Empty(t, liar.AdvanceState(consensus.Instant{Monotonic: output.Deadline - 1}).Sends)
	require.Len(t, liar.AdvanceState(consensus.Instant{Monotonic: output.Deadline}).Sends, 1)
}

func TestCancellingSharesAreValidOnlyTogether(t *testing.T) {
	f := newFixture(t, 2)
	var shares []protocol.MemberShare
	var statement protocol.Statement
	for id := range protocol.MemberID(2) {
		output := f.sendBody(f.newLiar(id, "cancelling_shares"), 1, f.buildVote(id, protocol.TypePrepare, 1, protocol.Hash{1}), 5)
		vote := output.Sends[0].Message.Body.(*wire.Vote)
		require.ErrorIs(t, f.Verifier.VerifyStatement(vote.BuildSigned(f.Verifier, int(id))), protocol.ErrInvalidSignature)
		shares, statement = append(shares, protocol.MemberShare{SignerIndex: int(id), Share: vote.Share}), vote.Statement
	}
	_, isValid := f.Verifier.AggregateVotes(statement, shares)
	require.True(t, isValid)
}

func TestReportedConflictsAreEvidenceAcrossSides(t *testing.T) {
	f, side := newFixture(t, 3), []protocol.MemberID{4, 6, 8}
	for name, expectedCount := range map[string]int{"conflicting_votes": 3, "many_conflicting_votes": 9, "commit_and_skip": 2, "single_conflict": 2} {
		liar := f.newLiar(0, name)
		liar.SetSides(side)
		output := f.sendBody(liar, 1, f.buildVote(0, protocol.TypePrepare, 1, protocol.Hash{1}), 5)
		require.Len(t, output.Conflicts, expectedCount, name)
		var received [2]*protocol.SignedStatement
		for _, send := range output.Sends[len(output.Sends)-2:] {
			vote := send.Message.Body.(*wire.Vote)
			require.Contains(t, output.Conflicts, adversary.SentStatement{Statement: vote.Statement, To: send.To}, name)
			if slices.Contains(side, send.To[0]) {
				require.Subset(t, side, send.To, name)
				received[0] = vote.BuildSigned(f.Verifier, 0)
			} else {
				require.Subset(t, []protocol.MemberID{3, 5, 7, 9}, send.To, name)
				received[1] = vote.BuildSigned(f.Verifier, 0)
			}
		}
		accused, err := f.Verifier.VerifyEvidence(protocol.NewEvidence(received[0], received[1]))
		require.NoError(t, err, name)
		require.Equal(t, []protocol.MemberID{0}, accused, name)
	}
}

func TestSingleConflictOccursOnce(t *testing.T) {
	f := newFixture(t, 3)
	liar := f.newLiar(0, "single_conflict")
	for _, conflict := range f.sendBody(liar, 1, f.buildVote(0, protocol.TypePrepare, 1, protocol.Hash{1}), 5).Conflicts {
		require.Len(t, conflict.To, 1)
	}
	require.Empty(t, f.sendBody(liar, 1, f.buildVote(0, protocol.TypeCommit, 1, protocol.Hash{1}), 5).Sends)
	output := f.sendBody(liar, 2, f.buildVote(0, protocol.TypePrepare, 2, protocol.Hash{2}), 5)
	require.Len(t, output.Sends, 1)
	require.Empty(t, output.Conflicts)
}

func TestSingleConflictGoesToLinkedMembers(t *testing.T) {
	f, linked := newFixture(t, 3), []protocol.MemberID{5, 8}
	for _, name := range []string{"single_conflict", "conflict_with_aggregate", "single_commit_and_skip", "single_double_proposal"} {
		liar := f.newLiar(0, name)
		for id := range protocol.MemberID(memberCount) {
			liar.HandleLinkState(id, slices.Contains(linked, id))
		}
		conflicts := f.sendBody(liar, 1, f.buildVote(0, protocol.TypePrepare, 1, protocol.Hash{1}), 4).Conflicts
		conflicts = append(conflicts, f.sendBody(liar, 2, f.buildVote(0, protocol.TypePrepare, 2, protocol.Hash{2}), 5).Conflicts...)
		require.Len(t, conflicts, 2, name)
		for _, conflict := range conflicts {
			require.Subset(t, linked, conflict.To, name)
		}
	}
}

func TestConflictingProposalsForkOnlyAboveFaultLimit(t *testing.T) {
	for liarCount, expectedCount := range map[int]int{3: 1, 4: 2} {
		f := newFixture(t, liarCount)
		liar, header := f.newLiar(0, "conflicting_proposals"), f.BuildChain(1, nil)[0].Header
		statement := protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: f.Verifier.MemberSetHash, Round: 1, HeaderHash: header.ComputeHash()}
		output := f.sendBody(liar, 1, &wire.Proposal{Statement: statement, Header: header}, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		require.Len(t, output.Conflicts, 2)
		commits := f.answerWithVotes(liar, f.answerWithVotes(liar, output.Sends, protocol.TypePrepare), protocol.TypeCommit)
		headerHashes := make(map[protocol.Hash]bool)
		for _, send := range commits {
			certificate := send.Message.Body.(*wire.Certificate)
			require.Equal(t, protocol.TypeCommit, certificate.Type)
			require.NoError(t, f.Verifier.VerifyQuorum(&certificate.SignedStatement))
			headerHashes[certificate.HeaderHash] = true
		}
		require.Len(t, headerHashes, expectedCount, "liarCount=%d", liarCount)
	}
}

func TestFloodKeepsConfiguredRate(t *testing.T) {
	f := newFixture(t, 3)
	for _, name := range []string{"valid_flood", "malformed_flood"} {
		config := f.buildConfig(0, name)
		config.FloodRate = 130
		liar, err := adversary.New(config)
		require.NoError(t, err)
		frameCount, malformedCount := 0, 0
		for now := time.Duration(0); now < 10*time.Second; {
			output := liar.AdvanceState(consensus.Instant{Monotonic: now})
			frameCount, now = frameCount+len(output.Sends)+len(output.Frames), output.Deadline
			for _, frame := range output.Frames {
				if _, err := wire.Decode(frame.Data); err != nil {
					malformedCount++
				}
			}
		}
		require.Equal(t, 1300, frameCount, name)
		require.Equal(t, name == "malformed_flood", malformedCount > frameCount/2, "%s: malformedCount=%d", name, malformedCount)
	}
}

func TestProductLinksNoFaultInjectionOrTestCode(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../../cmd/laketon").Output()
	require.NoError(t, err)
	require.Contains(t, string(dependencies), "laketon/internal/protocol\n")
	for _, name := range []string{"adversary", "lab", "sim", "testnet", "samples"} {
		require.NotContains(t, string(dependencies), "laketon/internal/"+name)
	}
}
