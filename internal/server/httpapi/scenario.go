package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

// SubmitScenarioFunc parses a scenario and submits it as `outstep submit` does. It opens no file.
// The parser knows the model adapters and the stub, which are above this layer.
type SubmitScenarioFunc func(context.Context, ScenarioRequest) (*api.Submission, error)

// ScenarioRequest is a submission in JSON.
type ScenarioRequest struct {
	RunID                       string
	Content                     []byte
	AllowModelChange, MustBeNew bool
	// CallerGroup is the group of the request's token, or empty.
	CallerGroup string
}

// Scenarios up to this size are limited by their number, and the larger ones by their total size. So no small one waits
// for a large one.
const (
	maxSmallScenarioBytes = 4 << 20
	// Each also takes one of maxSubmissionCount, so a burst of small ones leaves some to the commands.
	maxSmallScenarioCount = maxSubmissionCount / 2
)

var errScenarioTooLarge = newError(api.CodeInvalidArgument,
	"the scenario exceeds %d MiB; use outstep submit with agents.file", api.MaxScenarioBytes>>20)

func hasJSONBody(request *http.Request) bool {
	mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	return mediaType == jsonContentType
}

// serveScenario answers with the run's status.
func (handler *handler) serveScenario(writer http.ResponseWriter, request *http.Request) (err error) {
	submitted := ScenarioRequest{RunID: request.PathValue("run"), CallerGroup: getCallerGroup(request.Context())}
	if submitted.AllowModelChange, err = parseBoolParameter(request, "allow_model_change"); err != nil {
		return err
	}
	if submitted.MustBeNew, err = parseBoolParameter(request, "new"); err != nil {
		return err
	}
	if request.ContentLength > api.MaxScenarioBytes {
		return errScenarioTooLarge
	}
	var content bytes.Buffer
	body := deadlineReader{request.Body, http.NewResponseController(writer)}
	// serveUpTo leaves the request unanswered if the body exceeds maxBytes.
	serveUpTo := func(maxBytes int) error {
		content.Grow(int(max(request.ContentLength, 0)) + bytes.MinRead)
		if _, err := content.ReadFrom(io.LimitReader(body, int64(maxBytes+1-content.Len()))); err != nil {
			return err
		}
		if content.Len() > maxBytes {
			return errScenarioTooLarge
		}
		submitted.Content = content.Bytes()
		return handler.submitScenario(writer, request, submitted)
	}
	if request.ContentLength <= maxSmallScenarioBytes { // or unknown
		err := handler.smallScenarios.runLimited(request, func() error { return serveUpTo(maxSmallScenarioBytes) })
		if !errors.Is(err, errScenarioTooLarge) {
			return err
		}
	}
	reservedBytes := cmp.Or(max(request.ContentLength, 0), api.MaxScenarioBytes)
	if err := handler.largeScenarioBytes.Acquire(request.Context(), reservedBytes); err != nil {
		return err
	}
	defer handler.largeScenarioBytes.Release(reservedBytes)
	return serveUpTo(api.MaxScenarioBytes)
}

func (handler *handler) submitScenario(
	writer http.ResponseWriter, request *http.Request, submitted ScenarioRequest,
) error {
	ctx := request.Context()
	if transport.HasClientDisconnected(ctx) {
		return errClientDisconnected
	}
	var result *api.Submission
	err := runWithInterimResponses(writer, request, nil, func() (err error) {
		result, err = handler.SubmitScenario(ctx, submitted)
		return err
	})
	if err != nil {
		return err
	}
	run, _, err := handler.getVisibleRun(ctx, result.ID)
	if err != nil {
		return err
	}
	status, err := handler.getStatus(ctx, run)
	if err != nil {
		return err
	}
	status.ChangedSettings, status.KeptParamSteps = result.ChangedSettings, result.KeptParamSteps
	return writeJSON(writer, status)
}
