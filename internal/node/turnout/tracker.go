// Package turnout learns which members vote, from verified signatures. It serves monitoring; no voting rule uses it.
//
// A certificate holds only the fastest quorum. So each member repeats its vote of a sampled round to a few aggregators,
// however late it signed, and each aggregator sends everyone the sum. Colluders can vote only to each other,
// and omit honest votes, so a member counts if most sums contain it. See journal/decisions/quorum-margin.md.
package turnout

import (
	"context"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Durations count ticks, so a pause of this process makes no vote overdue.
const (
	tickInterval = time.Second
	// sampleTickCount is the time between two samples, unless the period is longer.
	sampleTickCount = 10
	// stallTickCount is the age at which this member's skip vote without a certificate means a stall.
	stallTickCount = 3
	// repeatTick and aggregateTick are the ages of a sample at which its votes and its sums are sent.
	repeatTick, aggregateTick = 1, 4
	// windowLength is the number of complete samples on which a result rests.
	windowLength = 4
	// maxSampleAge ends the use of a sample that is not the latest, because samples are rounds apart, and so follow the pace.
	maxSampleAge = (windowLength + 1) * sampleTickCount
)

// Config holds the dependencies of a [Tracker].
type Config struct {
	Self        protocol.MemberID
	GetVerifier func() *protocol.Verifier
	SendMessage func(message *wire.Message, recipients ...protocol.MemberID)
	// RecordVote, if set, learns of each sample whether most of its verified sums contain the member.
	RecordVote func(id protocol.MemberID, hasVoted bool)
}

type voteKey struct {
	sender   protocol.MemberID
	voteType protocol.StatementType
}

// Tracker is safe for concurrent use. Only [Tracker.RunSamples] verifies and sends; the other methods store a pointer.
type Tracker struct {
	config Config
	// sample belongs to RunSamples, and is nil before the first.
	sample *sample

	mutex sync.Mutex
	// votes holds each sender's latest skip vote and sampled commit vote, and sums its latest sum. Both are unverified.
	votes map[voteKey]*wire.Message
	sums  map[protocol.MemberID]*wire.VoteSum
	// certificate is the verified commit or skip certificate of the highest round, or nil.
	certificate *protocol.SignedStatement
	// sampledCommit is the statement of the latest commit certificate of a sampled round. A commit vote for another may still be held until its header's time.
	sampledCommit protocol.Statement
	// skipAge is the number of ticks since this member's latest skip vote, and commitAge since the latest commit certificate.
	skipAge, commitAge int
	// tick counts the ticks since the start.
	tick int
	// certificateTicks holds the tick of each member's latest vote in a certificate, or of the first sample after it joined.
	certificateTicks map[protocol.MemberID]int
	// window holds the latest complete samples, which no longer change.
	window []*sample
}

// NewTracker returns a tracker. The caller runs [Tracker.RunSamples].
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, votes: make(map[voteKey]*wire.Message), sums: make(map[protocol.MemberID]*wire.VoteSum), certificateTicks: make(map[protocol.MemberID]int)}
}

// IsVoteMissing reports whether member id is in no recent certificate, and in at most half of the verified sums of the window.
func (tracker *Tracker) IsVoteMissing(id protocol.MemberID) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	var voteCount, sumCount int
	for sampleIndex, complete := range tracker.window {
		isRecent := tracker.tick-complete.startTick <= maxSampleAge || sampleIndex == len(tracker.window)-1
		if index, isMember := complete.verifier.MemberSet.FindIndex(id); isMember && isRecent {
			voteCount, sumCount = voteCount+complete.voteCounts[index], sumCount+len(complete.sums)
		}
	}
	certificateTick, isKnown := tracker.certificateTicks[id]
	certificateLifetime := windowLength * sampleTickCount
	// A liar can sign one certificate, such as a lying coordinator's, and withhold every other vote.
	if sumCount > 0 && tracker.tick > certificateLifetime {
		certificateLifetime = sampleTickCount
	}
	return isKnown && tracker.tick-certificateTick >= certificateLifetime && 2*voteCount <= sumCount
}

// ObserveMessage sees each message that a link has authenticated as sent by from.
func (tracker *Tracker) ObserveMessage(from protocol.MemberID, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Vote:
		statement := &body.Statement
		if statement.Type == protocol.TypeSkip || statement.Type == protocol.TypeCommit && statement.Round%computeStride(tracker.config.GetVerifier()) == 0 {
			tracker.mutex.Lock()
			defer tracker.mutex.Unlock()
			tracker.votes[voteKey{from, statement.Type}] = message
			if from == tracker.config.Self && statement.Type == protocol.TypeSkip {
				tracker.skipAge = 0
			}
		}
	case *wire.VoteSum:
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		tracker.sums[from] = body
	}
}

// HandleActions runs on the voting loop.
func (tracker *Tracker) HandleActions(actions *consensus.Actions) {
	for _, message := range actions.Votes {
		tracker.ObserveMessage(tracker.config.Self, message)
	}
	for _, certificate := range actions.Certificates {
		tracker.recordCertificate(certificate.SignedStatement)
	}
}

func (tracker *Tracker) recordCertificate(certificate *protocol.SignedStatement) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	switch certificate.Type {
	case protocol.TypePrepare:
		return
	case protocol.TypeCommit:
		if tracker.commitAge = 0; certificate.Round%computeStride(tracker.config.GetVerifier()) == 0 {
			tracker.sampledCommit = certificate.Statement
		}
	}
	if latest := tracker.certificate; latest == nil || latest.MemberSetHash != certificate.MemberSetHash || latest.Round <= certificate.Round {
		tracker.certificate = certificate
	}
}

// RunSamples samples rounds until ctx ends.
func (tracker *Tracker) RunSamples(ctx context.Context) {
	for channels.WaitForDelay(ctx, tickInterval) {
		tracker.advanceTick()
	}
}

func (tracker *Tracker) recordSigners(verifier *protocol.Verifier, signers protocol.Bitmap) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for index := range signers.IterateIndexes() {
		tracker.certificateTicks[verifier.MemberSet.Members[index].ID] = tracker.tick
	}
}
