package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

func init() { registerCommand(newInputCommand) }

func newInputCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "input ID AGENT STEP",
		Short:   "Print the exact model request that computes a step",
		Example: "  outstep input town mei 12 | curl --json @- http://127.0.0.1:9000/step",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(3),
	}
	command.Flags().Bool("json", false, "no effect: the request is always JSON")
	var step world.Step
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		parsed, err := strconv.ParseUint(arguments[2], 10, 31)
		step = world.Step(parsed)
		if err != nil {
			return newInputError("STEP must be a step number, got %q", arguments[2])
		}
		return nil
	}
	return bindRun(command, func(ctx context.Context, run openRun) error {
		if step <= run.FirstStep || step > run.Steps {
			return newInputError("STEP must be between %d and %d, got %d", run.FirstStep+1, run.Steps, step)
		}
		spec, err := run.GetSpec(ctx, run.RunReference)
		if err != nil {
			return err
		}
		request, err := readInput(ctx, run, spec, command.Flags().Arg(1), step)
		if err == nil {
			err = readDueInputs(ctx, run, request)
		}
		if err != nil {
			return err
		}
		body, err := buildRequestBody(run, spec, request)
		if err == nil {
			_, err = protectTerminal(command.OutOrStdout()).Write(append(body, '\n'))
		}
		return err
	})
}

// buildRequestBody returns what a worker sends in the first attempt at request.
func buildRequestBody(run openRun, spec *pb.RunSpec, request *world.Request) ([]byte, error) {
	if spec.GetModel().GetKind() != pb.ModelKind_MODEL_KIND_OPENAI {
		return world.AppendRequest(nil, request), nil
	}
	if changeStep := getLastStepOfEarlierModels(run.RunStatus); request.Step <= changeStep {
		return nil, newInputError("the requests up to step %d may have used earlier model settings, "+
			"which the run no longer has", changeStep)
	}
	adapter, err := openai.NewAdapter(spec)
	if err != nil {
		return nil, err
	}
	body, _, err := adapter.BuildRequest(request, "")
	return body, err
}
