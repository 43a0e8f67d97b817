// Package openai computes an agent step with one chat completion. It turns a request of the
// model protocol into a completion request, and the completion into a response of that
// protocol. It performs no I/O: package model sends the request and validates the response.
package openai

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/template"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// Inclusive limits of the settings.
const (
	maxTemplateBytes  = 64 << 10
	maxModelNameBytes = 1 << 10
	maxMemoryCount    = 500
	maxTemperature    = 2
)

var (
	// jsonOptions accept and preserve everything that an opaque value may hold.
	jsonOptions = json.JoinOptions(
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true),
	)
	// strictOptions refuse the members that decoding would drop: unknown and duplicate ones.
	strictOptions = json.JoinOptions(json.RejectUnknownMembers(true), jsontext.AllowInvalidUTF8(true))
)

// Adapter holds one run's settings. It is safe for concurrent use.
type Adapter struct {
	replyFormat
	settings             *pb.OpenAI
	prompt, systemPrompt *template.Template
	// model is nil if the name is constant, and so one of fixedFields.
	model *template.Template
	// fixedFields is the JSON object of the request fields that are equal in every step. shortReplyFields
	// replaces it in some probes.
	fixedFields, shortReplyFields jsontext.Value
	spec                          *pb.RunSpec
}

// NewAdapter validates the model settings of spec, whose defaults must have been
// filled in. Every error is a *settings.KeyError.
func NewAdapter(spec *pb.RunSpec) (*Adapter, error) {
	options := spec.GetModel().GetOpenai()
	prompt, promptError := parseTemplate("prompt", options.GetPrompt(), options.GetRevision())
	systemPrompt, systemPromptError := parseTemplate("system_prompt", options.GetSystemPrompt(), options.GetRevision())
	var model *template.Template
	var modelError error
	if hasModelTemplate(options) {
		model, modelError = parseTemplate("model", options.GetModel(), options.GetRevision())
	}
	format := replyFormat{
		rules: spec.GetRules(), maxIdleSteps: world.Step(options.GetMaxIdleSteps()),
		maxMessageCount: int(options.GetMaxMessages()), revision: options.GetRevision(),
		allowsProse: options.GetAllowProse(),
	}
	fixedFields, fieldError := buildFixedFields(options, format, options.GetMaxTokens())
	shortReplyFields, _ := buildFixedFields(options, format, min(options.GetMaxTokens(), shortReplyTokens))
	budgetError := validateBudget(spec.GetModel().GetBudget())
	err := cmp.Or(validateSettings(options), modelError, promptError, systemPromptError, fieldError, budgetError)
	if err != nil {
		return nil, err
	}
	if format.maxMessageCount > 0 && spec.GetLookahead() == 0 {
		return nil, newSettingError("max_messages", "needs lookahead")
	}
	return &Adapter{format, options, prompt, systemPrompt, model, fixedFields, shortReplyFields, spec}, nil
}

func hasModelTemplate(options *pb.OpenAI) bool { return strings.Contains(options.GetModel(), "{{") }

func newSettingError(key, format string, arguments ...any) error {
	return settings.NewKeyError("model.openai."+key, format, arguments...)
}

func validateSettings(options *pb.OpenAI) error {
	switch {
	case options.GetModel() == "":
		return newSettingError("model", "required key is missing")
	case strings.TrimSpace(options.GetPrompt()) == "":
		return newSettingError("prompt", "required key is missing")
	case options.GetMaxTokens() < 1:
		return newSettingError("max_tokens", "must be at least 1, got %d", options.GetMaxTokens())
	case options.GetContextTokens() < 0:
		return newSettingError("context_tokens", "must not be negative, got %d", options.GetContextTokens())
	}
	return cmp.Or(
		settings.CheckRange("model.openai.revision", options.GetRevision(), 0, LatestRevision),
		settings.CheckRange("model.openai.max_memories", options.GetMaxMemories(), 0, maxMemoryCount),
		settings.CheckRange("model.openai.max_idle_steps", options.GetMaxIdleSteps(), 0, world.MaxIdleSteps),
		settings.CheckRange("model.openai.max_messages", options.GetMaxMessages(), 0, world.MaxSendCount),
		settings.CheckRange("model.openai.temperature", options.GetTemperature(), 0, maxTemperature),
		checkChoice("max_tokens_field", options.ResolveMaxTokensField(), maxTokensFields...),
		checkChoice("system_role", getSystemRole(options), "system", "developer", "user"),
	)
}

