package remote

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
	"laketon.example/laketon/internal/wire"
)

// maxPendingCallCount allows two handshakes with every member at once.
const maxPendingCallCount = 4 * protocol.MaxMemberCount

// ErrDisconnected is the result of a call whose session has ended. The signer may have performed it.
var ErrDisconnected = errors.New("the connection to the signer has ended")

// Session is a node's connection to its signer. It is safe for concurrent use.
//
// A method with a handle parameter never blocks. The signer performs those calls in order, and handle gets the result on another goroutine or at once.
type Session struct {
	// Lifetime ends with the connection, and Close ends it.
	Lifetime context.Context
	Close    context.CancelCauseFunc
	frames   chan []byte

	mutex  sync.Mutex
	lastID uint32
	// pending is nil once the session has ended.
	pending map[uint32]pendingCall
}

type pendingCall struct {
	method   method
	deadline time.Time
	handle   func(*response, error)
}

func startSession(ctx context.Context, connection *tls.Conn) *Session {
	session := &Session{frames: make(chan []byte, maxPendingCallCount), pending: make(map[uint32]pendingCall)}
	session.Lifetime, session.Close = context.WithCancelCause(ctx)
	context.AfterFunc(session.Lifetime, func() { _ = connection.NetConn().Close() })
	go func() { session.Close(session.writeFrames(connection)) }()
	go func() {
		session.Close(session.readResponses(connection))
		session.mutex.Lock()
		pending := session.pending
		session.pending = nil
		session.mutex.Unlock()
		for _, call := range pending {
			call.handle(new(response), ErrDisconnected)
		}
	}()
	return session
}

func (session *Session) writeFrames(connection *tls.Conn) error {
	for writer := bufio.NewWriter(connection); ; {
		select {
		case <-session.Lifetime.Done():
			return nil
		case frame := <-session.frames:
			_, err := writer.Write(frame)
			if err == nil && len(session.frames) == 0 {
				err = writer.Flush()
			}
			if err != nil {
				return err
			}
		}
	}
}

func (session *Session) readResponses(connection *tls.Conn) error {
	for reader := bufio.NewReader(connection); ; {
		result := new(response)
		if err := readFrame(reader, result); err != nil {
			return err
		}
		session.mutex.Lock()
		call, isPending := session.pending[result.id]
		if isPending = isPending && call.method == result.method; isPending {
			delete(session.pending, result.id)
		}
		session.mutex.Unlock()
		switch {
		case !isPending:
			return fmt.Errorf("response with id=%d and method=%d answers no pending call", result.id, result.method)
		case result.failure.code != 0:
			call.handle(result, &result.failure)
		default:
			call.handle(result, nil)
		}
	}
}

// checkDeadlines returns an error if a call has gone unanswered for callTimeout.
func (session *Session) checkDeadlines() error {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for _, call := range session.pending {
		if time.Now().After(call.deadline) {
			return fmt.Errorf("a call has had no response for %s", callTimeout)
		}
	}
	return nil
}

func (session *Session) startCall(call *request, handle func(*response, error)) {
	session.mutex.Lock()
	if session.pending == nil {
		session.mutex.Unlock()
		handle(new(response), ErrDisconnected)
		return
	}
	defer session.mutex.Unlock()
	session.lastID++
	call.id, session.pending[session.lastID] = session.lastID, pendingCall{call.method, time.Now().Add(callTimeout), handle}
	select {
	case session.frames <- encodeFrame(call):
	default:
		session.Close(fmt.Errorf("%d calls wait to be sent", maxPendingCallCount))
	}
}

func (session *Session) performCall(call *request) (result *response, err error) {
	done := make(chan struct{})
	session.startCall(call, func(received *response, callErr error) {
		result, err = received, callErr
		close(done)
	})
	<-done
	return result, err
}

func ignoreResponse(*response, error) {}

// BeginLease returns the signer's grant and progress, and gives it the handovers in trust that it lacks. handoverCount is how many it then has at least.
func (session *Session) BeginLease(trust *protocol.TrustStore) (grant guard.Grant, progress wire.Progress, handoverCount int, err error) {
	result, err := session.performCall(&request{method: methodBeginLease})
	for handoverCount = int(result.setNumber); err == nil && handoverCount < len(trust.ListHandovers()); handoverCount++ {
		_, err = session.performCall(&request{method: methodAddHandover, handover: trust.ListHandovers()[handoverCount]})
	}
	if err == nil && handoverCount > int(result.setNumber) {
		// The signer opens its vote log only once a member set lists its keys, so the first grant may describe no log.
		result, err = session.performCall(&request{method: methodBeginLease})
	}
	return result.grant, result.progress, handoverCount, err
}

// FollowChain adds the signer's handovers to trust, and returns its certificates after afterBatch.
func (session *Session) FollowChain(trust *protocol.TrustStore, afterBatch uint64) (*wire.Chain, error) {
	for {
		result, err := session.performCall(&request{method: methodFollowChain, progress: wire.Progress{SetNumber: trust.GetLatestVerifier().MemberSet.Number, Batch: afterBatch}})
		if err != nil || result.handover == nil {
			return result.chain, err
		}
		if _, err := trust.AddHandover(result.handover); err != nil {
			return nil, err
		}
	}
}

// ShowCertificate claims the lease for a standby, unless the holder obtains the batch of certificate too.
func (session *Session) ShowCertificate(certificate *protocol.LeaderCertificate) {
	session.startCall(&request{method: methodShowCertificate, certificate: certificate}, ignoreResponse)
}

