// Package remote runs a member's signer as a process of its own, and connects nodes to it over mutual TLS.
//
// Package guard decides what is signed, so safety depends neither on a node nor on this package. The
// lease only keeps a member's nodes from getting in each other's way. docs/guides/signer.md describes both.
package remote

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/version"
	"laketon.example/laketon/internal/wire"
)

const (
	maxFrameSize       = transport.MaxSyncFrameSize
	maxTextLength      = 1024
	maxGenerationCount = 256
)

var protocolName = fmt.Sprint("laketon-signer/", version.PeerProtocol)

// listProtocolNames returns the ALPN name. It makes a node of another network or of another version fail the handshake.
func listProtocolNames(networkID protocol.Hash) []string {
	return []string{fmt.Sprintf("%s/%x", protocolName, networkID[:])}
}

type method uint8

// The signer answers the methods before methodFollowChain, and those from methodPublishPage on, out of order. It performs the others in order, and they may wait for its disk.
const (
	methodHeartbeat method = iota
	methodListKeys
	methodShowCertificate
	methodSignHandshake
	methodSignPreamble
	methodSignAddress
	methodSignReadiness
	methodSignUpload
	methodRecordNonces
	methodAwaitRelease
	methodFollowChain
	methodBeginLease
	methodAddHandover
	methodAddChain
	methodSetHorizon
	methodAddReceipt
	methodNoteProposal
	methodSignStatement
	methodSignUnlogged
	methodAnswerProbe
	methodAddProbeReply
	methodSignRoundReport
	methodAddRoundReport
	methodAddNamedSet
	methodBuildSummary
	methodReportLostContact
	methodPublishPage
	methodReadPage
	methodReportReach
	methodReportQueryDuration
	methodCheckApplicant
	methodCheckCredentials
)

func (m method) isOrdered() bool { return m >= methodFollowChain && m < methodPublishPage }

func (m method) needsLease() bool {
	return m >= methodSignHandshake && m < methodPublishPage && m != methodFollowChain && m != methodAddHandover
}

// request is a call. Its method selects the fields that are transmitted.
type request struct {
	id     uint32
	method method

	hasLinks       bool
	nodeReport     NodeReport
	topic          Topic
	pageNumber     uint16
	afterVersion   uint64
	reach          Reach
	queryMillis    uint32
	identityKey    protocol.PublicKey
	text           string
	from, to       transport.PeerID
	minSequence    uint64
	readiness      protocol.Readiness
	transferHash   protocol.Hash
	checksums      *protocol.KeyChecksums
	needsMarker    bool
	progress       wire.Progress
	nonce          uint64
	horizon, floor signer.Position
	headerHash     protocol.Hash
	statement      signer.Request
	unlogged       signer.UnloggedRequest
	certificate    *protocol.LeaderCertificate
	handover       *protocol.Handover
	chain          *wire.Chain
	receipt        *protocol.Receipt
	probeReply     *wire.ProbeReply
	report         protocol.RoundReport
	memberSet      *protocol.MemberSet
	presentations  []restart.Presentation
}

func transcodeProgress(c *codec.Codec, progress *wire.Progress) {
	c.Uint32(&progress.SetNumber)
	c.Uint64(&progress.Round)
	c.Uint64(&progress.Batch)
}

func transcodeWindow(c *codec.Codec, window *restart.Window) {
	window.RivalHorizon.TranscodeFields(c)
	window.LastReserved.TranscodeFields(c)
	c.Uint64(&window.Ballot)
}

// transcodeRequired transcodes a value that is always present.
func transcodeRequired[T any, P codec.Pointer[T]](c *codec.Codec, field **T) {
	if c.IsDecoding() {
		*field = new(T)
	}
	P(*field).Transcode(c)
}

// transcodeOptional is [codec.Optional] for a type without a Transcode method.
func transcodeOptional[T any](c *codec.Codec, field **T, transcode func(*T, *codec.Codec)) {
	isPresent := *field != nil
	if c.Bool(&isPresent); isPresent {
		if c.IsDecoding() {
			*field = new(T)
		}
		transcode(*field, c)
	}
}

