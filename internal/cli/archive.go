package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/archive"
	"outstep/internal/server/backup"
	"outstep/internal/server/httpapi"
	"outstep/internal/storage/objectstore"
	"outstep/internal/world"
)

const (
	archiveVariable   = "OUTSTEP_ARCHIVE"
	archiveWriteUsage = "copy every saved step within 60 s to `URL`: file:///SHARED/PATH or s3://BUCKET/PREFIX"
)

// archiveFlag holds the value of --archive. bucket is nil without it.
type archiveFlag struct {
	url    string
	bucket objectstore.Bucket
	// prefersLatest is the value of --latest.
	prefersLatest bool
}

func (flag *archiveFlag) register(command *cobra.Command, usage string) {
	command.Flags().Func("archive", usage, func(url string) (err error) {
		flag.url = url
		flag.bucket, err = objectstore.Open(url)
		return err
	})
}

// formatArguments returns the flags for a child server.
func (flag archiveFlag) formatArguments() []string {
	if flag.bucket == nil {
		return nil
	}
	return []string{"--archive=" + flag.url}
}

// registerArchive follows register, in a command that only reads.
func (flags *connectionFlags) registerArchive(command *cobra.Command) {
	flags.archive.register(command, "read the archive at `URL` instead of a cluster")
	command.MarkFlagsMutuallyExclusive("servers", "data-dir", "archive")
}

// useArchivedRun restores a run into a temporary data directory, and calls use with its servers.
func (flags *connectionFlags) useArchivedRun(
	ctx context.Context, id string, use func(context.Context, connection) error,
) error {
	runs, err := selectArchivedRuns(ctx, flags.archive, []string{id})
	if err != nil {
		return err
	}
	run, temporary := runs[0], *flags
	temporary.createsDirectory = true
	if temporary.dataDirectory, err = os.MkdirTemp("", "outstep-archive-"); err != nil {
		return err
	}
	defer os.RemoveAll(temporary.dataDirectory)
	return temporary.useConnection(ctx, func(ctx context.Context, opened connection) error {
		if err := useArchivedBackup(ctx, run, func(_ *pb.BackupHeader, file *io.SectionReader) error {
			_, err := opened.RestoreRun(ctx, id, rand.Uint64(), func(body io.Writer) error {
				_, err := io.Copy(body, io.NewSectionReader(file, 0, file.Size()))
				return err
			})
			return err
		}); err != nil {
			return err
		}
		return use(ctx, opened)
	})
}

// useArchivedBackup assembles and checks a temporary file, so that a slow or damaged archive never involves a cluster.
func useArchivedBackup(
	ctx context.Context, run *archive.Run, use func(*pb.BackupHeader, *io.SectionReader) error,
) error {
	file, err := os.CreateTemp("", "outstep-archive-")
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	if err := os.Remove(file.Name()); err != nil { // Not even a crash leaves it behind.
		return err
	}
	output := bufio.NewWriter(file)
	if err := run.WriteBackup(ctx, output); err != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("run %q: %w", run.Entry.GetName(), err))
	}
	var header *pb.BackupHeader
	flushErr := output.Flush()
	size, err := file.Seek(0, io.SeekCurrent)
	if err = cmp.Or(flushErr, err); err == nil {
		header, err = backup.CheckFile(file, size)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("run %q: %w", run.Entry.GetName(), err))
	}
	return use(header, io.NewSectionReader(file, 0, size))
}

// selectArchivedRuns returns the runs with ids, or without any all that were not deleted. Those that are readable come
// with the error of the others.
func selectArchivedRuns(ctx context.Context, flag archiveFlag, ids []string) (runs []*archive.Run, err error) {
	catalog, err := archive.ReadCatalog(ctx, flag.bucket)
	if err != nil {
		return nil, err
	}
	var catalogErr error
	if len(ids) == 0 {
		runs = slices.DeleteFunc(catalog.Runs, func(run *archive.Run) bool { return run.IsDeleted })
		catalogErr = catalog.Err
	}
	for _, id := range ids {
		run, err := catalog.FindRun(id)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	for index := 0; index < len(runs) && !flag.prefersLatest; index++ {
		if runs[index], err = runs[index].SelectLongestHistory(ctx); err != nil {
			return nil, err
		}
	}
	return runs, catalogErr
}

// restoreArchivedRuns continues with the other runs after one has failed.
func restoreArchivedRuns(
	command *cobra.Command, flag archiveFlag, flags *connectionFlags, ids []string, isCheck bool,
) error {
	runs, catalogErr := selectArchivedRuns(command.Context(), flag, ids)
	if len(runs) == 0 {
		return cmp.Or(catalogErr, errors.New("the archive has no run that was not deleted"))
	}
	restoreRuns := func(ctx context.Context, opened connection) error {
		if !isCheck { // The cluster may still be archiving the last steps of a run that it has just deleted.
			if err := requireFinishedDeletions(ctx, opened.Client, runs); err != nil {
				return err
			}
			runs, catalogErr = selectArchivedRuns(ctx, flag, ids)
		}
		failures := []error{catalogErr, restoreGroups(ctx, command, opened, flag, func(name string) bool {
			isInGroup := func(run *archive.Run) bool { return run.Entry.GetSpec().GetGroupName() == name }
			return len(ids) == 0 || slices.ContainsFunc(runs, isInGroup)
		})}
		for _, run := range runs {
			restoreID := rand.Uint64()
			if len(ids) == 0 && !isCheck { // The command can then be repeated after an interruption.
				restoreID = run.Entry.GetUid()
				reference := api.RunReference{ID: run.Entry.GetName(), UID: world.RunUID(restoreID).String()}
				if _, err := opened.GetRun(ctx, reference); err == nil {
					command.PrintErrf("The cluster already has run %q.\n", reference.ID)
					continue
				}
			}
			err := useArchivedBackup(ctx, run, func(header *pb.BackupHeader, file *io.SectionReader) error {
				if isCheck {
					_, err := fmt.Fprintf(command.OutOrStdout(), "The archive is intact: %s.\n", describeBackup(header))
					return err
				}
				return restoreRun(ctx, command, opened, run.Entry.GetName(), restoreID, file)
			})
			if failures = append(failures, err); ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
				break
			}
		}
		return errors.Join(failures...)
	}
	if isCheck {
		return restoreRuns(command.Context(), connection{})
	}
	return flags.useConnection(command.Context(), restoreRuns)
}

