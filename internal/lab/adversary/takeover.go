package adversary

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const retainedTakeoverCount = 4

// planner replaces the engine's proposal with ballots, or returns none to leave it.
type planner interface {
	planBallots(l *Liar, template *wire.Proposal) []*ballot
}

// takeover is a round that the liar coordinates itself. Its engine sees no vote
// of the round and learns the outcome from peers, like any late member.
type takeover struct {
	// template is the statement of the engine's proposal.
	template protocol.Statement
	ballots  []*ballot
}

// ballot is one header for one group of recipients. The liar completes it whenever the
// honest votes and the coalition's keys reach its threshold.
type ballot struct {
	proposal wire.Proposal
	// recipients receive the proposal and the prepare certificate, and
	// commitRecipients the commit certificate. Both are in ascending order.
	recipients, commitRecipients []protocol.MemberID
	threshold                    int
	proposeAt                    time.Duration
	// prepareAt and commitAt are the times before which the certificates are held.
	// A sign that an honest member has timed out releases the prepare certificate.
	prepareAt, commitAt time.Duration
	// isSentAsChain presents the certificates as catch-up data.
	isSentAsChain bool
	// audit answers audit requests. Without it, the engine's anchors do.
	audit           *wire.AuditResponse
	prepare, commit tally
}

type tally struct {
	shares      []protocol.MemberShare
	isCertified bool
}

// newBallot returns a ballot for a copy of template, with the liars and honest as its recipients.
func (l *Liar) newBallot(template *wire.Proposal, honest []protocol.MemberID) *ballot {
	colluders, _ := splitMembers(l.view.liars, func(id protocol.MemberID) bool { return id != l.config.Self })
	created := &ballot{proposal: *template, threshold: l.view.verifier.QuorumSize}
	created.setRecipients(slices.Concat(honest, colluders))
	return created
}

func (b *ballot) setRecipients(ids []protocol.MemberID) {
	b.recipients = slices.Sorted(slices.Values(ids))
	b.commitRecipients = b.recipients
}

func (l *Liar) findTakeover(statement protocol.Statement) *takeover {
	for _, current := range l.takeovers {
		if current.template.Round == statement.Round && current.template.MemberSetHash == statement.MemberSetHash {
			return current
		}
	}
	return nil
}

func (l *Liar) startTakeover(planning group, template *wire.Proposal) *takeover {
	chosen := l.chooseBehaviour(planning, template)
	hook, isHook := chosen.behaviour.(planner)
	if !isHook || template.Statement.MemberSetHash != l.view.verifier.MemberSetHash || len(l.view.honest) == 0 {
		return nil
	}
	started := &takeover{template: template.Statement, ballots: hook.planBallots(l, template)}
	if len(started.ballots) == 0 {
		return nil
	}
	for _, b := range started.ballots {
		b.proposal.Statement.HeaderHash = b.proposal.Header.ComputeHash()
		b.proposal.Signature = l.view.signIdentity(l.config.Self, b.proposal.Statement)
		l.view.noteHeader(&b.proposal.Header)
	}
	l.counts[chosen.name]++
	l.takeovers = append(l.takeovers[max(0, len(l.takeovers)+1-retainedTakeoverCount):], started)
	return started
}

// interceptOutgoing returns true if p belongs to a takeover.
func (l *Liar) interceptOutgoing(p packet) bool {
	switch body := p.message.Body.(type) {
	case *wire.Proposal:
		current := l.findTakeover(body.Statement)
		for _, planning := range []group{groupCoordinator, groupChanges} {
			if current == nil {
				current = l.startTakeover(planning, body)
			}
		}
		if current != nil {
			l.sendBallots(current, p, body.StampPath)
		}
		return current != nil
	case *wire.ForwardedProposal:
		// The coordinator's copy for the collectors would reveal the engine's header.
		return body.Coordinator == l.config.Self && len(l.schedule.groups[groupCoordinator])+len(l.schedule.groups[groupChanges]) > 0
	case *wire.Vote:
		return l.findTakeover(body.Statement) != nil
	case *wire.AuditResponse:
		for _, current := range l.takeovers {
			if current.template.HeaderHash == body.HeaderHash {
				l.relayAudit(current, p, *body)
				return true
			}
		}
	}
	return false
}

// isRevealingTakeover reports whether p would give honest members a vote, proposal or certificate of a round that a colluder has taken over.
func (l *Liar) isRevealingTakeover(p packet) bool {
	number, hasRound := findRound(p.message.Body)
	if statement, _ := FindStatement(p.message.Body); !hasRound || statement.Type.SkipsRound() {
		return false
	}
	round, chosen := l.view.getRound(number), l.chooseBehaviour(groupCoordinator, p.message.Body).behaviour
	_, isPlanner := chosen.(planner)
	_, isRewriter := chosen.(rewriter)
	return isPlanner && !isRewriter && round.isLying && round.coordinator != l.config.Self
}

