package guard

import (
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// ErrHeld reports a commit vote that is in the log, but whose signature the guard does not return yet.
var ErrHeld = errors.New("the commit vote is logged, and held until the signer's clock shows its header's time")

// HoldError is [ErrHeld] with the remaining Delay, which is 0 while the guard lacks the header.
type HoldError struct{ Delay time.Duration }

func (err *HoldError) Error() string { return fmt.Sprintf("%v: delay=%s", ErrHeld, err.Delay) }

func (err *HoldError) Unwrap() error { return ErrHeld }

// SignStatement logs and signs asked.Statement. It ignores the position and attachment of asked, and derives its own.
// It returns a [HoldError] for a commit vote, also for one that was logged earlier, until the header's time.
func (g *Guard) SignStatement(asked signer.Request) (signer.Signed, error) {
	signed, err := g.logStatement(asked)
	if err == nil && signed.Statement.Type == protocol.TypeCommit {
		err = g.checkRelease(&signed.Statement)
	}
	if err != nil {
		return signer.Signed{}, err
	}
	return signed, nil
}

func (g *Guard) checkRelease(vote *protocol.Statement) error {
	s := g.state
	header := s.FindPreparedHeader(vote.Round)
	switch {
	case vote.HeaderHash == s.Head.Hash:
		// The header is certified already.
		return nil
	case vote.MemberSetHash != s.Verifier.MemberSetHash || vote.Round <= s.BaseRound:
		return fmt.Errorf("%w: a later batch supersedes %s", signer.ErrStale, vote)
	case header == nil || header.ComputeHash() != vote.HeaderHash:
		return new(HoldError)
	}
	// The log's sync may have outlasted the hold.
	g.ReadClocks()
	if delay := safety.ComputeCommitHold(header, g.now); delay > 0 {
		return &HoldError{delay}
	}
	return nil
}
