package openai

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

const (
	// replyErrorPrefix marks the errors that a retry shows to the model.
	replyErrorPrefix = "reply: "
	// hintPrefix begins the end of such an error that is meant for the user, and that no retry shows.
	hintPrefix = "; the run may need model.openai."
	// maxTokensTolerance allows for end markers, and for servers that decode several tokens at once.
	maxTokensTolerance = 8
)

// ErrServerSettings is wrapped by errors that every retry would repeat and pay for.
var ErrServerSettings = errors.New("the server's settings do not suit the run")

// finishedReasons are the values of finish_reason, in lower case, of a reply that the model ended itself.
var finishedReasons = []string{"stop", "eos", "eos_token", "end_turn", "stop_sequence", "end", "complete", "completed"}

// serverFaultPattern matches a finish_reason that the request did not cause, so the retry must send the same request.
var serverFaultPattern = regexp.MustCompile(`(?i)abort|cancel|error|insufficient_system_resource|overload|timeout`)

// output is a record's output. It omits the completion's id and time, so a deterministic model gives identical records.
type output struct {
	Content      string      `json:"content"`
	Reasoning    string      `json:"reasoning,omitempty"`
	FinishReason string      `json:"finish_reason"`
	Usage        tokenCounts `json:"usage"`
	Model        string      `json:"model,omitempty"`
}

// RemoveServedModel returns an encoded output that has a model as the releases without that member saved it.
func RemoveServedModel(encoded []byte) []byte {
	// The member is the last, and no string contains an unescaped quote.
	return slices.Concat(encoded[:bytes.LastIndex(encoded, []byte(`,"model":"`))], []byte("}"))
}

// envelope holds the members of a response body undecoded, so that a malformed one does not hide the usage.
type envelope struct {
	Choices jsontext.Value `json:"choices"`
	Usage   jsontext.Value `json:"usage"`
	Timings jsontext.Value `json:"timings"`
	Model   any            `json:"model"`
}

type choice struct {
	FinishReason string         `json:"finish_reason"`
	Message      replyMessage   `json:"message"`
	Error        map[string]any `json:"error,omitempty"`
}

// replyMessage is the message of a choice, or a part of it in a stream.
type replyMessage struct {
	Content jsontext.Value `json:"content"`
	Refusal string         `json:"refusal,omitempty"`
	// These are extensions, so a value that is not a string is ignored.
	ReasoningContent any `json:"reasoning_content,omitempty"`
	Reasoning        any `json:"reasoning,omitempty"`
}

func (message *replyMessage) parseTexts() (content, reasoning string, err error) {
	content, reasoning, err = parseContent(message.Content)
	reasoningContent, _ := message.ReasoningContent.(string)
	separateReasoning, _ := message.Reasoning.(string)
	return content, cmp.Or(reasoningContent, separateReasoning, reasoning), err
}

// ParseUsage returns the usage that any response body reports.
func ParseUsage(body []byte) []world.Usage { return parseBodyUsage(body).listUsage() }

func parseBodyUsage(body []byte) tokenCounts {
	var fields envelope
	_ = json.Unmarshal(body, &fields, jsonOptions) // the members before a syntax error still count
	return parseUsage(fields.Usage, fields.Timings)
}

// BuildResponse converts a body that had status 200 to a response body of the model protocol. It may be
// called once. The usage is meaningful after an error too, which is an *APIError if the body holds one.
func (pending *PendingStep) BuildResponse(body []byte) ([]byte, []world.Usage, error) {
	var fields envelope
	syntaxError := json.Unmarshal(body, &fields, jsonOptions)
	tokens := parseUsage(fields.Usage, fields.Timings)
	servedModel, _ := fields.Model.(string)
	pending.ServedModel = strings.ToValidUTF8(servedModel[:min(len(servedModel), maxModelNameBytes)], "")
	var choices []choice
	if syntaxError == nil && fields.Choices != nil {
		syntaxError = json.Unmarshal(fields.Choices, &choices, jsonOptions)
	}
	var response []byte
	var err error
	switch {
	case syntaxError != nil:
		err = fmt.Errorf("malformed completion: %w", syntaxError)
	case len(choices) == 1:
		response, err = pending.applyChoice(&choices[0], tokens)
	default:
		err = fmt.Errorf("expected a completion with 1 choice, got %d", len(choices))
		if apiError := ParseError(body); apiError != nil {
			err = apiError
		}
	}
	return response, tokens.listUsage(), err
}

