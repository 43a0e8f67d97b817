package scenario

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/pb"
	"outstep/internal/worker/model"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// column is a name that an agent may have.
type column struct {
	name       string
	quotedName []byte
	// value is that of the current agent, or nil. isFound is set once any agent had one.
	value   jsontext.Value
	isFound bool
}

// valueSource provides public or private: an object of fields if there are any, or else whole, or else null.
type valueSource struct {
	key    string
	fields []*column
	whole  *column
}

// agentBuilder applies a fileLayout to the members of one agent after another.
type agentBuilder struct {
	rules world.Rules
	seed  uint64
	// columnsByName has the elements of columns, and nil for each ignored name.
	columnsByName map[string]*column
	columns       []*column
	id            *column
	// isIDMapped is set if the scenario names the id column, which then overrides the keys of an object of agents.
	isIDMapped bool
	// rowCount counts the agents if their ids are their numbers, and is otherwise nil.
	rowCount *int
	// position is x and y, or empty if the positions are random.
	position        []*column
	public, private valueSource
	// attributes is indexed like attributeKeys. One whose name has another meaning never has a value.
	attributes   [len(attributeKeys)]*column
	counterNames []string
}

func newAgentBuilder(layout fileLayout, spec *pb.RunSpec) (*agentBuilder, error) {
	if err := layout.validateKeys(); err != nil {
		return nil, err
	}
	mapping := layout.Columns
	builder := &agentBuilder{
		rules: spec.GetRules(), seed: spec.GetSeed(), columnsByName: map[string]*column{},
		isIDMapped: mapping.ID != nil, counterNames: spec.GetCounterNames(),
	}
	for _, name := range mapping.Ignore {
		builder.columnsByName[name] = nil
	}
	if layout.IDs == idsFromRows {
		builder.id, builder.rowCount = &column{}, new(0)
	} else {
		builder.id = builder.addColumn(mapping.getIDColumn())
	}
	for _, name := range layout.listPositionColumns() {
		builder.position = append(builder.position, builder.addColumn(name))
	}
	addSource := func(key string, names []string) valueSource {
		source := valueSource{key: key}
		for _, name := range names {
			source.fields = append(source.fields, builder.addColumn(name))
		}
		if mapping.isWholeValue(key) {
			source.whole = builder.addColumn(key)
		}
		return source
	}
	builder.public, builder.private = addSource("public", mapping.Public), addSource("private", mapping.Private)
	for index, name := range attributeKeys {
		builder.attributes[index] = &column{}
		if layout.isAttribute(name) {
			builder.attributes[index] = builder.addColumn(name)
		}
	}
	return builder, nil
}

func (builder *agentBuilder) addColumn(name string) *column {
	if builder.columnsByName[name] == nil {
		quotedName, _ := jsontext.AppendQuote(nil, name) // a scenario is valid UTF-8
		builder.columnsByName[name] = &column{name: name, quotedName: quotedName}
		builder.columns = append(builder.columns, builder.columnsByName[name])
	}
	return builder.columnsByName[name]
}

// buildAgent returns a valid agent that shares no memory with members.
func (builder *agentBuilder) buildAgent(members []member) (agent world.Agent, err error) {
	var key jsontext.Value
	if len(members) > 0 && members[0].isKey {
		key, members = members[0].value, members[1:]
	}
	if err := builder.assignColumns(members); err != nil {
		// A wrapper around the agents, and pandas's default layout by column, also look like an object keyed by id.
		if key != nil && !slices.ContainsFunc(builder.columns, func(column *column) bool { return column.isFound }) {
			err = fmt.Errorf("%w; %.64q was read as an agent's id, so if it is none, make the agents the whole file, "+
				`as pandas does with to_json(orient="records")`, err, []byte(key[1:len(key)-1]))
		}
		return agent, err
	}
	agent.ID, err = builder.buildID(key)
	if err != nil {
		return agent, err
	}
	agent.Position, err = builder.buildPosition(agent.ID)
	if err != nil {
		return agent, fmt.Errorf("agent %.140q: %w", agent.ID, err)
	}
	agent.Public, agent.Private = builder.public.buildValue(), builder.private.buildValue()
	values := newAttributeValues(builder.attributes[0].value, builder.attributes[1].value, builder.attributes[2].value)
	agent.Attributes, err = values.ApplyTo(nil, agent.ID, builder.counterNames)
	if err := cmp.Or(checkRoom(values.Room), err); err != nil {
		return agent, fmt.Errorf("agent %.140q: %w", agent.ID, err)
	}
	err = settings.ValidateAgent(builder.rules, &agent)
	return agent, err
}

func (builder *agentBuilder) assignColumns(members []member) error {
	for _, column := range builder.columns {
		column.value = nil
	}
	var unknownNames []string
	for _, member := range members {
		switch column, isKnown := builder.columnsByName[member.name]; {
		case !isKnown:
			unknownNames = append(unknownNames, member.name)
		case column == nil:
		case column.value != nil:
			return fmt.Errorf("duplicate key %q; rename or remove one", member.name)
		default:
			column.value, column.isFound = member.value, true
		}
	}
	if len(unknownNames) > 0 {
		return builder.explainUnknownNames(unknownNames, members)
	}
	return nil
}

var objectListPattern = regexp.MustCompile(`^\[\s*\{`)

