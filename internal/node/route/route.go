// Package route assigns each message between members to the service that consumes it. The node and the
// simulator share it, so that both deliver a message to the same state machine.
package route

import "laketon.example/laketon/internal/wire"

// Service is the consumer of a message. The evidence service is none: it observes the signed statements in the engine's messages.
type Service uint8

// The consumers of messages.
const (
	ServiceEngine Service = iota
	ServiceMembership
	ServiceHistory
	ServiceMonitoring
	ServiceStamps
)

// ClassifyMessage returns the consumer of body.
func ClassifyMessage(body wire.Body) Service {
	switch body.(type) {
	case *wire.SetRequests, *wire.SetOffer, *wire.SetReadiness, *wire.MemberAddress, *wire.DirectoryRequest, *wire.Directory, *wire.HandoverDigest:
		return ServiceMembership
	case *wire.HistoryRequest, *wire.HistoryResponse, *wire.FrontierRequest, *wire.FrontierResponse:
		return ServiceHistory
	case *wire.ClockRequest, *wire.ClockReply, *wire.HealthRequest, *wire.HealthReport, *wire.VoteSum, *wire.ReleaseRequest, *wire.ReleaseReply, *wire.NodesAnnouncement:
		return ServiceMonitoring
	case *wire.CarryRequest, *wire.CarryProof:
		return ServiceStamps
	default:
		return ServiceEngine
	}
}