// AddHandover calls [guard.Guard.AddHandover] without blocking.
func (session *Session) AddHandover(handover *protocol.Handover) {
	session.startCall(&request{method: methodAddHandover, handover: handover}, ignoreResponse)
}

// AddChain calls [guard.Guard.AddChain]. handle, which may be nil, gets the signer's progress if chain is valid.
func (session *Session) AddChain(chain *wire.Chain, handle func(wire.Progress, restart.LogState, restart.Window)) {
	session.startCall(&request{method: methodAddChain, chain: chain}, func(result *response, err error) {
		if err == nil && handle != nil {
			handle(result.progress, result.logState, result.window)
		}
	})
}

// SetHorizon calls [guard.Guard.SetHorizon]. handle gets the summary of the log after it.
func (session *Session) SetHorizon(nonce uint64, horizon, floor signer.Position, handle func(signer.Summary, error)) {
	session.startCall(&request{method: methodSetHorizon, nonce: nonce, horizon: horizon, floor: floor}, func(result *response, err error) { handle(result.log, err) })
}

// AddReceipt calls [guard.Guard.AddReceipt], and returns the summary of the log after it.
func (session *Session) AddReceipt(receipt *protocol.Receipt) (signer.Summary, error) {
	result, err := session.performCall(&request{method: methodAddReceipt, receipt: receipt})
	return result.log, err
}

// ReportLostContact calls [guard.Guard.HandleLostContact] without blocking.
func (session *Session) ReportLostContact() {
	session.startCall(&request{method: methodReportLostContact}, ignoreResponse)
}

// BuildSummary calls [guard.Guard.BuildSummary].
func (session *Session) BuildSummary(handle func(signer.Summary, error)) {
	session.startCall(&request{method: methodBuildSummary}, func(result *response, err error) { handle(result.log, err) })
}

// AddRoundReport calls [guard.Guard.AddRoundReport]. handle gets the state of the log and the window after it.
func (session *Session) AddRoundReport(report *protocol.RoundReport, handle func(restart.LogState, restart.Window, error)) {
	session.startCall(&request{method: methodAddRoundReport, report: *report}, func(result *response, err error) { handle(result.logState, result.window, err) })
}

// AddNamedSet calls [guard.Guard.AddNamedSet].
func (session *Session) AddNamedSet(set *protocol.MemberSet, handle func(error)) {
	session.startCall(&request{method: methodAddNamedSet, memberSet: set}, func(_ *response, err error) { handle(err) })
}

// RecordPresentations calls [guard.Guard.RecordPresentations]. It is not ordered with the other calls.
func (session *Session) RecordPresentations(presentations []restart.Presentation, handle func([]restart.Outcome, error)) {
	session.startCall(&request{method: methodRecordNonces, presentations: presentations}, func(result *response, err error) { handle(result.outcomes, err) })
}

// NoteProposal calls [guard.Guard.NoteProposal] without blocking.
func (session *Session) NoteProposal(headerHash protocol.Hash) {
	session.startCall(&request{method: methodNoteProposal, headerHash: headerHash}, ignoreResponse)
}

// AddProbeReply calls [guard.Guard.AddProbeReply] without blocking. The next heartbeat reports a halt.
func (session *Session) AddProbeReply(reply *wire.ProbeReply) {
	session.startCall(&request{method: methodAddProbeReply, probeReply: reply}, ignoreResponse)
}

// SignStatement calls [guard.Guard.SignStatement].
func (session *Session) SignStatement(asked signer.Request, handle func(signer.Signed, error)) {
	session.startCall(&request{method: methodSignStatement, statement: asked}, func(result *response, err error) { handle(result.signed, err) })
}

// SignUnlogged calls [guard.Guard.SignUnlogged] or [guard.Guard.AnswerProbe]. It overwrites asked.ProbeAnswer with the signer's.
func (session *Session) SignUnlogged(asked signer.UnloggedRequest, handle func(signer.UnloggedResult, error)) {
	if asked.ProbeAnswer != nil {
		session.answerProbe(asked, handle)
		return
	}
	if asked.RoundReport != nil {
		session.signRoundReport(asked, handle)
		return
	}
	session.startCall(&request{method: methodSignUnlogged, unlogged: asked}, func(result *response, err error) {
		asked.Anchor = result.unlogged.Anchor
		result.unlogged.UnloggedRequest = asked
		handle(result.unlogged, err)
	})
}

func (session *Session) answerProbe(asked signer.UnloggedRequest, handle func(signer.UnloggedResult, error)) {
	var answer wire.ProbeAnswer
	if err := codec.Decode(codec.Encode(asked.ProbeAnswer), &answer); err != nil {
		handle(signer.UnloggedResult{}, err)
		return
	}
	session.startCall(&request{method: methodAnswerProbe, nonce: answer.Nonce}, func(result *response, err error) {
		signed := signer.UnloggedResult{UnloggedRequest: asked}
		if err == nil {
			signed.Signature, err = result.probeReply.Signature, codec.Decode(codec.Encode(&result.probeReply.Answer), asked.ProbeAnswer)
		}
		handle(signed, err)
	})
}

func (session *Session) signRoundReport(asked signer.UnloggedRequest, handle func(signer.UnloggedResult, error)) {
	session.startCall(&request{method: methodSignRoundReport, report: *asked.RoundReport}, func(result *response, err error) {
		result.unlogged.MemberSetHash = asked.MemberSetHash
		handle(result.unlogged, err)
	})
}
