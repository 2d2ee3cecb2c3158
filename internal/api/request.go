package api

import (
	"errors"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/literal"
	"laketon.example/laketon/internal/protocol/document"
)

// parseQuery refuses a parameter that is repeated or not in allowedNames, so
// that a misspelled from_batch cannot cause a gap.
func parseQuery(request *http.Request, allowedNames ...string) (url.Values, error) {
	return parseRawQuery(request.URL.RawQuery, allowedNames...)
}

func parseRawQuery(rawQuery string, allowedNames ...string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, newProblem(document.ProblemInvalidParameter, "query string: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(allowedNames, name) || len(values) > 1 {
			return nil, newProblem(document.ProblemInvalidParameter, "parameter %.80q is unknown or repeated, expected at most one each of %q", name, allowedNames)
		}
	}
	return query, nil
}

// parseNumber parses a batch or round number. The upper limit leaves room to increment it.
func parseNumber(name, text string, minimum uint64) (uint64, error) {
	number, err := literal.ParseUint(text)
	if err != nil || number < minimum || number > math.MaxInt64 {
		return 0, newProblem(document.ProblemInvalidParameter, "%s=%.80q, expected a decimal integer from %d to 2^63-1", name, text, minimum)
	}
	return number, nil
}

func parseBool(query url.Values, name string, defaultValue bool) (bool, error) {
	switch value := query.Get(name); {
	case !query.Has(name):
		return defaultValue, nil
	case value == "true" || value == "false":
		return value == "true", nil
	default:
		return false, newProblem(document.ProblemInvalidParameter, "%s=%.80q, expected true or false", name, value)
	}
}

func parseWait(query url.Values, defaultWait time.Duration) (time.Duration, error) {
	if !query.Has("wait") {
		return defaultWait, nil
	}
	wait, err := literal.ParseDuration(query.Get("wait"))
	if err != nil || wait < 0 || wait > document.MaxWait {
		return 0, newProblem(document.ProblemInvalidParameter, "wait=%.80q, expected a duration from 0s to %s, such as 5s", query.Get("wait"), document.MaxWait)
	}
	return wait, nil
}

// readBody refuses a body by its declared size before it reads any of it.
func readBody(request *http.Request, maxSize int64) (data []byte, err error) {
	size := request.ContentLength
	if size < 0 {
		size = maxSize
	}
	if size <= maxSize {
		if !budget.GetConnection(request.Context()).HasHeadroomForBody(size) {
			return nil, errMemoryExhausted
		}
		data, err = io.ReadAll(io.LimitReader(request.Body, maxSize+1))
	}
	if max(size, int64(len(data))) > maxSize {
		return nil, newProblem(document.ProblemRequestTooLarge, "the body exceeds the limit of %d bytes", maxSize)
	}
	return data, err
}

// parseBody reads the body of a request that takes no query parameters.
func parseBody[T any](request *http.Request, maxSize int64, parse func([]byte) (T, error)) (body T, err error) {
	if _, err := parseQuery(request); err != nil {
		return body, err
	}
	return decodeBody(request, maxSize, parse)
}

func decodeBody[T any](request *http.Request, maxSize int64, parse func([]byte) (T, error)) (body T, err error) {
	data, err := readBody(request, maxSize)
	if err == nil {
		body, err = parse(data)
	}
	return body, explainBodyError(err)
}

// explainBodyError turns err into a problem, unless it is one or nil.
func explainBodyError(err error) error {
	if err != nil && !errors.As(err, new(*document.Problem)) {
		return newProblem(document.ProblemInvalidParameter, "request body: %.400v", err)
	}
	return err
}
