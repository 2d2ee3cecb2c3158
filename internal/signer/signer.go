// Package signer is the only code that signs with a member's online keys.
//
// A [Signer] never signs two conflicting statements. It checks each request
// against its vote log, and returns a signature only after the request is synced
// to both copies of the log. The log tolerates a power loss at any instant, also
// during its own repair, and the replacement of either copy by an old backup.
// Other damage makes it lost: the signer then refuses every statement until it
// is given a horizon above all that it can have signed.
//
// Two faults cannot be detected from the files: the rollback of both copies, and
// damage to the last record in both, which looks like a torn write. A [Marker]
// excludes them until the next reboot. Package restart has the rules that the caller applies at every start.
package signer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

// Errors of the vote log.
var (
	// ErrLogLost lasts until RecordHorizon or AcceptRisk.
	ErrLogLost = errors.New("vote log is lost")
	// ErrLogFull lasts until Release, or until the disk has room.
	ErrLogFull = errors.New("vote log is full")
	// ErrLogFailed follows any other failure of a write or sync, and is permanent.
	ErrLogFailed = errors.New("vote log has failed")
)

// ErrKeysMissing reports a request of a member set for which Options.FindKeys has no keys.
var ErrKeysMissing = errors.New("this node lacks its keys of that member set")

// Request asks for the signature of a vote, proposal or seal.
type Request struct {
	// Position is the statement's round. For a seal it is the sealed header's.
	Position
	Statement protocol.Statement
	// Attachment is logged with the statement. It has at most MaxAttachmentSize bytes.
	Attachment []byte
	// Header is that of a proposal or a prepare vote, and HeaderSignature the coordinator's for a
	// prepare vote. A remote signer checks them. They are not logged.
	Header          *protocol.Header
	HeaderSignature protocol.Signature
}

func (request *Request) validateFields() error {
	var canonical protocol.Statement
	if err := codec.Decode(codec.Encode(&request.Statement), &canonical); err != nil {
		return err
	}
	switch {
	case canonical != request.Statement:
		return fmt.Errorf("%w: statement sets a field that type=%s does not use", protocol.ErrMalformed, canonical.Type)
	case canonical.Type != protocol.TypeSeal && canonical.Round != request.Round:
		return fmt.Errorf("%w: position=%s, expected round %d", protocol.ErrMalformed, request.Position, canonical.Round)
	case len(request.Attachment) > MaxAttachmentSize:
		return fmt.Errorf("%w: attachmentSize=%d, expected at most %d", protocol.ErrMalformed, len(request.Attachment), MaxAttachmentSize)
	}
	return nil
}

// Signed is a logged statement with this member's signature.
type Signed struct {
	Position
	Statement protocol.Statement
	// Share is set for a vote, and Signature for a proposal or seal.
	Share     protocol.VoteShare
	Signature protocol.Signature
}

// Signer is safe for concurrent use. Only Sign, PrecomputeVote and RecordHorizon wait for the disk.
type Signer struct {
	// confirmedSetMutex guards the fields of this group, and is held during a write of the marker.
	confirmedSetMutex sync.Mutex
	confirmedSet      protocol.Hash
	// nextBallot replaces ballot once the floor has reached nextBallotFloor.
	ballot, nextBallot uint64
	nextBallotFloor    Position
	// markerContent is the latest that this process has written.
	markerContent markerContent

	networkID protocol.Hash
	findKeys  func(memberSetHash protocol.Hash) Keys
	// initialKeys answer a probe while the node catches up through sets in which it has no keys.
	initialKeys  Keys
	marker       Marker
	minSetNumber uint32
	isDiskFull   atomic.Bool

	// writeMutex serializes Sign and RecordHorizon, and guards the fields of this group.
	writeMutex sync.Mutex
	// pendingRecord and pendingHorizon may be in either copy, but are not durable, because the disk was full.
	pendingRecord  *record
	pendingHorizon *Position
	// watchedCopies holds nil until WatchFiles.
	watchedCopies [2]*statefile.File
	failure       error
	precomputed   precomputedShare
	// markerPosition is that of the marker while it describes another log.
	markerPosition Position
	// isFloorWitnessed is set by RecordHorizon.
	isFloorWitnessed bool

	// mutex guards the fields below and is never held during I/O. Changing log, history, nonces or
	// matchesMarker takes both mutexes, so either suffices for reading them.
	mutex            sync.Mutex
	log              *voteLog
	history          history
	matchesMarker    bool
	nonces           LogNonces
	releasedSequence uint64
	loggedRequests   []Request
}

