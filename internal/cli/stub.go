package cli

import (
	"log/slog"
	"net"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/localcluster"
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
	addresses := flags.StringSlice("listen", []string{"127.0.0.1:9000"},
		"listen on `HOST:PORT,...`, one address for each endpoint")
	backend := flags.String("backend", "{}", "model a server with the keys of model.stub.backend, as a `JSON` object")
	flags.Float64Var(&options.TimeScale, "time-scale", 1, "multiply every latency by `F`; 0 answers at once")
	flags.Float64Var(&options.RedrawShare, "redraw-share", 0,
		"share `F` of the log-latency variance that a hedged call draws again")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if key, err := options.Validate(); err != nil {
			return newInputError("--%s: %w", strings.ReplaceAll(key, "_", "-"), err)
		}
		if err := json.Unmarshal([]byte(*backend), &options.Backend, json.RejectUnknownMembers(true)); err != nil {
			return newInputError("--backend: %w", err)
		}
		if key, err := options.Backend.Validate(); err != nil {
			return newInputError("--backend: %s %w", key, err)
		}
		if count := options.Backend.CountEndpoints(); len(*addresses) != count {
			return newInputError("--listen has %d addresses, but endpoints in --backend is %d", len(*addresses), count)
		}
		if err := checkAddresses("listen", *addresses...); err != nil {
			return err
		}
		var listeners []net.Listener
		listenConfig := localcluster.GetListenConfig()
		for _, address := range *addresses {
			listener, err := listenConfig.Listen(command.Context(), "tcp", address)
			if err != nil {
				return err
			}
			defer listener.Close()
			listeners = append(listeners, listener)
			slog.Info("stub is listening", "url", "http://"+listener.Addr().String()+"/step", "time_scale",
				options.TimeScale)
		}
		return stub.Serve(command.Context(), options, listeners...)
	}
	return command
}
