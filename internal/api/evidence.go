package api

import (
	"fmt"
	"math"
	"net/http"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// handleEvidenceList answers also on a node that has detected a fork, as does handleEvidence.
func (server *Server) handleEvidenceList(response http.ResponseWriter, request *http.Request) error {
	query, freshness, err := parseFreshnessQuery(request, "proofs")
	if err != nil {
		return err
	}
	includesProofs, err := parseBool(query, "proofs", true)
	if err != nil {
		return err
	}
	var body []byte
	proofs := server.config.Accused.GetSnapshot(HasPreference(request, document.PreferProvisional))
	view, accused := server.applyFreshness(response, server.getView(), freshness), proofs.ListAccused()
	// A disputed history sets IsForked too, but halts no node.
	isHaltedByFork := view.IsForked && view.State == document.StateHalted
	switch {
	case len(accused) == 0 && !isHaltedByFork && (!view.mayAnswer() || view.HasUnstoredProof || server.hasConvictions()):
		err = view.explainUnavailable("the list of accused members")
	case !includesProofs:
		body = encodeLine(document.EvidenceList{Type: document.TypeEvidenceList, Accused: accused})
	default:
		body, err = proofs.GetListJSON()
	}
	if err == nil {
		markProvisional(response, slices.ContainsFunc(accused, proofs.IsProvisional))
		server.writeJSON(response, body)
	}
	return err
}

func (server *Server) handleEvidence(response http.ResponseWriter, request *http.Request) error {
	_, freshness, err := parseFreshnessQuery(request)
	if err != nil {
		return err
	}
	id, err := parseNumber("member", request.PathValue("member"), 0)
	if err != nil {
		return err
	}
	proofs := server.config.Accused.GetSnapshot(HasPreference(request, document.PreferProvisional))
	view := server.applyFreshness(response, server.getView(), freshness)
	proof, err := proofs.FindProof(protocol.MemberID(id))
	if err == nil && proof == nil || id > math.MaxUint32 {
		if !view.mayAnswer() || view.HasUnstoredProof || server.isConvicted(id) {
			return view.explainUnavailable(fmt.Sprintf("evidence against member=%d", id))
		}
		return newProblem(document.ProblemEvidenceNotFound, "this node holds no proof against member=%d, which does not show that none exists", id)
	}
	if err == nil {
		markProvisional(response, proofs.IsProvisional(protocol.MemberID(id)))
		server.writeJSON(response, encodeLine(proof))
	}
	return err
}

func markProvisional(response http.ResponseWriter, isProvisional bool) {
	if isProvisional {
		response.Header().Set(document.PreferenceAppliedHeader, document.PreferProvisional)
	}
}

// hasConvictions reports whether the latest header convicts any member.
func (server *Server) hasConvictions() bool {
	_, convicted := server.listLatestMembers()
	return len(convicted) > 0
}

// isConvicted reports whether the latest header convicts the member with id.
func (server *Server) isConvicted(id uint64) bool {
	_, convicted := server.listLatestMembers()
	return id <= math.MaxUint32 && slices.Contains(convicted, protocol.MemberID(id))
}

// listLatestMembers returns the members in the bitmaps of the latest certificate, or nothing if none is readable.
func (server *Server) listLatestMembers() (signers, convicted []protocol.MemberID) {
	latest, err := server.config.Feed.GetLatestRecord()
	if err != nil {
		return nil, nil
	}
	// Directly after a handover, the bitmaps index the previous set.
	signing, err := server.config.Trust.FindVerifier(latest.Header.MemberSetHash)
	if err != nil {
		return nil, nil
	}
	return signing.MemberSet.ListIDs(latest.Certificate.Signers), signing.MemberSet.ListIDs(latest.Header.Convicted)
}
