// Package openai computes an agent step with one chat completion. It turns a
// request of the model protocol into a prompt, and the reply into a response of
// that protocol. Package model supplies the connection and validates the response.
package openai

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/template"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	sdk "github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Inclusive limits of the settings.
const (
	maxTemplateBytes = 64 << 10
	maxMemoryCount   = 500
	maxTemperature   = 2
)

// replyErrorPrefix marks the errors that a retry shows to the model.
const replyErrorPrefix = "reply: "

// ErrUnusableInput reports a request for which no prompt can be built. Nothing was sent.
var ErrUnusableInput = errors.New("cannot build the prompt")

// Adapter holds one run's settings. It is safe for concurrent use.
type Adapter struct {
	settings             *pb.OpenAI
	rules                world.Rules
	prompt, systemPrompt *template.Template
}

// NewAdapter validates settings, whose defaults must have been filled in.
func NewAdapter(settings *pb.OpenAI, rules world.Rules) (*Adapter, error) {
	isTemperatureValid := settings.GetTemperature() >= 0 && settings.GetTemperature() <= maxTemperature // false for NaN
	switch {
	case settings.GetModel() == "":
		return nil, errors.New("model.openai.model is required")
	case strings.TrimSpace(settings.GetPrompt()) == "":
		return nil, errors.New("model.openai.prompt is required")
	case settings.GetMaxTokens() < 1:
		return nil, fmt.Errorf("model.openai.max_tokens must be at least 1, got %d", settings.GetMaxTokens())
	case settings.GetMaxMemories() < 0 || settings.GetMaxMemories() > maxMemoryCount:
		return nil, fmt.Errorf("model.openai.max_memories must be between 0 and %d, got %d", maxMemoryCount, settings.GetMaxMemories())
	case !isTemperatureValid:
		return nil, fmt.Errorf("model.openai.temperature must be between 0 and %d, got %g", maxTemperature, settings.GetTemperature())
	}
	prompt, promptError := parseTemplate("prompt", settings.GetPrompt())
	systemPrompt, systemPromptError := parseTemplate("system_prompt", settings.GetSystemPrompt())
	if err := cmp.Or(promptError, systemPromptError); err != nil {
		return nil, err
	}
	return &Adapter{settings: settings, rules: rules, prompt: prompt, systemPrompt: systemPrompt}, nil
}

// ComputeStep sends at most one request through client, which chooses the URL and
// credentials, and returns a response body of the model protocol. The usage is
// meaningful after an error too.
func (adapter *Adapter) ComputeStep(ctx context.Context, client option.HTTPClient, request *world.Request, previousError string) ([]byte, []world.Usage, error) {
	state, err := parseAgentState(&request.Agent)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnusableInput, err)
	}
	parameters, err := adapter.buildParameters(request, state, previousError)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnusableInput, err)
	}
	// Unlike sdk.NewClient, a service reads no credentials from the environment.
	service := sdk.NewChatCompletionService(option.WithBaseURL("http://model.invalid"), option.WithHTTPClient(client), option.WithMaxRetries(0))
	completion, err := service.New(ctx, parameters)
	if err != nil {
		return nil, nil, err
	}
	completion = cmp.Or(completion, &sdk.ChatCompletion{}) // a body of null decodes as nil

	tokens := tokenCounts{Prompt: completion.Usage.PromptTokens, Completion: completion.Usage.CompletionTokens}
	tokens.Total = cmp.Or(completion.Usage.TotalTokens, tokens.Prompt+tokens.Completion)
	response, err := adapter.buildResponse(request, state, completion, tokens)
	return response, tokens.listUsage(), err
}

