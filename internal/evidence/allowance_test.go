package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// defaultSenderQuota is the part of a quota that no other sender displaces, at 300 members with the default evidence_max_bytes.
const defaultSenderQuota = 19_400

// newFullCluster returns 4 members. Each sender has defaultSenderQuota at the first node, and the others have used all of theirs.
func newFullCluster(t *testing.T) *cluster {
	c := newModelCluster(t, 4, 1)
	node := c.nodes[0]
	node.table.LimitSize = defaultSenderQuota * 16 / 3 * 480
	for sender := range protocol.MemberID(3) {
		node.RestoreMessage(c.now, 1+sender, buildUnknownSetChain(c, defaultSenderQuota))
	}
	return c
}

func buildUnknownSetChain(c *cluster, length int) *wire.Chain {
	chain := &wire.Chain{Certificates: make([]wire.Certificate, length)}
	for index := range chain.Certificates {
		statement := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: buildHash(1), Round: c.random.Uint64()}
		chain.Certificates[index].SignedStatement = protocol.SignedStatement{Statement: statement, Signers: protocol.NewBitmap(4, 0, 1, 2)}
	}
	return chain
}

func TestFlooderLosesItsLinksBeforeItsHalf(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, sendFlood := range map[string]func(c *cluster, node *testNode){
		"distant votes at the permitted rate": func(c *cluster, node *testNode) {
			c.sendDistantVotes(16, node)
			c.runFor(time.Second)
		},
		"requested chains of unknown sets": func(c *cluster, node *testNode) {
			node.HandleCarried(c.now, evidence.SourceRequested, 0, evidence.ListCarried(buildUnknownSetChain(c, wire.MaxChainCertificateCount)))
		},
		"requested chains of forged certificates": func(c *cluster, node *testNode) {
			chain := buildUnknownSetChain(c, wire.MaxChainCertificateCount)
			for index := range chain.Certificates {
				chain.Certificates[index].MemberSetHash = c.verifier.MemberSetHash
			}
			node.HandleCarried(c.now, evidence.SourceRequested, 0, evidence.ListCarried(chain))
		},
		"uploads": func(c *cluster, node *testNode) {
			transfer := new(evidence.Transfer)
			for _, certificate := range buildUnknownSetChain(c, 128).Certificates {
				transfer.Statements = append(transfer.Statements, certificate.SignedStatement)
			}
			node.HandleLeaverTransfer(c.now, 0, transfer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFullCluster(t)
			west, east := c.splitNodes(1)
			sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, west, east)
			for node := west[0]; !node.IsExpelled(c.now, 0); {
				sendFlood(c, node)
				require.Zero(t, node.GetStatistics().EarlyEvictionCount)
			}
			c.runStep()
			c.healAndRequireProofs(c.faultyMembers)
			require.NotEmpty(t, west[0].stored.Expulsions)
		})
	}
}

func TestExpulsionLastsUntilTheAllowanceCoversTheExcess(t *testing.T) {
	c := newFullCluster(t)
	node := c.nodes[0]
	for range 2 {
		require.False(t, node.IsExpelled(c.now, 0))
		deliverMessage(0, buildUnknownSetChain(c, wire.MaxChainCertificateCount), node)
	}
	require.True(t, node.IsExpelled(c.now+21*time.Hour, 0))
	require.False(t, node.IsExpelled(c.now+22*time.Hour, 0))
}

func TestHistoryAndDelayedInputExpelNobody(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newFullCluster(t)
	node, chain := c.nodes[0], new(wire.Chain)
	for round := range uint64(3 * wire.MaxChainCertificateCount) {
		chain.Certificates = append(chain.Certificates, *c.buildRedundant(protocol.TypeSkip, 100+round))
	}
	node.HandleCarried(c.now, evidence.SourceRequested, 2, evidence.ListCarried(chain))
	node.HandleCarried(c.now, evidence.SourceDelayed, 3, evidence.ListCarried(chain))
	c.runFor(3 * time.Second)
	require.Empty(t, node.stored.Expulsions)
	require.False(t, node.isOffender(2))
}

