package node

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

func (keys localKeys) CheckApplicant(expected *protocol.KeyChecksums) error {
	return config.CheckApplicant(keys.OnlineKeys, expected, keys.config.KeyFile, keys.config.GetVoteLogPaths())
}

// answerReadinessQuery declines unless this node waits for its admission, and will be able to vote after it. The caller holds the mutex.
func (service *membershipService) answerReadinessQuery(request *wire.ReadinessRequest, expected *protocol.KeyChecksums) []byte {
	if service.applicantKey == nil {
		return nil
	}
	if keys := service.identity.findKeys(*service.applicantKey); keys != nil {
		if err := keys.CheckApplicant(expected); err != nil {
			service.readinessWarnings.Do(func() { service.logger.Warn("this node does not sign its readiness", "error", err) })
			return nil
		}
	}
	if readiness := service.manager.AnswerReadinessRequest(request); readiness != nil {
		return codec.Encode(readiness)
	}
	if !service.manager.HasReachedNetwork() {
		service.readinessWarnings.Do(func() {
			service.logger.Warn("this node does not sign its readiness until it reaches a member at its advertised address; allow outbound connections to those addresses, and list current members in bootstrap_addresses")
		})
	}
	channels.SendSignal(service.events.Wake)
	return nil
}

// newSpaceCheck returns a function that reports whether the data directory can take the files which an admitted node creates.
func (n *node) newSpaceCheck() func() bool {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	return func() bool {
		_, err := checkDirectory(n.config.DataDirectory, false)
		if err != nil {
			warnings.Do(func() { n.logger.Warn("this node does not sign its readiness", "error", err) })
		}
		return err == nil
	}
}

// checkApplicantKeys compares the newest keys with the member file, if that lists them.
func (c *setupChecker) checkApplicantKeys() error {
	if err := c.identity.getNewestKeys().CheckApplicant(nil); !errors.Is(err, config.ErrApplicantUnknown) {
		return err
	}
	return nil
}
