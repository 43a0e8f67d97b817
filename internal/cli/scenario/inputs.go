package scenario

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const inputListKey = "inputs.list"

// InputList is the scenario's list of inputs. A file may have millions, so each scan reads it again.
type InputList struct {
	// name is the path of the file. If it is inputListKey, text has one input on each line instead.
	name string
	text []byte
	// count is the number of inputs that the first scan has found, or -1 before that.
	count int
}

// loadInputs returns nil if the scenario has no list. The caller checks the recipients of a fork's.
func (document *document) loadInputs(input Input, keys keyLocations, scenario *Scenario) (list *InputList, err error) {
	switch text := document.Inputs.List; {
	case !keys.hasKey("inputs"):
		return nil, nil
	case keys.hasKey(inputListKey) && strings.HasPrefix(text, "["):
		lines, _ := readArrayAsLines(newJSONDecoder(bytes.NewBufferString(text)), len(text)) // It is valid JSON.
		list = &InputList{inputListKey, bytes.ReplaceAll(lines[1:len(lines)-1], []byte(",\n"), []byte("\n")), -1}
	case keys.hasKey(inputListKey):
		return nil, settings.NewKeyError(inputListKey,
			`expected a list such as [{"agent":"ada","step":5,"body":"Hello"}]`)
	case document.Inputs.File == "":
		return nil, settings.NewKeyError("inputs", "one of inputs.file and inputs.list is required")
	default:
		list = &InputList{count: -1}
		if list.name, err = input.resolvePath("inputs.file", document.Inputs.File); err != nil {
			return nil, err
		}
	}
	return list, list.CheckRecipients(func(input *world.ExternalInput) bool {
		_, exists := world.SortedAgents(scenario.Agents).FindIndex(input.Agent)
		return exists || input.Agent == "" || scenario.From != nil || scenario.Spec.CouldSpawn(input.Agent)
	})
}

// CheckRecipients returns an error for the first input that is invalid, or that isValid refuses. list may be nil.
func (list *InputList) CheckRecipients(isValid func(*world.ExternalInput) bool) error {
	if list == nil {
		return nil
	}
	return list.scanLines(func(line int, input world.ExternalInput) error {
		if isValid(&input) {
			return nil
		}
		return locateError(list.name, line, fmt.Errorf("no agent has or can get the id %q", input.Agent))
	})
}

// Scan passes the inputs to visit, in order. list may be nil.
func (list *InputList) Scan(visit func(world.ExternalInput) error) error {
	if list == nil {
		return nil
	}
	return list.scanLines(func(_ int, input world.ExternalInput) error { return visit(input) })
}

// ReadAll returns the inputs with the indexes that a new run gives them. list may be nil.
func (list *InputList) ReadAll() (inputs []world.ExternalInput, err error) {
	err = list.Scan(func(input world.ExternalInput) error {
		input.Index = int32(len(inputs))
		inputs = append(inputs, input)
		return nil
	})
	return inputs, err
}

func (list *InputList) scanLines(visit func(line int, input world.ExternalInput) error) error {
	var source io.Reader = bytes.NewReader(list.text)
	if list.name != inputListKey {
		file, err := os.Open(list.name)
		if err != nil {
			return &settings.KeyError{Key: "inputs.file", Cause: err}
		}
		defer file.Close()
		source = newTextReader(file)
	}
	lines, line, count := bufio.NewScanner(source), 1, 0
	lines.Buffer(nil, api.MaxInputBytes)
	for ; lines.Scan(); line++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		input, err := api.ParseInput(lines.Bytes())
		if err == nil && input.Step == api.NoStep {
			err = errors.New("an input in a list needs a step")
		} else if err != nil && count == 0 && bytes.HasPrefix(bytes.TrimSpace(lines.Bytes()), []byte("[")) {
			err = errors.New("expected one object on each line, got an array; an array belongs in inputs.list")
		}
		if err := cmp.Or(err, settings.CheckRange("step", input.Step, 1, world.MaxStep)); err != nil {
			return locateError(list.name, line, errors.New(err.Error())) // A KeyError would name a scenario's key.
		}
		if err := visit(line, input); err != nil {
			return err
		}
		count++
	}
	switch {
	case lines.Err() != nil:
		return locateError(list.name, line, lines.Err())
	case list.count < 0:
		list.count = count
	case list.count != count:
		return fmt.Errorf("%s had %d inputs and now has %d; it is read twice, so it must be a regular file "+
			"that does not change", list.name, list.count, count)
	}
	return nil
}
