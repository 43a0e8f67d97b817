// Package httpapi serves the HTTP API, which gives access to all shards through every server.
package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/archive"
	"outstep/internal/server/feed"
	"outstep/internal/server/query"
	"outstep/internal/server/scrub"
)

// Config holds the dependencies of the handler.
type Config struct {
	Cluster  *query.Cluster
	Scrubber *scrub.Scrubber
	// Archive is nil without --archive.
	Archive *archive.Service
	Authenticator
	IsReady     func() bool
	GetIdentity func() transport.Identity
	// Dashboard, unless nil, serves static files at every other path, without authentication.
	Dashboard http.Handler
	// IsSupervised is set if a command such as outstep run has started this server, and stops all servers together.
	IsSupervised bool
	// AllowedOrigins has the results of ParseOrigin whose pages may call the API.
	AllowedOrigins []string
	// SubmitScenario, unless nil, serves the submissions in JSON.
	SubmitScenario SubmitScenarioFunc
}

// serveFunc returns an error only if it has not begun a response.
type serveFunc func(http.ResponseWriter, *http.Request) error

type route struct {
	method, pattern string
	serve           serveFunc
}

type handler struct {
	Config
	routes                              []route
	waits, submissions, openSubmissions *limiter
	streams, lookups                    *memoryBudget
	viewers                             viewerTracker
	feeds                               *feed.Hub
	eventStreams                        *limiter
	largePages                          *memoryBudget
	smallScenarios                      *limiter
	largeScenarioBytes                  *semaphore.Weighted
	// sharedSpecs has the spec of each run's latest waiting read, by UID.
	sharedSpecs *lru.Cache[uint64, *pb.RunSpec]
	// runsWithRooms has the UIDs of the runs in whose maps a room has appeared.
	runsWithRooms *lru.Cache[uint64, struct{}]
}

// NewHandler returns the handler of one server.
func NewHandler(config Config) http.Handler {
	handler := &handler{
		Config: config, waits: newLimiter("waiting reads", maxWaitingReadCount),
		streams:         newMemoryBudget("bulk transfers", streamBudgetBytes),
		lookups:         newMemoryBudget("large records, id lists and live maps", lookupBudgetBytes),
		openSubmissions: newLimiter("open submissions", maxOpenSubmissionCount),
		submissions:     newLimiter("submissions", maxSubmissionCount),
		feeds:           feed.NewHub(config.Cluster), eventStreams: newLimiter("streams", maxViewerCount),
		largePages:         newMemoryBudget("large records in streams", largePageBudgetBytes),
		smallScenarios:     newLimiter("submissions in JSON", maxSmallScenarioCount),
		largeScenarioBytes: semaphore.NewWeighted(api.MaxScenarioBytes),
	}
	handler.sharedSpecs, _ = lru.New[uint64, *pb.RunSpec](maxSharedSpecCount) // fails only for a size below 1
	handler.runsWithRooms, _ = lru.New[uint64, struct{}](maxSharedSpecCount)
	handler.routes = []route{
		{"GET", "/v1/runs/{run}/agents/{id}/steps/{t}", handler.bindRun(handler.serveRecord)},
		{"GET", "/v1/runs/{run}/agents/{id}/blockers", handler.bindRun(handler.serveBlockers)},
		{"GET", "/v1/runs/{run}/agents/{id}/outputs", handler.bindRun(handler.serveOutputs)},
		{"GET", "/v1/runs/{run}/agents/{id}/inbox/{t}", handler.bindRun(handler.serveInbox)},
		{"GET", "/v1/runs/{run}/undelivered/{t}", repeatIfIDChanges(handler.bindRun(handler.serveUndeliveredMessages))},
		{"GET", "/v1/runs/{run}/inputs", handler.bindRun(handler.serveInputs)},
		{"POST", "/v1/runs/{run}/inputs", handler.bindRun(handler.serveNewInput)},
		{"GET", "/v1/runs/{run}/totals", handler.bindRun(handler.serveTotals)},
		{"GET", "/v1/runs/{run}/agents", handler.bindRun(handler.serveAgentIDs)},
		{"GET", "/v1/runs/{run}/snapshots/{t}", handler.bindRun(handler.serveSnapshot)},
		{"GET", "/v1/runs/{run}/stream", handler.bindRun(handler.serveStream)},
		{"GET", "/v1/runs/{run}/records", handler.bindRun(handler.serveRecords)},
		{"POST", "/v1/runs/{run}/scan", handler.bindRun(handler.serveScan)},
		{"GET", "/v1/runs/{run}/map", handler.bindRun(handler.serveMap)},
		{"GET", "/v1/runs/{run}/spec", handler.bindRun(serveSpec)},
		{"GET", "/v1/runs/{run}/backup", handler.bindRun(handler.serveBackup)},
		{"PUT", "/v1/runs/{run}/backup", handler.serveRestore},
		{"POST", "/v1/runs/{run}/reruns/reserve", handler.bindRun(handler.serveRerunReservation)},
		{"POST", "/v1/runs/{run}/reruns/settle", handler.bindRun(handler.serveRerunSettlement)},
		{"GET", "/v1/runs/{run}", handler.bindRun(handler.serveStatus)},
		{"PUT", "/v1/runs/{run}", handler.serveSubmission},
		{"POST", "/v1/runs/{run}/rewind", handler.bindControl(handler.serveRewind)},
		{"GET", "/v1/runs/{run}/control-version", handler.serveControlVersion},
		{"GET", "/v1/runs/{run}/deletion", handler.serveDeletion},
		{"GET", "/v1/runs", handler.serveRunList},
		{"GET", "/v1/cluster", handler.serveCluster},
		{"GET", "/v1/cluster/health", handler.serveClusterHealth},
		{"GET", "/v1/cluster/workers", handler.serveWorkers},
		{"GET", "/v1/cluster/servers", handler.serveServerList},
		{"POST", "/v1/cluster/init", handler.serveInit},
		{"POST", "/v1/cluster/membership", handler.serveMembershipChange},
		{"POST", "/v1/cluster/recover", handler.serveRecovery},
		{"POST", "/v1/cluster/scrub", handler.serveScrub},
		{"GET", "/v1/groups", handler.serveGroupList},
		{"PUT", "/v1/groups/{group}", handler.serveGroupChange},
		{"GET", "/v1/tokens", handler.serveTokenList},
		{"POST", "/v1/tokens", handler.serveTokenCreation},
		{"POST", "/v1/tokens/{token_id}/revoke", handler.serveRevocation},
		{"GET", "/healthz", serveHealth},
		{"GET", "/readyz", handler.serveReadiness},
		{"GET", "/metrics", handler.serveMetrics},
		{"GET", "/debug/pprof/profile", adaptHandler(pprof.Profile)},
		{"GET", "/debug/pprof/trace", adaptHandler(pprof.Trace)},
		{"GET", "/debug/pprof/{name}", adaptHandler(pprof.Index)},
	}
	for name, action := range runActions {
		handler.routes = append(handler.routes,
			route{"POST", "/v1/runs/{run}/" + name, handler.bindControl(handler.newActionServer(action))})
	}
	return handler
}

