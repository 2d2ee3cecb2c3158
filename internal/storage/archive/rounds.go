package archive

import (
	"cmp"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// RetainedRoundCount is the minimum number of latest rounds whose round
	// certificates are kept. It is a little over a day at two rounds a second.
	RetainedRoundCount = 43 << roundSegmentHeight

	roundSegmentHeight = 12
)

// RoundConflictError reports two certificates of one type, member set and round
// for different headers. Together they are evidence against their common signers.
type RoundConflictError struct {
	Stored, Received *protocol.SignedStatement
}

func (e *RoundConflictError) Error() string {
	return fmt.Sprintf("%s contradicts stored %s", e.Received.Statement, e.Stored.Statement)
}

func buildRoundSeries(setNumber uint32, voteType protocol.StatementType) string {
	return fmt.Sprintf("%s-%d", voteType, setNumber)
}

// computeFirstRoundSegment returns the index of the oldest retained segment of round certificates.
// The rounds after the latest batch are all retained, because the next header needs their skip certificates.
func (a *Archive) computeFirstRoundSegment() uint64 {
	const olderSegmentCount = RetainedRoundCount >> roundSegmentHeight
	return min(max(a.rounds.findHighestIndex(), olderSegmentCount)-olderSegmentCount, a.headRound.Load()>>roundSegmentHeight)
}

// PutRoundCertificate stores a verified certificate of
// member set setNumber. It is durable after the next SaveCheckpoint. The first
// certificate of each type and round is kept; a later one for another header
// gives a *RoundConflictError. One that is no longer retained is ignored.
func (a *Archive) PutRoundCertificate(setNumber uint32, certificate *protocol.SignedStatement) error {
	round := certificate.Round
	if !certificate.Type.IsVote() || round > MaxBatch {
		return fmt.Errorf("store round certificate: type=%d round=%d, expected a vote and a round of at most %d", certificate.Type, round, uint64(MaxBatch))
	}
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.files.checkWritable(); err != nil || round>>roundSegmentHeight < a.computeFirstRoundSegment() {
		return err
	}
	series := buildRoundSeries(setNumber, certificate.Type)
	stored, err := a.readRoundCertificate(series, round)
	switch {
	case err != nil:
	case stored != nil && stored.ConflictsWith(&certificate.Statement):
		err = &RoundConflictError{Stored: stored, Received: certificate}
	default: // A readable record may be only in the page cache.
		err = a.rounds.writeRecords(series, round, codec.Encode(cmp.Or(stored, certificate)))
	}
	if err != nil {
		return fmt.Errorf("store %s certificate of round %d: %w", certificate.Type, round, err)
	}
	return nil
}

// readRoundCertificate returns nil if the record is absent or damaged.
func (a *Archive) readRoundCertificate(series string, round uint64) (*protocol.SignedStatement, error) {
	run, err := a.rounds.readRun(series, round, 1)
	if len(run) == 0 {
		return nil, err
	}
	certificate := new(protocol.SignedStatement)
	if isValid := codec.Decode(run[0], certificate) == nil; !isValid {
		return nil, nil
	}
	return certificate, nil
}

// ReadRoundCertificates passes the stored round certificates of member set
// setNumber from fromRound to toRound, inclusive, to visit, ordered by round and
// then by type. It omits damaged ones, and stops at the first error of visit.
func (a *Archive) ReadRoundCertificates(setNumber uint32, fromRound, toRound uint64, visit func(*protocol.SignedStatement) error) error {
	var allSeries []string
	for _, voteType := range protocol.VoteTypes {
		allSeries = append(allSeries, buildRoundSeries(setNumber, voteType))
	}
	fromRound = max(fromRound, a.computeFirstRoundSegment()<<roundSegmentHeight)
	toRound = min(toRound, (a.rounds.findHighestIndex()+1)<<roundSegmentHeight-1)
	for round := fromRound; round <= toRound; round++ {
		for _, series := range allSeries {
			certificate, err := a.readRoundCertificate(series, round)
			if certificate != nil {
				err = visit(certificate)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
