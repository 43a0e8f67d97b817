package httpapi

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protojson"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/submission"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

var runActions = map[string]pb.RunAction{
	"pause": pb.RunAction_RUN_ACTION_PAUSE, "resume": pb.RunAction_RUN_ACTION_RESUME,
	"cancel": pb.RunAction_RUN_ACTION_CANCEL, "delete": pb.RunAction_RUN_ACTION_DELETE,
}

type serveRunFunc func(http.ResponseWriter, *http.Request, *pb.Run) error

// bindRun resolves the path value "run" and the optional query parameter "uid".
func (handler *handler) bindRun(serve serveRunFunc) serveFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		name := request.PathValue("run")
		if err := settings.ValidateRunName(name); err != nil {
			return newError(api.CodeNotFound, "no such run: %v", err)
		}
		run, err := handler.findRun(request, name)
		uid := request.URL.Query().Get("uid")
		if err == nil && uid != "" && uid != getUID(run).String() {
			err = status.Errorf(codes.NotFound,
				"run %q with uid %.20q was deleted; the id now belongs to another submission", name, uid)
		}
		if err != nil {
			return err
		}
		return serve(writer, request, run)
	}
}

func getUID(run *pb.Run) world.RunUID { return world.RunUID(run.GetUid()) }

func serveSpec(writer http.ResponseWriter, _ *http.Request, run *pb.Run) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(run.GetSpec())
	if err != nil {
		return err
	}
	return writeEncodedJSON(writer, encoded)
}

func (handler *handler) newActionServer(action pb.RunAction) serveRunFunc {
	return func(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
		control := &pb.ControlRunRequest{RunUid: run.GetUid(), Action: action}
		if query := request.URL.Query(); query.Has("at_step") && action == pb.RunAction_RUN_ACTION_PAUSE {
			step, err := api.ParsePauseStep(query.Get("at_step"))
			if err != nil {
				return newError(api.CodeInvalidArgument, "at_step %v", err)
			}
			control.Action, control.PauseStep = pb.RunAction_RUN_ACTION_SET_PAUSE_STEP, int32(step)
		}
		if action == pb.RunAction_RUN_ACTION_DELETE {
			if err := handler.describeDeletion(request, run, control); err != nil {
				return err
			}
		}
		var err error
		if control.AllowModelChange, err = parseBoolParameter(request, "allow_model_change"); err != nil {
			return err
		}
		err = handler.forwardControl(request, func(ctx context.Context, condition *pb.ControlCondition) error {
			control.Condition = condition
			_, err := callCoordinator(ctx, handler, rpc.CoordinatorServiceClient.ControlRun, control, controlTimeout)
			return err
		})
		if err != nil {
			return err
		}
		return writeJSON(writer, struct{}{})
	}
}

func (handler *handler) serveSubmission(writer http.ResponseWriter, request *http.Request) error {
	if err := settings.ValidateRunName(request.PathValue("run")); err != nil {
		return newError(api.CodeInvalidArgument, "%v", err)
	}
	if hasJSONBody(request) && handler.SubmitScenario != nil {
		return handler.serveScenario(writer, request)
	}
	if query := request.URL.Query(); query.Has("allow_model_change") || query.Has("new") {
		return newError(api.CodeInvalidArgument, "allow_model_change and new need Content-Type: %s", jsonContentType)
	}
	coordinator, err := handler.Cluster.GetCoordinator()
	if err != nil {
		return err
	}
	return handler.openSubmissions.runLimited(request, func() error {
		upload := &uploadPermit{limiter: handler.submissions, request: request}
		defer upload.releasePermit()
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel() // discards an incomplete submission
		stream, err := coordinator.Submit(ctx)
		if err != nil {
			return err
		}
		var response *pb.SubmitResponse
		var frameCount atomic.Int64
		isAdvancing := func() bool { return handler.isSubmissionAdvancing(frameCount.Load()) }
		err = runWithInterimResponses(writer, request, isAdvancing, func() error {
			controller := http.NewResponseController(writer)
			err := forwardFrames(controller, request, upload.admitFrame, func(frame *pb.SubmitRequest) error {
				frameCount.Add(1)
				frame.CallerGroup = getCallerGroup(ctx)
				return stream.Send(frame)
			})
			if err == nil && transport.HasClientDisconnected(ctx) {
				return errClientDisconnected
			}
			if err == nil {
				response, err = stream.CloseAndRecv()
			}
			return err
		})
		if err != nil {
			return convertConflict(err)
		}
		return writeJSON(writer, convertSubmission(response))
	})
}

