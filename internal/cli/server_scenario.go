package cli

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/cli/scenario"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/httpapi"
)

// scenarioTimeout covers an election. After it the request gets 503, and its client tries another server.
const scenarioTimeout = 3 * time.Second

// newScenarioSubmitter makes the server at address its own client, so a request has the rules of `outstep submit`.
func newScenarioSubmitter(address string, security transport.Security) httpapi.SubmitScenarioFunc {
	getClient := sync.OnceValues(func() (*client.Client, error) {
		server, err := client.New([]string{address}, security)
		if err == nil {
			server.Timeout = scenarioTimeout
		}
		return server, err
	})
	return func(ctx context.Context, request httpapi.ScenarioRequest) (*api.Submission, error) {
		server, err := getClient()
		if err != nil {
			return nil, err
		}
		submitted, err := submitScenarioRequest(client.WithGroup(ctx, request.CallerGroup), server, request)
		if errors.As(err, &inputError{}) {
			err = &api.Error{Code: api.CodeInvalidArgument, Message: err.Error()}
		}
		return submitted, err
	}
}

func submitScenarioRequest(
	ctx context.Context, server *client.Client, request httpapi.ScenarioRequest,
) (submitted *api.Submission, err error) {
	submission := submission{
		command: &cobra.Command{}, runID: request.RunID, allowModelChange: request.AllowModelChange,
		mustBeNew: request.MustBeNew,
	}
	submission.command.SetErr(io.Discard)
	submission.Scenario, err = submission.flags.parseScenario(scenario.Input{Name: "request", Content: request.Content})
	if err != nil {
		return nil, err
	}
	if err := submission.checkClusterModel(); err != nil {
		return nil, err
	}
	return submission.submitRun(ctx, server)
}
