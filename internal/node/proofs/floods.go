package proofs

import (
	"time"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
)

// senderWarningInterval separates two equal warnings about one sender.
const senderWarningInterval = time.Hour

type senderWarning struct {
	sender  protocol.MemberID
	message string
}

func (service *Service) handleFloods(output *evidence.Output) {
	for _, expulsion := range output.Expulsions {
		service.config.Admission.ExpelFlooder(expulsion.ID, expulsion.Until)
		service.warnOfSender(expulsion.ID, "a member has exceeded its daily allowance of unusual statements; this node closes its links")
	}
	for _, id := range output.OverQuota {
		service.warnOfSender(id, "a member has filled its quota of the evidence table within a day; its oldest statements are deleted")
	}
}

func (service *Service) warnOfSender(id protocol.MemberID, message string) {
	if now, warning := service.config.Clock.ReadMonotonic(), (senderWarning{id, message}); now >= service.nextWarningAt[warning] {
		service.nextWarningAt[warning] = now + senderWarningInterval
		service.config.Logger.Warn(message, "sender", id)
	}
}
