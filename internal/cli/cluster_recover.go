package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [ID...]",
		Short: "Continue after a majority of a shard's data directories was lost for good",
		Long: `Continue each shard that has no majority from the most complete replica that survives.

Saved steps that this replica lacks are discarded. If the servers can be started on their own data directories, do
that instead: it loses nothing. A replica does not count if cluster status reports that it has no usable record store.

The named servers are removed from the cluster. Every other server must be up, if only on an empty directory.
Without a terminal, --yes is required.`,
	}
	var lostIDs []uint64
	bindServerIDs(command, &lostIDs, 0)
	confirm := addConfirmation(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only print what a recovery would do")
	return bindClusterOrDirectory(command, func(ctx context.Context, cluster connection) error {
		isConfirmed, _ := command.Flags().GetBool("yes")
		if !isConfirmed && !*isDryRun && !isTerminal(os.Stdin) {
			return newInputError("a recovery can discard saved steps, so without a terminal it requires --yes")
		}
		stdout := command.OutOrStdout()
		if !isConfirmed || *isDryRun {
			preview, err := cluster.RecoverCluster(ctx, lostIDs, true)
			if err != nil || !printRecovery(stdout, preview, lostIDs) || *isDryRun {
				return err
			}
			if err := confirm(ctx, "Discard the saved steps that those replicas lack?"); err != nil {
				return err
			}
		}
		recovery, err := cluster.RecoverCluster(ctx, lostIDs, false)
		if err != nil || !printRecovery(stdout, recovery, lostIDs) {
			return err
		}
		if len(lostIDs) > 0 {
			fmt.Fprintln(stdout, "Removed the lost servers. Never start them again.")
			command.PrintErrln("Next, restore the redundancy with outstep cluster add.")
		} else {
			command.PrintErrln("Never start a server on one of the lost data directories again.")
		}
		if !waitForLeaders(ctx, cluster) {
			command.PrintErrln("Some shard has no leader yet. To follow that: outstep cluster status")
		}
		command.PrintErrln("A run that pauses for lost steps needs outstep rewind.")
		return nil
	})
}

func printRecovery(output io.Writer, recovery *api.Recovery, lostIDs []uint64) (isNeeded bool) {
	if len(recovery.Shards) == 0 {
		if len(lostIDs) > 0 {
			fmt.Fprint(output, "Those servers are already removed. ")
		}
		fmt.Fprintln(output, "Every shard has a leader. Nothing was changed.")
		return false
	}
	fmt.Fprintf(output, "Lost servers: %s\nShards without a majority: %s\n",
		formatIDs(lostIDs), formatIDs(recovery.Shards))
	for index, shard := range recovery.Shards {
		if sourceID := recovery.SourceIDs[index]; sourceID != 0 {
			fmt.Fprintf(output, "Shard %d continues from the replica on server %d.\n", shard, sourceID)
		}
	}
	fmt.Fprintf(output, "Members afterwards: %s\n", formatIDs(recovery.MemberIDs))
	return true
}

// waitForLeaders keeps the servers of a data directory running, since a restart would cancel the recovery.
func waitForLeaders(ctx context.Context, cluster connection) bool {
	for deadline := time.Now().Add(cluster.Timeout); time.Now().Before(deadline); {
		if health, err := cluster.GetClusterHealth(ctx); err == nil && health.Status != api.HealthUnavailable {
			return true
		}
		if !contexts.Sleep(ctx, healthPollInterval) {
			break
		}
	}
	return false
}