// Open reads the union of copies and repairs both. A lost log is not an error.
// If the disk is full, the repair precedes the first signature or horizon.
// The caller has exclusive use of copies, and closes them after the last Sign.
func Open(networkID protocol.Hash, keys Keys, copies [2]File, options Options) (*Signer, error) {
	log, err := recoverLog(logIdentity{networkID, options.OwnerKey}, copies, options)
	if err != nil && (log == nil || !isDiskFullError(err)) {
		return nil, err
	}
	if options.FindKeys == nil {
		options.FindKeys = func(protocol.Hash) Keys { return keys }
	}
	s := &Signer{
		networkID:    networkID,
		findKeys:     options.FindKeys,
		initialKeys:  keys,
		marker:       options.Marker,
		minSetNumber: options.MinSetNumber,
		nonces:       LogNonces{Current: cmp.Or(options.FreshLogNonce, drawLogNonce())},
		log:          log,
		history:      history{isLost: log.state.isLost, floor: log.state.floor, recycled: log.getLastRecord().recycled},
	}
	for _, logged := range log.records {
		s.history.addEntry(logged.entry)
		s.loggedRequests = append(s.loggedRequests, Request{Position: logged.Position, Statement: logged.Statement, Attachment: []byte(logged.attachment)})
		if log.unrepaired == nil {
			logged.attachment = ""
		}
	}
	s.isDiskFull.Store(log.unrepaired != nil)
	wasRiskAccepted := s.IsRiskAccepted()
	if err := s.loadMarker(); err != nil {
		return nil, err
	}
	if wasRiskAccepted && !s.IsRiskAccepted() && options.reportRevokedRisk != nil {
		options.reportRevokedRisk()
	}
	return s, nil
}

// Sign returns the signature of request.Statement once both copies of the log
// hold it. A statement that the log retains is signed again without a write.
func (s *Signer) Sign(request Request) (Signed, error) { return s.signRequest(request, func() {}) }

// SignAndPrecompute is Sign. While it waits for the sync, it calls precompute, which must not
// use s, and does PrecomputeVote for next.
func (s *Signer) SignAndPrecompute(request Request, next protocol.Statement, precompute func()) (Signed, error) {
	return s.signRequest(request, func() {
		precompute()
		s.precomputeShare(next)
	})
}

// SignInRound is Sign, and uses the sync of a prepare vote for the rest of its round (journal/measurements/pairing-check.md).
// verifier is that of the request's member set, or nil.
func (s *Signer) SignInRound(request Request, verifier *protocol.Verifier) (Signed, error) {
	prepare, commit := request.Statement, request.Statement
	commit.Type = protocol.TypeCommit
	if verifier == nil || prepare.Type != protocol.TypePrepare {
		return s.Sign(request)
	}
	return s.SignAndPrecompute(request, commit, func() { verifier.PrecomputeVotes(prepare, commit) })
}

func (s *Signer) signRequest(request Request, duringSync func()) (Signed, error) {
	signed, err := s.logAndSign(&request, duringSync)
	if err != nil {
		return Signed{}, fmt.Errorf("sign %s: %w", request.Statement, err)
	}
	return signed, nil
}

