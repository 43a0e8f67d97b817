package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/transport"
	"outstep/internal/storage/replica"
	"outstep/internal/worker"
)

func init() { registerCommand(newUpCommand) }

// localClusterFlags holds the flags that run and up share.
type localClusterFlags struct {
	security               securityFlags
	origins                originsFlag
	archive                archiveFlag
	config                 localcluster.Config
	workerCount, slotCount int
}

// register leaves --slots to the command, which chooses its default.
func (local *localClusterFlags) register(command *cobra.Command, defaultWorkerCount int) {
	local.security.register(command)
	local.origins.register(command)
	local.archive.register(command, archiveWriteUsage)
	flags := command.Flags()
	flags.StringVar(&local.config.Directory, "data-dir", defaultDataDirectory, "keep records and logs in `DIR`")
	addListenFlag(command, &local.config.Listen)
	flags.IntVar(&local.config.ShardCount, "shards", 0, "create a new data directory with `N` shards (default 1)")
	flags.IntVar(&local.workerCount, "workers", defaultWorkerCount, "start `N` worker processes")
}

// startServers starts no worker. The caller must stop the cluster. The result has the token in use.
func (local *localClusterFlags) startServers(ctx context.Context) (*localcluster.Cluster, transport.Security, error) {
	security, err := local.security.loadSecurity()
	if err := cmp.Or(err,
		local.security.checkListener(local.config.Listen),
		checkRange("workers", local.workerCount, 1, maxWorkerCount),
		checkRange("slots", local.slotCount, 1, worker.MaxSlotCount),
		checkRange("shards", cmp.Or(local.config.ShardCount, 1), 1, replica.MaxShardCount),
	); err != nil {
		return nil, security, err
	}
	local.config.SecurityFlags, local.config.GenerateToken = local.security.formatArguments(), security.Token == ""
	local.config.ServerFlags = append(local.origins.formatArguments(), local.archive.formatArguments()...)
	cluster, err := localcluster.Start(ctx, local.config)
	if err == nil {
		security.Token = cmp.Or(security.Token, cluster.GeneratedToken)
	}
	return cluster, security, err
}

// localClusterAddress is the output of `outstep up --json`.
type localClusterAddress struct {
	Servers []string `json:"servers"`
	// Token is empty if the user has supplied it.
	Token     string `json:"token"`
	Dashboard string `json:"dashboard"`
}

func newUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster of local processes, to which other commands submit runs",
		Long: `Start three servers and the workers, and execute every running run of the data directory until Ctrl-C.

Other commands find the cluster through the same --data-dir. Ctrl-C saves the calls in flight.`,
		GroupID: groupSimulate,
		Args:    cobra.NoArgs,
	}
	var local localClusterFlags
	local.register(command, 1)
	command.Flags().IntVar(&local.slotCount, "slots", defaultServiceSlotCount,
		"make `N` concurrent calls in each worker")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, security, err := local.startServers(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Stop(getAbortContext(command.Context()))
		ctx := cluster.WatchFailure(command.Context())
		opened, err := client.New(cluster.GetServerAddresses(), security)
		if err != nil {
			return inputError{err}
		}
		address := localClusterAddress{
			Servers: cluster.GetServerAddresses(), Token: cluster.GeneratedToken,
			Dashboard: formatDashboardURL(opened.GetURL(), "", cluster.GeneratedToken),
		}
		if err := cluster.StartWorkers(ctx, local.workerCount, local.slotCount); err != nil {
			return err
		}
		if _, err := opened.ListRuns(ctx); err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command.OutOrStdout(), address)
		} else {
			err = printTable(command.OutOrStdout(), [][]string{
				{"Servers", strings.Join(address.Servers, ",")}, {"Dashboard", address.Dashboard},
				{"Logs", cluster.GetLogDirectory()},
			})
			command.PrintErrf("Submit a run with `outstep submit SCENARIO --data-dir %s`. Press Ctrl-C to stop.\n",
				quoteShellWord(local.config.Directory))
		}
		if err != nil {
			return err
		}
		if <-ctx.Done(); !errors.Is(context.Cause(ctx), errInterrupted) {
			return context.Cause(ctx)
		}
		command.PrintErrln("Saving the calls in flight. Press Ctrl-C again to abandon them.")
		ctx = getAbortContext(command.Context())
		cluster.StopWorkers(ctx)
		return local.waitUntilArchived(ctx, opened, nil, command.ErrOrStderr())
	}
	return command
}
