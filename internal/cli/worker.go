package cli

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"

	"outstep/internal/cli/localcluster"
	"outstep/internal/logbuffer"
	"outstep/internal/worker"
	"outstep/internal/worker/model"
)

const defaultWorkerSlotCount = 64

func init() { registerCommand(newWorkerCommand) }

func newWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "worker --servers HOST:PORT,...",
		Short: "Make model calls for a cluster",
		Long: `Make model calls for a cluster, through any server outage.

SIGTERM finishes and saves the calls in flight, then stops. A second signal abandons them.`,
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
	}
	var servers serversFlag
	var flags securityFlags
	servers.register(command)
	flags.register(command)
	slotCount := command.Flags().Int("slots", defaultWorkerSlotCount, "make `N` concurrent model calls")
	command.RunE = func(command *cobra.Command, _ []string) error {
		addresses, addressErr := servers.parseAddresses()
		security, securityErr := flags.loadSecurity()
		if err := cmp.Or(addressErr, securityErr, checkRange("slots", *slotCount, 1, worker.MaxSlotCount)); err != nil {
			return err
		}
		security.RequireServerToken = model.HasCredentials(os.Getenv)
		if security.RequireServerToken && security.Token == "" {
			return worker.ErrClusterWithoutToken
		}
		worker.ConfigureRuntime(*slotCount)
		flushLog := logbuffer.Install()
		defer flushLog()
		return localcluster.RunUnlessSuspended(command.Context(), func(ctx context.Context) error {
			return worker.Run(ctx, worker.Config{
				Servers: addresses, SlotCount: *slotCount, Security: security, Release: getRelease(),
				Model: model.Options{AllowPlaintext: security.AllowPlaintext},
			})
		})
	}
	return command
}
