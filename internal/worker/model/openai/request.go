package openai

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/pb"
	"outstep/internal/world"
)

var (
	// maxTokensFields are the names under which servers read the token limit. Several refuse a request with both.
	maxTokensFields = []string{"max_completion_tokens", "max_tokens"}
	omittableFields = slices.Concat(
		[]string{"model", "seed", "temperature", "response_format", "stream_options"}, maxTokensFields)
	// reservedFields have their own settings, or would change the form of the completion.
	reservedFields = slices.Concat([]string{"model", "messages", "seed", "temperature", "stream", "n"}, maxTokensFields)

	credentialFieldPattern = regexp.MustCompile(`(?i)api.?key|secret|password|authorization|^(access_|auth_)?token$`)
)

// actionSchemaFormat takes the highest x and y, then any further property and its name. Constrained
// decoding follows the order of the properties, so it is that of replyInstructions. Strict mode
// demands that all are required and no other is allowed.
const actionSchemaFormat = `{"type": "json_schema", "json_schema": {"name": "action", "strict": true, "schema": {
	"type": "object",
	"properties": {
		"say": {"type": "string"},
		"destination": {"anyOf": [{
			"type": "object",
			"properties": {
				"x": {"type": "integer", "minimum": 0, "maximum": %d},
				"y": {"type": "integer", "minimum": 0, "maximum": %d}
			},
			"required": ["x", "y"], "additionalProperties": false
		}, {"type": "null"}]},
		"remember": {"type": "string"}%s
	},
	"required": ["say", "destination", "remember"%s], "additionalProperties": false
}}}`

func (format replyFormat) buildSchema() jsontext.Value {
	var property, name string
	if format.allowsIdleSteps() {
		name = `, "wait"`
		property = fmt.Sprintf(`%s: {"type": "integer", "minimum": 0, "maximum": %d}`, name, format.maxIdleSteps)
	}
	if format.maxMessageCount > 0 {
		name += `, "send"`
		property += sendSchema
	}
	return fmt.Appendf(nil, actionSchemaFormat, format.rules.Width-1, format.rules.Height-1, property, name)
}

func getSystemRole(options *pb.OpenAI) string { return cmp.Or(options.GetSystemRole(), "system") }

func buildFixedFields(options *pb.OpenAI, format replyFormat, maxTokens int32) (jsontext.Value, error) {
	fields := map[string]any{"model": options.GetModel(), options.ResolveMaxTokensField(): maxTokens}
	if hasModelTemplate(options) {
		if slices.Contains(options.GetOmitFields(), "model") {
			return nil, newSettingError("omit_fields", "cannot omit model, because model.openai.model is a template")
		}
		delete(fields, "model")
	}
	if options != nil && options.Temperature != nil {
		fields["temperature"] = options.GetTemperature()
	}
	if options.GetStructuredOutput() {
		fields["response_format"] = format.buildSchema()
	}
	if options.GetStream() {
		fields["stream"], fields["stream_options"] = true, map[string]bool{"include_usage": true}
	}
	for _, name := range options.GetOmitFields() {
		if err := checkChoice("omit_fields", name, omittableFields...); err != nil {
			return nil, err
		}
		delete(fields, name)
	}
	var extraFields map[string]jsontext.Value
	if json.Unmarshal([]byte(cmp.Or(options.GetExtraBody(), "{}")), &extraFields) != nil {
		return nil, newSettingError("extra_body", "must be a mapping")
	}
	for _, name := range slices.Sorted(maps.Keys(extraFields)) {
		if slices.Contains(reservedFields, name) || name == "prompt_cache_key" && options.GetPromptCacheKey() {
			return nil, newSettingError("extra_body", "cannot set %q, which the adapter controls", name)
		}
		if credentialFieldPattern.MatchString(name) {
			return nil, newSettingError("extra_body",
				"is saved with the run, so cannot hold %.64q; use OUTSTEP_MODEL_HEADERS on the workers", name)
		}
		fields[name] = extraFields[name]
	}
	// Every worker must send the same bytes.
	return json.Marshal(fields, json.Deterministic(true))
}

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

