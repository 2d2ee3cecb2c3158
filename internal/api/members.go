package api

import (
	"crypto/sha256"
	"errors"
	"math"
	"net/http"
	"syscall"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxChangeBodySize admits approvals by protocol.MaxMemberCount owners and about 1,000 joining members.
	maxChangeBodySize   = 2 << 20
	maxRotationBodySize = 16 << 10
)

func init() {
	problemTemplates[document.ProblemInvalidChange] = document.Problem{Status: http.StatusConflict, Title: "Request does not apply to the member set"}
}

// ErrNotMember is the error of a [Membership] whose member has left. Nobody tells that node of later member sets.
var ErrNotMember = errors.New("this node's member has left: use the node of a current member")

// Membership is the node's view of the requests for a new member set. It is called concurrently.
type Membership interface {
	// SubmitRequests returns nil once requests are verified, stored and on their way to the other members.
	SubmitRequests(requests *wire.SetRequests) error
	BuildReport() (*document.Membership, error)
}

// AddMembershipRoutes serves view. It must be called before Serve.
func (server *Server) AddMembershipRoutes(view Membership) {
	handleReport := func(response http.ResponseWriter, _ *http.Request) error {
		report, err := view.BuildReport()
		if err != nil {
			return convertMembershipError(err)
		}
		server.writeJSON(response, encodeLine(report))
		return nil
	}
	newSubmitHandler := func(maxSize int64, parse func([]byte) (*wire.SetRequests, error)) handler {
		return func(response http.ResponseWriter, request *http.Request) error {
			if err := server.authorizeCall(PrivilegeMembers, response, request); err != nil {
				return err
			}
			requests, err := parseBody(request, maxSize, func(data []byte) (*wire.SetRequests, error) {
				addLogAttributes(response, "body_sha256", protocol.Hash(sha256.Sum256(data)).String())
				return parse(data)
			})
			if err == nil {
				// For a rotation of its own member, the node may have to decrypt its key file.
				server.extendWriteDeadline(response, document.MaxWait)
				err = view.SubmitRequests(requests)
			}
			if err != nil {
				return convertMembershipError(err)
			}
			return handleReport(response, request)
		}
	}
	server.addRoutes("/v1/members", routes{http.MethodGet: handleReport})
	server.addRoutes("/v1/members/changes", routes{http.MethodPost: newSubmitHandler(maxChangeBodySize, parseChange)})
	server.addRoutes("/v1/members/rotations", routes{http.MethodPost: newSubmitHandler(maxRotationBodySize, parseRotation)})
}

func convertMembershipError(err error) error {
	switch {
	case errors.Is(err, ErrNotMember):
		return newProblem(document.ProblemNotVoting, "%v", err)
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return newProblem(document.ProblemNotVoting, "the disk of this node is full: free space and submit again, or use another node")
	case errors.Is(err, protocol.ErrInvalidChange), errors.Is(err, protocol.ErrInvalidMemberSet), errors.Is(err, protocol.ErrNoQuorum):
		return newProblem(document.ProblemInvalidChange, "%v", err)
	}
	return err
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
	if status := server.config.GetStatus(); err == nil && status.IsHistoryDisputed {
		err = checkFork(status)
	}
	if err == nil {
		server.writeJSON(response, encodeLine(document.NewHandovers(server.config.Trust, uint32(min(after, math.MaxUint32)))))
	}
	return err
}

// NewStatusOnlyServer returns the server of a node that waits to become a member. It needs only config.Trust and config.GetStatus.
func NewStatusOnlyServer(config Config) *Server {
	server := NewServer(config)
	server.isStatusOnly = true
	allRoutes := server.mux
	server.mux = http.NewServeMux()
	server.mux.Handle("/v1/status", allRoutes)
	server.mux.Handle("/healthz", allRoutes)
	server.addPageFileRoutes()
	server.addQueuedHandler("/", func(response http.ResponseWriter, request *http.Request) {
		server.writeError(response, server.handleReadiness(response, request))
	})
	return server
}
