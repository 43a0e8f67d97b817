package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"outstep/internal/rpc/api"
)

const absentCell = "-"

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each server and shard, and how many failures the cluster survives",
		Long: `Show each server and shard, and how many more failures the cluster survives.

The exit status is 0 only if every active server is ready and every shard has its full redundancy.`,
		Args: cobra.NoArgs,
	}
	isJSON := addJSONFlag(command)
	return bindCluster(command, func(ctx context.Context, cluster connection) error {
		health, err := cluster.GetClusterHealth(ctx)
		switch {
		case err != nil:
		case *isJSON:
			err = printJSON(command.OutOrStdout(), health)
		default:
			err = printClusterHealth(command.OutOrStdout(), health)
		}
		if err == nil && health.Status != api.HealthHealthy {
			return fmt.Errorf("the cluster is %s", health.Status)
		}
		return err
	})
}

func printClusterHealth(output io.Writer, health *api.ClusterHealth) error {
	healing := "off"
	if health.HealingDelaySeconds > 0 {
		healing = "after a server is down for " + formatSeconds(health.HealingDelaySeconds)
	}
	rows := [][]string{{"Status", fmt.Sprintf("%s, as seen by server %d", health.Status, health.ServerID)}}
	for _, problem := range health.Problems {
		rows = append(rows, []string{"Problem", problem})
	}
	rows = append(rows,
		[]string{"Survives", formatTolerance(health.ToleratedFailures)},
		[]string{"Replicas", fmt.Sprint(health.ReplicaCount, " of each shard")},
		[]string{"Moving", english.Plural(health.CountMovingShards(), "shard", "")},
		[]string{"Healing", healing})
	rows = append(append(rows, describeScrubs(health)...),
		nil, []string{"SERVER", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADS", "STORED", "FREE"})
	for _, server := range health.Servers {
		rows = append(rows, []string{
			fmt.Sprint(server.ID), server.Address, cmp.Or(server.Zone, absentCell), describeServer(server),
			fmt.Sprint(server.ReplicaCount), fmt.Sprint(server.LeaderCount),
			formatKnownBytes(server.StoredBytes), formatKnownBytes(server.FreeDiskBytes),
		})
	}
	rows = append(rows, nil, []string{"SHARD", "LEADER", "VOTERS", "MOVING TO", "SURVIVES"})
	for _, shard := range health.Shards {
		leader, destination := absentCell, absentCell
		if shard.Leader != 0 {
			leader = fmt.Sprint(shard.Leader)
		}
		if shard.IsMoving {
			destination = formatIDs(shard.DesiredIDs)
		}
		rows = append(rows, []string{
			fmt.Sprint(shard.ID), leader, formatIDs(shard.Voters), destination,
			formatTolerance(shard.ToleratedFailures),
		})
	}
	return printTable(output, rows)
}

func describeServer(server api.ServerHealth) string {
	condition := "down"
	if server.IsDiskHung {
		condition = "disk hung"
	}
	switch {
	case server.State == api.ServerRemoved:
		return server.State
	case server.IsUp && server.IsReady:
		condition = "ready"
	case server.IsUp && !server.IsDiskHung:
		condition = "not ready"
	case server.DownSeconds > 0:
		condition += " for " + formatSeconds(server.DownSeconds)
	}
	if server.State != api.ServerActive {
		condition += ", " + server.State
	}
	return condition
}

func formatTolerance(failureCount int) string {
	switch {
	case failureCount < 0:
		return "unavailable"
	case failureCount == 0:
		return "no further failure"
	default:
		return english.Plural(failureCount, "more failure", "")
	}
}

func formatKnownBytes(byteCount uint64) string {
	if byteCount == 0 {
		return absentCell
	}
	return humanize.IBytes(byteCount)
}

func formatIDs[ID int32 | uint64](ids []ID) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = fmt.Sprint(id)
	}
	return cmp.Or(strings.Join(texts, ","), absentCell)
}
