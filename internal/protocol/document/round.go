package document

import (
	"fmt"
	"regexp"

	"laketon.example/laketon/internal/protocol"
)

// TypeRound is the type of a [Round].
const TypeRound Type = "round"

func init() { registerType(TypeRound, VerifyRound) }

// RoundStatus is the outcome of a round.
type RoundStatus string

// The outcomes of a round.
const (
	RoundCertified  RoundStatus = "certified"
	RoundLeaderless RoundStatus = "leaderless"
	RoundPending    RoundStatus = "pending"
)

// ReasonSuperseded is the reason of every final leaderless round. A header
// proves that a round has no leader, but not why.
const ReasonSuperseded = "superseded"

// MaxListedRoundCount limits the result of [ListLeaderlessRounds].
const MaxListedRoundCount = 64

var reasonPattern = regexp.MustCompile(`^[a-z0-9_]{0,64}$`)

// Round is the answer to a question about one round. A final answer is proved
// by Certificate; any other is one node's claim.
type Round struct {
	Type    Type        `json:"type"`
	Round   uint64      `json:"round"`
	Status  RoundStatus `json:"status"`
	IsFinal bool        `json:"final"`
	// Leader is nil unless Status is RoundCertified.
	Leader *protocol.MemberID `json:"leader"`
	// Reason is a snake_case code of at most 64 bytes, or empty.
	Reason      string       `json:"reason"`
	Certificate *Certificate `json:"certificate"`
}

// NewOpenRound returns an answer that is not final. status is RoundPending or RoundLeaderless.
func NewOpenRound(round uint64, status RoundStatus, reason string) *Round {
	return &Round{Type: TypeRound, Round: round, Status: status, Reason: reason}
}

// NewFinalRound returns the answer that certificate proves for round. It fails
// unless round is after the header's parent round and at most its round.
func NewFinalRound(round uint64, certificate *Certificate) (*Round, error) {
	header := &certificate.decoded.Header
	if round <= header.ParentRound || round > header.Round {
		return nil, fmt.Errorf("%w: round=%d, expected %d to %d, which the certificate of batch %d decides",
			ErrFieldMismatch, round, header.ParentRound+1, header.Round, header.Batch)
	}
	return buildFinalRound(round, certificate), nil
}

func buildFinalRound(round uint64, certificate *Certificate) *Round {
	answer := &Round{Type: TypeRound, Round: round, Status: RoundLeaderless, IsFinal: true, Reason: ReasonSuperseded, Certificate: certificate}
	if leader := certificate.Leader; round == certificate.Round {
		answer.Status, answer.Leader, answer.Reason = RoundCertified, &leader, ""
	}
	return answer
}

// ListLeaderlessRounds returns the rounds that certificate proves leaderless, in
// ascending order. Of a longer run it returns the last MaxListedRoundCount.
func ListLeaderlessRounds(certificate *Certificate) []*Round {
	header := &certificate.decoded.Header
	var rounds []*Round
	for round := max(header.ParentRound+1, header.Round-min(header.Round, MaxListedRoundCount)); round < header.Round; round++ {
		rounds = append(rounds, buildFinalRound(round, certificate))
	}
	return rounds
}

// ParseRound decodes data and verifies the answer if it is final. Any other
// answer is only checked to name no leader.
func ParseRound(trust *protocol.TrustStore, data []byte) (*Round, error) {
	var actual Round
	if err := decodeStrictly(data, TypeRound, &actual); err != nil {
		return nil, err
	}
	expected, err := deriveRound(trust, &actual)
	if err == nil {
		err = compareFields(&actual, expected)
	}
	if err != nil {
		return nil, fmt.Errorf("verify round %d: %w", actual.Round, err)
	}
	return expected, nil
}

func deriveRound(trust *protocol.TrustStore, actual *Round) (*Round, error) {
	if actual.Certificate != nil {
		certificate, err := verifyDecodedCertificate(trust, actual.Certificate)
		if err != nil {
			return nil, err
		}
		return NewFinalRound(actual.Round, certificate)
	}
	if actual.IsFinal || actual.Status != RoundPending && actual.Status != RoundLeaderless {
		return nil, fmt.Errorf("%w: status=%.80q final=%t, but certificate=null", ErrNoProof, actual.Status, actual.IsFinal)
	}
	if !reasonPattern.MatchString(actual.Reason) {
		return nil, fmt.Errorf("%w: reason=%.80q, expected to match %s", ErrInvalidDocument, actual.Reason, reasonPattern)
	}
	return NewOpenRound(actual.Round, actual.Status, actual.Reason), nil
}

// VerifyRound is like [ParseRound], but refuses an answer that is not final.
func VerifyRound(trust *protocol.TrustStore, data []byte) (*Round, error) {
	answer, err := ParseRound(trust, data)
	if err == nil && !answer.IsFinal {
		return nil, fmt.Errorf("%w: round=%d status=%s is not final; request the round again after the next batch", ErrNoProof, answer.Round, answer.Status)
	}
	return answer, err
}

// FormatSummary implements [Proof].
func (answer *Round) FormatSummary() string {
	switch {
	case !answer.IsFinal:
		return fmt.Sprintf("round %d is %s so far (reason %q), according to the node", answer.Round, answer.Status, answer.Reason)
	case answer.Status == RoundCertified:
		return fmt.Sprintf("round %d is certified: %s", answer.Round, answer.Certificate.FormatSummary())
	}
	header := &answer.Certificate.decoded.Header
	return fmt.Sprintf("round %d is leaderless: batch %d, certified in round %d, directly follows round %d",
		answer.Round, header.Batch, header.Round, header.ParentRound)
}
