package api

import (
	"embed"
	"net/http"
	"path"
	"sync"

	"laketon.example/laketon/internal/protocol/document"
)

// pageFiles is the output of "npm run build" in web/.
//
//go:embed page
var pageFiles embed.FS

// getPageContents lets all requests share one copy of each file.
var getPageContents = sync.OnceValue(func() map[string][]byte {
	contents := make(map[string][]byte)
	entries, _ := pageFiles.ReadDir("page") // Embedded files are always readable.
	for _, entry := range entries {
		contents[entry.Name()], _ = pageFiles.ReadFile("page/" + entry.Name())
	}
	return contents
})

// pagePolicy admits only this node's files, and makes the browser refuse to parse a string as markup.
const pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; worker-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types verifier-worker"

// pageMediaTypes is fixed, because the result of mime.TypeByExtension depends on the host's files.
var pageMediaTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".txt":  "text/plain; charset=utf-8",
	".svg":  "image/svg+xml",
}

// AddPageRoutes serves the status page and the overview that it displays. It must be called before Serve.
func (server *Server) AddPageRoutes(source OverviewSource) {
	server.addPageFileRoutes()
	server.addRoutes("/v1/overview", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		_, err := parseQuery(request)
		if err == nil {
			server.writeJSON(response, encodeLine(server.buildOverview(source)))
		}
		return err
	}})
}

func (server *Server) addPageFileRoutes() {
	server.addRoutes("/{$}", routes{http.MethodGet: func(response http.ResponseWriter, _ *http.Request) error {
		return server.writePageFile(response, "index.html")
	}})
	server.addRoutes("/page/{file}", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		return server.writePageFile(response, request.PathValue("file"))
	}})
}

func (server *Server) writePageFile(response http.ResponseWriter, name string) error {
	content, exists := getPageContents()[name]
	if !exists {
		return newProblem(document.ProblemUnknownRoute, "file=%.200q is not part of the status page", name)
	}
	response.Header().Set("Content-Security-Policy", pagePolicy)
	server.writeResponse(response, http.StatusOK, pageMediaTypes[path.Ext(name)], content)
	return nil
}
