package api

import (
	"errors"
	"math"
	"net/http"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

const (
	// maxChangeBodySize admits approvals by protocol.MaxMemberCount owners and about 1,000 joining members.
	maxChangeBodySize   = 2 << 20
	maxRotationBodySize = 16 << 10
)

func init() {
	problemTemplates[document.ProblemInvalidChange] = document.Problem{Status: http.StatusConflict, Title: "Request does not apply to the member set"}
}

// Membership is the node's view of the requests for a new member set. It is called concurrently.
type Membership interface {
	// SubmitRequests returns nil once requests are verified, stored and on their way to the other members.
	SubmitRequests(requests *wire.SetRequests) error
	BuildReport() *document.Membership
}

// AddMembershipRoutes serves membership. It must be called before Serve.
func (server *Server) AddMembershipRoutes(membership Membership) {
	handleReport := func(response http.ResponseWriter, _ *http.Request) error {
		server.writeJSON(response, encodeLine(membership.BuildReport()))
		return nil
	}
	newSubmitHandler := func(maxSize int64, parse func([]byte) (*wire.SetRequests, error)) handler {
		return func(response http.ResponseWriter, request *http.Request) error {
			if err := server.checkToken(response, request); err != nil {
				return err
			}
			requests, err := parseBody(request, maxSize, parse)
			if err == nil {
				err = membership.SubmitRequests(requests)
			}
			if errors.Is(err, protocol.ErrInvalidChange) || errors.Is(err, protocol.ErrInvalidMemberSet) || errors.Is(err, protocol.ErrNoQuorum) {
				return newProblem(document.ProblemInvalidChange, "%v", err)
			} else if err != nil {
				return err
			}
			return handleReport(response, request)
		}
	}
	server.addRoutes("/v1/members", routes{http.MethodGet: handleReport})
	server.addRoutes("/v1/members/changes", routes{http.MethodPost: newSubmitHandler(maxChangeBodySize, parseChange)})
	server.addRoutes("/v1/members/rotations", routes{http.MethodPost: newSubmitHandler(maxRotationBodySize, parseRotation)})
}

func parseChange(data []byte) (*wire.SetRequests, error) {
	change, err := document.ParseChange(data)
	return &wire.SetRequests{Change: change}, err
}

func parseRotation(data []byte) (*wire.SetRequests, error) {
	rotation, err := document.ParseRotation(data)
	if err != nil {
		return nil, err
	}
	return &wire.SetRequests{Rotations: []protocol.Rotation{*rotation}}, nil
}

func (server *Server) handleHandovers(response http.ResponseWriter, request *http.Request) error {
	query, err := parseQuery(request, "after")
	var after uint64
	if err == nil && query.Has("after") {
		after, err = parseNumber("after", query.Get("after"), 0)
	}
	if err == nil {
		server.writeJSON(response, encodeLine(document.NewHandovers(server.config.Trust, uint32(min(after, math.MaxUint32)))))
	}
	return err
}

// NewStatusOnlyServer returns the server of a node that waits to become a member. It needs only config.Trust and config.GetStatus.
func NewStatusOnlyServer(config Config) *Server {
	server := NewServer(config)
	allRoutes := server.mux
	server.mux = http.NewServeMux()
	server.mux.Handle("/v1/status", allRoutes)
	server.mux.Handle("/healthz", allRoutes)
	server.mux.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		server.writeError(response, server.handleReadiness(response, request))
	})
	return server
}
