package remote

import (
	"errors"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
)

const (
	// maxReleaseWait bounds one call of methodAwaitRelease, far below callTimeout. The node then calls again.
	maxReleaseWait = 500 * time.Millisecond
	// headerPollInterval is that bound while the guard lacks the header, which the node sends before each call.
	headerPollInterval = 20 * time.Millisecond
)

// AwaitRelease requests a commit vote that SignStatement answered with [guard.ErrHeld]. It delays no other call.
// handle gets the vote at its release, or that error again after at most maxReleaseWait.
func (session *Session) AwaitRelease(vote protocol.Statement, handle func(signer.Signed, error)) {
	call := &request{method: methodAwaitRelease, statement: signer.Request{Statement: vote}}
	session.startCall(call, func(result *response, err error) { handle(result.signed, err) })
}

// awaitRelease waits without guardMutex. The guard then decides again, because the clock may have stepped or the lease passed.
func (s *server) awaitRelease(session *serverSession, call *request, result *response) error {
	err := s.performOrdered(session, call, result)
	switch hold, isHeld := errors.AsType[*guard.HoldError](err); {
	case !isHeld:
		return err
	case hold.Delay == 0:
		time.Sleep(headerPollInterval)
	default:
		time.Sleep(min(hold.Delay, maxReleaseWait))
	}
	return s.performOrdered(session, call, result)
}