// Transcode implements [codec.Value].
func (r *request) Transcode(c *codec.Codec) {
	c.Uint32(&r.id)
	switch c.Uint8((*uint8)(&r.method)); r.method {
	case methodListKeys, methodBeginLease, methodBuildSummary, methodReportLostContact, methodCheckCredentials:
	case methodHeartbeat:
		c.Bool(&r.hasLinks)
		r.nodeReport.Transcode(c)
	case methodShowCertificate:
		transcodeRequired(c, &r.certificate)
	case methodSignHandshake:
		r.identityKey.Transcode(c)
		c.String(&r.text, maxTextLength)
	case methodSignPreamble:
		r.identityKey.Transcode(c)
		c.Uint32(&r.from)
		c.Uint32(&r.to)
	case methodSignAddress:
		r.identityKey.Transcode(c)
		c.String(&r.text, maxTextLength)
		c.Uint64(&r.minSequence)
	case methodSignUpload:
		r.identityKey.Transcode(c)
		r.transferHash.Transcode(c)
	case methodSignReadiness:
		r.identityKey.Transcode(c)
		r.readiness.MemberSetHash.Transcode(c)
		r.readiness.Seed.Transcode(c)
	case methodCheckApplicant:
		r.identityKey.Transcode(c)
		codec.Optional(c, &r.checksums)
		c.Bool(&r.needsMarker)
	case methodFollowChain:
		transcodeProgress(c, &r.progress)
	case methodAddHandover:
		transcodeRequired(c, &r.handover)
	case methodAddChain:
		transcodeRequired(c, &r.chain)
	case methodSetHorizon:
		c.Uint64(&r.nonce)
		r.horizon.TranscodeFields(c)
		r.floor.TranscodeFields(c)
	case methodAddReceipt:
		transcodeRequired(c, &r.receipt)
	case methodNoteProposal:
		r.headerHash.Transcode(c)
	case methodSignStatement, methodAwaitRelease:
		r.statement.Statement.Transcode(c)
		codec.Optional(c, &r.statement.Header)
		r.statement.HeaderSignature.Transcode(c)
	case methodSignUnlogged:
		r.unlogged.MemberSetHash.Transcode(c)
		codec.Optional(c, &r.unlogged.Anchor)
		codec.Optional(c, &r.unlogged.Complaint)
		codec.Optional(c, &r.unlogged.Gateway)
		codec.Optional(c, &r.unlogged.Replacement)
		transcodeOptional(c, &r.unlogged.Ticket, func(input *signer.TicketInput, c *codec.Codec) {
			input.Seed.Transcode(c)
			c.Uint64(&input.Batch)
		})
	case methodAnswerProbe:
		c.Uint64(&r.nonce)
	case methodAddProbeReply:
		transcodeRequired(c, &r.probeReply)
	case methodSignRoundReport, methodAddRoundReport:
		r.report.Transcode(c)
	case methodAddNamedSet:
		transcodeRequired(c, &r.memberSet)
	case methodRecordNonces:
		codec.Slice(c, &r.presentations, restart.MaxBatchSize)
	case methodPublishPage:
		r.topic.Transcode(c)
		c.Uint16(&r.pageNumber)
		transcodePageContent(c, &r.text)
	case methodReadPage:
		r.topic.Transcode(c)
		c.Uint64(&r.afterVersion)
	case methodReportReach:
		r.reach.Transcode(c)
	case methodReportQueryDuration:
		c.Uint32(&r.queryMillis)
	default:
		c.Fail("method=%d is unknown", r.method)
	}
}

// Role is a node's standing with its signer.
type Role uint8

// The roles. RoleUnassigned means that the signer is unreachable, or has not yet chosen a holder.
const (
	RoleUnassigned Role = iota
	RoleStandby
	RoleHolder
	RoleHaltedBySecondProcess
	RoleHaltedByFork
)

var errNotHolder = errors.New("this node does not hold the signer's lease")

// knownErrors lists the errors that a node can test for. A response holds 0 for success, 1 for another error, or an index here plus 2.
// An error precedes the one that it wraps.
var knownErrors = []error{
	signer.ErrConflict, signer.ErrStale, signer.ErrKeysMissing, signer.ErrLogLost, signer.ErrLogFull, signer.ErrLogFailed,
	guard.ErrClockStepped, guard.ErrRefused, guard.ErrNoHorizon, guard.ErrSecondProcess, guard.ErrFork, errNotHolder, guard.ErrHeld,
}

// callError is an error that the signer has returned.
type callError struct {
	code uint8
	text string
}

func (err *callError) Error() string { return "signer: " + err.text }

func (err *callError) Is(target error) bool {
	index := int(err.code) - 2
	return index >= 0 && index < len(knownErrors) && errors.Is(knownErrors[index], target)
}

func encodeError(err error) callError {
	if err == nil {
		return callError{}
	}
	index, text := slices.IndexFunc(knownErrors, func(known error) bool { return errors.Is(err, known) }), err.Error()
	return callError{uint8(index + 2), text[:min(len(text), maxTextLength)]}
}

