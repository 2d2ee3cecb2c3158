package protocol

import "laketon.example/laketon/internal/protocol/codec"

// Reservation is what a member tells one vote log of another member about the rounds in which it may sign. A rival is any other log of that member.
type Reservation struct {
	// RivalBallot is the highest ballot that the sender has accepted from a rival. Ballot is the highest from this log if that is higher, and otherwise 0.
	Ballot, RivalBallot uint64
	// LastRound is the last round that the sender reserves for this log, and RivalRound the last that it can have reserved for a rival.
	LastRound, RivalRound uint64
}

// Transcode implements [codec.Value].
func (reservation *Reservation) Transcode(c *codec.Codec) {
	c.Uint64(&reservation.Ballot)
	c.Uint64(&reservation.RivalBallot)
	c.Uint64(&reservation.LastRound)
	c.Uint64(&reservation.RivalRound)
}
