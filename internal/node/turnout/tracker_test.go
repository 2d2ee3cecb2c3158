package turnout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// Members 0 to 6 sign the certificates. Member 7 is honest and distant, and 8 and 9 are faulty.
const memberCount, honestCount = 10, 8

type cluster struct {
	*testnet.Network
	trackers []*Tracker
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{Network: testnet.New(memberCount, 1, protocol.GetDefaultParameters())}
	for self := range protocol.MemberID(honestCount) {
		c.trackers = append(c.trackers, NewTracker(Config{Self: self, GetVerifier: c.Trust.GetLatestVerifier, SendMessage: func(message *wire.Message, recipients ...protocol.MemberID) {
			decoded, err := wire.Decode(codec.Encode(message))
			require.NoError(t, err)
			for _, id := range recipients {
				if id < honestCount {
					c.trackers[id].ObserveMessage(self, decoded)
				}
			}
		}}))
	}
	return c
}

func (c *cluster) buildStatement(voteType protocol.StatementType, round uint64) protocol.Statement {
	return protocol.Statement{Type: voteType, MemberSetHash: c.Verifier.MemberSetHash, Round: round}
}

func (c *cluster) signVote(statement protocol.Statement, index int) *wire.Message {
	return &wire.Message{Body: &wire.Vote{Statement: statement, Share: c.Keys[index].SignVote(statement.BuildMessage(c.Verifier.NetworkID))}}
}

func (c *cluster) signHonestVotes(statement protocol.Statement) {
	for index, tracker := range c.trackers {
		tracker.ObserveMessage(protocol.MemberID(index), c.signVote(statement, index))
	}
}

func (c *cluster) advanceTicks(tickCount int) {
	for range tickCount {
		for _, tracker := range c.trackers {
			tracker.advanceTick()
		}
	}
}

// runSample certifies round. Each faulty member sends everyone the result of buildMessage.
func (c *cluster) runSample(round uint64, buildMessage func(protocol.Statement, int) *wire.Message) {
	statement := c.buildStatement(protocol.TypeCommit, round)
	c.signHonestVotes(statement)
	certificate := c.SignStatement(statement, c.ListQuorum()...)
	for index := honestCount; index < memberCount; index++ {
		message := buildMessage(statement, index)
		for _, tracker := range c.trackers {
			tracker.ObserveMessage(protocol.MemberID(index), message)
			tracker.recordCertificate(certificate)
		}
	}
	c.advanceTicks(sampleTickCount)
}

func (c *cluster) requireNonvoters(t *testing.T, expected ...protocol.MemberID) {
	t.Helper()
	for self, tracker := range c.trackers {
		for id := range protocol.MemberID(memberCount) {
			require.Equal(t, slices.Contains(expected, id), tracker.IsVoteMissing(id), "self=%d id=%d", self, id)
		}
	}
}