func (s *Signer) logAndSign(request *Request, duringSync func()) (signed Signed, err error) {
	if err := request.validateFields(); err != nil {
		return Signed{}, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.completeWrites(); err != nil {
		return Signed{}, err
	}
	keys := s.findKeys(request.Statement.MemberSetHash)
	if keys == nil {
		return Signed{}, ErrKeysMissing
	}
	candidate := entry{request.Position, request.Statement}
	isLogged, err := s.history.checkEntry(&candidate, s.IsRiskAccepted())
	if err != nil {
		return Signed{}, err
	}
	if isLogged {
		return s.computeSignature(keys, &candidate), nil
	}
	s.mutex.Lock()
	releasedSequence := s.releasedSequence
	s.mutex.Unlock()
	next, err := s.log.buildRecord(candidate, request.Attachment, releasedSequence, s.history.highestVote)
	if err != nil {
		return Signed{}, err
	}
	s.restoreCopiesBefore(next)
	if err := s.log.writeRecord(next, duringSync, func() { signed = s.computeSignature(keys, &candidate) }); err != nil {
		s.pendingRecord = next
		return Signed{}, s.handleWriteError(err)
	}
	return signed, s.addRecord(next)
}

// addRecord follows the sync of written.
func (s *Signer) addRecord(written *record) error {
	s.mutex.Lock()
	s.log.addRecord(written)
	s.history.addEntry(written.entry)
	s.history.recycleEntries(written.recycled)
	s.mutex.Unlock()
	return s.updateMarker()
}

// isDiskFullError reports whether err is only a lack of space, which a copy-on-write file system reports for an overwrite too.
func isDiskFullError(err error) bool {
	return !errors.Is(err, syscall.EIO) && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, io.ErrShortWrite))
}

// handleWriteError stops the signer unless cause is a lack of space.
func (s *Signer) handleWriteError(cause error) error {
	if !isDiskFullError(cause) {
		return s.stopSigning(cause)
	}
	s.isDiskFull.Store(true)
	return fmt.Errorf("%w: %w", ErrLogFull, cause)
}

// completeWrites returns nil once the log's view equals both copies. It writes every pending block again before
// the sync, so it does not rely on data that the kernel may have dropped.
func (s *Signer) completeWrites() error {
	if s.failure != nil {
		return s.failure
	}
	if err := s.log.completeRepair(); err != nil {
		return s.handleWriteError(err)
	}
	if pending := s.pendingRecord; pending != nil {
		if err := s.log.writeRecord(pending, func() {}, func() {}); err != nil {
			return s.handleWriteError(err)
		}
		s.pendingRecord = nil
		if err := s.addRecord(pending); err != nil {
			return err
		}
	}
	if s.pendingHorizon != nil {
		if err := s.writeHorizon(*s.pendingHorizon); err != nil {
			return err
		}
		s.pendingHorizon = nil
	}
	s.isDiskFull.Store(false)
	return nil
}

// IsDiskFull reports whether the latest write of the log failed for lack of space.
func (s *Signer) IsDiskFull() bool { return s.isDiskFull.Load() }

func (s *Signer) computeSignature(keys Keys, logged *entry) Signed {
	signed := Signed{Position: logged.Position, Statement: logged.Statement}
	message := logged.Statement.BuildMessage(s.networkID)
	switch {
	case !logged.Statement.Type.IsVote():
		signed.Signature = keys.SignIdentity(message)
	case s.precomputed.statement == logged.Statement && s.precomputed.keys == keys:
		signed.Share = s.precomputed.share
	default:
		signed.Share = keys.SignVote(message)
	}
	return signed
}

// precomputedShare is the share of a vote that may never be logged. It stays in memory.
type precomputedShare struct {
	statement protocol.Statement
	keys      Keys
	share     protocol.VoteShare
}

// PrecomputeVote computes the share that a later Sign of statement returns, in
// place of the previous one. It grants nothing: Sign applies every rule and logs first.
func (s *Signer) PrecomputeVote(statement protocol.Statement) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.precomputeShare(statement)
}

