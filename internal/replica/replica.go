// Package replica is the part of a node that needs no keys: the archive and its repair from peers, the
// handovers, the event feed and the accused members. It imports neither package consensus nor package
// signer, so that an observer can be built from it and package api.
package replica

import (
	"errors"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

// Peers reaches the linked members. Its methods are safe for concurrent use and never block.
type Peers interface {
	SendMessage(message *wire.Message, recipients ...protocol.MemberID)
	// SamplePeers returns up to count linked members, in random order.
	SamplePeers(count int) []protocol.MemberID
	// GetRoundTrip returns the lowest recent round trip to id, or 0 if it is unknown.
	GetRoundTrip(id protocol.MemberID) time.Duration
}

// Config holds the dependencies of a [HistoryServer] and a [Backfill]. Its functions are called concurrently and must not block.
type Config struct {
	Trust     *protocol.TrustStore
	Archive   *archive.Archive
	Peers     Peers
	IsAccused func(protocol.MemberID) bool
	// HasSpareCapacity, if not nil, reports whether the latest batch reached this node early in its slot.
	HasSpareCapacity func() bool
	// ReportFork receives two valid certificates that cannot be in one chain.
	ReportFork func(held, received *protocol.LeaderCertificate)
	// NotifyArchiveChanged is called after older batches were stored.
	NotifyArchiveChanged func()
	// NotifyRefetched, if not nil, follows it with the newest of those batches.
	NotifyRefetched func(newestBatch uint64)
	// NotifyUnstored, if not nil, takes the unverified certificates of a response of from that the archive has not stored. It must not block.
	NotifyUnstored func(from protocol.MemberID, certificates []protocol.LeaderCertificate, isRequested bool)
}

func (config *Config) notifyUnstored(from protocol.MemberID, certificates []protocol.LeaderCertificate, isRequested bool) {
	if len(certificates) > 0 && config.NotifyUnstored != nil {
		config.NotifyUnstored(from, certificates, isRequested)
	}
}

func (config *Config) notifyStored(newest *protocol.LeaderCertificate) {
	if config.NotifyArchiveChanged(); config.NotifyRefetched != nil {
		config.NotifyRefetched(newest.Header.Batch)
	}
}

// StoreCertificate archives a verified certificate, and reports a fork if the archive contradicts it.
func (config *Config) StoreCertificate(certificate *protocol.LeaderCertificate) error {
	err := config.Archive.PutCertificate(certificate)
	if fork, isFork := errors.AsType[*archive.ForkError](err); isFork {
		config.ReportFork(fork.Stored, fork.Received)
		return nil
	}
	return err
}

func (config *Config) getPeriod() time.Duration {
	return config.Trust.GetLatestVerifier().MemberSet.Parameters.GetPeriod()
}

type peerMessage[T any] struct {
	from protocol.MemberID
	body T
}
