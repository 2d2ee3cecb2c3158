package signing

import (
	"errors"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
)

// handleSigned may run on any goroutine. It takes the signer's answer to request.
func (r *Remote) handleSigned(request *signer.Request, signed signer.Signed, err error) {
	if errors.Is(err, guard.ErrHeld) {
		r.handleResult(nil, func(*consensus.Engine, consensus.Instant) {
			// The vote is logged, so it forbids an abstention although the node lacks its signature.
			r.voteLog.AddSigned(signer.Signed{Position: request.Position, Statement: request.Statement})
			r.awaitRelease(request)
		})
		return
	}
	r.handleResult(err, func(engine *consensus.Engine, now consensus.Instant) {
		r.voteLog.AddSigned(signed)
		engine.HandleSigned(now, signed)
	})
}

// awaitRelease asks for a held commit vote until the signer releases it or a certificate supersedes it.
func (r *Remote) awaitRelease(request *signer.Request) {
	r.session.AwaitRelease(request.Statement, func(signed signer.Signed, err error) {
		if !errors.Is(err, guard.ErrHeld) {
			r.handleSigned(request, signed, err)
			return
		}
		r.handleResult(nil, func(engine *consensus.Engine, _ consensus.Instant) {
			if engine.IsVoteUseful(&request.Statement) {
				// The signer may lack a header that reached this node after its certificate.
				r.SendCertificates(request.Round)
				r.awaitRelease(request)
			}
		})
	})
}
