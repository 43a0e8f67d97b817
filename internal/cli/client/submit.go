package client

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// submitFrameBytes leaves room for one agent of the maximum size below api.MaxFrameBytes.
const submitFrameBytes = 1 << 20

// SubmitRun creates a run or updates the settings of an existing one. agents is in id order.
// It may remove only the limits that explicitKeys names.
func (client *Client) SubmitRun(
	ctx context.Context, id string, spec *pb.RunSpec, agents []world.Agent,
	allowModelChange bool, explicitKeys ...string,
) (*api.Submission, error) {
	return client.SubmitRunWithMessages(ctx, id, spec, agents, nil, allowModelChange, explicitKeys...)
}

// SubmitRunWithMessages is SubmitRun with the messages that a fork carries.
func (client *Client) SubmitRunWithMessages(
	ctx context.Context, id string, spec *pb.RunSpec, agents []world.Agent, messages []*pb.Message,
	allowModelChange bool, explicitKeys ...string,
) (*api.Submission, error) {
	return requestJSON[api.Submission](ctx, client, request{
		method: http.MethodPut, path: buildRunPath(api.RunReference{ID: id}, ""),
		maxRestartCount: maxTransferRestartCount,
		writeBody: func(body io.Writer) error {
			header := &pb.SubmitRequest{Spec: spec, AllowModelChange: allowModelChange, ExplicitKeys: explicitKeys}
			return writeSubmission(body, header, agents, messages)
		},
	})
}

// writeSubmission adds the agents and then the messages to frame, and continues in a new frame whenever it is full.
func writeSubmission(body io.Writer, frame *pb.SubmitRequest, agents []world.Agent, messages []*pb.Message) error {
	frameBytes := proto.Size(frame)
	for index := range len(agents) + len(messages) {
		if frameBytes >= submitFrameBytes {
			if _, err := protodelim.MarshalTo(body, frame); err != nil {
				return err
			}
			frame, frameBytes = &pb.SubmitRequest{}, 0
		}
		if index >= len(agents) {
			message := messages[index-len(agents)]
			frame.CarriedMessages, frameBytes = append(frame.CarriedMessages, message), frameBytes+proto.Size(message)
			continue
		}
		initial, err := encodeAgent(&agents[index], agents)
		if err != nil {
			return permanentError{err}
		}
		frame.Agents, frameBytes = append(frame.Agents, initial), frameBytes+proto.Size(initial)
	}
	_, err := protodelim.MarshalTo(body, frame)
	return err
}

func encodeAgent(agent *world.Agent, agents world.SortedAgents) (*pb.InitialAgent, error) {
	attributes, err := agent.Attributes.Encode(agents.FindIndex)
	if err != nil {
		return nil, fmt.Errorf("agent %q: %w", agent.ID, err)
	}
	initial := &pb.InitialAgent{
		Id: agent.ID, X: agent.Position.X, Y: agent.Position.Y, Public: agent.Public, Private: agent.Private,
		Attributes: attributes,
	}
	if idle := agent.Idle; idle != nil {
		initial.IdleSteps = int32(idle.LastStep - idle.SourceStep)
		initial.IdleElapsedStepCount = int32(idle.ElapsedStepCount)
		initial.IdleWake, initial.IdlePath = uint32(idle.Wake), idle.Path
	}
	return initial, nil
}
