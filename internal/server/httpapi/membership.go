package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/discovery"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/health"
	"outstep/internal/storage/placement"
)

// addressPattern admits nothing that a URL would read as a user, a path or a query. Its group is the port.
var addressPattern = regexp.MustCompile(`^(?:[\w.-]{1,253}|\[[[:xdigit:]:.]{2,45}\]):(\d{1,5})$`)

func (handler *handler) serveServerList(writer http.ResponseWriter, request *http.Request) error {
	text := cmp.Or(request.URL.Query().Get("known_version"), "0")
	knownVersion, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return newError(api.CodeInvalidArgument, "known_version must be a map_version, got %.40q", text)
	}
	return handler.runWithWait(request, func(wait time.Duration) error {
		ctx, cancel := context.WithTimeout(request.Context(), wait)
		defer cancel()
		return writeJSON(writer, discovery.BuildServerList(handler.Cluster.WaitForMapChange(ctx, knownVersion)))
	})
}

func (handler *handler) assessCluster(ctx context.Context) (*api.ClusterHealth, error) {
	ctx, cancel := context.WithTimeout(ctx, softStateTimeout)
	defer cancel()
	view, err := handler.Cluster.GetHealth(ctx)
	if err != nil {
		return nil, err
	}
	if view.GetMap() == nil {
		return nil, newError(api.CodeUnavailable, "this server has not joined a cluster yet")
	}
	assessment := health.AssessCluster(view, handler.Cluster.GetRouting(), handler.Scrubber.GetStates())
	health.AddArchiveStatus(assessment, handler.Archive.GetStatus())
	return assessment, nil
}

func (handler *handler) serveClusterHealth(writer http.ResponseWriter, request *http.Request) error {
	assessment, err := handler.assessCluster(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, assessment)
}

func (handler *handler) serveInit(writer http.ResponseWriter, request *http.Request) error {
	if transport.HasClientDisconnected(request.Context()) {
		return errClientDisconnected
	}
	response, err := handler.Cluster.InitCluster(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, api.InitResult{
		IsCreated: response.IsCreated, ClusterID: response.Map.GetClusterId(),
		ServerIDs: placement.ListMemberIDs(response.Map),
	})
}

func (handler *handler) serveMembershipChange(writer http.ResponseWriter, request *http.Request) error {
	var body api.MembershipChange
	if err := readJSONBody(writer, request, &body); err != nil {
		return err
	}
	change := &pb.MembershipChange{DecommissionedIds: body.DecommissionedIDs, ReplicaCount: body.ReplicaCount}
	for _, server := range body.Added {
		if err := handler.checkNewAddress(server); err != nil {
			return err
		}
		change.AddedServers = append(change.AddedServers, &pb.Server{Id: server.ID, Address: server.Address})
	}
	clusterMap, err := handler.forwardMembershipChange(request.Context(), change)
	if err != nil {
		return err
	}
	return writeJSON(writer, api.MembershipResult{MapVersion: clusterMap.GetVersion()})
}

// forwardMembershipChange makes change conditional on a request count that was current while its client was still
// connected, so it cannot override anything that the client sends after giving up.
func (handler *handler) forwardMembershipChange(
	ctx context.Context, change *pb.MembershipChange,
) (*pb.ClusterMap, error) {
	for {
		current, err := handler.Cluster.ChangeMembership(ctx, &pb.MembershipChange{}) // a linearizable read
		if err != nil {
			return nil, err
		}
		if transport.HasClientDisconnected(ctx) {
			return nil, errClientDisconnected
		}
		change.ExpectedRequestCount = new(current.GetRequestCount())
		if next, err := handler.Cluster.ChangeMembership(ctx, change); status.Code(err) != codes.Aborted {
			return next, err
		}
	}
}

func (handler *handler) checkNewAddress(server api.ServerAddress) error {
	match := addressPattern.FindStringSubmatch(server.Address)
	if match == nil {
		return newError(api.CodeInvalidArgument, "address must have the form HOST:PORT, got %.300q", server.Address)
	}
	if port, err := strconv.ParseUint(match[1], 10, 16); err != nil || port == 0 {
		return newError(api.CodeInvalidArgument, "the port of %s must be between 1 and 65535", server.Address)
	}
	if _, err := handler.Security.GetClientTLS(server.Address); err != nil {
		return newError(api.CodeInvalidArgument, "the servers cannot dial server %d: %v", server.ID, err)
	}
	return nil
}

func (handler *handler) serveRecovery(writer http.ResponseWriter, request *http.Request) error {
	var body api.RecoveryRequest
	if err := readJSONBody(writer, request, &body); err != nil {
		return err
	}
	if body.DryRun == nil || body.LostIDs == nil {
		return newError(api.CodeInvalidArgument, "the body must have dry_run and lost, which may be empty")
	}
	if transport.HasClientDisconnected(request.Context()) {
		return errClientDisconnected
	}
	response, err := handler.Cluster.RecoverCluster(request.Context(),
		&pb.RecoveryRequest{LostIds: body.LostIDs, DryRun: *body.DryRun})
	if err != nil {
		return err
	}
	return writeJSON(writer, api.Recovery{
		Shards: response.GetShards(), SourceIDs: response.GetSourceIds(), MemberIDs: response.GetMemberIds(),
	})
}

func readJSONBody(writer http.ResponseWriter, request *http.Request, value any) error {
	encoded, err := readSmallBody(writer, request)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value, json.RejectUnknownMembers(true)); err != nil {
		return newError(api.CodeInvalidArgument, "the body is invalid: %.300s", err)
	}
	return nil
}
