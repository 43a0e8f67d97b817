package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/atomicfile"
	"outstep/internal/cli/export"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/projection"
	"outstep/internal/world"
)

func init() { registerCommand(newExportCommand) }

var exportFormats = map[string]func(io.Writer, []string, []*projection.Field) export.Writer{
	"jsonl": export.NewJSONLinesWriter, "parquet": export.NewParquetWriter,
}

type exportOptions struct {
	format, outputPath    string
	steps                 stepRange
	agentIDs              []string
	fieldNames            []string
	fields                []*projection.Field
	boxText               string
	box                   projection.Box
	isFollowing, isByStep bool
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export ID",
		Short: "Write a run's records as JSON Lines or Parquet",
		Long:  "Write the records of every step that all agents have reached, ordered by step and then by id.",
		Example: `  outstep export town --output town.parquet
  outstep export town --steps 100:200 --agent mei --fields step,x,y,output`,
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	var options exportOptions
	flags := command.Flags()
	flags.StringVar(&options.format, "format", "",
		"write the `FORMAT` jsonl or parquet (default: parquet for a .parquet file, otherwise jsonl)")
	flags.StringVarP(&options.outputPath, "output", "o", "",
		"write to `FILE` instead of stdout; it appears only when complete")
	flags.StringArrayVar(&options.agentIDs, "agent", nil, "select the agent `ID` (repeatable)")
	steps := flags.String("steps", ":", "select the inclusive `RANGE` FIRST:LAST, FIRST:, :LAST, one step, or last")
	flags.StringSliceVar(&options.fieldNames, "fields", nil,
		"select `NAMES` from "+strings.Join(projection.ListFieldNames(), ",")+" (default: id to send)")
	flags.StringVar(&options.boxText, "box", "", "select the records within the inclusive `AREA` X0,Y0,X1,Y1")
	flags.BoolVarP(&options.isFollowing, "follow", "f", false,
		"also write each later step once it is complete, until the run is completed or canceled")
	flags.BoolVar(&options.isByStep, "by-step", false, "with --follow, write each step as one JSON array")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("format",
		cobra.FixedCompletions(slices.Sorted(maps.Keys(exportFormats)), cobra.ShellCompDirectiveNoFileComp)))
	command.PreRunE = func(command *cobra.Command, _ []string) (err error) {
		if options.format == "" {
			if options.format, err = inferExportFormat(options.outputPath); err != nil {
				return err
			}
		}
		if exportFormats[options.format] == nil {
			return newInputError("--format must be jsonl or parquet, got %q", options.format)
		}
		if options.format == "parquet" && options.outputPath == "" && isTerminal(command.OutOrStdout()) {
			return newInputError("Parquet is binary; pass --output or redirect stdout")
		}
		options.fields, err = projection.SelectFields(options.fieldNames)
		if err != nil {
			return newInputError("--fields: %w", err)
		}
		if options.box, err = projection.ParseBox(options.boxText); err != nil {
			return newInputError("--box: %w", err)
		}
		options.steps, err = parseStepRange(*steps)
		return cmp.Or(err, options.checkFollowing())
	}
	exportRun := func(ctx context.Context, run openRun) error {
		if run.MinStep < run.Steps && run.State != api.StateCompleted {
			command.PrintErrf("Run %q is %s: only steps %d to %d of %d are complete and can be exported.\n",
				run.ID, run.State, run.FirstStep, run.MinStep, run.Steps)
		}
		write := func(output io.Writer) error { return options.exportRecords(ctx, run, output) }
		if options.outputPath == "" {
			return write(protectTerminal(command.OutOrStdout()))
		}
		return writeOutputFile(options.outputPath, write)
	}
	var connection connectionFlags
	connection.register(command)
	connection.registerArchive(command)
	command.MarkFlagsMutuallyExclusive("archive", "follow")
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.isFollowing {
			return options.followRecords(command, &connection, arguments[0])
		}
		return connection.useRun(command.Context(), api.RunReference{ID: arguments[0]}, exportRun)
	}
	return command
}

