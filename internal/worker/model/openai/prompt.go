package openai

import (
	"bytes"
	jsonv1 "encoding/json"
	"fmt"
	"strings"
	"text/template"

	"outstep/internal/world"
)

const maxMessageBytes = 4 << 20

const replyInstructions = `Reply with one JSON object that has exactly these keys:
"say": what you say aloud now, or "" to be silent.
"destination": {"x": 0 to %d, "y": 0 to %d}, the integer position to walk toward, or null to keep your current destination. You walk at most %d units per step.
"remember": a short note to add to your memories, or "" for none.`

// promptData is the dot of both templates. docs/openai.md lists its fields.
type promptData struct {
	Step        world.Step
	World       promptWorld
	Agent       promptAgent
	Neighbors   []promptNeighbor
	Memories    []memory
	Destination *point
}

type promptWorld struct{ Width, Height, Radius, MaxSpeed int64 }

type promptNeighbor struct {
	ID     string
	X, Y   int32
	Says   string
	Public any
}

type promptAgent struct {
	promptNeighbor
	Private any
}

func parseTemplate(name, text string) (*template.Template, error) {
	if len(text) > maxTemplateBytes {
		return nil, fmt.Errorf("model.openai.%s has %d bytes; the limit is %d", name, len(text), maxTemplateBytes)
	}
	// A misspelled key must fail, instead of putting "<no value>" into a paid call.
	parsed, err := template.New(name).Option("missingkey=error").Funcs(template.FuncMap{"json": formatJSON}).Parse(text)
	if err != nil {
		return nil, fmt.Errorf("model.openai.%s: %w", name, err)
	}
	return parsed, nil
}

func formatJSON(value any) (string, error) {
	var text strings.Builder
	encoder := jsonv1.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return strings.TrimSuffix(text.String(), "\n"), err
}

// decodeValue decodes a saved value. Numbers keep their spelling.
func decodeValue(encoded []byte) (value any) {
	decoder := jsonv1.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // a saved value is valid JSON, or empty for null
	return value
}

func newPromptNeighbor(agent *world.Agent) promptNeighbor {
	public := decodeValue(agent.Public)
	fields, _ := public.(map[string]any)
	says, _ := fields["says"].(string)
	return promptNeighbor{ID: agent.ID, X: agent.Position.X, Y: agent.Position.Y, Says: says, Public: public}
}

func (adapter *Adapter) renderMessages(request *world.Request, state *agentState) (systemMessage, userMessage string, err error) {
	rules := adapter.rules
	data := &promptData{
		Step:     request.Step,
		World:    promptWorld{Width: rules.Width, Height: rules.Height, Radius: rules.Radius, MaxSpeed: rules.MaxSpeed},
		Agent:    promptAgent{newPromptNeighbor(&request.Agent), decodeValue(request.Agent.Private)},
		Memories: append([]memory{}, state.private.Memories...), Destination: state.private.Destination,
		Neighbors: make([]promptNeighbor, len(request.Neighbors)),
	}
	for index := range request.Neighbors {
		data.Neighbors[index] = newPromptNeighbor(&request.Neighbors[index])
	}
	var system, user messageBuffer
	if err := adapter.systemPrompt.Execute(&system, data); err != nil {
		return "", "", err
	}
	if err := adapter.prompt.Execute(&user, data); err != nil {
		return "", "", err
	}
	instructions := fmt.Sprintf(replyInstructions, rules.Width-1, rules.Height-1, rules.MaxSpeed)
	return strings.TrimSpace(strings.TrimSpace(string(system)) + "\n\n" + instructions), strings.TrimSpace(string(user)), nil
}

// messageBuffer is an io.Writer that holds at most maxMessageBytes.
type messageBuffer []byte

func (buffer *messageBuffer) Write(text []byte) (int, error) {
	if len(*buffer)+len(text) > maxMessageBytes {
		return 0, fmt.Errorf("message exceeds %d bytes", maxMessageBytes)
	}
	*buffer = append(*buffer, text...)
	return len(text), nil
}