// isSubmissionAdvancing reports whether the client should keep waiting. Another attempt would send every agent again,
// over links that may be why this one is slow. While a shard has no leader, a small submission gets no interim
// response, so that the client's timeout applies. A large one may be queued, and would lose its position.
func (handler *handler) isSubmissionAdvancing(frameCount int64) bool {
	if frameCount == 0 { // The first read may write "100 Continue", so it must precede the interim responses.
		return false
	}
	return frameCount > submission.MaxSmallRequestCount || handler.hasAllLeaders()
}

func (handler *handler) hasAllLeaders() bool {
	lacksLeader := func(route *pb.ShardRoute) bool { return route.GetLeader() == 0 }
	return !slices.ContainsFunc(handler.Cluster.GetRouting().GetShards(), lacksLeader)
}

func convertSubmission(response *pb.SubmitResponse) api.Submission {
	run := response.GetRun()
	return api.Submission{
		RunReference: getReference(run), State: stateNames[run.GetState()], Created: response.GetCreated(),
		RelaxedLimits: response.GetRelaxedLimits(), ChangedSettings: response.GetChangedSettings(),
		KeptParamSteps: response.GetKeptParamSteps(),
	}
}

// uploadPermit takes a permit of limiter once a submission exceeds maxSmallSubmissionBytes.
type uploadPermit struct {
	limiter    *limiter
	request    *http.Request
	totalBytes uint64
	isHeld     bool
}

func (upload *uploadPermit) admitFrame(frameBytes uint64) (err error) {
	upload.totalBytes += min(frameBytes, api.MaxFrameBytes)
	if !upload.isHeld && upload.totalBytes > maxSmallSubmissionBytes {
		err = upload.limiter.acquirePermit(upload.request)
		upload.isHeld = err == nil
	}
	return err
}

func (upload *uploadPermit) releasePermit() {
	if upload.isHeld {
		upload.limiter.permits.Release(1)
	}
}

// peekFrameSize waits only for the bytes of the size. It leaves a malformed size or an early end to the decoder.
func peekFrameSize(body *bufio.Reader) (uint64, error) {
	for length := 1; length <= binary.MaxVarintLen64; length++ {
		prefix, err := body.Peek(length)
		if errors.Is(err, io.EOF) {
			break
		} else if size, count := binary.Uvarint(prefix); count != 0 || err != nil {
			return size, err
		}
	}
	return 0, nil
}

// forwardFrames sends each frame of the body, whose size it first passes to admit.
// It stops early if the coordinator has ended the stream.
func forwardFrames(
	controller *http.ResponseController, request *http.Request,
	admit func(frameBytes uint64) error, send func(*pb.SubmitRequest) error,
) error {
	body := bufio.NewReaderSize(deadlineReader{request.Body, controller}, streamBufferBytes)
	for frameCount := 0; ; frameCount++ {
		frame := &pb.SubmitRequest{}
		frameBytes, err := peekFrameSize(body)
		if err == nil {
			if err := admit(frameBytes); err != nil {
				return err
			}
			err = protodelim.UnmarshalOptions{MaxSize: api.MaxFrameBytes}.UnmarshalFrom(body, frame)
		}
		if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError {
			return err
		}
		if errors.Is(err, io.EOF) && frameCount > 0 {
			return nil
		}
		if err != nil {
			return newError(api.CodeInvalidArgument,
				"the body is not a sequence of length-delimited SubmitRequest messages: %v; "+
					"a scenario needs Content-Type: %s", err, jsonContentType)
		}
		frame.Name = request.PathValue("run")
		if send(frame) != nil {
			return nil // the response has the cause
		}
	}
}
