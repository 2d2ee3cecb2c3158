package api

import (
	"math"
	"net/http"
)

func (server *Server) handleFrontier(response http.ResponseWriter, request *http.Request) error {
	query, err := parseQuery(request, "batch")
	maxBatch := uint64(math.MaxUint64)
	if err == nil && query.Has("batch") {
		maxBatch, err = parseNumber("batch", query.Get("batch"), 1)
	}
	if err != nil {
		return err
	}
	frontier, err := server.config.Feed.FindFrontier(maxBatch)
	if err != nil {
		return server.buildErrorAnswer(err, server.getView(), "the frontier").err
	}
	server.writeJSON(response, encodeLine(frontier))
	return nil
}
