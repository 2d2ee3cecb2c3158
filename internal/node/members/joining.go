package members

import (
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

func (keys localKeys) CheckApplicant(expected *protocol.KeyChecksums, needsMarker bool) error {
	return config.CheckApplicant(keys.OnlineKeys, expected, needsMarker, keys.config.KeyFile, keys.config.GetVoteLogPaths())
}

// answerReadinessQuery declines unless this node waits for its admission, and will be able to vote after it. The caller holds the mutex.
func (service *Service) answerReadinessQuery(request *wire.ReadinessRequest, expected *protocol.KeyChecksums) []byte {
	if service.applicantKey == nil {
		return nil
	}
	if keys := service.identity.FindKeys(*service.applicantKey); keys != nil {
		if err := keys.CheckApplicant(expected, request.NeedsMarker); err != nil {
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

// NewJoiningService returns the service of a node whose keys are in no known member set. It calls handleAdmission once one holds them.
func NewJoiningService(config Config, handleAdmission func()) (*Service, error) {
	own := config.Identity
	own.ID = membership.NoMember
	identityKey := own.GetNewestKeys().GetIdentityKey()
	service, err := newService(config, &identityKey)
	if err != nil {
		return nil, err
	}
	var searchedCount uint32
	service.afterAdvance = func() {
		// The owner may have rotated again. After an error the previous keys stay in use.
		if now := config.Clock.ReadMonotonic(); own.keys == nil && now >= service.nextKeyFileRead {
			service.nextKeyFileRead = now + keyFileInterval*core.GetPeriod(config.Trust)
			if own.LoadKeys() == nil && own.GetNewestKeys().GetIdentityKey() != identityKey {
				identityKey, searchedCount = own.GetNewestKeys().GetIdentityKey(), 0
			}
		}
		named, lowestNumber := service.manager.GetNamedSet(), searchedCount
		searchedCount = config.Trust.GetLatestVerifier().MemberSet.Number + 1
		if own.keys == nil && (own.findSelfInTrustStore(lowestNumber) || named != nil && own.findSelf(named.MemberSet)) {
			handleAdmission()
		}
	}
	return service, nil
}
