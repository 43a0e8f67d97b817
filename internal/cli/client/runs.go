package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// submitFrameBytes leaves room for one agent of the maximum size below api.MaxFrameBytes.
const submitFrameBytes = 1 << 20

// GetCluster describes the servers, shards and workers.
func (client *Client) GetCluster(ctx context.Context) (*api.Cluster, error) {
	return requestJSON[api.Cluster](ctx, client, request{path: "/v1/cluster"})
}

// ListRuns returns the status of every run.
func (client *Client) ListRuns(ctx context.Context) (*api.RunList, error) {
	return requestJSON[api.RunList](ctx, client, request{path: "/v1/runs"})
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
	list, err := requestJSON[api.AgentList](ctx, client, request{path: buildRunPath(run, "/agents")})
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

// SubmitRun creates a run or updates the settings of an existing one. agents is in id order.
// It may remove only the limits that explicitKeys names.
func (client *Client) SubmitRun(
	ctx context.Context, id string, spec *pb.RunSpec, agents []world.Agent,
	allowModelChange bool, explicitKeys ...string,
) (*api.Submission, error) {
	return requestJSON[api.Submission](ctx, client, request{
		method: http.MethodPut, path: buildRunPath(api.RunReference{ID: id}, ""),
		maxRestartCount: maxTransferRestartCount,
		writeBody: func(body io.Writer) error {
			frame := &pb.SubmitRequest{Spec: spec, AllowModelChange: allowModelChange, ExplicitKeys: explicitKeys}
			frameBytes := proto.Size(frame)
			for _, agent := range agents {
				if frameBytes >= submitFrameBytes {
					if _, err := protodelim.MarshalTo(body, frame); err != nil {
						return err
					}
					frame, frameBytes = &pb.SubmitRequest{}, 0
				}
				initial := &pb.InitialAgent{
					Id: agent.ID, X: agent.Position.X, Y: agent.Position.Y, Public: agent.Public,
					Private: agent.Private,
				}
				if idle := agent.Idle; idle != nil {
					initial.IdleSteps = int32(idle.LastStep - idle.SourceStep)
					initial.IdleWake, initial.IdlePath = uint32(idle.Wake), idle.Path
				}
				frame.Agents, frameBytes = append(frame.Agents, initial), frameBytes+proto.Size(initial)
			}
			_, err := protodelim.MarshalTo(body, frame)
			return err
		},
	})
}

// ControlRun applies the action "pause", "resume", "cancel" or "delete".
func (client *Client) ControlRun(ctx context.Context, run api.RunReference, action string) error {
	_, err := requestJSON[struct{}](ctx, client, request{method: http.MethodPost, path: buildRunPath(run, "/"+action)})
	if action == "delete" && run.UID != "" && HasCode(err, api.CodeNotFound) {
		return nil // the response to an earlier attempt was lost
	}
	return err
}
