package cli

import (
	"log/slog"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/analysis/stub"
)

func init() { registerCommand(newStubCommand) }

func newStubCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "stub --listen HOST:PORT",
		Short:   "Serve the built-in town as a model service",
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
	}
	var options stub.Options
	flags := command.Flags()
	address := flags.String("listen", "127.0.0.1:9000", "listen on `HOST:PORT`")
	flags.Float64Var(&options.TimeScale, "time-scale", 1, "multiply every latency by `F`; 0 answers at once")
	flags.Float64Var(&options.RedrawShare, "redraw-share", 0,
		"share `F` of the log-latency variance that a hedged call draws again")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if key, err := options.Validate(); err != nil {
			return newInputError("--%s: %w", strings.ReplaceAll(key, "_", "-"), err)
		}
		if err := checkAddresses("listen", *address); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		slog.Info("stub is listening", "url", "http://"+listener.Addr().String()+"/step", "time_scale",
			options.TimeScale)
		return stub.Serve(command.Context(), listener, options)
	}
	return command
}
