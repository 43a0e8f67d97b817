package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const editExample = `{"id":"ada","x":5}`

var editKeys = []string{"id", "x", "y", "public", "private", "room", "follows", "counters", "remove"}

// Edits holds the changes that a fork makes to its origin's snapshot. A nil pointer has none.
type Edits struct {
	path string
	// entries is in file order, and has each id once.
	entries   []edit
	linesByID map[string]int
}

type edit struct {
	// Public and Private are nil unless they are replaced.
	world.Agent
	hasX, hasY, isRemoval            bool
	hasRoom, hasFollows, hasCounters bool
}

// loadEdits checks all that does not depend on the origin.
func loadEdits(path string, spec *pb.RunSpec) (*Edits, error) {
	edits := &Edits{path: path, linesByID: map[string]int{}}
	if _, isCSV := delimitersByExtension[strings.ToLower(filepath.Ext(path))]; isCSV {
		return nil, settings.NewKeyError("from.edits", "must be a JSON file, with lines such as %s", editExample)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, &settings.KeyError{Key: "from.edits", Cause: err}
	}
	defer file.Close()
	err = checkEntryCount(file, world.MaxAgentCount, "edits", func(reader io.Reader, visit agentVisitor) error {
		return scanJSONAgents(path, reader, visit)
	})
	if err != nil {
		return nil, err
	}
	err = scanJSONAgents(path, file, func(line int, members []member) error {
		entry, err := parseEdit(members, spec)
		switch {
		case err != nil:
			return err
		case edits.linesByID[entry.ID] != 0:
			return fmt.Errorf("duplicate id %q, first edited on line %d", entry.ID, edits.linesByID[entry.ID])
		case len(edits.entries) == world.MaxAgentCount:
			return fmt.Errorf("more than %d edits", world.MaxAgentCount)
		}
		edits.linesByID[entry.ID], edits.entries = line, append(edits.entries, entry)
		return nil
	})
	if err == nil && len(edits.entries) == 0 {
		err = locateError(path, 1, fmt.Errorf(
			"file has no edits; add a line such as %s, or remove from.edits to fork without edits", editExample))
	}
	return edits, err
}

func parseEdit(members []member, spec *pb.RunSpec) (entry edit, err error) {
	var key jsontext.Value
	if len(members) > 0 && members[0].isKey {
		key, members = members[0].value, members[1:]
	}
	values := map[string]jsontext.Value{}
	for _, member := range members {
		if !slices.Contains(editKeys, member.name) {
			return entry, fmt.Errorf("unknown key %.64q; expected keys among %s",
				member.name, strings.Join(editKeys, ", "))
		} else if values[member.name] != nil {
			return entry, fmt.Errorf("duplicate key %q", member.name)
		}
		values[member.name] = member.value.Clone()
	}
	if values["id"] == nil {
		values["id"] = key
	}
	entry.ID, err = parseEditID(key, values["id"])
	if err != nil {
		return entry, err
	}
	switch remove := values["remove"]; {
	case remove == nil || remove.Kind() == 'f':
	case remove.Kind() != 't':
		return entry, fmt.Errorf("remove must be true or false, got %s", describeValue(remove))
	case len(values) > 2:
		return entry, fmt.Errorf(`agent %.140q is removed, so its edit takes only "id" and "remove"`, entry.ID)
	default:
		entry.isRemoval = true
	}
	err = cmp.Or(entry.setState(values, spec.GetRules()), entry.setAttributes(values, spec.GetCounterNames()))
	return entry, err
}

// parseEditID takes the edit's key in an object of edits, or nil.
func parseEditID(key, value jsontext.Value) (string, error) {
	if value == nil {
		return "", errors.New(`required key "id" is missing`)
	}
	id, err := parseID(value)
	if err != nil || key == nil {
		return id, err
	}
	keyID, err := parseID(key)
	if err == nil && keyID != id {
		err = fmt.Errorf(`the edit under key %.140q has the id %.140q; make them equal, or remove "id"`, keyID, id)
	}
	return id, err
}

func (entry *edit) setState(values map[string]jsontext.Value, rules world.Rules) (err error) {
	var coordinates [2]int64
	for axis, name := range [...]string{"x", "y"} {
		if values[name] == nil {
			continue
		}
		coordinates[axis], err = parseCoordinate(name, values[name])
		if err != nil {
			return err
		}
		if size := [...]int64{rules.Width, rules.Height}[axis]; coordinates[axis] < 0 || coordinates[axis] >= size {
			return fmt.Errorf("agent %.140q: %s is %d, which is outside the world: 0 <= %[2]s < %[4]d",
				entry.ID, name, coordinates[axis], size)
		}
	}
	entry.hasX, entry.hasY = values["x"] != nil, values["y"] != nil
	entry.Position = world.Position{X: int32(coordinates[0]), Y: int32(coordinates[1])}
	entry.Public, entry.Private = values["public"], values["private"]
	err = settings.ValidateAgent(rules, &entry.Agent)
	if values["public"] == nil {
		entry.Public = nil
	}
	if values["private"] == nil {
		entry.Private = nil
	}
	return err
}

