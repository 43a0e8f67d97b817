package cli

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"outstep/examples"
	"outstep/sdk/python"
)

func init() { registerCommand(newInitCommand) }

// pythonPackageDirectory is not a valid module name, so it cannot shadow the installed package.
const pythonPackageDirectory = "outstep-service"

// A virtual environment also works where pip may not change the system's Python (PEP 668).
const initInstructions = `Wrote the examples and the Python package. To install it, with Python 3.10 or later:

  cd %s && python3 -m venv .venv && .venv/bin/python -m pip install ./` + pythonPackageDirectory + `

In that directory:

  .venv/bin/python village.py   serves agent logic that you can edit
  outstep run village.yaml      runs it, in a second terminal

  outstep run quickstart.yaml   runs a town on the built-in model, without Python

porting.py adds long memory, conversations and a shared object. daily.py adds async and idle steps.
remote.py has a bus, a phone call, a broadcast and a market, and city.py combines them with daily.py.
talk.py adds conversations to daily.py, scenes.py has group scenes, and feed.py a social network.
`

const shadowWarning = `
Delete outstep_service.py from that directory, or Python imports it instead of the package.
`

func newInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "init [DIR]",
		Short:   "Write the quickstart scenario, the Python examples and the Python package",
		GroupID: groupSimulate,
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := filepath.Abs(filepath.Join(arguments...))
			if err == nil {
				err = writeExamples(directory)
			}
			if err != nil {
				return err
			}
			command.PrintErrf(initInstructions, quoteShellWord(directory))
			if _, err := os.Stat(filepath.Join(directory, "outstep_service.py")); err == nil {
				command.PrintErr(shadowWarning)
			}
			return nil
		},
	}
}

// writeExamples writes no file if any would replace different content.
func writeExamples(directory string) error {
	contents := map[string][]byte{}
	addFiles := func(files fs.FS, getTargetPath func(name string) string) error {
		return fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				contents[filepath.Join(directory, getTargetPath(name))], err = fs.ReadFile(files, name)
			}
			return err
		})
	}
	if err := errors.Join(
		addFiles(examples.Files, path.Base),
		addFiles(python.Files, func(name string) string { return path.Join(pythonPackageDirectory, name) }),
	); err != nil {
		return err
	}
	for _, target := range slices.Sorted(maps.Keys(contents)) {
		if existing, err := os.ReadFile(target); err == nil && !bytes.Equal(existing, contents[target]) {
			return newInputError("%s exists with other content; move it or choose another directory", target)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for target, content := range contents {
		if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(target, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