func (adapter *Adapter) buildParameters(request *world.Request, state *agentState, previousError string) (sdk.ChatCompletionNewParams, error) {
	systemMessage, userMessage, err := adapter.renderMessages(request, state)
	if err != nil {
		return sdk.ChatCompletionNewParams{}, err
	}
	parameters := sdk.ChatCompletionNewParams{
		Model:               adapter.settings.GetModel(),
		MaxCompletionTokens: sdk.Int(int64(adapter.settings.GetMaxTokens())),
	}
	if cause, isRetry := strings.CutPrefix(previousError, replyErrorPrefix); isRetry {
		// A retry has no seed, which would reproduce the rejected reply.
		userMessage += "\n\nYour previous reply was rejected: " + cause
	} else {
		// 31 bits suit every server's seed type.
		parameters.Seed = sdk.Int(int64(xxhash.Sum64(fmt.Appendf(nil, "%d %d %s", request.Seed, request.Step, request.Agent.ID)) >> 33))
	}
	parameters.Messages = []sdk.ChatCompletionMessageParamUnion{sdk.SystemMessage(systemMessage), sdk.UserMessage(userMessage)}
	if adapter.settings.Temperature != nil {
		parameters.Temperature = sdk.Float(adapter.settings.GetTemperature())
	}
	if adapter.settings.GetStructuredOutput() {
		parameters.ResponseFormat.OfJSONSchema = &sdk.ResponseFormatJSONSchemaParam{JSONSchema: sdk.ResponseFormatJSONSchemaJSONSchemaParam{
			Name: "action", Strict: sdk.Bool(true), Schema: buildActionSchema(adapter.rules),
		}}
	}
	return parameters, nil
}

type tokenCounts struct {
	Prompt     int64 `json:"prompt_tokens"`
	Completion int64 `json:"completion_tokens"`
	Total      int64 `json:"total_tokens"`
}

func (tokens tokenCounts) listUsage() []world.Usage {
	return []world.Usage{
		{Name: "tokens", Amount: float64(tokens.Total)},
		{Name: "prompt_tokens", Amount: float64(tokens.Prompt)},
		{Name: "completion_tokens", Amount: float64(tokens.Completion)},
	}
}

// output is a record's output. It omits the completion's id and time, so a deterministic model gives identical records.
type output struct {
	Content      string      `json:"content"`
	Reasoning    string      `json:"reasoning,omitempty"`
	FinishReason string      `json:"finish_reason"`
	Usage        tokenCounts `json:"usage"`
}

func (adapter *Adapter) buildResponse(request *world.Request, state *agentState, completion *sdk.ChatCompletion, tokens tokenCounts) ([]byte, error) {
	if len(completion.Choices) == 0 {
		if message := ParseError([]byte(completion.RawJSON())).Message; message != "" {
			return nil, fmt.Errorf("completion has no choices: %s", message)
		}
		return nil, errors.New("completion has no choices")
	}
	choice := &completion.Choices[0]
	action, err := adapter.parseChoice(choice)
	if err != nil {
		return nil, fmt.Errorf("%s%w", replyErrorPrefix, err)
	}
	saved := output{Content: choice.Message.Content, FinishReason: choice.FinishReason, Usage: tokens}
	for _, name := range []string{"reasoning_content", "reasoning"} {
		if saved.Reasoning == "" {
			// These fields are extensions, so one that is absent or not a string is ignored.
			_ = json.Unmarshal([]byte(choice.Message.JSON.ExtraFields[name].Raw()), &saved.Reasoning, jsonOptions)
		}
	}
	state.applyAction(action, request.Step, adapter.rules, int(adapter.settings.GetMaxMemories()))
	return state.encodeResponse(saved)
}

func (adapter *Adapter) parseChoice(choice *sdk.ChatCompletionChoice) (action, error) {
	switch {
	case choice.FinishReason == "length":
		// Any complete object in such a reply may be a draft inside unfinished reasoning.
		return action{}, fmt.Errorf("cut off by length before it was complete (max_tokens is %d)", adapter.settings.GetMaxTokens())
	case choice.Message.Refusal != "":
		return action{}, fmt.Errorf("the model refused: %s", choice.Message.Refusal)
	case choice.Message.Content == "":
		return action{}, fmt.Errorf("content is null or empty (finish_reason %q)", choice.FinishReason)
	case len(choice.Message.Content) > world.MaxOutputBytes:
		return action{}, fmt.Errorf("content has %d bytes; the limit is %d", len(choice.Message.Content), world.MaxOutputBytes)
	}
	return parseReply(choice.Message.Content, adapter.rules)
}