func (pending *PendingStep) applyChoice(choice *choice, tokens tokenCounts) ([]byte, error) {
	if len(choice.Error) > 0 {
		// Generation had begun, so the call may be billed whatever the error's code.
		return nil, &APIError{Message: parseErrorFields(choice.Error).Message, Status: 500}
	}
	if pending.adapter.settings.GetRevision() >= 2 && serverFaultPattern.MatchString(choice.FinishReason) {
		return nil, &APIError{Message: fmt.Sprintf("reply with finish_reason %.64q", choice.FinishReason), Status: 500}
	}
	if pending.plan.paddingCount > 0 {
		return nil, pending.checkProbe(tokens)
	}
	content, reasoning, err := choice.Message.parseTexts()
	if err != nil {
		return nil, err
	}
	saved := output{content, reasoning, choice.FinishReason, tokens, pending.ServedModel}
	if err := pending.checkReplyLength(&saved); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrServerSettings, err)
	}
	if err := pending.checkTruncation(&saved); err != nil {
		return nil, err
	}
	adapter := pending.adapter
	action, err := adapter.parseFinishedReply(&saved, choice.Message.Refusal)
	if err != nil {
		return nil, fmt.Errorf("%s%w", replyErrorPrefix, err)
	}
	adapter.applyAction(pending.state, action, pending.step)
	pending.state.planIdlePeriod(action.waitStepCount, adapter.replyFormat)
	return pending.state.encodeResponse(saved)
}

// parseContent reads null, a string or a list of parts.
func parseContent(value jsontext.Value) (content, reasoning string, err error) {
	if value == nil || json.Unmarshal(value, &content, jsonOptions) == nil {
		return content, "", nil
	}
	var parts []struct {
		Type string `json:"type"`
		Text string `json:"text"`
		// Thinking is a string, or a list of text parts.
		Thinking any `json:"thinking"`
	}
	if json.Unmarshal(value, &parts, jsonOptions) != nil {
		return "", "", errors.New("malformed completion: content must be a string or a list of parts")
	}
	var texts, thoughts strings.Builder
	for _, part := range parts {
		switch part.Type {
		case "text", "output_text":
			texts.WriteString(part.Text)
		case "thinking", "reasoning", "redacted_thinking":
			thoughts.WriteString(part.Text)
			writeTexts(&thoughts, part.Thinking)
		default:
			return "", "", fmt.Errorf("%scontent has a part of type %.64q; expected text", replyErrorPrefix, part.Type)
		}
	}
	return texts.String(), thoughts.String(), nil
}

// writeTexts writes a decoded string, text part, or list of those.
func writeTexts(builder *strings.Builder, value any) {
	switch value := value.(type) {
	case string:
		builder.WriteString(value)
	case map[string]any:
		writeTexts(builder, value["text"])
	case []any:
		for _, element := range value {
			writeTexts(builder, element)
		}
	}
}

// checkReplyLength detects a server that does not read the token limit, even if it reports no usage.
func (pending *PendingStep) checkReplyLength(saved *output) error {
	options, count := pending.adapter.settings, int64(saved.Usage.Completion)
	if count == 0 {
		count = computeTokenBounds(saved.Content, saved.Reasoning).min
	}
	if count <= int64(options.GetMaxTokens())+maxTokensTolerance {
		return nil
	}
	otherField := maxTokensFields[1-slices.Index(maxTokensFields, options.ResolveMaxTokensField())]
	return fmt.Errorf("it generated at least %d tokens although model.openai.max_tokens is %d; if it reads the limit "+
		"from %s, set model.openai.max_tokens_field to that; if it does not limit reasoning, raise max_tokens",
		count, options.GetMaxTokens(), otherField)
}

// parseFinishedReply refuses a reply that the model did not end itself: any object in it may be a draft.
func (adapter *Adapter) parseFinishedReply(reply *output, refusal string) (action, error) {
	isFinished := slices.Contains(finishedReasons, strings.ToLower(reply.FinishReason))
	if reply.FinishReason == "" {
		// Without a finish_reason, only a reply that is a single JSON value is evidently complete.
		isFinished = jsontext.Value(reply.Content).IsValid(jsonOptions)
	}
	switch {
	case reply.FinishReason == "length":
		return action{}, fmt.Errorf("cut off by length before it was complete (max_tokens is %d)",
			adapter.settings.GetMaxTokens())
	case refusal != "":
		return action{}, fmt.Errorf("the model refused: %s", refusal)
	case reply.Content == "":
		return action{}, fmt.Errorf("content is null or empty (finish_reason %.64q)%s",
			reply.FinishReason, adapter.formatReplyHint(reply))
	case !isFinished:
		return action{}, fmt.Errorf("not finished (finish_reason %.64q)%s",
			reply.FinishReason, adapter.formatReplyHint(reply))
	case len(reply.Content) > world.MaxOutputBytes:
		return action{}, fmt.Errorf("content has %d bytes; the limit is %d", len(reply.Content), world.MaxOutputBytes)
	}
	return parseReply(reply.Content, adapter.replyFormat)
}

// formatReplyHint explains a reply that is not where the API puts it. To apply a schema, some gateways turn the reply
// into a tool call, and some servers take all of it for reasoning.
func (adapter *Adapter) formatReplyHint(reply *output) string {
	switch {
	case reply.FinishReason == "content_filter":
		return ""
	case adapter.settings.GetStructuredOutput():
		return hintPrefix + "structured_output=false"
	case reply.Content == "" && reply.Reasoning != "":
		return hintPrefix + "extra_body with the server's field that disables reasoning"
	default:
		return ""
	}
}
