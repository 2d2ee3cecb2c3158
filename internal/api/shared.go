package api

// A gateway's API uses these, so that it reads and refuses requests exactly as a node does.
var (
	NewProblem       = newProblem
	ParseQuery       = parseQuery
	ParseNumber      = parseNumber
	ParseWait        = parseWait
	HasToken         = hasToken
	SetStreamHeaders = setStreamHeaders
)
