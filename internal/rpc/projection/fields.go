// Package projection selects the fields and the area that a reader of records asks for.
package projection

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// Field is one key of a JSON line and one Parquet column. The field with
// neither getter is the agent's id.
type Field struct {
	Name       string
	GetInteger func(*world.Record) int64
	getJSON    func(*world.Record, world.AgentIDs) []byte // empty for null
}

// recordFieldCount is the number of leading entries of allFields that form the public record.
const recordFieldCount = 7 + len(world.OptionalKeys)

var allFields = slices.Concat([]*Field{
	{Name: "id"},
	{Name: "step", GetInteger: func(record *world.Record) int64 { return int64(record.Step) }},
	{Name: "x", GetInteger: func(record *world.Record) int64 { return int64(record.Position.X) }},
	{Name: "y", GetInteger: func(record *world.Record) int64 { return int64(record.Position.Y) }},
	{Name: "public", getJSON: func(record *world.Record, _ world.AgentIDs) []byte { return record.Public.Bytes }},
	{Name: "private", getJSON: func(record *world.Record, _ world.AgentIDs) []byte { return record.Private.Bytes }},
	{Name: "output", getJSON: func(record *world.Record, _ world.AgentIDs) []byte { return record.Output }},
}, buildOptionalFields(), []*Field{
	{Name: "latency_us", GetInteger: func(record *world.Record) int64 { return record.Latency.Microseconds() }},
	{Name: "usage", getJSON: encodeUsage},
})

func buildOptionalFields() (fields []*Field) {
	for _, key := range world.OptionalKeys {
		fields = append(fields, &Field{Name: key.Name, getJSON: key.EncodeValue})
	}
	return fields
}

var jsonNull = []byte("null")

// IsJSON reports whether the field can hold any JSON value.
func (field *Field) IsJSON() bool { return field.getJSON != nil }

// EncodeJSON returns the value of a field for which IsJSON is true.
func (field *Field) EncodeJSON(record *world.Record, ids world.AgentIDs) []byte {
	value := field.getJSON(record, ids)
	if len(value) == 0 {
		return jsonNull
	}
	return value
}

func encodeUsage(record *world.Record, _ world.AgentIDs) []byte {
	amounts := make(map[string]float64, len(record.Usage))
	for _, usage := range record.Usage {
		amounts[usage.Name] = usage.Amount
	}
	encoded, _ := json.Marshal(amounts, json.Deterministic(true)) // names and amounts were parsed from JSON
	return encoded
}

// SelectFields returns the named fields in the given order. Without names it
// returns the fields of the public record.
func SelectFields(names []string) ([]*Field, error) {
	if len(names) == 0 {
		return allFields[:recordFieldCount], nil
	}
	var selected []*Field
	for _, name := range names {
		index := slices.Index(ListFieldNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown field %q; the fields are %s", name, strings.Join(ListFieldNames(), ", "))
		}
		if slices.Contains(selected, allFields[index]) {
			return nil, fmt.Errorf("field %q is listed twice", name)
		}
		selected = append(selected, allFields[index])
	}
	return selected, nil
}

// FindUnusedParts returns the parts of a record that none of fields needs.
func FindUnusedParts(fields []*Field) api.Omission {
	isUnused := func(name string) bool {
		return !slices.ContainsFunc(fields, func(field *Field) bool { return field.Name == name })
	}
	return api.Omission{
		Public: isUnused("public"), Private: isUnused("private"), Output: isUnused("output") && isUnused("send"),
		Costs: isUnused("latency_us") && isUnused("usage"),
	}
}

// ListFieldNames returns the name of every field.
func ListFieldNames() (names []string) {
	for _, field := range allFields {
		names = append(names, field.Name)
	}
	return names
}

// AppendJSON appends the record as an object. fields is a result of SelectFields.
func AppendJSON(buffer []byte, fields []*Field, record *world.Record, ids world.AgentIDs) []byte {
	id := record.GetID(ids)
	if &fields[0] == &allFields[0] { // No field was named, so the empty optional keys are omitted.
		return world.AppendRecordJSON(buffer, id, record, ids)
	}
	separator := byte('{')
	for _, field := range fields {
		buffer = append(append(append(buffer, separator, '"'), field.Name...), '"', ':')
		separator = ','
		switch {
		case field.GetInteger != nil:
			buffer = strconv.AppendInt(buffer, field.GetInteger(record), 10)
		case field.getJSON != nil:
			buffer = append(buffer, field.EncodeJSON(record, ids)...)
		default:
			buffer, _ = jsontext.AppendQuote(buffer, id) // ids are valid UTF-8
		}
	}
	return append(buffer, '}')
}
