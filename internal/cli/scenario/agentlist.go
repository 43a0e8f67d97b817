package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// A YAML node takes about 200 bytes, so the agents of a JSON scenario bypass that parser and its limit.
const agentListKey = "agents.list"

// agentList is the value of agentListKey in a JSON scenario.
type agentList struct {
	// text is the array with agent n on line n, so that the errors of an agents file name positions in the list.
	text []byte
	// The list begins on firstLine of the scenario. removedLineCount of its line breaks are not in the remainder.
	firstLine, removedLineCount int
}

// splitAgentList returns content with an empty list of agents, and that list. Unless content is JSON up to the start
// of such a list, it returns content and nil.
func splitAgentList(path string, content []byte) (remainder []byte, list *agentList, err error) {
	if len(content) > api.MaxScenarioBytes {
		return nil, nil, fmt.Errorf("%s: scenario exceeds %d bytes", path, api.MaxScenarioBytes)
	}
	decoder := newJSONDecoder(bytes.NewBuffer(content))
	if !seekMember(decoder, "agents") || !seekMember(decoder, "list") || decoder.PeekKind() != '[' {
		return content, nil, nil
	}
	countLines := func(offset int64) int { return 1 + bytes.Count(content[:offset], []byte("\n")) }
	start := decoder.InputOffset()
	text, err := readArrayAsLines(decoder, len(content))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok && len(content) > maxScenarioBytes {
		return nil, nil, locateError(path, countLines(min(syntax.ByteOffset, int64(len(content)))),
			fmt.Errorf("%s: invalid JSON: %w", agentListKey, syntax.Err))
	} else if err != nil {
		return content, nil, nil //nolint:nilerr // It may be valid YAML.
	}
	end := decoder.InputOffset()
	list, placeholder := &agentList{text: text, firstLine: countLines(start)}, ": []"
	if lineBreakCount := countLines(end) - list.firstLine; lineBreakCount > 0 {
		list.removedLineCount, placeholder = lineBreakCount-1, ": [\n ]"
	}
	return slices.Concat(content[:start], []byte(placeholder), content[end:]), list, nil
}

// seekMember enters the next object, and reports whether it has moved decoder to the value of name.
func seekMember(decoder *jsontext.Decoder, name string) bool {
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() != '{' {
		return false
	}
	for decoder.PeekKind() == '"' {
		if token, err = decoder.ReadToken(); err == nil && token.String() == name {
			return true
		}
		if err != nil || decoder.SkipValue() != nil {
			return false
		}
	}
	return false
}

// readArrayAsLines returns the next value, an array, with one element on each line.
func readArrayAsLines(decoder *jsontext.Decoder, sizeHint int) ([]byte, error) {
	text := append(make([]byte, 0, sizeHint+sizeHint/16), '[')
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		if len(text) > 1 {
			text = append(text, ",\n"...)
		}
		var element jsontext.Value
		element, err = decoder.ReadValue()
		for line := range bytes.Lines(element) { // In JSON, a line break is only whitespace.
			text = append(text, bytes.TrimRight(line, "\r\n")...)
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return append(text, ']'), err
}

func (document *document) readAgentList(keys keyLocations, spec *pb.RunSpec) ([]world.Agent, error) {
	var text []byte
	if document.removedAgents != nil && !strings.HasPrefix(keys[agentListKey], overridePrefix) {
		text = document.removedAgents.text
	} else if list := document.Agents.List; strings.HasPrefix(list, "[") {
		text, _ = readArrayAsLines(newJSONDecoder(bytes.NewBufferString(list)), len(list)) // encodeJSONValue wrote it.
	}
	if len(text) <= len("[]") {
		return nil, settings.NewKeyError(agentListKey, `expected a list of agents such as [{"id":"ada","x":1,"y":2}]`)
	}
	return readAgents(agentListKey, bytes.NewReader(text), document.Agents.fileLayout, spec)
}
