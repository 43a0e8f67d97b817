package observer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v4"

	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

// Scenario describes the observed run.
type Scenario struct {
	StepCount int
	// Town is nil if the product generates the agents and its stub computes their steps.
	Town *modelservice.Town
	// ModelURL is the address at which workers reach the recording model service.
	ModelURL     string
	ModelTimeout time.Duration
	// A positive URLCount lists the service in model.urls that many times, each as an endpoint of its own.
	URLCount int
	// Speculative turns on hedging and prediction.
	Speculative bool

	budget   history.Usage
	rules    history.Rules
	document map[string]any
}

// NewTownScenario returns the scenario of town.
func NewTownScenario(town *modelservice.Town) Scenario {
	rules := town.GetRules()
	document := map[string]any{
		"seed": rules.Seed, "radius": rules.Radius, "max_speed": modelservice.MaxSpeed,
		"max_neighbors": rules.MaxNeighborCount,
		"world":         map[string]any{"width": modelservice.WorldSize, "height": modelservice.WorldSize},
		"agents":        map[string]any{"file": "agents.jsonl"},
		"model":         map[string]any{"kind": "http"},
	}
	if town.Lookahead > 0 {
		document["lookahead"], document["counter_names"] = town.Lookahead, modelservice.CounterNames
	}
	return Scenario{StepCount: town.StepCount, Town: town, ModelTimeout: time.Minute, rules: rules, document: document}
}

// ParseStubScenario parses a scenario with generated agents, the stub model and the Euclidean metric.
func ParseStubScenario(text []byte) (Scenario, error) {
	scenario := Scenario{ModelTimeout: time.Minute, rules: history.Rules{MaxSkew: modelservice.TownRules.MaxSkew}}
	err := errors.Join(yaml.Unmarshal(text, &scenario.document), yaml.Unmarshal(text, &scenario.rules))
	scenario.StepCount, _ = scenario.document["steps"].(int)
	return scenario, err
}

// WriteFiles writes the scenario into directory and returns the path of its YAML file.
func (scenario Scenario) WriteFiles(directory string) (string, error) {
	model, found := scenario.document["model"].(map[string]any)
	if !found {
		return "", errors.New("the scenario has no model section")
	}
	scenario.document["steps"] = scenario.StepCount
	model["url"], model["timeout"] = scenario.ModelURL, scenario.ModelTimeout.String()
	if scenario.URLCount > 0 {
		urls := make([]string, scenario.URLCount)
		for index := range urls {
			urls[index] = fmt.Sprint(scenario.ModelURL, "?endpoint=", index)
		}
		model["urls"] = urls
		delete(model, "url")
	}
	if scenario.budget != (history.Usage{}) {
		model["budget"] = scenario.budget
	}
	if scenario.Speculative {
		model["hedging"] = map[string]any{"budget": history.SpeculationBudget}
		model["prediction"] = map[string]any{"budget": history.SpeculationBudget, "no_side_effects": true}
	}
	if scenario.Town != nil {
		if err := scenario.addParamChanges(); err != nil {
			return "", err
		}
		var lines []byte
		for _, agent := range scenario.Town.BuildAgents() {
			lines = fmt.Appendf(lines, `{"id":%q,"x":%d,"y":%d,"public":%s,"private":%s}`+"\n",
				agent.ID, agent.X, agent.Y, agent.Public, agent.Private)
		}
		if err := os.WriteFile(filepath.Join(directory, "agents.jsonl"), lines, 0o600); err != nil {
			return "", err
		}
	}
	text, err := yaml.Marshal(scenario.document)
	path := filepath.Join(directory, "scenario.yaml")
	return path, errors.Join(err, os.WriteFile(path, text, 0o600))
}

func (scenario Scenario) addParamChanges() error {
	var entries []map[string]any
	for _, change := range scenario.Town.ParamChanges {
		var params any
		if err := yaml.Unmarshal(change.Params, &params); err != nil {
			return err
		}
		entries = append(entries, map[string]any{"step": change.Step, "params": params})
		scenario.document["param_changes"] = entries
	}
	return nil
}

// describe fills in what the checkers must know about the scenario.
func (scenario Scenario) describe(recorded *history.History) {
	recorded.Rules, recorded.Speculative, recorded.Deterministic = scenario.rules, scenario.Speculative, true
	if scenario.Town != nil {
		recorded.Initial, recorded.Deterministic = scenario.Town.BuildAgents(), !scenario.Town.Varying
		recorded.Rules.ParamChanges = scenario.Town.ParamChanges
	}
}
