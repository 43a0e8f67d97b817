package client

import (
	"net/http"
	"sync"

	"outstep/internal/rpc/api"
)

// RequireSameVersion makes every request fail on a server of another api.Version. It must precede the first request.
// A client of servers that its own executable has started does not need it.
func (client *Client) RequireSameVersion() {
	client.transport = &versionChecker{transport: client.transport}
}

// versionChecker is needed for the servers that predate api.VersionHeader. Later ones refuse another version.
type versionChecker struct {
	transport http.RoundTripper
	// checkedServers has the address of each server that has announced api.Version.
	checkedServers sync.Map
}

// RoundTrip sends a request that may have an effect only after the server has announced its version.
func (checker *versionChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, isChecked := checker.checkedServers.Load(request.URL.Host); !isChecked && request.Method != http.MethodGet {
		probe := request.Clone(request.Context())
		probe.Method, probe.Body = http.MethodGet, nil
		probe.URL.Path, probe.URL.RawPath, probe.URL.RawQuery = "/healthz", "", ""
		response, err := checker.RoundTrip(probe)
		if err != nil || response.StatusCode != http.StatusOK {
			return response, err
		}
		response.Body.Close()
	}
	response, err := checker.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	// Every release sets this header wherever it would set the version, unlike a proxy or a connection limit.
	isFromHandler := response.Header.Get("Cache-Control") == "no-store"
	if version := response.Header.Get(api.VersionHeader); version == api.Version {
		checker.checkedServers.Store(request.URL.Host, nil)
	} else if isFromHandler {
		response.Body.Close()
		return nil, api.NewVersionError(api.Version, version)
	}
	return response, nil
}
