package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// ParseOrigin returns the Origin header that a browser sends from the pages of address, a URL without a path.
func ParseOrigin(address string) (string, error) {
	parsed, err := url.Parse(strings.ToLower(address))
	if err != nil || parsed.Hostname() == "" || strings.Contains(parsed.Host, "*") ||
		strings.TrimSuffix(parsed.String(), "/") != parsed.Scheme+"://"+parsed.Host {
		return "", fmt.Errorf("expected SCHEME://HOST[:PORT], such as https://game.example.com, got %.200q", address)
	}
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	return parsed.Scheme + "://" + strings.TrimSuffix(parsed.Host, defaultPort), nil
}

// admitOrigin lets a page of an allowed origin read the response, and reports whether request was its preflight,
// which has no token and is then answered. checkAccess still refuses that page unless it has the token.
func (handler *handler) admitOrigin(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
	origin, header := request.Header.Get("Origin"), writer.Header()
	if !slices.Contains(handler.AllowedOrigins, origin) || !strings.HasPrefix(request.URL.Path, "/v1/") {
		return false
	}
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Expose-Headers", "*")
	header.Set("Vary", "Origin")
	if request.Method != http.MethodOptions {
		return false
	}
	header.Set("Access-Control-Allow-Methods", "GET, HEAD, POST, PUT")
	header.Set("Access-Control-Allow-Headers", "Authorization, *") // The wildcard does not cover Authorization.
	header.Set("Access-Control-Max-Age", "600")
	writer.WriteHeader(http.StatusNoContent)
	return true
}
