package httpapi

import (
	"bytes"
	"context"
	"errors"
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
}

const (
	// scenarioBudgetBytes admits one scenario of the maximum size beside small ones.
	scenarioBudgetBytes = api.MaxScenarioBytes + api.MaxScenarioBytes/4
	// minScenarioBytes is charged for a small scenario, which may generate agents.
	minScenarioBytes = 4 << 20
)

var errScenarioTooLarge = newError(api.CodeInvalidArgument,
	"the scenario exceeds %d MiB; use outstep submit with agents.file", api.MaxScenarioBytes>>20)

func hasJSONBody(request *http.Request) bool {
	mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	return mediaType == jsonContentType
}

// serveScenario answers with the run's status.
func (handler *handler) serveScenario(writer http.ResponseWriter, request *http.Request) (err error) {
	ctx, submitted := request.Context(), ScenarioRequest{RunID: request.PathValue("run")}
	if submitted.AllowModelChange, err = parseBoolParameter(request, "allow_model_change"); err != nil {
		return err
	}
	if submitted.MustBeNew, err = parseBoolParameter(request, "new"); err != nil {
		return err
	}
	reservedBytes := max(request.ContentLength, minScenarioBytes)
	if request.ContentLength < 0 {
		reservedBytes = api.MaxScenarioBytes
	} else if request.ContentLength > api.MaxScenarioBytes {
		return errScenarioTooLarge
	}
	if err := handler.scenarioBytes.Acquire(ctx, reservedBytes); err != nil {
		return err
	}
	defer handler.scenarioBytes.Release(reservedBytes)
	content := bytes.NewBuffer(make([]byte, 0, max(request.ContentLength, 0)+bytes.MinRead))
	body := http.MaxBytesReader(writer, request.Body, api.MaxScenarioBytes)
	_, err = content.ReadFrom(deadlineReader{body, http.NewResponseController(writer)})
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return errScenarioTooLarge
	} else if err != nil {
		return err
	}
	if transport.HasClientDisconnected(ctx) {
		return errClientDisconnected
	}
	submitted.Content = content.Bytes()
	var result *api.Submission
	err = runWithInterimResponses(writer, request, nil, func() (err error) {
		result, err = handler.SubmitScenario(ctx, submitted)
		return err
	})
	if err != nil {
		return err
	}
	run, err := handler.Cluster.GetRun(ctx, result.ID)
	if err != nil {
		return err
	}
	return handler.serveStatus(writer, request, run)
}