func checkChoice(key, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return newSettingError(key, "must be one of %s; got %.64q", strings.Join(choices, ", "), value)
}

// validateBudget refuses a limit on a total that no completion adds to.
func validateBudget(budget map[string]float64) error {
	names := []string{"calls", totalUsage, promptUsage, completionUsage, cachedUsage, cacheWriteUsage}
	for _, name := range slices.Sorted(maps.Keys(budget)) {
		if !slices.Contains(names, name) {
			return settings.NewKeyError("model.budget", "kind openai never reports %.64q; expected names among %s",
				name, strings.Join(names, ", "))
		}
	}
	return nil
}

// ValidateAgent checks that the adapter can keep an initial state, and that the templates can
// print it: in the agent's first prompt, in a later one, and as the state of a neighbor.
func (adapter *Adapter) ValidateAgent(agent *world.Agent, firstStep world.Step) error {
	request := &world.Request{Step: firstStep + 1, Params: adapter.spec.FindParams(firstStep + 1), Agent: *agent}
	if err := adapter.renderSamples(request); err != nil {
		return fmt.Errorf("agent %q: %w", agent.ID, err)
	}
	return nil
}

// ValidateParamChanges checks that the templates can print each later value of params, with agent as the sample.
func (adapter *Adapter) ValidateParamChanges(agent *world.Agent) error {
	for _, change := range adapter.spec.GetParamChanges() {
		request := &world.Request{Step: world.Step(change.GetStep()), Params: change.GetParams(), Agent: *agent}
		if err := adapter.renderSamples(request); err != nil && change.GetStep() > adapter.spec.GetFirstStep() {
			return settings.NewKeyError("param_changes", "step %d: %w", change.GetStep(), err)
		}
	}
	return nil
}

var errExcessMemories = errors.New("the first step would drop initial memories")

// ValidateEditedAgent checks a private state that a user has written. One that a fork inherits may exceed a lower
// max_memories.
func (adapter *Adapter) ValidateEditedAgent(agent *world.Agent) error {
	state, err := parseAgentState(agent, adapter.rules)
	if err != nil {
		return err
	}
	return adapter.checkMemoryCount(state)
}

func (adapter *Adapter) checkMemoryCount(state *agentState) error {
	count, limit := len(state.private.Memories), int(adapter.settings.GetMaxMemories())
	if count > limit && adapter.revision >= 2 {
		return fmt.Errorf("%w: it has %d, and model.openai.max_memories is %d; raise that, "+
			"or keep lasting facts under another key", errExcessMemories, count, limit)
	}
	return nil
}

// renderSamples renders request, and then the step after it, in which the agent has every kind of state.
func (adapter *Adapter) renderSamples(request *world.Request) error {
	state, err := parseAgentState(&request.Agent, adapter.rules)
	if err != nil {
		return err
	}
	if err := adapter.checkMemoryCount(state); err != nil && adapter.spec.GetFirstStep() == 0 {
		return err
	}
	if err := adapter.renderSample(request, state); err != nil {
		return err
	}
	adapter.applyAction(state, action{say: "text", remember: "text"}, request.Step)
	state.private.Destination = new(point(state.position))
	var publicError, privateError error
	request.Agent.Public, publicError = json.Marshal(state.public, jsonOptions)
	request.Agent.Private, privateError = json.Marshal(state.private, jsonOptions)
	request.Step, request.Neighbors = request.Step+1, []world.Agent{request.Agent}
	if adapter.maxMessageCount > 0 {
		request.Inbox = []world.InboxMessage{{From: request.Agent.ID, Step: request.Step - 1, Body: []byte(`"text"`)}}
	}
	return errors.Join(publicError, privateError, adapter.renderSample(request, state))
}

// renderSample doubles the lists that are not empty while an index exceeds one, as those of a real input may be longer.
func (adapter *Adapter) renderSample(request *world.Request, state *agentState) error {
	const maxDoublingCount = 6
	request, state = new(*request), new(*state)
	for range maxDoublingCount + 1 {
		_, err := adapter.renderTemplates(request, state)
		if err == nil || !strings.Contains(err.Error(), "out of range") { // Package template has no error values.
			return err
		}
		if len(request.Neighbors) == 0 {
			break // The next sample has every list.
		}
		request.Neighbors, request.Inbox = slices.Repeat(request.Neighbors, 2), slices.Repeat(request.Inbox, 2)
		memories := slices.Repeat(state.private.Memories, 2)
		state.private.Memories = memories[:min(len(memories), int(adapter.settings.GetMaxMemories()))]
	}
	return nil
}
