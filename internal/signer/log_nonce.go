package signer

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// A peer that was down during a reboot still has an earlier nonce of the log. So the disk lists the latest nonces, and a log adopts that list
// with a witnessed floor. Any copy of the disk can do the same, so no process may obtain witnesses that keep a listed nonce: a fencing
// request stores the log nonce plus 1, which becomes the log nonce with the floor, and only then reaches the disk.

// nonceList holds log nonces, newest first. Unused entries are 0.
type nonceList [4]uint64

func (list *nonceList) Transcode(c *codec.Codec) {
	for index := range list {
		c.Uint64(&list[index])
	}
}

func (list *nonceList) addNonce(nonce uint64) {
	if list[0] != nonce {
		copy(list[1:], list[:])
		list[0] = nonce
	}
}

// LogNonces identifies a vote log to the other members. It lasts as long as the marker.
type LogNonces struct {
	// Current is what the member's requests and announcements carry.
	Current uint64
	// superseded holds what the disk listed at the latest witnessed floor.
	superseded nonceList
}

// Transcode implements [codec.Value].
func (nonces *LogNonces) Transcode(c *codec.Codec) {
	c.Uint64(&nonces.Current)
	nonces.superseded.Transcode(c)
}

// AcceptsRecord reports whether record, which another member holds, is one that the witnesses of any later log have replaced.
func (nonces LogNonces) AcceptsRecord(record uint64) bool {
	return record >= MinLogNonce && (record == nonces.Current || record == nonces.Current+1 || slices.Contains(nonces.superseded[:], record))
}

// GetLogNonce returns the nonce by which other members tell this log from any other log or copy.
func (s *Signer) GetLogNonce() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nonces.Current
}

// AcceptsRecord is [LogNonces.AcceptsRecord] for a log that matches its marker, and otherwise false.
func (s *Signer) AcceptsRecord(record uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.matchesMarker && s.nonces.AcceptsRecord(record)
}

// advanceLogNonce precedes the write of a witnessed floor. Until that is durable, the log matches no marker. It needs writeMutex.
func (s *Signer) advanceLogNonce() error {
	superseded := s.log.state.nonces
	if s.matchesMarker {
		superseded.addNonce(s.nonces.Current)
	}
	s.mutex.Lock()
	s.nonces, s.matchesMarker = LogNonces{s.nonces.Current + 1, superseded}, false
	s.mutex.Unlock()
	return s.updateMarker()
}

// drawLogNonce leaves room for every increment.
func drawLogNonce() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return max(MinLogNonce, binary.BigEndian.Uint64(random[:])>>1)
}
