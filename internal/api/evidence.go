package api

import (
	"math"
	"net/http"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// handleEvidenceList answers also on a node that has detected a fork, as does handleEvidence.
func (server *Server) handleEvidenceList(response http.ResponseWriter, request *http.Request) error {
	query, err := parseQuery(request, "proofs")
	if err != nil {
		return err
	}
	var body []byte
	switch value := query.Get("proofs"); {
	case value == "false":
		body = encodeLine(document.EvidenceList{Type: document.TypeEvidenceList, Accused: server.ListAccused()})
	case value == "true" || !query.Has("proofs"):
		body, err = server.GetListJSON()
	default:
		err = newProblem(document.ProblemInvalidParameter, "proofs=%.80q, expected true or false", value)
	}
	if err == nil {
		server.writeJSON(response, body)
	}
	return err
}

func (server *Server) handleEvidence(response http.ResponseWriter, request *http.Request) error {
	if _, err := parseQuery(request); err != nil {
		return err
	}
	id, err := parseNumber("member", request.PathValue("member"), 0)
	if err != nil {
		return err
	}
	proof, err := server.FindProof(protocol.MemberID(id))
	if err == nil && proof == nil || id > math.MaxUint32 {
		return newProblem(document.ProblemEvidenceNotFound, "this node holds no proof against member=%d", id)
	}
	if err == nil {
		server.writeJSON(response, encodeLine(proof))
	}
	return err
}