func TestOnlyVerifiedVotesOfSampledRoundsCount(t *testing.T) {
	slowtest.SkipIfShort(t)
	var c *cluster
	for name, buildMessage := range map[string]func(protocol.Statement, int) *wire.Message{
		"claim": func(protocol.Statement, int) *wire.Message {
			return &wire.Message{Body: &wire.HealthReport{CanVote: true}}
		},
		"forged share": func(statement protocol.Statement, _ int) *wire.Message { return c.signVote(statement, 0) },
		"forged sum": func(statement protocol.Statement, index int) *wire.Message {
			sum := c.SignStatement(statement, c.ListQuorum()...)
			sum.Signers.Add(index)
			return &wire.Message{Body: &wire.VoteSum{SignedStatement: *sum}}
		},
		"sum that omits the distant member": func(statement protocol.Statement, _ int) *wire.Message {
			return &wire.Message{Body: &wire.VoteSum{SignedStatement: *c.SignStatement(statement, c.ListQuorum()...)}}
		},
		"valid sum of votes that only colluders received": func(statement protocol.Statement, _ int) *wire.Message {
			return &wire.Message{Body: &wire.VoteSum{SignedStatement: *c.SignStatement(statement, 8, 9)}}
		},
		"sum of another round": func(statement protocol.Statement, index int) *wire.Message {
			statement.Round--
			return &wire.Message{Body: &wire.VoteSum{SignedStatement: *c.SignStatement(statement, index)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c = newCluster(t)
			const sampleCount, stride = 5, 20
			for number := range uint64(sampleCount) {
				c.requireNonvoters(t)
				c.runSample((number+1)*stride, buildMessage)
			}
			c.requireNonvoters(t, 8, 9)
			for number := range uint64(windowLength) {
				c.runSample((sampleCount+1+number)*stride, c.signVote)
			}
			c.requireNonvoters(t)
		})
	}
}

func TestForgedSumIsNotCounted(t *testing.T) {
	c := newCluster(t)
	tracker, sum := c.trackers[0], c.SignStatement(c.buildStatement(protocol.TypeCommit, 20), 8)
	tracker.startSample(c.Verifier, 20, aggregatorCount)
	sum.Signers.Add(9)
	tracker.ObserveMessage(8, &wire.Message{Body: &wire.VoteSum{SignedStatement: *sum}})
	require.True(t, tracker.processSum(8))
	require.Empty(t, tracker.sample.sums)
}

func TestSkipVotesCountInAStall(t *testing.T) {
	c := newCluster(t)
	c.runSample(20, c.signVote)
	c.signHonestVotes(c.buildStatement(protocol.TypeSkip, 21))
	for range 3 {
		c.advanceTicks(55)
		c.requireNonvoters(t, 8, 9)
	}
}

func (c *cluster) recordCertificate(voteType protocol.StatementType, round uint64, signers ...int) {
	certificate := c.SignStatement(c.buildStatement(voteType, round), signers...)
	for _, tracker := range c.trackers {
		tracker.recordCertificate(certificate)
	}
}

func TestSkipCertificateCountsOnlyInAStall(t *testing.T) {
	c := newCluster(t)
	const stride, lastRound = 20, 20 * (windowLength + 1)
	for round := uint64(stride); round <= lastRound; round += stride {
		c.runSample(round, func(protocol.Statement, int) *wire.Message { return &wire.Message{Body: &wire.HealthReport{}} })
	}
	c.recordCertificate(protocol.TypeCommit, lastRound+1, c.ListQuorum()...)
	c.recordCertificate(protocol.TypeSkip, lastRound+2, 3, 4, 5, 6, 7, 8, 9)
	c.advanceTicks(stallTickCount - 1)
	c.requireNonvoters(t, 8, 9)
	c.advanceTicks(1)
	c.requireNonvoters(t)
}

func TestHeldCommitVoteIsNeverSent(t *testing.T) {
	for name, certify := range map[string]func(*cluster){
		"prepared":           func(c *cluster) { c.recordCertificate(protocol.TypePrepare, 20, c.ListQuorum()...) },
		"next round skipped": func(c *cluster) { c.recordCertificate(protocol.TypeSkip, 21, c.ListQuorum()...) },
	} {
		c, sentCount := newCluster(t), 0
		for _, tracker := range c.trackers {
			tracker.config.SendMessage = func(*wire.Message, ...protocol.MemberID) { sentCount++ }
		}
		c.signHonestVotes(c.buildStatement(protocol.TypeCommit, 20))
		certify(c)
		c.advanceTicks(sampleTickCount)
		require.Zero(t, sentCount, name)
	}
}

func TestMemberIsMissingWithinOneMinuteAtLowPace(t *testing.T) {
	const stride, ticksPerSample = 20, 3 * sampleTickCount
	c, round := newCluster(t), uint64(0)
	runSamples := func(sampleCount int, buildMessage func(protocol.Statement, int) *wire.Message) {
		for range sampleCount {
			round += stride
			c.runSample(round, buildMessage)
			c.advanceTicks(ticksPerSample - sampleTickCount)
		}
	}
	runSamples(windowLength, c.signVote)
	c.requireNonvoters(t)
	runSamples(1, func(protocol.Statement, int) *wire.Message { return &wire.Message{Body: &wire.HealthReport{}} })
	c.requireNonvoters(t, 8, 9)
}

func TestOneCertificateOutweighsSumsOnlyBriefly(t *testing.T) {
	const stride, lastRound = 20, 20 * (windowLength + 1)
	c, withholdVote := newCluster(t), func(protocol.Statement, int) *wire.Message { return &wire.Message{Body: &wire.HealthReport{}} }
	for round := uint64(stride); round <= lastRound; round += stride {
		c.runSample(round, withholdVote)
	}
	c.recordCertificate(protocol.TypeCommit, lastRound+1, 3, 4, 5, 6, 7, 8, 9)
	c.advanceTicks(1)
	c.requireNonvoters(t)
	c.runSample(lastRound+stride, withholdVote)
	c.requireNonvoters(t, 8, 9)
}