// The forged certificates make their sender an offender, whose vote must then be verified before it is announced.
func TestForgedCertificatesDelayNoVoteOfTheirSender(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes[:1], c.nodes[1:2])
	chain := buildUnknownSetChain(c, wire.MaxChainCertificateCount)
	for index := range chain.Certificates {
		chain.Certificates[index].MemberSetHash, chain.Certificates[index].Round = c.verifier.MemberSetHash, 1000+uint64(index/8)
		chain.Certificates[index].VoteSignature[1] = byte(index % 8)
	}
	deliverMessage(0, chain, c.nodes[:2]...)
	require.Less(t, c.requireProofs(c.faultyMembers), 3*time.Second)
}

// hideAmongForgeries gives the first node a commit vote of member 0 between forged sums about its round, and the second node its skip vote.
func hideAmongForgeries(t *testing.T, laterCount int) *cluster {
	const earlierCount = 20
	c := newModelCluster(t, 4, 1)
	for variant := range uint64(earlierCount + 1 + laterCount) {
		sum := c.signCurrentRound(protocol.TypeCommit, 0)
		if variant != earlierCount {
			sum.HeaderHash = buildHash(variant)
		}
		relaySum(sum, c.nodes[0])
	}
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes[1])
	return c
}

func TestValidSumAmongManyForgedOnesOfItsRoundIsProved(t *testing.T) {
	c := hideAmongForgeries(t, 100)
	require.Less(t, c.nodes[0].CountActiveRecords(), 25)
	c.requireProofs(c.faultyMembers)
}

func TestForgedSumsOfOneRoundAreDeletedWithoutAConviction(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node := c.nodes[0]
	for variant := range uint64(100) {
		forged := c.signCurrentRound(protocol.TypePrepare, 0)
		forged.HeaderHash = buildHash(variant)
		relaySum(forged, node)
		require.Less(t, node.CountActiveRecords(), 25)
	}
	c.runFor(2 * time.Second)
	c.requireProofs(nil)
	require.Less(t, node.GetStatistics().RecordCount, 25)
	relaySum(c.signCurrentRound(protocol.TypeCommit, 0), node)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes[1])
	c.requireProofs(c.faultyMembers)
}

func TestValidSumAmongManyForgedOnesOfItsRoundSurvivesRestarts(t *testing.T) {
	c := hideAmongForgeries(t, 200)
	for range 2 {
		c.restartNode(c.nodes[0])
		c.runStep()
	}
	c.requireProofs(c.faultyMembers)
	c.runFor(proofTimeout)
	c.nodes[0].RequireConsistentTable(t)
	require.Less(t, c.nodes[0].GetStatistics().RecordCount, 25)
}

func TestChecksOfAnOffenderUseTheTimeThatOtherJobsLeave(t *testing.T) {
	c := hideAmongForgeries(t, 1200)
	c.requireProofs(c.faultyMembers)
}

// Expected failure: only a check of each signature tells the valid one from the others.
func TestKnownIssueForgeriesDelayProofOfTheirSender(t *testing.T) {
	c := hideAmongForgeries(t, 2000)
	c.runFor(proofTimeout)
	knownissue.RequireReproduced(t, !c.nodes[0].accused[0])
	c.runFor(4 * proofTimeout)
	require.True(t, c.nodes[0].accused[0], "the proof is late, not lost")
}

// Member 1 relays the vote of member 2 in a sum. A day later member 0 fills the table.
func TestOtherSendersDisplaceNoOldSumWithinHalfOfAQuota(t *testing.T) {
	for excessCount, expected := range []bool{true, false} {
		c := newModelCluster(t, 4, 3)
		node := c.nodes[0]
		senderQuota := c.limitTable(node)
		for round := range uint64(senderQuota/2 + excessCount) {
			deliverMessage(1, &wire.GroupSum{SignedStatement: *c.signVotes(c.buildStatement(protocol.TypeSkip, 100+round, 0), 1, 2)}, node)
		}
		c.clockOffset = protocol.RetentionTime
		c.sendDistantVotes(5*senderQuota, node)
		node.RequireConsistentTable(t)
		c.sendStatement(2, c.buildStatement(protocol.TypeCommit, 100, 0), node)
		c.runFor(proofTimeout)
		require.Equal(t, expected, node.accused[2], "excessCount=%d", excessCount)
	}
}

