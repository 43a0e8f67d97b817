package openai

import (
	"fmt"
	"strings"
	"text/template"

	"outstep/internal/world"
)

const (
	// maxMessageBytes bounds a chat message. It is twice the size of the bodies in the largest inbox.
	maxMessageBytes = 8 << 20
	// maxWriteCount bounds the work of rendering a message. It allows hundreds of writes for each of 3,000 neighbors.
	maxWriteCount = 2_000_000
)

var errLongMessage = fmt.Errorf("message exceeds %d bytes", maxMessageBytes)

const replyInstructions = `Reply with one JSON object that has exactly these keys:
"say": what you say aloud now, or "" to be silent.
"destination": {"x": 0 to %d, "y": 0 to %d}, the integer position to walk toward, ` +
	`or null to keep your current destination. You walk at most %d units per step.
"remember": a short note to add to your memories, or "" for none.`

// promptData is the dot of both templates. docs/guides/openai.md lists its fields.
type promptData struct {
	Step        world.Step
	Params      any
	World       promptWorld
	Agent       promptAgent
	Neighbors   []promptNeighbor
	Memories    []memory
	Destination *point
	Inbox       []promptMessage `json:",omitzero"`
	Totals      map[string]any  `json:",omitzero"`
	Inputs      []promptInput   `json:",omitzero"`
}

type promptWorld struct{ Width, Height, Radius, MaxSpeed int64 }

type promptNeighbor struct {
	ID     freeText
	X, Y   int32
	Says   freeText
	Public map[string]any
}

type promptAgent struct {
	promptNeighbor
	Private  map[string]any
	Room     freeText       `json:",omitzero"`
	Follows  []freeText     `json:",omitzero"`
	Counters map[string]any `json:",omitzero"`
}

func parseTemplate(name, text string, revision int32) (*template.Template, error) {
	if len(text) > maxTemplateBytes {
		return nil, newSettingError(name, "has %d bytes; the limit is %d", len(text), maxTemplateBytes)
	}
	// A misspelled key must fail, instead of putting "<no value>" into a paid call.
	parsed, err := template.New(name).Option("missingkey=error").
		Funcs(templateFunctions).Funcs(buildConditionFunctions(revision)).Parse(text)
	if err != nil {
		return nil, newSettingError(name, "%w", err)
	}
	for _, definition := range parsed.Templates() {
		instrumentList(definition.Root)
	}
	return parsed, nil
}

func (adapter *Adapter) newPromptNeighbor(agent *world.Agent) promptNeighbor {
	public := decodeObject(agent.Public)
	says, _ := public["says"].(freeText)
	if adapter.revision >= 2 { // An agent that has never spoken has not saved the key.
		if public == nil {
			public = map[string]any{}
		}
		public["says"] = says
	}
	return promptNeighbor{ID: freeText(agent.ID), X: agent.Position.X, Y: agent.Position.Y, Says: says, Public: public}
}

// renderedTexts holds the results of the templates for one step.
type renderedTexts struct{ model, system, user string }

func (adapter *Adapter) renderTemplates(request *world.Request, state *agentState) (renderedTexts, error) {
	rules := adapter.rules
	data := &promptData{
		Step:   request.Step,
		Params: decodeValue([]byte(request.Params)),
		World:  promptWorld{rules.Width, rules.Height, rules.Radius, rules.MaxSpeed},
		Agent: promptAgent{
			promptNeighbor: adapter.newPromptNeighbor(&request.Agent), Private: decodeObject(request.Agent.Private),
		},
		Memories: append([]memory{}, state.private.Memories...), Destination: state.private.Destination,
		Neighbors: make([]promptNeighbor, len(request.Neighbors)),
	}
	for index := range request.Neighbors {
		data.Neighbors[index] = adapter.newPromptNeighbor(&request.Neighbors[index])
	}
	adapter.addEffects(data, request)
	data.Inputs = newPromptInputs(request.Inputs)
	var system, user messageBuffer
	if err := adapter.systemPrompt.Execute(&system, data); err != nil {
		return renderedTexts{}, err
	}
	if err := adapter.prompt.Execute(&user, data); err != nil {
		return renderedTexts{}, err
	}
	instructions := fmt.Sprintf(replyInstructions, rules.Width-1, rules.Height-1, rules.MaxSpeed)
	if adapter.allowsIdleSteps() {
		instructions += fmt.Sprintf(waitInstructions, adapter.maxIdleSteps)
	}
	if adapter.maxMessageCount > 0 {
		instructions += fmt.Sprintf(sendInstructions, adapter.maxMessageCount, rules.GetMessageDelay())
	}
	model, err := adapter.renderModel(data)
	return renderedTexts{
		model:  model,
		system: strings.TrimSpace(strings.TrimSpace(system.text.String()) + "\n\n" + instructions),
		user:   strings.TrimSpace(user.text.String()),
	}, err
}

func (adapter *Adapter) renderModel(data *promptData) (string, error) {
	if adapter.model == nil {
		return adapter.settings.GetModel(), nil
	}
	var buffer messageBuffer
	if err := adapter.model.Execute(&buffer, data); err != nil {
		return "", err
	}
	name := strings.TrimSpace(buffer.text.String())
	if name == "" || len(name) > maxModelNameBytes {
		return "", fmt.Errorf("model.openai.model gives a name of %d bytes; expected 1 to %d",
			len(name), maxModelNameBytes)
	}
	return name, nil
}

// messageBuffer is an io.Writer that accepts at most maxMessageBytes in at most maxWriteCount writes.
type messageBuffer struct {
	text       strings.Builder
	writeCount int
}

func (buffer *messageBuffer) Write(text []byte) (int, error) {
	buffer.writeCount++
	if buffer.writeCount > maxWriteCount {
		return 0, fmt.Errorf("template executes more than %d actions and blocks", maxWriteCount)
	}
	if buffer.text.Len()+len(text) > maxMessageBytes {
		return 0, errLongMessage
	}
	return buffer.text.Write(text)
}
