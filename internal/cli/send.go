package cli

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

func init() { registerCommand(newSendCommand) }

func newSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send ID (AGENT | --all) JSON",
		Short: "Send an input to an agent of a running or paused run",
		Long: `Save an input, and print the step from which it is due. The agent receives it once,
in its first call from that step on. Without --step, that is the lowest step that has not begun.`,
		Example: `  outstep send town mei '{"say":"Hello"}'
  outstep send town --all '"A storm begins."' --step 200`,
		GroupID: groupControl,
		Args:    cobra.RangeArgs(2, 3),
	}
	flags := command.Flags()
	isForAll := flags.Bool("all", false, "send to every agent that exists one step before the input's")
	step := flags.Int32("step", 0, "make the input due from step `N`")
	requestID := flags.Uint64("request-id", 0, "add nothing if the run has accepted a request with this `NUMBER`")
	isJSON := flags.Bool("json", false, "print the reply as JSON")
	input := world.ExternalInput{InputKey: world.InputKey{Step: api.NoStep}}
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		if *isForAll != (len(arguments) == 2) || !*isForAll && arguments[1] == "" {
			return newInputError("expected either an AGENT or --all, and then one JSON value")
		} else if !*isForAll {
			input.Agent = arguments[1]
		}
		if !flags.Changed("request-id") {
			*requestID = rand.Uint64()
		}
		if input.Body, err = api.ParseInputBody([]byte(arguments[len(arguments)-1])); err != nil {
			return newInputError(`%w; a text needs quotes, as in '"Hello"'`, err)
		}
		if flags.Changed("step") {
			input.Step = world.Step(*step)
			return checkRange("step", int(*step), 0, world.MaxStep)
		}
		return nil
	}
	return bindRun(command, func(ctx context.Context, run openRun) error {
		acceptedStep, err := run.SendInput(ctx, run.RunReference, input, *requestID)
		switch {
		case client.HasCode(err, api.CodeInvalidArgument):
			return inputError{err}
		case err != nil:
			return err
		case *isJSON:
			return printJSON(command.OutOrStdout(), api.AcceptedInput{Step: acceptedStep})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The input is due from step %d.\n", acceptedStep)
		return err
	})
}
