package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
)

// scrubStallTimeout exceeds the longest pause between two steps of a requested pass, which is 19 s.
const scrubStallTimeout = 30 * time.Second

// scrubReport is the output of --json.
type scrubReport struct {
	api.ScrubProgress
	DurationSeconds float64 `json:"duration_seconds"`
}

func newScrubCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Check all stored data for corruption now",
		Long: `Verify the files of every replica, and compare its content with its digests. Corrupt ones are repaired.

Servers do the same in the background, more slowly. Ctrl-C leaves the pass to continue at that rate.
The exit status is 0 only if every replica was checked, and none was corrupt.`,
		Args: cobra.NoArgs,
	}
	isJSON := addJSONFlag(command)
	isFast := command.Flags().Bool("fast", false, "read at full speed even while runs advance, which may slow them")
	return bindCluster(command, func(ctx context.Context, cluster connection) error {
		startTime := time.Now()
		progress, err := waitForScrub(ctx, command, cluster, api.ScrubRequest{ID: rand.Uint64() | 1, IsFast: *isFast})
		if err != nil {
			return err
		}
		report := scrubReport{*progress, time.Since(startTime).Seconds()}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = printScrubReport(command.OutOrStdout(), report)
		}
		switch {
		case err != nil:
			return err
		case len(report.Findings) > 0:
			return errors.New("the scrub found corruption; outstep cluster status shows whether it is repaired")
		case len(report.Omissions) > 0:
			return errors.New("the scrub is incomplete; see outstep cluster status")
		}
		return nil
	})
}

func waitForScrub(
	ctx context.Context, command *cobra.Command, cluster connection, request api.ScrubRequest,
) (*api.ScrubProgress, error) {
	lineLimiter, previousLine, changeTime := rate.Sometimes{Interval: plainLineInterval}, "", time.Now()
	for {
		progress, err := cluster.ScrubCluster(ctx, request)
		if err != nil || progress.IsDone {
			return progress, err
		}
		line := fmt.Sprintf("Verified %s. Compared %s.", formatVerified(progress), formatCompared(progress))
		if line != previousLine {
			previousLine, changeTime = line, time.Now()
		} else if time.Since(changeTime) > scrubStallTimeout {
			progress.Omissions = append(progress.Omissions, fmt.Sprint("no progress for ", scrubStallTimeout))
			return progress, nil
		}
		lineLimiter.Do(func() { command.PrintErrln(line) })
		if !contexts.Sleep(ctx, healthPollInterval) {
			return nil, fmt.Errorf("%w; the scrub continues at the background rate", context.Cause(ctx))
		}
	}
}

func formatVerified(progress *api.ScrubProgress) string {
	return fmt.Sprintf("%d of %s, %s bytes on disk", progress.VerifiedReplicaCount,
		english.Plural(progress.ReplicaCount, "replica", ""), humanize.Comma(int64(progress.VerifiedBytes)))
}

func formatCompared(progress *api.ScrubProgress) string {
	return fmt.Sprintf("%d of %s, %s bytes of content", progress.ComparedShardCount,
		english.Plural(progress.ShardCount, "shard", ""), humanize.Comma(int64(progress.ComparedBytes)))
}

func printScrubReport(output io.Writer, report scrubReport) error {
	rows := [][]string{
		{"Verified", formatVerified(&report.ScrubProgress)}, {"Compared", formatCompared(&report.ScrubProgress)},
	}
	rows = append(rows, []string{"Duration", formatSeconds(report.DurationSeconds)})
	for _, finding := range report.Findings {
		rows = append(rows, []string{"Found", finding})
	}
	if len(report.Findings) == 0 {
		rows = append(rows, []string{"Found", "no corruption"})
	}
	for _, omission := range report.Omissions {
		rows = append(rows, []string{"Incomplete", omission})
	}
	return printTable(output, rows)
}

// describeScrubs returns the rows of outstep cluster status about scrubs and their past findings.
func describeScrubs(health *api.ClusterHealth) [][]string {
	age := "no complete pass yet"
	if scrubTime := health.GetScrubTime(); !scrubTime.IsZero() {
		age = "all data within the last " + formatDuration(max(time.Since(scrubTime), time.Second))
	}
	rows := [][]string{{"Scrubbed", age}}
	for _, server := range health.Servers {
		if server.CorruptionCount > 0 {
			rows = append(rows, []string{"Corruption", fmt.Sprintf("found %s on server %d since it started",
				english.Plural(int(server.CorruptionCount), "time", ""), server.ID)})
		}
	}
	return rows
}