func (options *exportOptions) exportRecords(ctx context.Context, run openRun, output io.Writer) error {
	firstStep, lastStep, err := options.steps.resolveBounds(run.RunStatus)
	if err != nil {
		return err
	}
	ids, agents, err := options.findAgents(ctx, run)
	if err != nil {
		return err
	}
	selection := api.Selection{
		FirstStep: firstStep, LastStep: lastStep,
		Agents: api.BuildAgentRanges(agents...), Omitted: projection.FindUnusedParts(options.fields),
	}
	writer := exportFormats[options.format](output, ids, options.fields)
	if withMetadata, ok := writer.(export.MetadataWriter); ok {
		spec, err := run.GetSpec(ctx, run.RunReference)
		if err != nil {
			return err
		}
		withMetadata.SetMetadata(export.BuildMetadata(run.RunStatus, spec, selection))
	}
	err = run.ScanRecords(ctx, run.RunReference, selection, func(record *world.Record) error {
		isOtherAgent := run.HasBirths() && options.agentIDs != nil &&
			!slices.Contains(options.agentIDs, string(record.ID))
		if isOtherAgent || !options.box.Contains(record.Position) {
			return nil
		}
		return writer.WriteRecord(record)
	})
	if err != nil {
		return err
	}
	return writer.Finish()
}

// findAgents returns the run's ids and the selected indexes. In a run with births, it only checks the selected ids.
func (options *exportOptions) findAgents(
	ctx context.Context, run openRun,
) (ids []string, agents []world.AgentIndex, err error) {
	if run.HasBirths() {
		for index := 0; index < len(options.agentIDs) && err == nil; index++ {
			err = run.CheckAgent(ctx, run.RunStatus, options.agentIDs[index])
		}
		return nil, nil, err
	}
	ids, err = run.GetAgentIDs(ctx, run.RunReference)
	agents = make([]world.AgentIndex, len(options.agentIDs))
	for index := 0; index < len(agents) && err == nil; index++ {
		agents[index], err = findAgent(ids, options.agentIDs[index])
	}
	slices.Sort(agents)
	return ids, agents, err
}

// descriptorPathPattern matches a file that the shell has opened, and may be appending to.
var descriptorPathPattern = regexp.MustCompile(`^/(dev/std(out|err)|(dev|proc/\w+)/fd/\d+)$`)

// writeOutputFile replaces a regular file atomically, through any symbolic link. A device or pipe is written directly.
func writeOutputFile(path string, write func(io.Writer) error) error {
	info, statErr := os.Stat(path)
	if statErr == nil && !info.Mode().IsRegular() || descriptorPathPattern.MatchString(path) {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return newInputError("--output: %w", err)
		}
		return cmp.Or(write(file), file.Close())
	}
	target, err := resolveOutputPath(path)
	if err != nil {
		return err
	}
	// As with a shell's redirection, a new file follows the umask and an existing one keeps its mode.
	if statErr != nil {
		return atomicfile.Write(target, 0o666, func(file *os.File) error { return write(file) })
	}
	return atomicfile.Write(target, 0o600, func(file *os.File) error {
		return cmp.Or(write(file), file.Chmod(info.Mode().Perm()))
	})
}

// resolveOutputPath follows symbolic links, and requires an existing directory.
func resolveOutputPath(path string) (string, error) {
	if _, err := os.Stat(filepath.Dir(path) + "/"); err != nil {
		return "", newInputError("--output: %w", err)
	}
	target, _ := filepath.EvalSymlinks(path) // empty for a new file
	return cmp.Or(target, path), nil
}

// stepRange is inclusive. A bound of lastCompleteStep stands for the run's lowest clock.
type stepRange struct{ first, last world.Step }

const lastCompleteStep world.Step = -1

func parseStepRange(text string) (stepRange, error) {
	if text == "last" {
		return stepRange{lastCompleteStep, world.MaxStep}, nil
	}
	firstText, lastText, isRange := strings.Cut(text, ":")
	if isRange {
		firstText, lastText = cmp.Or(firstText, "0"), cmp.Or(lastText, fmt.Sprint(world.MaxStep))
	} else {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 31)
	last, lastErr := strconv.ParseUint(lastText, 10, 31)
	if firstErr != nil || lastErr != nil || first > last {
		return stepRange{}, newInputError("--steps: expected a step, FIRST:LAST with FIRST <= LAST, or last; got %q",
			text)
	}
	return stepRange{world.Step(first), world.Step(last)}, nil
}

// resolveBounds returns the part of the range that every agent has reached, which must not be empty.
func (steps stepRange) resolveBounds(status *api.RunStatus) (first, last world.Step, err error) {
	if steps.first == lastCompleteStep {
		steps.first = status.MinStep
	}
	first, last = max(steps.first, status.FirstStep), min(steps.last, status.MinStep)
	if first > last {
		err = newInputError("--steps selects none of the complete steps, which are %d to %d",
			status.FirstStep, status.MinStep)
	}
	return first, last, err
}
