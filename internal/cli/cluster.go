package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
)

func init() { registerCommand(newClusterCommand) }

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cluster COMMAND",
		Short:   "Create a cluster, show its health, check its data, and add or remove servers",
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
		// Without RunE, cobra would answer a misspelled subcommand with the help text and exit status 0.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newClusterInitCommand(), newClusterStatusCommand(), newAddServerCommand(),
		newDecommissionCommand(), newSetReplicasCommand(), newRecoverCommand(), newScrubCommand())
	return command
}

// bindCluster makes command connect to the servers of a cluster and call execute. It takes no data directory,
// because outstep run starts a fixed set of servers.
func bindCluster(command *cobra.Command, execute func(context.Context, connection) error) *cobra.Command {
	var flags connectionFlags
	flags.registerServers(command)
	command.PreRunE = func(*cobra.Command, []string) error {
		_, err := flags.servers.parseAddresses()
		return err
	}
	return bindClusterFlags(command, &flags, execute)
}

// bindClusterOrDirectory is bindCluster for a command that the servers of a data directory may need too.
func bindClusterOrDirectory(command *cobra.Command, execute func(context.Context, connection) error) *cobra.Command {
	var flags connectionFlags
	flags.register(command)
	return bindClusterFlags(command, &flags, execute)
}

func bindClusterFlags(
	command *cobra.Command, flags *connectionFlags, execute func(context.Context, connection) error,
) *cobra.Command {
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := flags.useConnection(command.Context(), execute)
		if client.HasCode(err, api.CodeInvalidArgument) {
			return inputError{err}
		}
		return err
	}
	return command
}

// bindServerIDs makes the arguments of command server ids, which commas may separate too.
func bindServerIDs(command *cobra.Command, ids *[]uint64, minCount int) {
	command.Args = cobra.MatchAll(cobra.MinimumNArgs(minCount), func(_ *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return nil
		}
		for text := range strings.SplitSeq(strings.Join(arguments, ","), ",") {
			id, err := parseServerID(text)
			if err != nil {
				return err
			}
			*ids = append(*ids, id)
		}
		slices.Sort(*ids)
		*ids = slices.Compact(*ids)
		return nil
	})
}

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster from servers that run on empty directories",
		Long: `Create a cluster once every server of --peers runs on an empty directory. Wait for that up to --timeout.

The command changes nothing if the servers already belong to a cluster. Run it only for a new cluster, and not at
each start: servers whose volumes failed to mount are empty too.`,
		Example: "  outstep cluster init --servers server1:7400",
		Args:    cobra.NoArgs,
	}
	return bindClusterOrDirectory(command, func(ctx context.Context, cluster connection) error {
		result, err := cluster.InitCluster(ctx)
		if err != nil {
			return err
		}
		format := "Found the existing cluster %d of servers %s. Nothing was changed.\n"
		if result.IsCreated {
			format = "Created cluster %d of servers %s.\n"
		}
		fmt.Fprintf(command.OutOrStdout(), format, result.ClusterID, formatIDs(result.ServerIDs))
		return nil
	})
}

func newAddServerCommand() *cobra.Command {
	var addresses map[uint64]string
	command := &cobra.Command{
		Use:   "add ID=HOST:PORT...",
		Short: "Add servers to a running cluster",
		Long: `Add servers to a running cluster. Replicas move to them once they are up.

Start each one before or after this command, on an empty directory, with the cluster's --shards, and with
itself and the current servers in --peers.

Adding a server that is being decommissioned cancels that.`,
		Example: "  outstep cluster add 4=server4:7400 5=server5:7400 --servers server1:7400",
		Args: cobra.MatchAll(cobra.MinimumNArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
			addresses, err = parseServerList(strings.Join(arguments, ","))
			return err
		}),
	}
	return bindCluster(command, func(ctx context.Context, cluster connection) error {
		var change api.MembershipChange
		for _, id := range slices.Sorted(maps.Keys(addresses)) {
			change.Added = append(change.Added, api.ServerAddress{ID: id, Address: addresses[id]})
		}
		if _, err := cluster.ChangeMembership(ctx, change); err != nil {
			return err
		}
		for _, server := range change.Added {
			fmt.Fprintf(command.OutOrStdout(), "Added server %d at %s.\n", server.ID, escapeText(server.Address))
		}
		command.PrintErrln("Replicas move to a server once it is up. To follow that: outstep cluster status")
		return nil
	})
}

func newSetReplicasCommand() *cobra.Command {
	var replicaCount int
	command := &cobra.Command{
		Use:   "set-replicas 3|5",
		Short: "Change the number of replicas of every shard",
		Long: `Change the number of replicas of every shard, while runs continue.

Three replicas survive the failure of any one server, and five that of any two.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
			replicaCount, err = parseReplicaCount(arguments[0])
			return err
		}),
	}
	return bindCluster(command, func(ctx context.Context, cluster connection) error {
		_, err := cluster.ChangeMembership(ctx, api.MembershipChange{ReplicaCount: int32(replicaCount)})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Set the replica count to %d.\n", replicaCount)
			command.PrintErrln("To follow the moves: outstep cluster status")
		}
		return err
	})
}
