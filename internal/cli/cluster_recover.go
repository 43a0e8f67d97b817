package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover ID...",
		Short: "Continue without a majority of servers that are lost for good",
		Long: `Remove servers whose disks are lost for good, although shards have no majority without them.

Each such shard continues from the most complete replica that survives. Saved steps that only the lost
servers held are discarded. If the servers can be started again, do that instead: it loses nothing.
A replica does not count if cluster status reports that it has no usable record store. Its server keeps
its files in a directory superseded-shard-*.

Every other server must be up. Without a terminal, --yes is required.`,
	}
	var lostIDs []uint64
	bindServerIDs(command, &lostIDs)
	confirm := addConfirmation(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only print which shards would be affected")
	return bindCluster(command, func(ctx context.Context, cluster connection) error {
		if isConfirmed, _ := command.Flags().GetBool("yes"); !isConfirmed && !*isDryRun && !isTerminal(os.Stdin) {
			return newInputError("a recovery can discard saved steps, so without a terminal it requires --yes")
		}
		stdout := command.OutOrStdout()
		recovery, err := cluster.RecoverCluster(ctx, lostIDs, true)
		if err != nil {
			return err
		}
		if len(recovery.Shards) == 0 {
			fmt.Fprintln(stdout, "Those servers are already removed. Nothing was changed.")
			return nil
		}
		fmt.Fprintf(stdout, "Lost servers: %s\nShards without a majority: %s\n",
			formatIDs(lostIDs), formatIDs(recovery.Shards))
		fmt.Fprintln(stdout, "A recovery removes those servers, and discards the saved steps that only they held.")
		fmt.Fprintln(stdout, "If cluster status reports a server without a usable record store, "+
			"that shard also loses the steps that its lagging replicas lack.")
		if *isDryRun {
			return nil
		}
		if err := confirm(ctx, "Remove them permanently?"); err != nil {
			return err
		}
		if _, err := cluster.RecoverCluster(ctx, lostIDs, false); err != nil {
			return err
		}
		fmt.Fprintln(stdout, "Removed the lost servers. Never start them again.")
		command.PrintErrln("Next, restore the redundancy with outstep cluster add. " +
			"A run that pauses for lost steps needs outstep rewind.")
		return nil
	})
}
