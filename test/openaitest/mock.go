// Package openaitest is a mock of the chat completions endpoint. It is written
// from the API reference and shares no code with the client library.
package openaitest

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
)

// Request holds the supported parameters. The mock refuses any other.
type Request struct {
	Model    string `json:"model"`
	Messages []struct {
		Role    string `json:"role"`
		Content string `json:"content"`
	} `json:"messages"`
	MaxCompletionTokens int      `json:"max_completion_tokens"`
	Temperature         *float64 `json:"temperature"`
	Seed                *int64   `json:"seed"`
	PromptCacheKey      string   `json:"prompt_cache_key"`
	Stream              bool     `json:"stream"`
	StreamOptions       *struct {
		IncludeUsage bool `json:"include_usage"`
	} `json:"stream_options"`
	ResponseFormat *struct {
		Type       string `json:"type"`
		JSONSchema struct {
			Name   string `json:"name"`
			Strict bool   `json:"strict"`
			Schema Schema `json:"schema"`
		} `json:"json_schema"`
	} `json:"response_format"`

	Header http.Header `json:"-"`
}

// Schema is a subset of the JSON Schema keywords that strict mode supports.
type Schema struct {
	Type                 string            `json:"type"`
	Properties           map[string]Schema `json:"properties"`
	Required             []string          `json:"required"`
	AdditionalProperties *bool             `json:"additionalProperties"`
	AnyOf                []Schema          `json:"anyOf"`
	Items                *Schema           `json:"items"`
	Minimum              int64             `json:"minimum"`
	Maximum              int64             `json:"maximum"`
}

// NewHandler serves POST /v1/chat/completions. It passes valid requests to respond.
func NewHandler(respond func(http.ResponseWriter, *Request)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/chat/completions", func(writer http.ResponseWriter, received *http.Request) {
		request := &Request{Header: received.Header}
		decoder := json.NewDecoder(received.Body)
		decoder.DisallowUnknownFields()
		if err := errors.Join(decoder.Decode(request), request.validate()); err != nil {
			WriteError(writer, http.StatusBadRequest, "invalid_request_error", err.Error())
			return
		}
		respond(writer, request)
	})
	return mux
}

var schemaNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

func (request *Request) validate() error {
	if request.Header.Get("Content-Type") != "application/json" || request.Model == "" || len(request.Messages) == 0 {
		return errors.New("expected a JSON body with model and messages")
	}
	for _, message := range request.Messages {
		if !slices.Contains([]string{"system", "developer", "user", "assistant"}, message.Role) {
			return fmt.Errorf("invalid role %q", message.Role)
		}
	}
	if request.StreamOptions != nil && !request.Stream {
		return errors.New("stream_options needs stream")
	}
	format := request.ResponseFormat
	if format == nil {
		return nil
	}
	if format.Type != "json_schema" || !schemaNamePattern.MatchString(format.JSONSchema.Name) ||
		format.JSONSchema.Schema.Type != "object" {
		return errors.New("response_format must be a named json_schema whose root is an object")
	}
	return format.JSONSchema.Schema.validate()
}

func (schema Schema) validate() (err error) {
	if schema.Type == "object" {
		if schema.AdditionalProperties == nil || *schema.AdditionalProperties {
			return errors.New("additionalProperties must be false")
		}
		if !slices.Equal(slices.Sorted(maps.Keys(schema.Properties)), slices.Sorted(slices.Values(schema.Required))) {
			return errors.New("required must list every property")
		}
	}
	for _, child := range slices.AppendSeq(slices.Clone(schema.AnyOf), maps.Values(schema.Properties)) {
		err = errors.Join(err, child.validate())
	}
	return err
}

// The usage of every completion.
const (
	PromptTokens     = 100
	CompletionTokens = 20
)

var usage = map[string]int{
	"prompt_tokens": PromptTokens, "completion_tokens": CompletionTokens,
	"total_tokens": PromptTokens + CompletionTokens,
}

// WriteCompletion writes a completion with one choice. A nil content is null.
func WriteCompletion(writer http.ResponseWriter, content any, finishReason string) {
	writeJSON(writer, http.StatusOK, map[string]any{
		"id": "chatcmpl-mock", "object": "chat.completion", "created": 1700000000, "model": "mock",
		"choices": []any{map[string]any{
			"index": 0, "finish_reason": finishReason, "logprobs": nil,
			"message": map[string]any{"role": "assistant", "content": content, "refusal": nil},
		}},
		"usage": usage,
	})
}

// WriteStream writes the completion of WriteCompletion as events, with one character of content in each.
func WriteStream(writer http.ResponseWriter, request *Request, content, finishReason string) {
	writer.Header().Set("Content-Type", "text/event-stream; charset=utf-8")
	writeChunk := func(usage any, choices ...any) {
		data, _ := json.Marshal(map[string]any{
			"id": "chatcmpl-mock", "object": "chat.completion.chunk", "model": "mock",
			"choices": choices, "usage": usage,
		})
		fmt.Fprintf(writer, "data: %s\n\n", data)
		_ = http.NewResponseController(writer).Flush() // fails only if the client has left
	}
	for _, character := range content {
		writeChunk(nil, map[string]any{"index": 0, "delta": map[string]any{"content": string(character)}})
	}
	writeChunk(nil, map[string]any{"index": 0, "delta": map[string]any{}, "finish_reason": finishReason})
	if request.StreamOptions != nil && request.StreamOptions.IncludeUsage {
		writeChunk(usage)
	}
	fmt.Fprint(writer, "data: [DONE]\n\n")
}

// WriteError writes an error whose type and code are both code.
func WriteError(writer http.ResponseWriter, status int, code, message string) {
	writeJSON(writer, status, map[string]any{
		"error": map[string]any{"message": message, "type": code, "param": nil, "code": code},
	})
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // fails only if the client has left
}
