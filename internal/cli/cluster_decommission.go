package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

const healthPollInterval = 250 * time.Millisecond

func newDecommissionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "decommission ID...",
		Short: "Move all replicas off servers, and remove them",
		Long: `Move all replicas off servers, remove them, and return once they are safe to switch off.

Runs continue, and a server may be down. A removed server exits, and its id cannot be used again.
Ctrl-C ends only the wait. To cancel the decommission, add the server again.`,
	}
	var ids []uint64
	bindServerIDs(command, &ids, 1)
	skipsWait := command.Flags().Bool("no-wait", false, "return once the decommission has begun")
	return bindCluster(command, func(ctx context.Context, cluster connection) error {
		result, err := cluster.ChangeMembership(ctx, api.MembershipChange{DecommissionedIDs: ids})
		if err != nil {
			return err
		}
		outcome := "is being decommissioned. Keep it running until outstep cluster status shows it as removed"
		if !*skipsWait {
			if err := waitForRemoval(ctx, command, cluster, ids, result.MapVersion); err != nil {
				return err
			}
			outcome = "is removed, and safe to switch off"
		}
		for _, id := range ids {
			fmt.Fprintf(command.OutOrStdout(), "Server %d %s.\n", id, outcome)
		}
		return nil
	})
}

func waitForRemoval(
	ctx context.Context, command *cobra.Command, cluster connection, ids []uint64, minMapVersion uint64,
) error {
	for printed := ""; contexts.Sleep(ctx, healthPollInterval); {
		health, err := cluster.GetClusterHealth(ctx)
		if err != nil {
			return fmt.Errorf("the decommission continues, but its progress is unknown: %w", err)
		}
		if health.MapVersion < minMapVersion {
			continue
		}
		progress, err := describeDecommission(health, ids)
		if progress == "" {
			return err
		}
		if progress != printed {
			printed = progress
			command.PrintErrln("Waiting:", escapeText(progress))
		}
	}
	return fmt.Errorf("%w; the decommission continues", context.Cause(ctx))
}

// describeDecommission returns "" once there is nothing to wait for.
func describeDecommission(health *api.ClusterHealth, ids []uint64) (string, error) {
	var remaining []string
	for _, server := range health.Servers {
		switch {
		case !slices.Contains(ids, server.ID):
		case server.State == api.ServerActive:
			return "", fmt.Errorf("server %d was added again, which canceled its decommission", server.ID)
		case server.State == api.ServerDecommissioning && server.ReplicaCount == 0:
			remaining = append(remaining, fmt.Sprintf("server %d is empty and awaits removal", server.ID))
		case server.State == api.ServerDecommissioning:
			remaining = append(remaining,
				fmt.Sprintf("server %d has %s", server.ID, english.Plural(server.ReplicaCount, "replica", "")))
		}
	}
	if len(remaining) == 0 {
		return "", nil
	}
	return strings.Join(append(remaining, health.Problems...), "; "), nil
}
