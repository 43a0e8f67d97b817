package scenario

import (
	"bytes"
	"fmt"
	"slices"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/worker/model"
	"outstep/internal/world"
)

var attributeKeys = [...]string{"room", "follows", "counters"}

// isAttribute reports whether name is among attributeKeys, and the layout gives that column no other meaning.
func (layout fileLayout) isAttribute(name string) bool {
	columns := layout.Columns
	mappedNames := slices.Concat(columns.Public, columns.Private, columns.Ignore, layout.listPositionColumns())
	return slices.Contains(attributeKeys[:], name) && name != columns.getIDColumn() &&
		!slices.Contains(mappedNames, name)
}

// newAttributeValues lets follows spell an id as the id column may: as a string or an integer.
func newAttributeValues(room, follows, counters jsontext.Value) model.AttributeValues {
	values := model.AttributeValues{Room: room, Follows: follows, Counters: counters}
	var elements []jsontext.Value
	if follows.Kind() != '[' || json.Unmarshal(follows, &elements) != nil {
		return values // ApplyTo describes what is invalid.
	}
	var ids []string
	for _, element := range elements {
		id, err := parseID(element)
		if err != nil {
			return values
		}
		ids = append(ids, id)
	}
	values.Follows, _ = json.Marshal(ids) // parseID returns valid UTF-8
	return values
}

// checkRoom refuses surrounding whitespace, which would separate agents without any visible difference. No serializer
// escapes a space, so one that is escaped is intended.
func checkRoom(room jsontext.Value) error {
	if room.Kind() != '"' {
		return nil
	}
	name, _ := jsontext.AppendUnquote(nil, bytes.ReplaceAll(room, []byte(`\u0020`), []byte(`\u005f`)))
	isInvisible := func(character rune) bool { return unicode.IsSpace(character) || character == '\u200b' }
	if len(bytes.TrimFunc(name, isInvisible)) == len(name) {
		return nil
	}
	name, _ = jsontext.AppendUnquote(nil, room)
	return fmt.Errorf(`room %.64q begins or ends with whitespace, which would make it another room; remove the `+
		`whitespace, or write an intended space as \u0020 in a JSON string`, name)
}

// checkFollows returns an error unless every id that agent follows exists.
func checkFollows(agent *world.Agent, hasAgent func(id string) bool) error {
	if agent.Attributes == nil {
		return nil
	}
	for _, id := range agent.Attributes.Follows {
		if !hasAgent(id) {
			return fmt.Errorf("agent %q: follows lists %q, which is not the id of an agent", agent.ID, id)
		}
	}
	return nil
}