func (s *Signer) precomputeShare(statement protocol.Statement) {
	if keys := s.findKeys(statement.MemberSetHash); keys != nil {
		s.precomputed = precomputedShare{statement, keys, keys.SignVote(statement.BuildMessage(s.networkID))}
	}
}

// stopSigning makes cause permanent, because a sync that is retried can report
// success for data that the kernel has dropped.
func (s *Signer) stopSigning(cause error) error {
	s.failure = fmt.Errorf("%w: %w", ErrLogFailed, cause)
	return s.failure
}

// RecordHorizon durably raises the floor to horizon, ends the lost state, advances the log nonce and makes the log match its marker.
// Nothing at or below the floor is signed again, even if it is logged, except for skip votes after AcceptRisk.
// After ErrLogFull, the signer records horizon before its next signature.
func (s *Signer) RecordHorizon(horizon Position) error { return s.recordFloor(horizon, true) }

// RaiseFloor is RecordHorizon for a floor that does not follow a quorum of replies. Another log may then be in use, so it does not make this one match its marker.
func (s *Signer) RaiseFloor(floor Position) error { return s.recordFloor(floor, false) }

func (s *Signer) recordFloor(horizon Position, isWitnessed bool) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if isWitnessed {
		s.isFloorWitnessed = true
		if err := s.advanceLogNonce(); err != nil {
			return err
		}
	}
	if s.pendingHorizon != nil {
		horizon = selectLater(horizon, *s.pendingHorizon)
	}
	s.pendingHorizon = &horizon
	return s.completeWrites()
}

func (s *Signer) writeHorizon(horizon Position) error {
	state := s.log.state
	state.isLost, state.floor = false, selectLater(state.floor, horizon)
	matchesMarker := s.matchesMarker || s.isFloorWitnessed
	if matchesMarker && state.version == logVersion {
		state.nonces.addNonce(s.nonces.Current)
	}
	if state != s.log.state {
		if err := s.log.writeState(state); err != nil {
			return s.handleWriteError(err)
		}
	}
	s.mutex.Lock()
	s.log.state, s.history.isLost, s.history.floor, s.matchesMarker = state, false, state.floor, matchesMarker
	s.mutex.Unlock()
	return s.updateMarker()
}

// IsLost reports whether the log may lack a signed statement above its floor.
func (s *Signer) IsLost() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history.isLost
}

// GetFloor returns the highest recorded horizon. The log may lack statements up to it.
func (s *Signer) GetFloor() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history.floor
}

// GetMinSetNumber returns [Options.MinSetNumber]. No horizon may be taken in an earlier member set.
func (s *Signer) GetMinSetNumber() uint32 { return s.minSetNumber }

// IsRiskAccepted is true from AcceptRisk until the next prepare or commit vote is logged.
func (s *Signer) IsRiskAccepted() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.isRiskAccepted()
}

// Contains reports whether the log accounts for statement: it is logged, at or
// below the floor, no newer than a recycled record, or among those whose loss AcceptRisk has accepted.
func (s *Signer) Contains(position Position, statement protocol.Statement) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reported := s.buildReportedHistory()
	return reported.accountsForStatement(position, statement)
}

// buildReportedHistory counts the rounds before the first prepare or commit vote after AcceptRisk as recycled. It needs mutex.
func (s *Signer) buildReportedHistory() history {
	reported := s.history
	reported.recycled.position = selectLater(reported.recycled.position, s.log.findLastPositionAtRisk())
	return reported
}

// TakeLoggedRequests returns the records that Open found, oldest first. Later calls return nil.
func (s *Signer) TakeLoggedRequests() []Request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requests := s.loggedRequests
	s.loggedRequests = nil
	return requests
}

// GetSequence returns the sequence of the last durable record, or 0.
func (s *Signer) GetSequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.getLastRecord().sequence
}

// Release allows the recycling of the records up to sequence. It does not
// survive a restart.
func (s *Signer) Release(sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releasedSequence = max(s.releasedSequence, sequence)
}