// sendBallots replaces one of the engine's proposal messages, which differ in their stamp path.
func (l *Liar) sendBallots(current *takeover, p packet, stampPath *protocol.Path) {
	for _, b := range current.ballots {
		proposal := b.proposal
		proposal.StampPath = stampPath
		replacement := p.replaceBody(&proposal)
		replacement.to, _ = intersectMembers(p.to, b.recipients)
		replacement.sendAt = b.proposeAt
		l.enqueuePackets(l.applyGroup(groupStamps, l.applyGroup(groupCoordinator, []packet{replacement}))...)
	}
}

func (l *Liar) relayAudit(current *takeover, p packet, response wire.AuditResponse) {
	for _, b := range current.ballots {
		relayed := response
		relayed.HeaderHash = b.proposal.Statement.HeaderHash
		receivers, _ := intersectMembers(p.to, b.recipients)
		l.enqueuePackets(l.buildPacket(&relayed, receivers...))
	}
}

// interceptIncoming returns true if message belongs to a takeover.
func (l *Liar) interceptIncoming(from protocol.MemberID, message *wire.Message) bool {
	switch body := message.Body.(type) {
	case *wire.Vote:
		current := l.findTakeover(body.Statement)
		if current != nil && !body.Statement.Type.SkipsRound() {
			l.countVote(current, from, body)
			return true
		}
		if current != nil && !l.view.isLiar(from) {
			current.ballots[0].prepareAt = 0
		}
	case *wire.SyncRequest:
		for _, current := range l.takeovers {
			if current.template.Round == message.Progress.Round && !l.view.isLiar(from) {
				current.ballots[0].prepareAt = 0
			}
		}
	case *wire.AuditRequest:
		return l.answerAudit(from, message, body.HeaderHash)
	}
	return false
}

func (l *Liar) countVote(current *takeover, from protocol.MemberID, vote *wire.Vote) {
	share := protocol.MemberShare{SignerIndex: l.view.getIndex(from), Share: vote.Share}
	isFromSender := func(other protocol.MemberShare) bool { return other.SignerIndex == share.SignerIndex }
	for _, b := range current.ballots {
		votes := &b.prepare
		if vote.Statement.Type == protocol.TypeCommit {
			votes = &b.commit
		}
		if b.proposal.Statement.HeaderHash == vote.Statement.HeaderHash && !l.view.isLiar(from) && !slices.ContainsFunc(votes.shares, isFromSender) {
			votes.shares = append(votes.shares, share)
		}
	}
}

func (l *Liar) answerAudit(from protocol.MemberID, message *wire.Message, headerHash protocol.Hash) bool {
	for _, current := range l.takeovers {
		index := slices.IndexFunc(current.ballots, func(b *ballot) bool { return b.proposal.Statement.HeaderHash == headerHash })
		if index < 0 {
			continue
		}
		if audit := current.ballots[index].audit; audit == nil {
			l.deliverMessage(from, &wire.Message{Progress: message.Progress, Body: &wire.AuditRequest{HeaderHash: current.template.HeaderHash}})
		} else if !l.view.isLiar(from) {
			response := *audit
			response.HeaderHash = headerHash
			l.enqueuePackets(l.buildPacket(&response, from))
		}
		return true
	}
	return false
}

func (l *Liar) advanceTakeovers() {
	for _, current := range l.takeovers {
		if current.template.MemberSetHash != l.view.verifier.MemberSetHash {
			continue
		}
		for _, b := range current.ballots {
			if l.isComplete(b, &b.prepare) && l.hasReached(b.prepareAt) {
				l.sendCertificate(b, protocol.TypePrepare, &b.prepare, b.recipients)
			}
			if l.isComplete(b, &b.commit) && l.hasReached(b.commitAt) {
				l.sendCertificate(b, protocol.TypeCommit, &b.commit, b.commitRecipients)
			}
		}
	}
}

func (l *Liar) isComplete(b *ballot, votes *tally) bool {
	return !votes.isCertified && len(votes.shares) > 0 && len(votes.shares)+len(l.view.liars) >= b.threshold
}

func (l *Liar) sendCertificate(b *ballot, voteType protocol.StatementType, votes *tally, receivers []protocol.MemberID) {
	votes.isCertified = true
	statement := b.proposal.Statement
	statement.Type = voteType
	shares := votes.shares[:min(len(votes.shares), b.threshold)]
	certificate := &wire.Certificate{SignedStatement: l.view.aggregateVotes(statement, shares, b.threshold-len(shares)), Header: &b.proposal.Header}
	var body wire.Body = certificate
	if b.isSentAsChain && voteType == protocol.TypeCommit {
		body = &wire.Chain{Commits: []protocol.LeaderCertificate{buildLeaderCertificate(certificate.Header, certificate.SignedStatement)}}
	} else if b.isSentAsChain {
		body = &wire.Chain{Certificates: []wire.Certificate{*certificate}}
	}
	l.enqueuePackets(l.applyGroup(groupCoordinator, []packet{l.buildPacket(body, receivers...)})...)
}

func buildLeaderCertificate(header *protocol.Header, commit protocol.SignedStatement) protocol.LeaderCertificate {
	return protocol.LeaderCertificate{Header: *header, VoteRound: commit.Round, Signers: commit.Signers, Signature: commit.VoteSignature}
}
