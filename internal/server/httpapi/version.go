package httpapi

import (
	"net/http"
	"strings"

	"outstep/internal/rpc/api"
)

// checkVersion refuses the outstep command of another release, which would build forks, inputs and verdicts without
// the settings that it does not know, and recover a cluster without asking the servers that it removes.
func checkVersion(request *http.Request) error {
	version := request.Header.Get(api.VersionHeader)
	if version == api.Version || version == "" && !isUnversionedCommand(request) {
		return nil
	}
	return api.NewVersionError(version, api.Version)
}

// isUnversionedCommand tells the commands that predate api.VersionHeader from other clients. Their first request for
// a run has an empty uid, which no status ever has, and their headers are not the defaults of net/http.
func isUnversionedCommand(request *http.Request) bool {
	query, header := request.URL.Query(), request.Header
	isAffected := query.Has("uid") && query.Get("uid") == "" || request.URL.Path == "/v1/cluster/recover"
	return isAffected && strings.HasPrefix(request.UserAgent(), "Go-http-client/") &&
		(header.Get("Prefer") == "processing" || header.Get("Accept-Encoding") == "")
}
