package world_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestChildIDHashesTheParentStepAndIndex(t *testing.T) {
	require.Equal(t, "12-750b5b57931e4df8f822", world.DeriveChildID("ewe", 12, 3))
	step, ok := world.ParseChildID(world.DeriveChildID("ewe", 12, 3))
	require.True(t, ok)
	require.EqualValues(t, 12, step)
	hash := strings.Repeat("a", 20)
	for _, id := range []string{"", "012-" + hash, "+1-" + hash, "0-" + hash, "1-" + hash[1:], "1-aG" + hash[2:]} {
		_, ok := world.ParseChildID(id)
		require.False(t, ok, id)
	}
}

func buildFamily() (parent, child world.Record) {
	childID, value := world.DeriveChildID("ewe", 5, 0), world.Value{Step: 5, Bytes: []byte("1")}
	parent = world.Record{
		AgentStep: world.AgentStep{Agent: 2, Step: 5}, ID: []byte("ewe"), Public: value, Private: value,
		IsRemoved: true,
		Send:      world.EncodeEnvelopes("ewe", []world.NamedMessage{{To: childID, Body: []byte("7")}}),
	}
	attributes := &world.NamedAttributes{Follows: []string{"dog", "ewe"}}
	return parent, world.NewBirthRecord(&parent, &world.Agent{ID: childID, Attributes: attributes})
}

func TestRecordsOfARunWithBirthsNeedNoListOfIDs(t *testing.T) {
	parent, child := buildFamily()
	var lines []string
	for _, record := range []world.Record{parent, child} {
		var decoded world.Record
		_, err := world.DecodeRecord(world.AppendRecord(nil, &record), &decoded)
		require.NoError(t, err)
		require.Equal(t, record, decoded.Clone())
		require.NoError(t, decoded.ValidateStored(0))
		require.NoError(t, decoded.ValidateSections(1))
		lines = append(lines, string(world.AppendRecordJSON(nil, decoded.GetID(nil), &decoded, nil)))
	}
	id := string(child.ID)
	require.Equal(t, []string{
		`{"id":"ewe","step":5,"x":0,"y":0,"public":1,"private":1,"output":null,"send":[{"to":"` + id +
			`","body":7}],"removed":true}`,
		`{"id":"` + id + `","step":5,"x":0,"y":0,"public":null,"private":null,"output":null,` +
			`"follows":["dog","ewe"],"parent":"ewe"}`,
	}, lines)
	require.Equal(t, []world.NamedMessage{{To: id}}, parent.Send.OmitBodies().ResolveIDs(nil))
}

func TestMalformedBirthsAndRemovalsAreRefused(t *testing.T) {
	for name, change := range map[string]func(parent, child *world.Record){
		"no id": func(parent, _ *world.Record) { parent.ID = nil },
		"idle removal": func(parent, _ *world.Record) {
			parent.Idle = world.IdlePeriod{SourceStep: 5, LastStep: 6}
		},
		"another sender":    func(parent, _ *world.Record) { parent.ID = []byte("ram") },
		"index in send":     func(parent, _ *world.Record) { parent.Send = world.SentMessages{}.AppendMessage(0, nil) },
		"id of other step":  func(_, child *world.Record) { child.ID = []byte(world.DeriveChildID("ewe", 4, 0)) },
		"output of a child": func(_, child *world.Record) { child.Output = []byte("1") },
		"earlier value":     func(_, child *world.Record) { child.Private = world.Value{Step: 4} },
		"index in follows": func(_, child *world.Record) {
			child.Attributes = world.EncodeAttributes(nil, world.EncodeFollows([]world.AgentIndex{0}), nil)
		},
		"follows itself": func(_, child *world.Record) {
			child.Attributes = (&world.NamedAttributes{Follows: []string{string(child.ID)}}).EncodeWithIDs()
		},
	} {
		parent, child := buildFamily()
		change(&parent, &child)
		isValid := func(record *world.Record) bool {
			return record.ValidateStored(0) == nil && record.ValidateSections(9) == nil
		}
		require.False(t, isValid(&parent) && isValid(&child), name)
	}
}