// The other senders' entries fill the table.
func TestEntriesOverADayOldMakeRoomDownToHalfOfTheirQuota(t *testing.T) {
	for excessCount, expected := range []bool{true, false} {
		c := newModelCluster(t, 4, 3)
		node := c.nodes[0]
		senderQuota := c.fillOtherQuotas(node)
		c.clockOffset = protocol.RetentionTime
		c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), node)
		c.sendDistantVotes(4*senderQuota-3*(senderQuota/2)-1+excessCount, node)
		require.Equal(t, excessCount, node.GetStatistics().EarlyEvictionCount)
		node.RequireConsistentTable(t)
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), node)
		c.runFor(proofTimeout)
		require.Equal(t, expected, node.accused[0], "excessCount=%d", excessCount)
	}
}

func TestOldEntriesAlsoMakeRoomOnASmallDisk(t *testing.T) {
	const entryCount = 100
	c := newModelCluster(t, 4, 3)
	node := c.nodes[0]
	for sender := range protocol.MemberID(3) {
		node.RestoreMessage(c.now, 1+sender, buildUnknownSetChain(c, entryCount))
	}
	c.clockOffset, node.table.UsedSize = protocol.RetentionTime, node.table.LimitSize+1
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), node)
	c.sendDistantVotes(3*entryCount/2, node)
	require.Zero(t, node.GetStatistics().EarlyEvictionCount)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), node)
	c.requireProofs([]int{0})
}

// Expected failure: the table is too small for a day of votes, which are no flood, because an honest member sends them too.
func TestKnownIssueFullTableLosesHalfToOrdinaryStatements(t *testing.T) {
	isProved := func(roundCount int) bool {
		c := newModelCluster(t, 4, 3)
		node, round := c.nodes[0], c.round
		c.limitTable(node)
		for range roundCount {
			c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 1), node)
			c.commitRound(c.listQuorum(false), c.nodes)
		}
		require.Empty(t, node.stored.Expulsions)
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, round, 2), node)
		c.runFor(proofTimeout)
		return node.accused[0]
	}
	require.True(t, isProved(400), "control: the table has room")
	knownissue.RequireReproduced(t, !isProved(500))
}

// isProvedAmongOwnClaims gives two nodes a half each in firstRound, and every node claimCount votes of member 0 for other rounds.
func isProvedAmongOwnClaims(c *cluster, firstRound, claimCount uint64) bool {
	c.runFor(proofTimeout)
	for index, voteType := range []protocol.StatementType{protocol.TypeCommit, protocol.TypeSkip} {
		c.sendStatement(0, c.buildStatement(voteType, firstRound, 0), c.nodes[index])
	}
	for offset := range claimCount {
		for index, node := range c.nodes {
			c.sendStatement(0, c.buildStatement(protocol.TypeSkip, firstRound+1+uint64(index)*claimCount+offset, 0), node)
		}
	}
	c.runFor(proofTimeout)
	return c.nodes[0].accused[0]
}

func TestOwnClaimsAboutDistantRoundsDelayNoProof(t *testing.T) {
	require.True(t, isProvedAmongOwnClaims(newModelCluster(t, 4, 1), 1000, wire.MaxChainCertificateCount))
}

// Expected failure: a reader must compare the claims of all its peers to find the one that conflicts.
func TestKnownIssueOwnClaimsDelayProof(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	isProved := func(claimCount uint64) bool {
		c := newModelCluster(t, 11, 1)
		c.round = 1 << 20
		c.commitRound(c.listQuorum(false), c.nodes)
		// The first claims about old rounds have priority.
		for round := range uint64(4) {
			c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 100+round, 0), c.nodes...)
		}
		return isProvedAmongOwnClaims(c, 1000, claimCount)
	}
	require.True(t, isProved(100), "control: few claims follow the halves")
	knownissue.RequireReproduced(t, !isProved(wire.MaxChainCertificateCount))
}

