package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"outstep/internal/atomicfile"
	"outstep/internal/pb"
	"outstep/internal/server/backup"
	"outstep/internal/storage/backupfile"
)

func init() { registerCommand(newBackupCommand) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup ID --output FILE",
		Short: "Copy a run to a file, while it advances",
		Long: `Write a consistent copy of a run: its settings, its usage and every step saved before this command began.

The run and the servers continue meanwhile. outstep restore reads the file into a cluster of any layout.`,
		GroupID: groupControl,
		Args:    cobra.ExactArgs(1),
	}
	path := command.Flags().StringP("output", "o", "", "write to `FILE`; it appears only when complete")
	requireFlags(command, "output")
	var target string
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		target, err = resolveBackupPath(*path)
		return err
	}
	return bindRun(command, func(ctx context.Context, run openRun) error {
		var header *pb.BackupHeader
		var meter *transferMeter
		err := atomicfile.Write(target, 0o600, func(file *os.File) error {
			err := run.GetBackup(ctx, run.RunReference, func(body io.Reader) (err error) {
				if meter != nil {
					command.PrintErrln("The backup was interrupted; starting again.")
				}
				meter = newTransferMeter(io.NewOffsetWriter(file, 0), func(size string) {
					command.PrintErrf("Wrote %s.\n", size)
				})
				err = file.Truncate(0)
				if err == nil {
					_, err = backupfile.CheckFile(io.TeeReader(body, meter))
				}
				return err
			})
			if err == nil {
				header, err = backup.CheckFile(file, int64(meter.byteCount))
			}
			return err
		})
		if err == nil {
			command.PrintErrf("Wrote %s to %s: %s.\n", meter.formatSize(), escapeText(*path), describeBackup(header))
		}
		return err
	})
}

// resolveBackupPath follows symbolic links. It refuses a pipe or device, to which a backup could not be written again.
func resolveBackupPath(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() || path == "" || path == "-" {
		return "", newInputError("--output: %q is not a regular file", path)
	}
	return resolveOutputPath(path)
}

func describeBackup(header *pb.BackupHeader) string {
	spec := header.GetRun().GetSpec()
	return fmt.Sprintf("run %q with %s agents, complete up to step %d of %d",
		header.GetRun().GetName(), formatCount(spec.GetAgentCount()), header.GetMinStep(), spec.GetSteps())
}

// transferMeter counts the bytes written to output, and reports their total every plainLineInterval.
type transferMeter struct {
	output     io.Writer
	report     func(size string)
	byteCount  uint64
	reportTime time.Time
}

func newTransferMeter(output io.Writer, report func(size string)) *transferMeter {
	return &transferMeter{output: output, report: report, reportTime: time.Now()}
}

func (meter *transferMeter) Write(data []byte) (int, error) {
	meter.byteCount += uint64(len(data))
	if time.Since(meter.reportTime) >= plainLineInterval {
		meter.report(meter.formatSize())
		meter.reportTime = time.Now()
	}
	return meter.output.Write(data)
}

func (meter *transferMeter) formatSize() string { return humanize.IBytes(meter.byteCount) }