// keyDescription is the public part of one generation of keys.
type keyDescription struct {
	keySequence     uint32
	identityKey     protocol.PublicKey
	linkCertificate string
}

// Transcode implements [codec.Value].
func (description *keyDescription) Transcode(c *codec.Codec) {
	c.Uint32(&description.keySequence)
	description.identityKey.Transcode(c)
	c.String(&description.linkCertificate, maxTextLength)
}

// response answers the request with the same id and method.
type response struct {
	id      uint32
	method  method
	failure callError

	role       Role
	progress   wire.Progress
	unixMillis int64
	keys       []keyDescription
	signature  protocol.Signature
	address    protocol.AddressRecord
	// handover is set in place of chain while the node lacks a member set. setNumber is that of the signer's latest one.
	handover   *protocol.Handover
	chain      *wire.Chain
	setNumber  uint32
	grant      guard.Grant
	log        signer.Summary
	signed     signer.Signed
	unlogged   signer.UnloggedResult
	probeReply *wire.ProbeReply
	logState   restart.LogState
	window     restart.Window
	outcomes   []restart.Outcome
	// pageVersion is 0 if there is no further page.
	pageVersion     uint64
	pageContent     string
	hasOtherSession bool
	credentialFault string
}

// Transcode implements [codec.Value].
func (r *response) Transcode(c *codec.Codec) {
	c.Uint32(&r.id)
	c.Uint8((*uint8)(&r.method))
	if c.Uint8(&r.failure.code); r.failure.code != 0 {
		c.String(&r.failure.text, maxTextLength)
		return
	}
	switch r.method {
	case methodHeartbeat:
		c.Uint8((*uint8)(&r.role))
		transcodeProgress(c, &r.progress)
		c.Int64(&r.unixMillis)
	case methodCheckCredentials:
		c.Int64(&r.unixMillis)
		c.String(&r.credentialFault, maxTextLength)
	case methodReadPage:
		c.Uint64(&r.pageVersion)
		transcodePageContent(c, &r.pageContent)
		c.Bool(&r.hasOtherSession)
	case methodListKeys:
		codec.Slice(c, &r.keys, maxGenerationCount)
	case methodSignHandshake, methodSignPreamble, methodSignReadiness, methodSignUpload:
		r.signature.Transcode(c)
	case methodSignAddress:
		r.address.Transcode(c)
	case methodFollowChain:
		codec.Optional(c, &r.handover)
		if r.handover == nil {
			transcodeRequired(c, &r.chain)
		}
	case methodBeginLease:
		r.grant.Probe.Transcode(c)
		transcodeOptional(c, &r.grant.Horizon, (*signer.Position).TranscodeFields)
		r.grant.Log.Transcode(c)
		c.Int64(&r.grant.StartUnixMillis)
		c.Uint8((*uint8)(&r.grant.LogState))
		transcodeWindow(c, &r.grant.Window)
		r.grant.ReceiptNonce.Transcode(c)
		transcodeProgress(c, &r.progress)
		c.Uint32(&r.setNumber)
	case methodAddChain, methodAddRoundReport:
		transcodeProgress(c, &r.progress)
		c.Uint8((*uint8)(&r.logState))
		transcodeWindow(c, &r.window)
	case methodRecordNonces:
		codec.Slice(c, &r.outcomes, restart.MaxBatchSize)
	case methodSetHorizon, methodAddReceipt, methodBuildSummary:
		r.log.Transcode(c)
	case methodSignStatement, methodAwaitRelease:
		r.signed.TranscodeFields(c)
		r.signed.Statement.Transcode(c)
		c.Fixed(r.signed.Share[:])
		r.signed.Signature.Transcode(c)
	case methodSignUnlogged:
		codec.Optional(c, &r.unlogged.Anchor)
		r.unlogged.Signature.Transcode(c)
		r.unlogged.Proof.Transcode(c)
		c.Fixed(r.unlogged.Share[:])
	case methodAnswerProbe:
		transcodeRequired(c, &r.probeReply)
	case methodSignRoundReport:
		transcodeRequired(c, &r.unlogged.RoundReport)
		r.unlogged.Signature.Transcode(c)
	}
}

// encodeFrame returns a four-byte big-endian length and the encoding of message.
func encodeFrame(message codec.Value) []byte {
	frame := codec.Append(make([]byte, 4), message)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	return frame
}

func readFrame(reader io.Reader, message codec.Value) error {
	var size uint32
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxFrameSize {
		return fmt.Errorf("frameSize=%d, expected at most %d", size, maxFrameSize)
	}
	content := make([]byte, size)
	if _, err := io.ReadFull(reader, content); err != nil {
		return err
	}
	return codec.Decode(content, message)
}
