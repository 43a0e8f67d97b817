package server

import (
	"fmt"
	"net/http"
	"regexp"

	"github.com/go-json-experiment/json"

	"outstep/internal/filelimit"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/httpapi"
)

const (
	// processFileCount covers the standard streams, the poller, the listener, name resolution and the node's files.
	processFileCount = 32
	// shardFileCount covers what one replica keeps open: its log, and its store's lock, manifest and directories.
	shardFileCount = 16
	// minDividedFileCount gives the smallest share below 8 files.
	minDividedFileCount = 128
	// maxShareFileCount is more than storage, or a burst of new connections, can use.
	maxShareFileCount = 8192
)

// fileBudget divides a server's file descriptors, so that no number of clients can take those of storage or peers.
type fileBudget struct {
	// cachedFileCount is the number of table and blob files that the stores may keep open between reads.
	cachedFileCount int
	sockets         transport.SocketLimits
	// spareCount is the number of files by which the fixed needs may still grow.
	spareCount int
}

// divideFiles first covers the fixed needs. Of the rest, an eighth each goes to the stores' file cache, to the files
// that flushes, compactions, scans and checkpoints have open, and to sockets that await their first request.
func divideFiles(limit filelimit.Limit, nodeCount, localShardCount int) (fileBudget, error) {
	outgoingCount := nodeCount * transport.SocketsPerPeer
	incomingCount := 2 * outgoingCount // A peer's lost sockets stay open for a while beside their replacements.
	fixedCount := processFileCount + localShardCount*shardFileCount + outgoingCount + incomingCount
	dividedCount := int(limit) - fixedCount
	if dividedCount < minDividedFileCount {
		return fileBudget{}, fmt.Errorf(
			"a server with %d replicas in a cluster of %d needs %d file descriptors, but %s",
			localShardCount, nodeCount, fixedCount+minDividedFileCount, limit.Describe())
	}
	share := min(dividedCount/8, maxShareFileCount)
	clientCount := dividedCount - 3*share
	return fileBudget{cachedFileCount: share, sockets: transport.SocketLimits{
		MaxOpenCount: clientCount + incomingCount + share, MaxClientCount: clientCount, FileLimit: limit,
	}, spareCount: dividedCount - minDividedFileCount}, nil
}

// streamingPaths matches the transfers that last for as long as a slow client takes.
var streamingPaths = regexp.MustCompile(`^/v1/runs/[^/]+/(agents|backup|map|records|scan|snapshots/.*|stream)$`)

func isShortLivedRequest(request *http.Request) bool {
	return !request.URL.Query().Has("wait") && !streamingPaths.MatchString(request.URL.Path)
}

// limitConnections refuses the HTTP connections for which the budget has no socket. It exempts the health
// probes, which return at once, so that a supervisor does not restart a server for being busy.
//
// A request without a token takes nothing from the budget: its socket may be evicted like one without a request.
func limitConnections(authenticator httpapi.Authenticator, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		httpapi.SetBodyDeadline(writer, request)
		var keepAlive bool
		var err error
		request, isAuthenticated := authenticator.Authenticate(request)
		if isAuthenticated {
			keepAlive, err = transport.AdmitHTTPRequest(request.Context(), isShortLivedRequest(request))
		}
		if !keepAlive {
			writer.Header().Set("Connection", "close")
		}
		if err == nil || request.URL.Path == "/healthz" || request.URL.Path == "/readyz" {
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(http.StatusServiceUnavailable)
		refusal := &api.Error{Code: api.CodeUnavailable, Message: err.Error()}
		_ = json.MarshalWrite(writer, api.ErrorResponse{Error: refusal}) // fails only if the client has left
	})
}