func (entry *edit) setAttributes(values map[string]jsontext.Value, counterNames []string) (err error) {
	given := newAttributeValues(values["room"], values["follows"], values["counters"])
	entry.hasRoom, entry.hasFollows, entry.hasCounters = given.Room != nil, given.Follows != nil, given.Counters != nil
	entry.Attributes, err = given.ApplyTo(nil, entry.ID, counterNames)
	if err := cmp.Or(checkRoom(given.Room), err); err != nil {
		return fmt.Errorf("agent %.140q: %w", entry.ID, err)
	}
	return nil
}

func (entry *edit) mergeAttributes(previous *world.NamedAttributes) *world.NamedAttributes {
	merged, given := *cmp.Or(previous, &world.NamedAttributes{}), cmp.Or(entry.Attributes, &world.NamedAttributes{})
	if entry.hasRoom {
		merged.Room = given.Room
	}
	if entry.hasFollows {
		merged.Follows = given.Follows
	}
	if entry.hasCounters {
		merged.Counters = given.Counters
	}
	return &merged
}

func (entry *edit) applyTo(agent *world.Agent) {
	agent.Idle = nil
	if entry.hasRoom || entry.hasFollows || entry.hasCounters {
		agent.Attributes = entry.mergeAttributes(agent.Attributes)
	}
	if entry.hasX {
		agent.Position.X = entry.Position.X
	}
	if entry.hasY {
		agent.Position.Y = entry.Position.Y
	}
	if entry.Public != nil {
		agent.Public = entry.Public
	}
	if entry.Private != nil {
		agent.Private = entry.Private
	}
}

// Apply returns the edited copy of snapshot. Both are in id order, and an edited agent has no idle period.
// With isRepeated, snapshot is the result of an earlier Apply, so it may lack an agent that is to be removed.
func (edits *Edits) Apply(snapshot []world.Agent, isRepeated bool) ([]world.Agent, error) {
	agents := slices.Clone(snapshot)
	if edits == nil {
		return agents, nil
	}
	compareIDs := func(a, b world.Agent) int { return strings.Compare(a.ID, b.ID) }
	for _, entry := range edits.entries {
		switch index, exists := slices.BinarySearchFunc(snapshot, entry.Agent, compareIDs); {
		case exists && entry.isRemoval:
			agents[index].ID = ""
		case exists:
			entry.applyTo(&agents[index])
		case entry.isRemoval && isRepeated:
		case entry.isRemoval:
			return nil, edits.LocateError(entry.ID, fmt.Errorf("the origin has no agent %q to remove", entry.ID))
		case !entry.hasX || !entry.hasY:
			return nil, edits.LocateError(entry.ID,
				fmt.Errorf(`the origin has no agent %q, and a new agent needs "x" and "y"`, entry.ID))
		default:
			agents = append(agents, world.Agent{ID: entry.ID, Public: []byte("null"), Private: []byte("null")})
			entry.applyTo(&agents[len(agents)-1])
		}
	}
	agents = slices.DeleteFunc(agents, func(agent world.Agent) bool { return agent.ID == "" })
	if len(agents) == 0 || len(agents) > world.MaxAgentCount {
		return nil, edits.LocateError(edits.entries[len(edits.entries)-1].ID,
			fmt.Errorf("the edits leave %d agents, but a run needs 1 to %d", len(agents), world.MaxAgentCount))
	}
	slices.SortFunc(agents, compareIDs)
	return agents, edits.reconcileFollows(agents)
}

// reconcileFollows refuses an unknown id in an edit's follows, and drops the removed agents from all other follows.
func (edits *Edits) reconcileFollows(agents world.SortedAgents) error {
	hasAgent := func(id string) bool {
		_, exists := agents.FindIndex(id)
		return exists
	}
	isRemovedByID := map[string]bool{}
	for _, entry := range edits.entries {
		if err := checkFollows(&entry.Agent, hasAgent); err != nil {
			return edits.LocateError(entry.ID, err)
		}
		isRemovedByID[entry.ID] = entry.isRemoval
	}
	isRemoved := func(id string) bool { return isRemovedByID[id] }
	for index, agent := range agents {
		if agent.Attributes != nil && slices.ContainsFunc(agent.Attributes.Follows, isRemoved) {
			attributes := *agent.Attributes // The snapshot shares the original.
			attributes.Follows = slices.DeleteFunc(slices.Clone(attributes.Follows), isRemoved)
			agents[index].Attributes = &attributes
		}
	}
	return nil
}

// HasEdit reports whether an edit names id.
func (edits *Edits) HasEdit(id string) bool { return edits != nil && edits.linesByID[id] != 0 }

// LocateError prefixes err with the file and line of the agent's edit, if it has one.
func (edits *Edits) LocateError(id string, err error) error {
	if edits.HasEdit(id) {
		return locateError(edits.path, edits.linesByID[id], err)
	}
	return err
}
