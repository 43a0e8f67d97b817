package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/server/backup"
	"outstep/internal/storage/backupfile"
	"outstep/internal/storage/replica"
)

func init() { registerCommand(newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore (FILE | --archive URL (ID | --all))",
		Short: "Create a run from a backup or an archive",
		Long: `Create a run from a backup or an archive, in a cluster of any layout or in a data directory, new or not.

The run keeps its id, which must be unused. An unfinished run is restored as paused, so no model is called.`,
		GroupID: groupControl,
	}
	flags := connectionFlags{createsDirectory: true}
	flags.register(command)
	command.Flags().IntVar(&flags.shardCount, "shards", 0, "create a new data directory with `N` shards (default 1)")
	command.MarkFlagsMutuallyExclusive("servers", "shards")
	command.PreRunE = func(*cobra.Command, []string) error {
		return checkRange("shards", cmp.Or(flags.shardCount, 1), 1, replica.MaxShardCount)
	}
	isCheck := command.Flags().Bool("check", false, "only check that the backup is complete, intact and consistent")
	var archive archiveFlag
	archive.register(command, "restore the newest run with the id ID from the archive at `URL`")
	command.Flags().BoolVar(&archive.prefersLatest, "latest", false,
		"with --archive, take the history after a rollback of the cluster, even if the one before has more steps")
	restoresAll := command.Flags().Bool("all", false, "with --archive, restore every run that was not deleted")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *restoresAll && (archive.bucket == nil || len(arguments) > 0) {
			return errors.New("--all needs --archive, and takes no id")
		} else if *restoresAll {
			return nil
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if archive.bucket != nil {
			return restoreArchivedRuns(command, archive, &flags, arguments, *isCheck)
		}
		path := arguments[0]
		info, err := os.Stat(path)
		if err != nil {
			return inputError{err}
		}
		if !info.Mode().IsRegular() {
			return newInputError("%q is not a regular file", path)
		}
		file, err := os.Open(path)
		if err != nil {
			return inputError{err}
		}
		defer file.Close()
		defer context.AfterFunc(command.Context(), func() { file.Close() })()

		// Reading a file is far quicker than staging it, so damage is found before a cluster is involved.
		header, err := backup.CheckFile(file, info.Size())
		switch {
		case errors.Is(err, backupfile.ErrInvalid):
			return newInputError("%s: %w", path, err)
		case err != nil:
			return cmp.Or(context.Cause(command.Context()), err)
		case *isCheck:
			_, err := fmt.Fprintf(command.OutOrStdout(), "The backup is intact: %s.\n", describeBackup(header))
			return err
		}
		return flags.useConnection(command.Context(), func(ctx context.Context, opened connection) error {
			content := io.NewSectionReader(file, 0, info.Size())
			return restoreRun(ctx, command, opened, header.GetRun().GetName(), rand.Uint64(), content)
		})
	}
	return command
}

func restoreRun(
	ctx context.Context, command *cobra.Command, opened connection, id string, restoreID uint64, file *io.SectionReader,
) error {
	restored, err := opened.RestoreRun(ctx, id, restoreID, func(body io.Writer) error {
		_, err := io.Copy(newTransferMeter(body, func(size string) {
			command.PrintErrf("Sent %s of %s.\n", size, humanize.IBytes(uint64(file.Size())))
		}), io.NewSectionReader(file, 0, file.Size()))
		return err
	})
	if client.HasCode(err, api.CodeInvalidArgument) {
		return inputError{err}
	}
	if err != nil {
		return err
	}
	command.PrintErrf("Restored run %q, which is %s.\n", restored.ID, restored.State)
	switch {
	case restored.State != api.StatePaused:
	case opened.isTemporary:
		command.PrintErrln("To continue it, use outstep run with its scenario, its run id and this data directory.")
	default:
		command.PrintErrf("To continue it, use outstep resume %s with the same servers.\n", restored.ID)
	}
	return nil
}
