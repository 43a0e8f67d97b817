// Package dashboard serves the web dashboard: static files, embedded in the
// binary, that read everything they show from the HTTP API.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows nothing from other origins and no inline script.
// Trusted Types make every DOM method that parses a string as HTML throw, so
// agents' text cannot become markup.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// NewHandler serves the page at / and its assets. They hold no data, so they need no authentication.
func NewHandler() http.Handler {
	static, _ := fs.Sub(files, "static") // fails only for an invalid path
	fileServer := http.FileServerFS(static)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		fileServer.ServeHTTP(writer, request)
	})
}
