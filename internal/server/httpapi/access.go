package httpapi

import (
	"net/http"
	"net/url"
	"strings"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

// checkAccess requires the token if one is set. Otherwise the server is on
// loopback, and it refuses only what a web page could make a browser send.
func (handler *handler) checkAccess(request *http.Request) error {
	if handler.Security.Token != "" {
		if !IsAuthorized(handler.Security, request) {
			return newError(api.CodeUnauthenticated,
				"the bearer token is missing or wrong; set OUTSTEP_TOKEN or --token-file")
		}
		return nil
	}
	if !handler.isOwnHost(getHostname(request.Host)) {
		return newError(api.CodeForbidden, "Host %.200q does not name this server, which has no token", request.Host)
	}
	origin, site := request.Header.Get("Origin"), request.Header.Get("Sec-Fetch-Site")
	_, originHost, _ := strings.Cut(origin, "://")
	if origin != "" && originHost != request.Host || site == "cross-site" || site == "same-site" {
		return newError(api.CodeForbidden, "cross-origin requests are refused")
	}
	return nil
}

// checkCluster refuses an API request that names another cluster, and otherwise names this one in the response.
func (handler *handler) checkCluster(writer http.ResponseWriter, request *http.Request) error {
	if !strings.HasPrefix(request.URL.Path, "/v1/") {
		return nil
	}
	identity := handler.GetIdentity()
	if err := identity.CheckCluster(request.Header.Get(transport.ClusterKey)); err != nil {
		return newError(api.CodeUnavailable, "%v", err)
	}
	if path := request.URL.Path; identity.IsEmpty && path != "/v1/cluster/init" && path != "/v1/cluster/servers" {
		return newError(api.CodeUnavailable, "server %d has an empty data directory and has not joined a cluster; "+
			"only if the cluster is new, run `outstep cluster init`", identity.NodeID)
	}
	if identity.ClusterID != 0 {
		writer.Header().Set(transport.ClusterKey, transport.FormatClusterID(identity.ClusterID))
	}
	return nil
}

// isOwnHost excludes DNS rebinding, in which a page's own name resolves to a loopback address.
func (handler *handler) isOwnHost(hostname string) bool {
	if transport.IsLoopback(hostname) {
		return true
	}
	for _, address := range handler.Cluster.GetAddresses() {
		if getHostname(address) == hostname {
			return true
		}
	}
	return false
}

func getHostname(address string) string {
	return strings.ToLower((&url.URL{Host: address}).Hostname())
}
