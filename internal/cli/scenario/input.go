package scenario

import (
	"io"
	"os"
	"path/filepath"

	"outstep/internal/rpc/api"
	"outstep/internal/world/settings"
)

// maxRequestedCount bounds agents.generate in a request, whose few bytes would otherwise fill a server's memory.
const maxRequestedCount = 100_000

// Input is the text of a scenario.
type Input struct {
	// Name stands for the text in errors.
	Name    string
	Content []byte
	// Directory is the base of the paths in the scenario. It is empty for a request to a server, which opens no file.
	Directory string
}

// ReadInput reads the scenario at path, or standard input for "-".
func ReadInput(path string) (input Input, err error) {
	file, input := os.Stdin, Input{Name: "standard input", Directory: "."}
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return input, err
		}
		defer file.Close()
		input = Input{Name: path, Directory: filepath.Dir(path)}
	}
	input.Content, err = io.ReadAll(io.LimitReader(file, api.MaxScenarioBytes+1))
	return input, err
}

// resolvePath locates the file that key names. Every path in a scenario must pass through it.
func (input Input) resolvePath(key, path string) (string, error) {
	switch {
	case input.Directory == "":
		return "", settings.NewKeyError(key, "a server reads no file; send a list instead, or use outstep submit")
	case filepath.IsAbs(path):
		return path, nil
	default:
		return filepath.Join(input.Directory, path), nil
	}
}

// checkRequestSize refuses a request whose agents take memory out of proportion to its size.
func (input Input) checkRequestSize(document *document) error {
	switch {
	case input.Directory != "":
		return nil
	case document.From != nil:
		return settings.NewKeyError("from", "a server creates no fork; use outstep submit")
	case document.Agents.Generate.Count > maxRequestedCount:
		return settings.NewKeyError("agents.generate.count",
			"a server generates at most %d agents; use outstep submit", maxRequestedCount)
	default:
		return nil
	}
}
