package httpapi

import (
	"net/http"
	"net/url"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

// getRequiredRole leaves to the cluster's own token whatever no rule names.
func (route route) getRequiredRole() pb.Role {
	isRunRoute := strings.HasPrefix(route.pattern, "/v1/runs/")
	switch {
	case strings.HasPrefix(route.pattern, "/v1/tokens"), strings.HasPrefix(route.pattern, "/debug/"):
		return pb.Role_ROLE_CLUSTER
	case route.method == http.MethodGet, isRunRoute && strings.HasSuffix(route.pattern, "/scan"):
		return pb.Role_ROLE_READ
	case route.pattern == "/v1/runs/{run}/inputs":
		return pb.Role_ROLE_INPUT
	case isRunRoute:
		return pb.Role_ROLE_WRITE
	default:
		return pb.Role_ROLE_CLUSTER
	}
}

// checkAccess requires a token with at least the role, if the cluster has one.
func (handler *handler) checkAccess(request *http.Request, required pb.Role) (caller, error) {
	sender := handler.findCaller(request)
	switch {
	case handler.Security.Token == "":
		return sender, handler.checkWebPage(request)
	case sender.err != nil || sender.role >= required:
		return sender, sender.err
	case required == pb.Role_ROLE_CLUSTER:
		return sender, newError(api.CodeForbidden, "this request needs the cluster's own token")
	default:
		return sender, newError(api.CodeForbidden, "this request needs a token with the role %s, not %s",
			roleNames[required], roleNames[sender.role])
	}
}

// checkWebPage refuses what a web page could make a browser send to a server on loopback that has no token.
func (handler *handler) checkWebPage(request *http.Request) error {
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
