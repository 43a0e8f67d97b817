package openai

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tmaxmax/go-sse"
)

// maxStreamBytes bounds each event, and the texts of all events together. It far exceeds what a record can hold.
const maxStreamBytes = 4 << 20

// ErrMalformedStream is wrapped by the errors of ReadStream that the content causes, and not the connection.
var ErrMalformedStream = errors.New("malformed stream")

// chunk is the data of one event.
type chunk struct {
	envelope
	Error jsontext.Value `json:"error"`
}

// streamedCompletion accumulates chunks.
type streamedCompletion struct {
	// fields has the latest usage and timings, which are totals, and the model of the text, or else of the first chunk.
	fields                      envelope
	content, reasoning, refusal strings.Builder
	textBytes                   int
	finishReason                string
	choiceError                 map[string]any
	// firstModel is the first name in any chunk, and textModel that in the first chunk that also has text.
	firstModel, textModel string
	// hasFinalUsage is set if a usage has come with or after finishReason.
	hasFinalUsage bool
}

// ReadStream returns the body that the server would have sent without streaming. It stops at the event [DONE] or at an
// error event. endsAtClose says that a lost connection looks like the end of reader. laterModel is the model of the
// text if an earlier chunk has named another one.
func ReadStream(reader io.Reader, endsAtClose bool) (body []byte, laterModel string, err error) {
	var completion streamedCompletion
	if body, err = completion.readEvents(reader, endsAtClose); completion.textModel != completion.firstModel {
		laterModel = completion.textModel
	}
	return body, laterModel, err
}

func (completion *streamedCompletion) readEvents(reader io.Reader, endsAtClose bool) ([]byte, error) {
	for event, err := range sse.Read(reader, &sse.ReadConfig{MaxEventSize: maxStreamBytes}) {
		data := []byte(strings.TrimSpace(event.Data))
		var next chunk
		switch {
		case err != nil:
			return nil, err
		case len(data) == 0 || event.Type == "ping":
			continue
		case string(data) == "[DONE]":
			if completion.finishReason == "" { // Gateways send [DONE] after a lost upstream connection too.
				completion.recordError("the stream ended without a finish_reason; " +
					"if the server never sends one, set model.openai.stream=false")
			}
			return completion.encodeBody()
		case json.Unmarshal(data, &next, jsonOptions) != nil:
			return nil, fmt.Errorf("%w: an event is no JSON object", ErrMalformedStream)
		case event.Type == "error" || next.Error != nil && next.Error.Kind() != 'n':
			return completion.encodeError(data)
		}
		if err := completion.addChunk(&next); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformedStream, err)
		}
	}
	// Some servers send no [DONE]. A reply without its usage would escape the budgets and the test for truncation.
	if completion.finishReason == "" && completion.choiceError == nil || endsAtClose && !completion.hasFinalUsage {
		return nil, io.ErrUnexpectedEOF
	}
	return completion.encodeBody()
}

func (completion *streamedCompletion) addChunk(next *chunk) error {
	var choices []struct {
		Index        int            `json:"index"`
		FinishReason string         `json:"finish_reason"`
		Delta        replyMessage   `json:"delta"`
		Error        map[string]any `json:"error"`
	}
	if next.Choices != nil {
		if err := json.Unmarshal(next.Choices, &choices, jsonOptions); err != nil {
			return err
		}
	}
	previousBytes := completion.textBytes
	for _, choice := range choices {
		if choice.Index != 0 {
			return fmt.Errorf("expected only the choice with index 0, got %d", choice.Index)
		}
		if err := completion.addDelta(&choice.Delta); err != nil {
			return err
		}
		completion.finishReason = cmp.Or(choice.FinishReason, completion.finishReason)
		if len(choice.Error) > 0 {
			completion.choiceError = choice.Error
		}
	}
	fields := &completion.fields
	name, _ := next.Model.(string)
	switch completion.firstModel = cmp.Or(completion.firstModel, name); {
	case name == "":
	case completion.textBytes == previousBytes: // A gateway may name its alias in the chunks that it adds.
		fields.Model = cmp.Or(fields.Model, any(name))
	case completion.textModel == "":
		fields.Model, completion.textModel = name, name
	case name != completion.textModel:
		completion.recordError(fmt.Sprintf("the stream has text from two models, %.64q and %.64q",
			completion.textModel, name))
	}
	if parseUsage(next.Usage, nil).listUsage() != nil {
		fields.Usage, completion.hasFinalUsage = next.Usage, completion.finishReason != ""
	}
	if next.Timings.Kind() == '{' {
		fields.Timings = next.Timings
	}
	return nil
}

func (completion *streamedCompletion) addDelta(delta *replyMessage) error {
	content, reasoning, err := delta.parseTexts()
	completion.content.WriteString(content)
	completion.reasoning.WriteString(reasoning)
	completion.refusal.WriteString(delta.Refusal)
	completion.textBytes += len(content) + len(reasoning) + len(delta.Refusal)
	if completion.textBytes > maxStreamBytes {
		return fmt.Errorf("the reply exceeds %d bytes", maxStreamBytes)
	}
	return err
}

// recordError makes the call fail like one whose generation the server aborted, unless it has an error already.
func (completion *streamedCompletion) recordError(message string) {
	if completion.choiceError == nil {
		completion.choiceError = map[string]any{"message": message}
	}
}

// encodeError returns an error that precedes all text as it is, so that its code classifies it. So does one about the
// generated JSON. After any other, the call has failed and may be billed.
func (completion *streamedCompletion) encodeError(data []byte) ([]byte, error) {
	if completion.textBytes == 0 || unparsedReplyPattern.Match(data) {
		return data, nil
	}
	apiError := cmp.Or(ParseError(data), &APIError{Message: string(data)})
	completion.choiceError = map[string]any{"message": apiError.Message}
	return completion.encodeBody()
}

func (completion *streamedCompletion) encodeBody() ([]byte, error) {
	fields, only := completion.fields, choice{FinishReason: completion.finishReason, Error: completion.choiceError}
	only.Message.Refusal, only.Message.Reasoning = completion.refusal.String(), completion.reasoning.String()
	var contentError, choiceError error
	only.Message.Content, contentError = json.Marshal(completion.content.String(), jsonOptions)
	fields.Choices, choiceError = json.Marshal([]choice{only}, jsonOptions)
	body, err := json.Marshal(fields, jsonOptions, json.OmitZeroStructFields(true))
	return body, errors.Join(contentError, choiceError, err)
}
