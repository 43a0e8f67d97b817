package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// ListWorkers describes the connected workers.
func (client *Client) ListWorkers(ctx context.Context) (*api.WorkerList, error) {
	return requestJSON[api.WorkerList](ctx, client, request{path: "/v1/cluster/workers"})
}

// GetCluster describes the servers, shards and workers.
func (client *Client) GetCluster(ctx context.Context) (*api.Cluster, error) {
	return requestJSON[api.Cluster](ctx, client, request{path: "/v1/cluster"})
}

// ListRuns returns the status of every run.
func (client *Client) ListRuns(ctx context.Context) (*api.RunList, error) {
	return requestJSON[api.RunList](ctx, client, request{path: "/v1/runs"})
}

// FindRuns returns the status of each run that matches filter.
func (client *Client) FindRuns(ctx context.Context, filter api.RunFilter) ([]*api.RunStatus, error) {
	list, err := requestJSON[api.RunList](ctx, client, request{path: "/v1/runs?" + filter.EncodeQuery()})
	if err != nil {
		return nil, err
	}
	return list.Runs, nil
}

// GetRun returns the status of a run.
func (client *Client) GetRun(ctx context.Context, run api.RunReference) (*api.RunStatus, error) {
	return requestJSON[api.RunStatus](ctx, client, request{path: buildRunPath(run, "")})
}

// GetSpec returns the current settings of a run.
func (client *Client) GetSpec(ctx context.Context, run api.RunReference) (*pb.RunSpec, error) {
	body, err := client.GetBody(ctx, buildRunPath(run, "/spec"))
	if err != nil {
		return nil, err
	}
	spec := &pb.RunSpec{}
	return spec, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, spec)
}

// GetAgentIDs returns the ids of a run in id order.
func (client *Client) GetAgentIDs(ctx context.Context, run api.RunReference) ([]string, error) {
	return client.listIDs(ctx, run)
}

// GetInitialIDs is GetAgentIDs, but with births returns the ids of the first step.
func (client *Client) GetInitialIDs(ctx context.Context, run *api.RunStatus) ([]string, error) {
	if run.HasBirths() {
		return client.listIDs(ctx, run.RunReference, "step", run.FirstStep)
	}
	return client.listIDs(ctx, run.RunReference)
}

// GetInheritedIDs returns the ids of a fork's origin that none of its initial agents has, if it has births.
func (client *Client) GetInheritedIDs(ctx context.Context, run api.RunReference) ([]string, error) {
	return client.listIDs(ctx, run, "inherited", true)
}

func (client *Client) listIDs(ctx context.Context, run api.RunReference, parameters ...any) ([]string, error) {
	list, err := requestJSON[api.AgentList](ctx, client, request{path: buildRunPath(run, "/agents", parameters...)})
	if err != nil {
		return nil, err
	}
	return list.IDs, nil
}

// ExplainAgent returns the chain of steps for which an agent waits.
func (client *Client) ExplainAgent(
	ctx context.Context, run api.RunReference, agentID string,
) (*api.Explanation, error) {
	return requestJSON[api.Explanation](ctx, client,
		request{path: buildRunPath(run, "/agents/"+url.PathEscape(agentID)+"/blockers")})
}

// ControlRun applies the action "pause", "resume", "cancel" or "delete".
func (client *Client) ControlRun(ctx context.Context, run api.RunReference, action string, parameters ...any) error {
	_, err := requestJSON[struct{}](ctx, client, request{
		method: http.MethodPost, path: buildRunPath(run, "/"+action, parameters...), control: newControl(run.ID),
	})
	if action == "delete" && run.UID != "" && HasCode(err, api.CodeNotFound) {
		return nil // the response to an earlier attempt was lost
	}
	return err
}

// GetDeletion tells whether the cluster keeps a deleted run with id for the archive.
func (client *Client) GetDeletion(ctx context.Context, id string) (*api.Deletion, error) {
	return requestJSON[api.Deletion](ctx, client, request{path: buildRunPath(api.RunReference{ID: id}, "/deletion")})
}

// CheckAgent returns an error unless a run with births has saved the first step of an agent with this id.
func (client *Client) CheckAgent(ctx context.Context, run *api.RunStatus, id string) error {
	// Either step is the first of a child, or one of an initial agent with such an id.
	childStep, _ := world.ParseChildID(id)
	var err error
	for _, step := range slices.Compact([]world.Step{run.FirstStep, max(childStep, run.FirstStep)}) {
		if _, err = client.GetRecord(ctx, run.RunReference, id, step); err == nil {
			break
		}
	}
	return err
}