func adaptHandler(serve http.HandlerFunc) serveFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		serve(writer, request)
		return nil
	}
}

func (handler *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set(api.VersionHeader, api.Version)
	if request.Header.Get(dashboardHeader) != "" {
		writer.Header().Set(challengeHeader, formatChallenge(request))
		if handler.IsSupervised {
			writer.Header().Set("Outstep-Supervised", "1")
		}
	}
	if handler.admitOrigin(writer, request) {
		return
	}
	if err := handler.routeRequest(writer, request); err != nil {
		writeError(writer, err)
	}
}

// routeRequest replaces http.ServeMux, which redirects the segment ".." and cannot match the segment "%2F".
func (handler *handler) routeRequest(writer http.ResponseWriter, request *http.Request) error {
	path := cmp.Or(request.URL.RawPath, request.URL.EscapedPath())
	var allowedMethods []string
	for _, route := range handler.routes {
		if !matchPath(request, route.pattern, path) {
			continue
		}
		if route.method == request.Method || route.method == http.MethodGet && request.Method == http.MethodHead {
			isProbe := route.pattern == "/healthz" || route.pattern == "/readyz"
			sender, err := handler.checkAccess(request, route.getRequiredRole())
			if err == nil {
				handler.viewers.observeRequest(request)
			} else if !isProbe {
				return err
			}
			if err := cmp.Or(handler.checkCluster(writer, request), checkVersion(request)); err != nil {
				return err
			}
			if err := route.checkParameters(request); err != nil {
				return err
			}
			request = request.WithContext(context.WithValue(request.Context(), callerKey{}, sender))
			if sender.role != pb.Role_ROLE_CLUSTER && !isProbe {
				return handler.serveUntilRevoked(writer, request, sender.tokenID, route.serve)
			}
			return route.serve(writer, request)
		}
		allowedMethods = append(allowedMethods, route.method)
	}
	if len(allowedMethods) > 0 {
		writer.Header().Set("Allow", strings.Join(allowedMethods, ", "))
		_, err := handler.checkAccess(request, pb.Role_ROLE_READ)
		return cmp.Or(err,
			newError(api.CodeMethodNotAllowed, "method %.20q is not allowed for this path", request.Method))
	}
	if handler.Dashboard == nil || strings.HasPrefix(path, "/v1/") {
		_, err := handler.checkAccess(request, pb.Role_ROLE_READ)
		return cmp.Or(err, newError(api.CodeNotFound, "no route has the path %.200q", path))
	}
	handler.Dashboard.ServeHTTP(writer, request)
	return nil
}

// matchPath reports whether the escaped path matches pattern. It sets the request's path values as it goes.
func matchPath(request *http.Request, pattern, path string) bool {
	if strings.Count(pattern, "/") != strings.Count(path, "/") {
		return false
	}
	for expected := range strings.SplitSeq(pattern, "/") {
		var segment string
		segment, path, _ = strings.Cut(path, "/")
		if strings.HasPrefix(expected, "{") {
			value, _ := url.PathUnescape(segment) // net/http refuses invalid escapes
			request.SetPathValue(strings.Trim(expected, "{}"), value)
		} else if segment != expected {
			return false
		}
	}
	return true
}
