// Package scenario reads and validates scenario files and agents files.
package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// Scenario is a validated scenario file with its defaults filled in.
type Scenario struct {
	// With From, Spec.FirstStep is From.Step and the caller sets Spec.AgentCount.
	// With kind stub, Spec.Model.Urls may be empty until the caller starts a stub.
	Spec *pb.RunSpec
	// Agents is in id order, with Public and Private never nil. It is empty with From.
	Agents []world.Agent
	From   *Origin
	Edits  *Edits
	// Inputs is nil if the scenario has no list of its own.
	Inputs *InputList
	// TimeScale, RedrawShare and Backend configure a stub process that is started for the run.
	TimeScale, RedrawShare float64
	Backend                backend.Settings
	// IsOverriddenByKey has the dotted path of each given value, except for sections with keys.
	IsOverriddenByKey map[string]bool
	// ReplacedKeys has the dotted path of each value that an override sets or removes as a whole.
	ReplacedKeys []string
}

// Origin names the snapshot of another run that provides the initial states.
type Origin struct {
	Run       string     `json:"run"`
	Step      world.Step `json:"step"`
	EditsFile string     `json:"edits"`
	Reuse     bool       `json:"reuse"`
}

// Load reads the scenario at path and the agents that it names. Each override
// has the form "model.timeout=5s" and replaces the file's value for that key.
func Load(path string, overrides ...string) (*Scenario, error) {
	input, err := ReadInput(path)
	if err != nil {
		return nil, err
	}
	return input.Parse(overrides...)
}

// Parse is Load for content in memory. It uses path in errors and to locate agents.file.
func Parse(path string, content []byte, overrides ...string) (*Scenario, error) {
	return Input{Name: path, Content: content, Directory: filepath.Dir(path)}.Parse(overrides...)
}

// Parse is Load for the input.
func (input Input) Parse(overrides ...string) (*Scenario, error) {
	var sources []*source
	var replacedKeys []string
	for _, text := range overrides {
		override, err := parseOverride(text)
		if err != nil {
			return nil, err
		}
		sources, replacedKeys = append(sources, override), append(replacedKeys, listReplacedKeys("", override.root)...)
	}
	document, keys, err := decodeDocument(input.Name, input.Content, sources)
	if err != nil {
		return nil, err
	}
	scenario, err := document.buildScenario(keys)
	if err == nil {
		err = input.checkRequestSize(document)
	}
	if err == nil && scenario.From == nil {
		scenario.Agents, err = document.loadAgents(input, keys, scenario.Spec)
		scenario.Spec.AgentCount = int32(len(scenario.Agents))
	} else if err == nil && scenario.From.EditsFile != "" {
		var editsPath string
		if editsPath, err = input.resolvePath("from.edits", scenario.From.EditsFile); err == nil {
			scenario.Edits, err = loadEdits(editsPath, scenario.Spec)
		}
	} else if err == nil && keys.hasKey("from.edits") {
		err = settings.NewKeyError("from.edits", "is empty; name a file, or set it to null to fork without edits")
	}
	if err == nil {
		scenario.Inputs, err = document.loadInputs(input, keys, scenario)
	}
	if invalid, ok := errors.AsType[*settings.KeyError](err); ok {
		return nil, fmt.Errorf("%s: %w", keys.locateKey(invalid.Key), err)
	}
	if err != nil {
		return nil, err
	}
	scenario.IsOverriddenByKey, scenario.ReplacedKeys = keys.classifyLeafKeys(), replacedKeys
	return scenario, nil
}

func (keys keyLocations) classifyLeafKeys() (isOverriddenByKey map[string]bool) {
	isOverriddenByKey = map[string]bool{}
	for key, location := range keys {
		isOverriddenByKey[key] = strings.HasPrefix(location, overridePrefix)
	}
	for key := range keys {
		delete(isOverriddenByKey, key[:max(0, strings.LastIndexByte(key, '.'))])
	}
	return isOverriddenByKey
}

func (document *document) loadAgents(input Input, keys keyLocations, spec *pb.RunSpec) ([]world.Agent, error) {
	if keys.hasKey(agentListKey) {
		return document.readAgentList(keys, spec)
	}
	if document.Agents.File == "" {
		residents := town.New(spec.GetRules(), document.Model.Stub.Settings)
		agents := residents.GenerateAgents(spec.Seed, document.Agents.Generate.Count)
		if _, err := FindUnusableAgent(spec, agents); err != nil {
			return nil, &settings.KeyError{Key: "agents.generate", Cause: err}
		}
		return agents, nil
	}
	path, err := input.resolvePath("agents.file", document.Agents.File)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, &settings.KeyError{Key: "agents.file", Cause: err}
	}
	defer file.Close()
	return readAgents(path, file, document.Agents.fileLayout, spec)
}