func TestFrameOfClaimsFitsInItsLane(t *testing.T) {
	c := newModelCluster(t, protocol.MaxMemberCount, protocol.MaxMemberCount-1)
	for round := range uint64(evidence.MaxClaimsPageLength) {
		relaySum(c.signVotes(c.buildStatement(protocol.TypeSkip, 1000+round, 0), 1, 2), c.nodes...)
	}
	c.runFor(3 * time.Second)
	claimCount := 0
	for _, page := range c.readPages(evidence.Poll{Log: evidence.LogDistantClaims}, time.Second) {
		claimCount += len(page.Claims)
		require.Less(t, len(codec.Encode(&page)), transport.MaxEvidenceFrameSize/3)
	}
	require.Equal(t, evidence.MaxClaimsPageLength, claimCount)
}

func TestNodeThatStaysBehindExpelsNobodyUnlessAllSendersMayBeFaulty(t *testing.T) {
	t.Parallel()
	for name, buildMessage := range map[string]func(c *cluster, sender int) wire.Body{
		"later round": func(c *cluster, sender int) wire.Body {
			return c.buildMessage(sender, c.buildStatement(protocol.TypeCommit, c.round, 0))
		},
		"later member set": func(c *cluster, sender int) wire.Body {
			return c.buildMessage(sender, protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: buildHash(1), Round: c.round})
		},
		"seal of a later batch": func(c *cluster, _ int) wire.Body {
			return &wire.Citation{Batch: c.round, Seal: new(protocol.SealClaim)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for senderCount, expected := range map[int]bool{1: true, 2: false} {
				c := newModelCluster(t, 4, 3)
				node := c.nodes[0]
				node.table.LimitSize = defaultSenderQuota * 16 / 3 * 480
				for ; c.round < 4800; c.round++ {
					for sender := range senderCount {
						deliverMessage(sender, buildMessage(c, sender), node)
					}
					if c.round%8 == 0 {
						c.now += period
						c.runStep()
					}
				}
				require.Equal(t, expected, len(node.stored.Expulsions) > 0, "senderCount=%d", senderCount)
			}
		})
	}
}

func TestNodeThatStaysBehindDoesNotExpelItsOnlyRelay(t *testing.T) {
	t.Parallel()
	for isCertificate, signers := range map[bool][]int{true: {1, 2, 3}, false: {0, 1}} {
		c := newModelCluster(t, 4, 3)
		node := c.nodes[0]
		node.table.LimitSize = defaultSenderQuota * 16 / 3 * 480
		for ; c.round < 4800; c.round++ {
			if relaySum(c.signCurrentRound(protocol.TypeCommit, signers...), node); c.round%8 == 0 {
				c.now += period
				c.runStep()
			}
		}
		require.Equal(t, isCertificate, len(node.stored.Expulsions) == 0, "isCertificate=%t", isCertificate)
	}
}

func TestNodeThatHasCaughtUpChargesTheAllowanceAgain(t *testing.T) {
	t.Parallel()
	c := newFullCluster(t)
	node := c.nodes[0]
	c.round = 1000
	deliverMessage(1, &wire.Certificate{SignedStatement: *c.signCurrentRound(protocol.TypeCommit, 1, 2, 3)}, node)
	c.runFor(3 * time.Second)
	c.commitRound(c.listQuorum(false), c.nodes)
	c.runFor(time.Second)
	for range 4400 / 16 {
		c.sendDistantVotes(16, node)
		c.runFor(time.Second)
	}
	require.NotEmpty(t, node.stored.Expulsions)
}

func TestNodeThatIsBehindStillExpelsAFlooder(t *testing.T) {
	c := newFullCluster(t)
	node := c.nodes[0]
	c.sendStatement(1, c.buildStatement(protocol.TypeSkip, 1000, 0), node)
	c.sendDistantVotes(5000, node)
	c.runFor(3 * time.Second)
	require.True(t, node.IsExpelled(c.now, 0))
}
