package signer

import (
	"math"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// NoBallot is the ballot of a log whose witnesses have accepted none. A log from keygen or from an earlier release has ballot 0.
const NoBallot = math.MaxUint64

// maxNonceDistance exceeds the number of floors that a log records during one boot. Each increments its nonce.
const maxNonceDistance = 1 << 20

// AreNoncesRelated reports whether two log nonces are increments of one random nonce, and so belong to one log on one boot.
func AreNoncesRelated(a, b uint64) bool { return max(a, b)-min(a, b) < maxNonceDistance }

// LogMaximum holds the highest of some values that belong to the logs of one member, and the highest of any other log than that value's.
type LogMaximum struct {
	// LogNonce identifies the log of Value.
	LogNonce, Value, RivalValue uint64
}

// Transcode implements [codec.Value].
func (maximum *LogMaximum) Transcode(c *codec.Codec) {
	c.Uint64(&maximum.LogNonce)
	c.Uint64(&maximum.Value)
	c.Uint64(&maximum.RivalValue)
}

// GetValues returns the highest value of any other log than that with logNonce as rival. own is the highest of all if it is that log's, and otherwise 0.
func (maximum LogMaximum) GetValues(logNonce uint64) (own, rival uint64) {
	if AreNoncesRelated(maximum.LogNonce, logNonce) {
		return maximum.Value, maximum.RivalValue
	}
	return 0, maximum.Value
}

// AddValue returns maximum with a further value of the log with logNonce.
func (maximum LogMaximum) AddValue(logNonce, value uint64) LogMaximum {
	switch {
	case AreNoncesRelated(maximum.LogNonce, logNonce):
		maximum.Value = max(maximum.Value, value)
	case value > maximum.Value:
		maximum = LogMaximum{logNonce, value, maximum.Value}
	default:
		maximum.RivalValue = max(maximum.RivalValue, value)
	}
	return maximum
}

// SetBallot makes ballot the result of GetBallot once the floor has reached horizon. It writes only the marker, and never waits for the disk.
func (s *Signer) SetBallot(ballot uint64, horizon Position) {
	floor := s.GetFloor()
	s.confirmedSetMutex.Lock()
	defer s.confirmedSetMutex.Unlock()
	s.nextBallot, s.nextBallotFloor = ballot, horizon
	s.adoptBallot(floor)
	if content := &s.markerContent; content.digest != (protocol.Hash{}) && content.ballot != s.ballot {
		content.ballot = s.ballot
		_ = writeMarker(s.marker, *content) // The next write of the log repeats it, and reports its error.
	}
}

// adoptBallot needs confirmedSetMutex.
func (s *Signer) adoptBallot(floor Position) {
	if !floor.IsBefore(s.nextBallotFloor) {
		s.ballot = s.nextBallot
	}
}

// GetBallot returns the ballot that the witnesses of this log have accepted. It lasts as long as the marker.
func (s *Signer) GetBallot() uint64 {
	floor := s.GetFloor()
	s.confirmedSetMutex.Lock()
	defer s.confirmedSetMutex.Unlock()
	s.adoptBallot(floor)
	return s.ballot
}
