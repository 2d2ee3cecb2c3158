package api

import (
	"net/http"
	"path"
	"strings"
)

// maxRedirectedTargetSize keeps a redirect, in which a byte of the request target
// can become ten, within the response size that the memory budget does not lease.
const maxRedirectedTargetSize = 200

// hasCleanPath is false if http.ServeMux would answer request itself, outside every queue.
func hasCleanPath(request *http.Request) bool {
	escaped := request.URL.EscapedPath()
	cleaned := path.Clean(escaped)
	return strings.HasPrefix(escaped, "/") && (escaped == cleaned || cleaned != "/" && escaped == cleaned+"/")
}