// explainUnknownNames names every setting that the agent needs, so that one edit of the scenario suffices.
func (builder *agentBuilder) explainUnknownNames(names []string, members []member) error {
	var advice string
	if builder.id.value == nil {
		isAgentList := func(member member) bool { return objectListPattern.Match(member.value) }
		if index := slices.IndexFunc(members, isAgentList); index >= 0 {
			advice = fmt.Sprintf("; if %.64q holds the agents, make that array the whole file", members[index].name)
		}
	}
	if slices.ContainsFunc(builder.position, func(column *column) bool { return column.value == nil }) {
		advice += "; " + positionAdvice
	}
	return fmt.Errorf("unknown key %.64q; under agents.columns, assign each of %s to id, public, private or ignore%s",
		names[0], formatNames(names), advice)
}

const idAdvice = "set agents.columns.id if that column has another name, or set agents.ids: row to number the agents"

// buildID takes the agent's key in an object of agents, or nil.
func (builder *agentBuilder) buildID(key jsontext.Value) (string, error) {
	if builder.rowCount != nil {
		if key != nil {
			return "", errors.New("the file's keys are ids, so remove agents.ids")
		}
		*builder.rowCount++
		return strconv.Itoa(*builder.rowCount), nil
	}
	value := builder.id.value
	if key == nil || builder.isIDMapped {
		if value == nil {
			return "", fmt.Errorf("required key %q is missing; add it, %s", builder.id.name, idAdvice)
		}
		return parseID(value)
	}
	id, err := parseID(key)
	if err != nil || value == nil {
		return id, err
	}
	innerID, err := parseID(value)
	if err == nil && innerID != id {
		err = fmt.Errorf("the agent under key %.140q has the id %.140q; "+
			"set agents.columns.id: id to use that id and not the key", id, innerID)
	}
	return id, err
}

// parseID accepts a string, or an integer, whose digits become the id.
func parseID(value jsontext.Value) (string, error) {
	switch {
	case value.Kind() == '0' && !bytes.ContainsAny(value, ".eE"):
		return string(value), nil
	case value.Kind() != '"':
		return "", fmt.Errorf("id must be a string, or an integer of only digits, got %s", describeValue(value))
	}
	id, err := jsontext.AppendUnquote(make([]byte, 0, world.MaxIDBytes), value)
	if err != nil {
		return "", fmt.Errorf("id must be valid Unicode, but %s has an unpaired surrogate", describeValue(value))
	}
	return string(id), nil
}

const positionAdvice = "name the coordinates with agents.columns.x and y, or set agents.positions: random"

func (builder *agentBuilder) buildPosition(id string) (_ world.Position, err error) {
	if len(builder.position) == 0 {
		return drawPosition(builder.rules, builder.seed, id), nil
	}
	var coordinates [2]int64
	for index, column := range builder.position {
		if column.value == nil {
			return world.Position{}, fmt.Errorf("required key %q is missing; add it, %s", column.name, positionAdvice)
		}
		coordinates[index], err = parseCoordinate(column.name, column.value)
		if err != nil {
			return world.Position{}, err
		}
	}
	x, y := coordinates[0], coordinates[1]
	return world.Position{X: int32(x), Y: int32(y)}, settings.CheckPosition(builder.rules, x, y)
}

// drawPosition must never change, or submitting an existing run again would find different agents.
func drawPosition(rules world.Rules, seed uint64, id string) world.Position {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, seed), id...))
	return world.Position{
		X: int32(binary.BigEndian.Uint64(digest[:]) % uint64(rules.Width)),
		Y: int32(binary.BigEndian.Uint64(digest[8:]) % uint64(rules.Height)),
	}
}

func parseCoordinate(name string, value jsontext.Value) (int64, error) {
	coordinate, err := model.ParseCoordinate(value)
	if err == nil {
		return coordinate, nil
	}
	advice := "write only digits"
	if number, err := strconv.ParseFloat(string(value), 64); err == nil && max(number, -number) < 1<<31 {
		advice = "round it, or use a smaller unit for the positions, world, radius and max_speed"
	} else if _, err := strconv.Atoi(string(bytes.Trim(value, `"`))); err == nil {
		advice = "remove the quotes"
	}
	return 0, fmt.Errorf("%s must be an integer inside the world, got %s; %s", name, describeValue(value), advice)
}

func describeValue(value jsontext.Value) string {
	switch value.Kind() {
	case '"':
		return fmt.Sprintf("the string %.64q", []byte(value[1:len(value)-1]))
	case '{':
		return "an object"
	case '[':
		return "an array"
	default:
		return fmt.Sprintf("%.64s", []byte(value))
	}
}

// buildValue orders the fields as the scenario does, so that the order in the file changes no request.
func (source *valueSource) buildValue() []byte {
	if source.whole != nil {
		return source.whole.value.Clone()
	}
	if len(source.fields) == 0 {
		return nil
	}
	size := len("{}")
	for _, field := range source.fields {
		if field.value != nil {
			size += len(field.quotedName) + len(field.value) + len(":,")
		}
	}
	object := append(make([]byte, 0, size), '{')
	for _, field := range source.fields {
		if field.value != nil {
			object = append(append(append(append(object, field.quotedName...), ':'), field.value...), ',')
		}
	}
	return append(bytes.TrimSuffix(object, []byte(",")), '}')
}

// checkColumnsExist must be called after the last agent. Some agents may lack a field, but one that all lack is a
// misspelling.
func (builder *agentBuilder) checkColumnsExist(path string) error {
	for _, source := range []valueSource{builder.public, builder.private} {
		for _, field := range source.fields {
			if !field.isFound {
				return settings.NewKeyError("agents.columns."+source.key,
					"no agent in %s has %.64q; correct or remove that name", path, field.name)
			}
		}
	}
	return nil
}
