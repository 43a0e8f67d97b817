package httpapi

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/world/settings"
)

var errClientDisconnected = newError(api.CodeUnavailable, "the client has closed the connection")

func (handler *handler) getControlVersion(ctx context.Context, name string) (uint64, error) {
	response, err := callCoordinator(ctx, handler, rpc.CoordinatorServiceClient.GetControlVersion,
		&pb.GetControlVersionRequest{Name: name}, controlTimeout)
	return response.GetVersion(), err
}

func (handler *handler) serveControlVersion(writer http.ResponseWriter, request *http.Request) error {
	if err := settings.ValidateRunName(request.PathValue("run")); err != nil {
		return newError(api.CodeInvalidArgument, "%v", err)
	}
	if getCallerGroup(request.Context()) != "" { // A name without a run has a version too.
		_, isForeign, err := handler.getVisibleRun(request.Context(), request.PathValue("run"))
		if isForeign || err != nil && status.Code(err) != codes.NotFound {
			return err
		}
	}
	version, err := handler.getControlVersion(request.Context(), request.PathValue("run"))
	if err != nil {
		return err
	}
	return writeJSON(writer, api.ControlVersion{Version: version})
}

// parseUnsignedParameter returns 0 for a query parameter that is absent or empty.
func parseUnsignedParameter(request *http.Request, name string) (uint64, error) {
	text := request.URL.Query().Get(name)
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil && text != "" {
		return 0, newError(api.CodeInvalidArgument, "%s must be an unsigned 64-bit integer, got %.50q", name, text)
	}
	return value, nil
}

func parseCondition(request *http.Request) (*pb.ControlCondition, error) {
	condition := &pb.ControlCondition{}
	version, err := parseUnsignedParameter(request, "control_version")
	if err != nil {
		return nil, err
	}
	if request.URL.Query().Has("control_version") {
		condition.Version = &version
	}
	condition.RequestId, err = parseUnsignedParameter(request, "request_id")
	return condition, err
}

// bindControl is bindRun for a control request. It discards the body, before whose end no disconnect is detected.
func (handler *handler) bindControl(serve serveRunFunc) serveFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		body := http.MaxBytesReader(writer, request.Body, api.MaxFrameBytes)
		if request.ContentLength != 0 {
			if _, err := io.Copy(io.Discard, deadlineReader{body, http.NewResponseController(writer)}); err != nil {
				return newError(api.CodeInvalidArgument, "cannot read the request body: %v", err)
			}
		}
		return handler.bindRun(serve)(writer, request)
	}
}

// forwardControl passes the condition of request to send. A request without a version gets one that was current while
// its client was still connected, so it cannot override anything that the client sends after giving up.
func (handler *handler) forwardControl(
	request *http.Request, send func(context.Context, *pb.ControlCondition) error,
) error {
	condition, err := parseCondition(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), controlTimeout)
	defer cancel()
	for hasClientVersion := condition.Version != nil; ; {
		if !hasClientVersion {
			version, err := handler.getControlVersion(ctx, request.PathValue("run"))
			if err != nil {
				return err
			}
			condition.Version = &version
		}
		if transport.HasClientDisconnected(request.Context()) {
			return errClientDisconnected
		}
		if err := send(ctx, condition); hasClientVersion || status.Code(err) != codes.Aborted {
			return convertConflict(err)
		}
	}
}

// convertConflict is only for the coordinator's errors, since a shard returns ABORTED for another cause.
func convertConflict(err error) error {
	if status.Code(err) == codes.Aborted {
		return newError(api.CodeVersionConflict, "%s", status.Convert(err).Message())
	}
	return err
}
