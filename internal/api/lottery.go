package api

import (
	"net/http"

	"laketon.example/laketon/internal/protocol/document"
)

const maxLotteryBodySize = 1 << 10

// Lottery holds whether the node's member stands out of the election of leaders. It is called concurrently.
type Lottery interface {
	IsStandingOut() bool
	// IsGatewayAbsent reports whether the member stands out, whatever its setting, because its gateway is silent.
	IsGatewayAbsent() bool
	// SetStandingOut returns nil once the setting is durable.
	SetStandingOut(isStandingOut bool) error
}

// AddLotteryRoute serves lottery. It must be called before Serve.
func (server *Server) AddLotteryRoute(lottery Lottery) {
	handleGet := func(response http.ResponseWriter, _ *http.Request) error {
		server.writeJSON(response, encodeLine(&document.Lottery{IsStandingOut: lottery.IsStandingOut(), IsGatewayAbsent: lottery.IsGatewayAbsent()}))
		return nil
	}
	server.addRoutes("/v1/lottery", routes{http.MethodGet: handleGet, http.MethodPut: func(response http.ResponseWriter, request *http.Request) error {
		if err := server.authorizeCall(PrivilegeSeal, response, request); err != nil {
			return err
		}
		setting, err := parseBody(request, maxLotteryBodySize, document.ParseLottery)
		if err == nil {
			addLogAttributes(response, "standing_out", setting.IsStandingOut)
			err = lottery.SetStandingOut(setting.IsStandingOut)
		}
		if err != nil {
			return err
		}
		return handleGet(response, request)
	}})
}
