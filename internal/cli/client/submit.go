package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// submitFrameBytes leaves room for one agent of the maximum size below api.MaxFrameBytes.
const submitFrameBytes = 1 << 20

// inputOverheadBytes keeps a frame of small inputs from becoming a log entry that delays other runs.
const inputOverheadBytes = 256

const inheritedIDsPerChunk = 1000

// maxFrameInterval keeps an upload alive while a scan of messages waits or finds few. Both ends drop a silent upload.
const maxFrameInterval = time.Second

// SubmitRun creates a run or updates the settings of an existing one. agents is in id order.
// It may remove only the limits that explicitKeys names.
func (client *Client) SubmitRun(
	ctx context.Context, id string, spec *pb.RunSpec, agents []world.Agent,
	allowModelChange bool, explicitKeys ...string,
) (*api.Submission, error) {
	header := &pb.SubmitRequest{Spec: spec, AllowModelChange: allowModelChange, ExplicitKeys: explicitKeys}
	return client.SubmitRunWithScans(ctx, id, header, agents, nil, nil)
}

// MessageScan passes the messages that a fork carries to visit, which may retain them. Each call begins at the first.
type MessageScan func(visit func(*pb.Message) error) error

// SubmitRunWithScans is SubmitRun with messages and inputs. It uploads them while each scan, unless nil, reads them.
// header has the fields of the first frame, without agents, and all inherited ids.
func (client *Client) SubmitRunWithScans(
	ctx context.Context, id string, header *pb.SubmitRequest, agents []world.Agent,
	scanMessages MessageScan, scanInputs InputScan,
) (*api.Submission, error) {
	control := newControl(id)
	control.writeCondition = func(body io.Writer, condition *pb.ControlCondition) error {
		_, err := protodelim.MarshalTo(body, &pb.SubmitRequest{Condition: condition})
		return err
	}
	return requestJSON[api.Submission](ctx, client, request{
		method: http.MethodPut, path: buildRunPath(api.RunReference{ID: id}, ""),
		maxRestartCount: maxTransferRestartCount, control: control,
		writeBody: func(body io.Writer) error {
			return writeSubmission(body, proto.CloneOf(header), agents, scanMessages, scanInputs)
		},
	})
}

// writeSubmission adds the agents, messages and inputs to frame, and continues in a new frame whenever it is full.
func writeSubmission(
	body io.Writer, frame *pb.SubmitRequest, agents []world.Agent, scanMessages MessageScan, scanInputs InputScan,
) error {
	spec := frame.GetSpec()
	if slices.ContainsFunc(agents, func(agent world.Agent) bool { return spec.CouldSpawn(agent.ID) }) {
		spec.HasInitialChildIds = true
	}
	inheritedIDs := frame.InheritedIds
	frame.InheritedIds = nil
	frameBytes := proto.Size(frame)
	var writeErr error
	flushFrame := func() {
		if writeErr == nil {
			_, writeErr = protodelim.MarshalTo(body, frame)
		}
		frame, frameBytes = &pb.SubmitRequest{}, 0
	}
	reserveBytes := func(entry proto.Message) {
		if frameBytes >= submitFrameBytes {
			flushFrame()
		}
		frameBytes += proto.Size(entry)
	}
	for index := 0; index < len(agents) && writeErr == nil; index++ {
		initial, err := encodeAgent(spec, &agents[index], agents)
		if err != nil {
			return permanentError{err}
		}
		reserveBytes(initial)
		frame.Agents = append(frame.Agents, initial)
	}
	for chunk := range slices.Chunk(inheritedIDs, inheritedIDsPerChunk) {
		if writeErr == nil {
			reserveBytes(&pb.AgentIDs{Ids: chunk})
			frame.InheritedIds = append(frame.InheritedIds, chunk...)
		}
	}
	if writeErr == nil && (scanMessages != nil || scanInputs != nil) {
		var mutex sync.Mutex // It guards the frame and writeErr.
		stop := callPeriodically(maxFrameInterval, func() {
			mutex.Lock()
			defer mutex.Unlock()
			flushFrame()
		})
		addEntry := func(entry proto.Message, appendToFrame func()) error {
			mutex.Lock()
			defer mutex.Unlock()
			reserveBytes(entry)
			appendToFrame()
			return writeErr
		}
		var err error
		if scanMessages != nil {
			err = scanMessages(func(message *pb.Message) error {
				return addEntry(message, func() { frame.CarriedMessages = append(frame.CarriedMessages, message) })
			})
		}
		if scanInputs != nil && err == nil {
			err = scanInputs(func(input world.ExternalInput) error {
				encoded := pb.NewExternalInput(input)
				return addEntry(encoded, func() {
					frame.Inputs, frameBytes = append(frame.Inputs, encoded), frameBytes+inputOverheadBytes
				})
			})
		}
		stop()
		if err != nil && writeErr == nil { // The scan has made its own retries.
			return permanentError{err}
		}
	}
	flushFrame()
	return writeErr
}

// callPeriodically runs call in another goroutine. stop waits for a call in progress.
func callPeriodically(interval time.Duration, call func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var caller sync.WaitGroup
	caller.Go(func() {
		for contexts.Sleep(ctx, interval) {
			call()
		}
	})
	return func() {
		cancel()
		caller.Wait()
	}
}

func encodeAgent(spec *pb.RunSpec, agent *world.Agent, agents world.SortedAgents) (_ *pb.InitialAgent, err error) {
	var attributes world.Attributes
	if spec.HasBirths() {
		attributes = agent.Attributes.EncodeWithIDs()
	} else if attributes, err = agent.Attributes.Encode(agents.FindIndex); err != nil {
		return nil, fmt.Errorf("agent %q: %w", agent.ID, err)
	}
	initial := &pb.InitialAgent{
		Id: agent.ID, X: agent.Position.X, Y: agent.Position.Y, Public: agent.Public, Private: agent.Private,
		Attributes: attributes, IsRemoved: agent.IsRemoved,
	}
	if idle := agent.Idle; idle != nil {
		initial.IdleSteps = int32(idle.LastStep - idle.SourceStep)
		initial.IdleElapsedStepCount = int32(idle.ElapsedStepCount)
		initial.IdleWake, initial.IdlePath = uint32(idle.Wake), idle.Path
	}
	return initial, nil
}
