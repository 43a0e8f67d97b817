package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
)

const (
	archiveVariable   = "OUTSTEP_ARCHIVE"
	archiveWriteUsage = "copy every saved step within 60 s to `URL`: file:///SHARED/PATH or s3://BUCKET/PREFIX"
)

// archiveFlag holds the value of --archive. bucket is nil without it.
type archiveFlag struct {
	url    string
	bucket objectstore.Bucket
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
	catalog, err := archive.ReadCatalog(ctx, flags.archive.bucket)
	if err != nil {
		return err
	}
	run, err := catalog.FindRun(id)
	if err != nil {
		return err
	}
	temporary := *flags
	temporary.createsDirectory = true
	if temporary.dataDirectory, err = os.MkdirTemp("", "outstep-archive-"); err != nil {
		return err
	}
	defer os.RemoveAll(temporary.dataDirectory)
	return temporary.useConnection(ctx, func(ctx context.Context, opened connection) error {
		if err := useArchivedBackup(ctx, run, func(_ *pb.BackupHeader, file *io.SectionReader) error {
			_, err := opened.RestoreRun(ctx, id, func(body io.Writer) error {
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
	if len(ids) == 0 {
		return slices.DeleteFunc(catalog.Runs, func(run *archive.Run) bool { return run.IsDeleted }), catalog.Err
	}
	for _, id := range ids {
		run, err := catalog.FindRun(id)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	return runs, nil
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
		failures := []error{catalogErr}
		for _, run := range runs {
			err := useArchivedBackup(ctx, run, func(header *pb.BackupHeader, file *io.SectionReader) error {
				if isCheck {
					_, err := fmt.Fprintf(command.OutOrStdout(), "The archive is intact: %s.\n", describeBackup(header))
					return err
				}
				return restoreRun(ctx, command, opened, run.Entry.GetName(), file)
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