func requireFinishedDeletions(ctx context.Context, cluster *client.Client, runs []*archive.Run) error {
	return forEachRun(runs, func(_ int, run *archive.Run) error {
		problem, err := waitForDeletion(ctx, cluster, run.Entry.GetName())
		if problem != "" {
			return fmt.Errorf("the archive may lack steps of the deleted run %q: %s", run.Entry.GetName(), problem)
		}
		return err
	})
}

// restoreGroups keeps the settings of each group that already has a weight or a budget.
// Without a client, it only reads.
func restoreGroups(
	ctx context.Context, command *cobra.Command, opened connection, flag archiveFlag, isSelected func(string) bool,
) error {
	groups, err := archive.ReadGroups(ctx, flag.bucket, isSelected)
	if err != nil || len(groups) == 0 || opened.Client == nil {
		return err
	}
	existing, err := opened.ListGroups(ctx)
	if err != nil {
		return err
	}
	for _, group := range groups {
		change := api.GroupChange{Budget: map[string]*float64{}, DeletedUsage: group.GetDeletedUsage()}
		maps.DeleteFunc(change.DeletedUsage, func(_ string, amount float64) bool { return amount <= 0 })
		if !slices.ContainsFunc(existing.Groups, func(other api.Group) bool {
			return other.Name == group.GetName() && (other.Weight != 1 || len(other.Budget) > 0)
		}) {
			change.Weight = new(cmp.Or(group.GetWeight(), 1))
			for name, amount := range group.GetBudget() {
				change.Budget[name] = &amount
			}
		}
		if err := opened.SetGroup(ctx, group.GetName(), change); client.HasCode(err, api.CodeForbidden) {
			command.PrintErrln("No group's weight or budget is restored, since that needs the cluster's token.")
			return nil
		} else if err != nil {
			return fmt.Errorf("group %q: %w", group.GetName(), err)
		}
	}
	return nil
}

func printArchivedRuns(command *cobra.Command, flag archiveFlag, selection *runSelection, asJSON bool) error {
	runs, catalogErr := selectArchivedRuns(command.Context(), flag, selection.ids)
	if len(runs) == 0 && catalogErr != nil {
		return catalogErr
	}
	statuses := []*api.RunStatus{}
	for _, run := range runs {
		status := httpapi.BuildStoredStatus(run.Entry, run.GetProgress())
		status.ArchivedStep = new(status.MinStep)
		if selection.filter.Matches(status.Group, status.Labels) {
			statuses = append(statuses, status)
		}
	}
	if asJSON {
		return cmp.Or(printJSON(command.OutOrStdout(), api.RunList{Runs: statuses}), catalogErr)
	}
	return cmp.Or(printTable(command.OutOrStdout(), buildRunRows(statuses, false)), catalogErr)
}

// archiveNoticeDelay is how long a local cluster waits for the archive before it says why.
const archiveNoticeDelay = 2 * time.Second

// waitUntilArchived keeps the servers until the archive has the steps of stopped, or if that is nil of all runs, and
// updates stopped.ArchivedStep. No worker may be running.
func (local *localClusterFlags) waitUntilArchived(
	ctx context.Context, cluster *client.Client, stopped *api.RunStatus, stderr io.Writer,
) error {
	if local.archive.bucket == nil {
		return nil
	}
	startTime := time.Now()
	noticeTime := startTime.Add(archiveNoticeDelay)
	err := pollUntilDone(ctx, func() (isDone bool, err error) {
		elapsed := time.Since(startTime)
		health, err := cluster.GetClusterHealth(ctx)
		if err != nil {
			return false, err
		}
		isDone = health.ArchiveAgeSeconds < elapsed.Seconds()
		if stopped != nil {
			status, err := cluster.GetRun(ctx, stopped.RunReference)
			if err != nil {
				return false, err
			}
			stopped.ArchivedStep = status.ArchivedStep
			isComplete := status.ArchivedStep != nil && *status.ArchivedStep == status.MinStep
			isDone = isComplete && (isDone || status.MinStep == status.MaxStep && status.HasEnded())
		}
		if !isDone && time.Now().After(noticeTime) {
			noticeTime = time.Now().Add(time.Minute)
			notice := strings.Join(append([]string{"Waiting for the archive"}, health.Problems...), "; ")
			fmt.Fprintf(stderr, "%s. Press Ctrl-C to stop waiting.\n", escapeText(notice))
		}
		return isDone, nil
	})
	if err != nil {
		return fmt.Errorf("%w\nthe archive may lack saved steps; the same command copies them", err)
	}
	return nil
}
