package scenario

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// member is one key of a JSON agent, or one cell of a CSV row.
type member struct {
	name string
	// value is valid JSON and valid UTF-8.
	value jsontext.Value
	// isKey marks the member "id" that stands for the agent's key in an object of agents.
	isKey bool
}

// agentVisitor receives an agent and the line on which it starts. members and their values are reused after it returns.
type agentVisitor func(line int, members []member) error

// readAgents returns the agents of a file in id order.
func readAgents(path string, reader io.ReadSeeker, layout fileLayout, spec *pb.RunSpec) ([]world.Agent, error) {
	builder, err := newAgentBuilder(layout, spec)
	if err != nil {
		return nil, err
	}
	err = checkEntryCount(reader, world.MaxAgentCount, "agents", func(reader io.Reader, visit agentVisitor) error {
		return layout.scanAgents(path, reader, visit)
	})
	if err != nil {
		return nil, err
	}
	var agents []world.Agent
	linesByID := map[string]int{}
	err = layout.scanAgents(path, reader, func(line int, members []member) error {
		agent, err := builder.buildAgent(members)
		switch {
		case err != nil:
			return err
		case linesByID[agent.ID] != 0:
			return fmt.Errorf("duplicate id %q, first defined on line %d; if no column is unique, set agents.ids: row",
				agent.ID, linesByID[agent.ID])
		case len(agents) == world.MaxAgentCount:
			return fmt.Errorf("more than %d agents", world.MaxAgentCount)
		}
		if len(agents) == cap(agents) {
			agents = slices.Grow(agents, len(agents)) // append's growth of 25% would copy each agent five times
		}
		linesByID[agent.ID], agents = line, append(agents, agent)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(agents) == 0 {
		return nil, locateError(path, 1, errors.New("file has no agents"))
	}
	if err := builder.checkColumnsExist(path); err != nil {
		return nil, err
	}
	hasAgent := func(id string) bool { return linesByID[id] != 0 }
	for index := range agents {
		if err := checkFollows(&agents[index], hasAgent); err != nil {
			return nil, locateError(path, linesByID[agents[index].ID], err)
		}
	}
	if index, err := FindUnusableAgent(spec, agents); err != nil {
		if _, concernsScenario := errors.AsType[*settings.KeyError](err); concernsScenario {
			return nil, err
		}
		return nil, locateError(path, linesByID[agents[index].ID], err)
	}
	slices.SortFunc(agents, func(a, b world.Agent) int { return strings.Compare(a.ID, b.ID) })
	return agents, nil
}

func locateError(path string, line int, err error) error {
	return fmt.Errorf("%s:%d: %w", path, line, err)
}
