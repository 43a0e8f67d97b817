// Package cli implements the outstep command line. Each file registers its own
// commands. Results go to stdout, and progress and logs to stderr.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/transport"
)

const (
	exitSuccess    = 0
	exitFailure    = 1
	exitInputError = 2
)

// The sections of the help text, for cobra.Command.GroupID.
const (
	groupSimulate = "simulate"
	groupInspect  = "inspect"
	groupControl  = "control"
	groupCluster  = "cluster"
)

var commandBuilders []func() *cobra.Command

// registerCommand adds a subcommand. It is called from init functions.
func registerCommand(build func() *cobra.Command) {
	commandBuilders = append(commandBuilders, build)
}

// inputError is a mistake in the command line or an input file.
type inputError struct{ error }

func (err inputError) Unwrap() error { return err.error }

// newInputError formats an error that causes exit status 2.
func newInputError(format string, arguments ...any) error {
	return inputError{fmt.Errorf(format, arguments...)}
}

// Main executes a command line in this process and returns its exit status.
func Main(arguments []string) int {
	if localcluster.HoldServersForReaders() {
		return exitSuccess
	}
	localcluster.ExitWithParent()
	return execute(watchSignals(), arguments, os.Stdout, os.Stderr)
}

func execute(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// Every error before a command's RunE is a usage error.
	parsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		parsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	fmt.Fprintln(stderr, "outstep:", escapeLines(err.Error()))
	if !parsed {
		fmt.Fprintf(stderr, "Usage: %s\nSee '%s --help'.\n", command.UseLine(), command.CommandPath())
	}
	if !parsed || errors.As(err, &inputError{}) || errors.Is(err, transport.ErrInvalidConfig) {
		return exitInputError
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "outstep COMMAND",
		Short: "Run agent simulations out of order, with the results of lockstep",
		Example: `  outstep init
  outstep run quickstart.yaml
  outstep export quickstart --data-dir outstep-data --output quickstart.jsonl`,
		Version:       formatVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddGroup(
		&cobra.Group{ID: groupSimulate, Title: "Simulate on this machine:"},
		&cobra.Group{ID: groupInspect, Title: "Inspect runs and results:"},
		&cobra.Group{ID: groupControl, Title: "Control runs:"},
		&cobra.Group{ID: groupCluster, Title: "Run a cluster:"},
	)
	for _, build := range commandBuilders {
		root.AddCommand(build())
	}
	return root
}
