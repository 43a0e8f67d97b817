//go:build linux

package knownbugs

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

// modelCall is a request of the model protocol, or for a chat completion.
type modelCall struct {
	openaitest.Request
	Run   string
	Step  int
	Agent record

	request *http.Request
	body    []byte
	// statusCode is that of the response.
	statusCode int
}

func (call *modelCall) getPrompt() string { return call.Messages[len(call.Messages)-1].Content }

// waitForRelease reports false if the caller disconnects before release is closed.
func (call *modelCall) waitForRelease(release <-chan struct{}) bool {
	select {
	case <-release:
		return true
	case <-call.request.Context().Done():
		return false
	}
}

// mockModel is a model service on loopback.
type mockModel struct {
	url       string
	callCount atomic.Int64
}

// startModel answers each call with the JSON encoding of the result of respond.
func startModel(t *testing.T, respond func(*modelCall) any) *mockModel {
	model := &mockModel{}
	server := loopback.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		call := &modelCall{request: request, body: body, statusCode: http.StatusOK}
		if err != nil || json.Unmarshal(body, call) != nil {
			http.Error(writer, "expected a JSON body", http.StatusBadRequest)
			return
		}
		model.callCount.Add(1)
		response := respond(call)
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(call.statusCode)
		_ = json.NewEncoder(writer).Encode(response) // fails only if the caller has disconnected
	}))
	server.Config.BaseContext = func(net.Listener) context.Context { return t.Context() }
	server.Start()
	t.Cleanup(server.Close)
	model.url = server.URL + "/v1"
	return model
}

// buildHTTPSettings returns a scenario's "model" with the keys of overrides.
func (model *mockModel) buildHTTPSettings(overrides object) object {
	return object{"kind": "http", "url": model.url}.mergeKeys(overrides)
}

// buildOpenAISettings returns a scenario's "model" whose "openai" has the keys of overrides.
func (model *mockModel) buildOpenAISettings(overrides object) object {
	settings := object{"model": "mock", "prompt": "{{.Step}}"}.mergeKeys(overrides)
	return object{"kind": "openai", "url": model.url, "openai": settings}
}

// respondRandomly makes every computation of a step differ.
func respondRandomly(*modelCall) any { return object{"public": rand.Text()} }

// buildCompletion returns a completion without usage.
func buildCompletion(content string) object {
	message := object{"role": "assistant", "content": content}
	return object{"choices": []object{{"finish_reason": "stop", "message": message}}}
}

func buildTokenUsage(promptTokens, completionTokens int) object {
	return object{
		"prompt_tokens": promptTokens, "completion_tokens": completionTokens,
		"total_tokens": promptTokens + completionTokens,
	}
}

// buildSilentCompletion returns a completion in which the agent does nothing. usage may be nil.
func buildSilentCompletion(usage object) object {
	return buildCompletion(`{"say":""}`).mergeKeys(object{"usage": usage})
}

func respondSilently(*modelCall) any { return buildSilentCompletion(nil) }
