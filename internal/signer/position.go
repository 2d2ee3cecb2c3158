package signer

import (
	"fmt"

	"laketon.example/laketon/internal/protocol/codec"
)

// Position is a round of one member set. Rounds start at 1, so the zero
// Position precedes every statement.
type Position struct {
	SetNumber uint32
	Round     uint64
}

// IsBefore orders positions by SetNumber, then by Round.
func (p Position) IsBefore(other Position) bool {
	return p.SetNumber < other.SetNumber || p.SetNumber == other.SetNumber && p.Round < other.Round
}

// String returns "SetNumber/Round".
func (p Position) String() string { return fmt.Sprintf("%d/%d", p.SetNumber, p.Round) }

// TranscodeFields passes both fields to c.
func (p *Position) TranscodeFields(c *codec.Codec) {
	c.Uint32(&p.SetNumber)
	c.Uint64(&p.Round)
}

func selectLater(a, b Position) Position {
	if a.IsBefore(b) {
		return b
	}
	return a
}