type completionRequest struct {
	Model          string         `json:"model,omitzero"`
	Messages       []message      `json:"messages"`
	Seed           *uint64        `json:"seed,omitzero"`
	PromptCacheKey string         `json:"prompt_cache_key,omitzero"`
	FixedFields    jsontext.Value `json:",embed"`
}

// PendingStep is one attempt at a step. It refers to no neighbor, and after EncodeRequest to no prompt.
type PendingStep struct {
	// RequestedModel is the rendered name. BuildResponse sets ServedModel to the one in the response, if any.
	RequestedModel, ServedModel string

	adapter      *Adapter
	step         world.Step
	state        *agentState
	fields       completionRequest
	promptBounds tokenBounds
	// rejectedCount is the number of earlier replies in the series of this attempt.
	rejectedCount int

	probe probeState
	// PlanProbe sets these. window is that of the expected model, and hasTrend says whether it had accepted a reply.
	plan     probePlan
	windows  *ContextWindows
	window   *contextWindow
	hasTrend bool
}

// BuildRequest returns the body of an attempt that is no probe, which depends only on the arguments and the settings.
func (adapter *Adapter) BuildRequest(request *world.Request, previousError string) ([]byte, *PendingStep, error) {
	pending, err := adapter.PrepareStep(request, previousError)
	if err != nil {
		return nil, nil, err
	}
	body, err := pending.EncodeRequest()
	return body, pending, err
}

// PrepareStep renders the prompt. previousError is empty except after an invalid response.
func (adapter *Adapter) PrepareStep(request *world.Request, previousError string) (*PendingStep, error) {
	state, err := parseAgentState(&request.Agent, adapter.rules)
	if err != nil {
		return nil, err
	}
	mayFollowIdleStep := adapter.allowsIdleSteps() || adapter.revision >= 2 && adapter.spec.GetFirstStep() > 0
	if mayFollowIdleStep && state.clearReachedDestination() {
		request = new(*request)
		request.Agent.Private = adapter.ClearReachedDestination(&request.Agent)
	}
	texts, err := adapter.renderTemplates(request, state)
	if err != nil {
		return nil, err
	}
	probe := parseProbeError(previousError)
	rejectedCount, cause := parseReplyError(probe.previousError)
	if rejectedCount > 0 {
		texts.user += "\n\nYour previous reply was rejected: " + adapter.formatCause(cause)
	}
	fields := completionRequest{Seed: adapter.deriveSeed(request, rejectedCount), FixedFields: adapter.fixedFields}
	if adapter.model != nil {
		fields.Model = texts.model
	}
	if role := getSystemRole(adapter.settings); role == "user" {
		// Chat templates without a system role also demand that the roles alternate.
		fields.Messages = []message{{role, texts.system + "\n\n" + texts.user}}
	} else {
		fields.Messages = []message{{role, texts.system}, {"user", texts.user}}
	}
	if adapter.settings.GetPromptCacheKey() {
		// A key has at most 64 characters. It omits the run's id, so that a fork finds the prefixes of its origin.
		fields.PromptCacheKey = fmt.Sprintf("outstep-%016x", xxhash.Sum64String(request.Agent.ID))
	}
	return &PendingStep{
		RequestedModel: texts.model, adapter: adapter, step: request.Step, state: state, fields: fields,
		promptBounds: computeTokenBounds(texts.system, texts.user), rejectedCount: rejectedCount, probe: probe,
	}, nil
}

// EncodeRequest returns the body of the completion request. It may be called once.
func (pending *PendingStep) EncodeRequest() ([]byte, error) {
	fields := pending.fields
	pending.fields = completionRequest{}
	if pending.plan.hasShortPrompt {
		for index := range fields.Messages {
			fields.Messages[index].Content = shortPrompt
		}
	}
	if pending.plan.isAudit { // Some servers omit cached tokens from their count.
		fields.Messages[0].Content = fmt.Sprint(rand.Uint32(), " ", shortPrompt)
	}
	fields.Messages[len(fields.Messages)-1].Content += strings.Repeat(paddingWord, int(pending.plan.paddingCount))
	if pending.plan.hasShortReply {
		fields.FixedFields = pending.adapter.shortReplyFields
	}
	return json.Marshal(fields, jsonOptions)
}
