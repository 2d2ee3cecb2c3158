package check

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// chainChecker judges the certificates and streams that members served.
type chainChecker struct{ *availability }

func (c *chainChecker) checkOneLeader(result *Result) {
	byRound := make(map[uint64]*certifiedHeader)
	for _, header := range c.headers {
		byRound[header.Round] = cmp.Or(byRound[header.Round], header)
		first, parent := c.byBatch[header.Batch], c.byBatch[header.Batch-1]
		switch {
		case first != header:
			result.judgeCase(false, "batch=%d has headerHash=%s with leader=%d and headerHash=%s with leader=%d", header.Batch, first.hash, first.Leader, header.hash, header.Leader)
		case byRound[header.Round] != header:
			result.judgeCase(false, "round=%d elected the leaders of batch=%d and batch=%d", header.Round, byRound[header.Round].Batch, header.Batch)
		case parent != nil:
			result.judgeCase(header.ParentHash == parent.hash && header.ParentRound == parent.Round && header.Round > parent.Round,
				"batch=%d round=%d has parentHash=%s parentRound=%d, expected a later round, %s and %d", header.Batch, header.Round, header.ParentHash, header.ParentRound, parent.hash, parent.Round)
		default:
			result.CaseCount++
		}
	}
}

func (c *chainChecker) checkPersistence(result *Result) {
	for _, record := range c.Records {
		answer := record.Answer
		if answer == nil || answer.Kind != history.RequestBatch && answer.Kind != history.RequestRound {
			continue
		}
		last, exists := c.findLastDelivery(answer.Member, answer.Start)
		if !exists || answer.Kind == history.RequestBatch && answer.Key > last.Batch || answer.Kind == history.RequestRound && answer.Key > last.Round {
			continue
		}
		round := c.getDocument(&record).round
		result.judgeCase(answer.Outcome != history.OutcomeBatchNotFound && (round == nil || round.IsFinal),
			"member=%d called %s=%d undecided at %s, after it delivered batch=%d of round=%d", answer.Member, answer.Kind, answer.Key, c.formatInstant(record.At), last.Batch, last.Round)
	}
}

func (c *chainChecker) checkStreams(result *Result) {
	type streamKey struct {
		fileIndex int
		member    protocol.MemberID
	}
	latestBatches, leaderlessRounds := make(map[streamKey]uint64), make(map[streamKey][]uint64)
	for _, record := range c.Records {
		if record.Event == nil {
			continue
		}
		key, verified := streamKey{record.FileIndex, record.Event.Member}, c.getDocument(&record)
		if verified.round != nil && verified.round.IsFinal {
			leaderlessRounds[key] = append(leaderlessRounds[key], verified.round.Round)
		}
		if verified.documentType != document.TypeCertificate {
			continue
		}
		certificate := verified.certificate
		if previous := latestBatches[key]; previous != 0 {
			result.judgeCase(certificate.Batch == previous+1, "member=%d delivered batch=%d at %s, expected %d", key.member, certificate.Batch, c.formatInstant(record.At), previous+1)
			for _, round := range document.ListLeaderlessRounds(certificate) {
				result.judgeCase(slices.Contains(leaderlessRounds[key], round.Round), "member=%d delivered batch=%d without a leaderless event for round=%d", key.member, certificate.Batch, round.Round)
			}
		}
		latestBatches[key] = certificate.Batch
		delete(leaderlessRounds, key)
	}
}

func (c *chainChecker) checkLeaderless(result *Result) {
	certifiedRounds := make(map[uint64]uint64)
	for _, header := range c.headers {
		certifiedRounds[header.Round] = header.Batch
	}
	for _, record := range c.Records {
		round := c.getDocument(&record).round
		if round == nil || round.Status != document.RoundLeaderless {
			continue
		}
		if round.IsFinal {
			batch, isCertified := certifiedRounds[round.Round]
			result.judgeCase(!isCertified, "round=%d is finally leaderless and also elected the leader of batch=%d", round.Round, batch)
		} else if record.Event != nil {
			// A restarted member may be behind what its predecessor process delivered.
			member := record.Event.Member
			last, exists := c.findLastDelivery(member, record.At)
			isStale := exists && round.Round <= last.Round && !c.faults.byKind[faultKey{history.FaultDown, member}].overlaps(span{last.receivedAt, record.At})
			result.judgeCase(round.Reason != "" && !isStale, "member=%d reported round=%d as open and leaderless with reason=%q at %s, expected a reason and an undecided round",
				member, round.Round, round.Reason, c.formatInstant(record.At))
		}
	}
}

func (c *chainChecker) checkConvictedLeaders(result *Result) {
	for _, header := range c.batches {
		parent := c.byBatch[header.Batch-1]
		if parent == nil || parent.Convicted.CountMembers() == 0 {
			continue
		}
		convicted, set := c.listConvicted(parent), c.getVerifier(header).MemberSet
		isReinstated := header.MemberSetHash != parent.MemberSetHash && slices.Contains(set.Reinstated, header.Leader)
		result.judgeCase(!slices.Contains(convicted, header.Leader) || isReinstated, "member=%d leads batch=%d, and batch=%d lists it as convicted", header.Leader, header.Batch, parent.Batch)
		remaining := c.listConvicted(header)
		for _, member := range convicted {
			if _, isMember := set.FindIndex(member); isMember && !slices.Contains(remaining, member) && !slices.Contains(set.Reinstated, member) {
				result.judgeCase(false, "batch=%d drops the conviction of member=%d", header.Batch, member)
			}
		}
	}
}

// buildStatement returns the proposal or vote for header in its own round, as a history file keeps it.
func (header *certifiedHeader) buildStatement(statementType protocol.StatementType) history.Statement {
	return history.Statement{Type: statementType, MemberSetHash: header.MemberSetHash, Round: header.Round, HeaderHash: header.hash}.Truncate()
}
