package planner

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/stub/town"
	"outstep/internal/analysis/workload"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// CheckPilotSpec returns an error if planned differs from the pilot run in a setting that
// determines moves and latencies. A plan takes those from the pilot, so it cannot use that setting.
func CheckPilotSpec(pilot, planned *pb.RunSpec) error {
	pilotModel, plannedModel := pilot.GetModel(), planned.GetModel()
	pilotTown, err := town.ParseHeader(pilotModel.GetStub())
	if err != nil {
		return err
	}
	plannedTown, err := town.ParseHeader(plannedModel.GetStub())
	if err != nil {
		return err
	}
	var key string
	switch {
	case planned.AgentCount != 0 && planned.AgentCount != pilot.AgentCount:
		return fmt.Errorf("it has %d agents, but the scenario has %d", pilot.AgentCount, planned.AgentCount)
	case planned.Seed != pilot.Seed:
		key = "seed"
	case planned.Params != pilot.Params:
		key = "params"
	case !proto.Equal(&pb.RunSpec{ParamChanges: planned.ParamChanges}, &pb.RunSpec{ParamChanges: pilot.ParamChanges}):
		key = "param_changes"
	case planned.HasBirths() != pilot.HasBirths():
		key = "max_agents"
	case planned.Lookahead != pilot.Lookahead:
		key = "lookahead"
	case planned.MessageDelay != pilot.MessageDelay:
		key = "message_delay"
	case plannedModel.GetKind() != pilotModel.GetKind():
		key = "model.kind"
	case plannedModel.GetVersion() != pilotModel.GetVersion():
		key = "model.version"
	case !proto.Equal(plannedModel.GetOpenai().CopyAnswerSettings(), pilotModel.GetOpenai().CopyAnswerSettings()):
		key = "model.openai"
	case plannedTown.GetSettings() != pilotTown.GetSettings():
		key = "model.stub"
	case strings.Contains(plannedModel.GetOpenai().GetSystemPrompt()+plannedModel.GetOpenai().GetPrompt(),
		".Neighbors") && !haveSameNeighbors(planned.GetRules(), pilot.GetRules()):
		key = "radius, metric or max_neighbors, and so in its prompts"
	default:
		return nil
	}
	return fmt.Errorf("the scenario differs in %s, whose effect the saved steps cannot show", key)
}

func haveSameNeighbors(first, second world.Rules) bool {
	return first.Radius == second.Radius && first.Metric == second.Metric && first.MaxNeighbors == second.MaxNeighbors
}

// CheckPilotTrace returns an error unless a run with trace.Rules could produce the positions and the idle
// steps in trace.
func CheckPilotTrace(trace *workload.Trace, pilotRules world.Rules) error {
	previous, rules := trace.Frames[0], trace.Rules
	if !haveSameNeighbors(rules, pilotRules) && trace.CountSteps(workload.IdleUntilChange, workload.WakingCall) > 0 {
		return errors.New("the scenario differs in radius, metric or max_neighbors, which decide when idle agents wake")
	}
	for _, frame := range trace.Frames {
		for agent, position := range frame.Positions {
			if frame.Kinds[agent] == workload.Absent {
				continue
			}
			if err := settings.CheckPosition(rules, int64(position.X), int64(position.Y)); err != nil {
				return fmt.Errorf("at step %d, %w", frame.Step, err)
			}
			mayTravel := rules.Lookahead > 0 && frame.Kinds[agent] == workload.IdleNeverWaking ||
				frame.Kinds[agent] == workload.Birth
			if origin := previous.Positions[agent]; !mayTravel &&
				!rules.Metric.IsWithin(origin, position, rules.MaxSpeed) {
				return fmt.Errorf("the scenario's max_speed and metric forbid the move from (%d, %d) to (%d, %d) "+
					"at step %d", origin.X, origin.Y, position.X, position.Y, frame.Step)
			}
		}
		for _, child := range frame.GetChildren() {
			if !rules.Metric.IsWithin(previous.Positions[child.Parent], frame.Positions[child.Agent], rules.MaxSpeed) {
				return fmt.Errorf("the scenario's max_speed and metric forbid the position of child %q", child.ID)
			}
		}
		previous = frame
	}
	return nil
}

// CheckTimeout returns an error if a call of trace would time out even on an idle endpoint.
func CheckTimeout(trace *workload.Trace, config Config) error {
	if config.Backend.HasGPU() {
		return nil // the latencies of trace do not apply
	}
	timeout := config.Model.GetTimeout().AsDuration()
	for _, frame := range trace.Frames {
		seconds := float64(slices.Max(frame.LatencyMicroseconds)) / 1e6 * config.TimeScale
		if seconds > timeout.Seconds() {
			return fmt.Errorf("model.timeout is %v, but a call at step %d takes %.3g s; "+
				"a plan does not cover failed calls", timeout, frame.Step, seconds)
		}
	}
	return nil
}
