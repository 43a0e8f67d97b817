package world

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// Inclusive limits of an agent's attributes.
const (
	MaxRoomBytes   = 128
	MaxFollowCount = 1000
)

// maxAttributesBytes bounds the size of Attributes, by taking each number at the longest size of its type.
const maxAttributesBytes = MaxRoomBytes + (2+MaxFollowCount)*binary.MaxVarintLen32 +
	MaxCounterCount*(1+MaxCounterNameBytes+binary.MaxVarintLen64)

// Attributes holds the room, follows and counters of a state. It is nil if all three are empty, and equal
// attributes have equal bytes. It is part of the on-disk format:
//
//	field   room (uvarint length, then UTF-8)
//	field   Follows
//	rest    Counters
type Attributes []byte

// EncodeAttributes is the inverse of Attributes.Split.
func EncodeAttributes(room []byte, follows Follows, counters Counters) Attributes {
	if len(room)+len(follows)+len(counters) == 0 {
		return nil
	}
	return append(appendField(appendField(nil, room), follows), counters...)
}

// Split returns the three parts, which alias attributes. An empty one is nil.
func (attributes Attributes) Split() (room []byte, follows Follows, counters Counters) {
	decoder := recordDecoder{remaining: attributes}
	room, follows = decoder.readField(), decoder.readField()
	return room, follows, decoder.readBytes(len(decoder.remaining))
}

// Follows is a set of agents. In ascending order, each is a uvarint: the count of indexes that it skips.
// A run with births lists ids instead (births.go).
type Follows []byte

// EncodeFollows requires strictly ascending agents.
func EncodeFollows(agents []AgentIndex) Follows {
	var follows Follows
	var next AgentIndex
	for _, agent := range agents {
		follows, next = binary.AppendUvarint(follows, uint64(agent-next)), agent+1
	}
	return follows
}

// All yields the agents in ascending order.
func (follows Follows) All() iter.Seq[AgentIndex] {
	return func(yield func(AgentIndex) bool) {
		decoder, agent := recordDecoder{remaining: follows}, AgentIndex(-1)
		for len(decoder.remaining) > 0 {
			agent += 1 + AgentIndex(decoder.readNumber(MaxAgentCount))
			if decoder.failed || !yield(agent) {
				return
			}
		}
	}
}

// NamedAttributes is Attributes with ids in place of indexes, as files, requests and responses have them.
type NamedAttributes struct {
	Room     string
	Follows  []string // strictly ascending
	Counters Counters
}

// ResolveIDs returns nil for empty attributes. The counters of the result alias attributes.
func (attributes Attributes) ResolveIDs(getID func(AgentIndex) string) *NamedAttributes {
	if len(attributes) == 0 {
		return nil
	}
	room, follows, counters := attributes.Split()
	named := &NamedAttributes{Room: string(room), Counters: counters}
	for agent := range follows.All() {
		named.Follows = append(named.Follows, getID(agent))
	}
	for id := range follows.IDs() {
		named.Follows = append(named.Follows, string(id))
	}
	return named
}

// Encode is the inverse of Attributes.ResolveIDs. It fails if findIndex does not know a followed id.
func (named *NamedAttributes) Encode(findIndex func(id string) (AgentIndex, bool)) (Attributes, error) {
	if named == nil {
		return nil, nil
	}
	agents := make([]AgentIndex, len(named.Follows))
	for index, id := range named.Follows {
		agent, exists := findIndex(id)
		if !exists {
			return nil, fmt.Errorf("follows lists %q, which is not the id of an agent", id)
		}
		agents[index] = agent
	}
	return EncodeAttributes([]byte(named.Room), EncodeFollows(agents), named.Counters), nil
}

// appendMembers appends the JSON members that are not empty, each after a comma.
func (named *NamedAttributes) appendMembers(buffer []byte) []byte {
	if named == nil {
		return buffer
	}
	if named.Room != "" {
		buffer = appendString(append(buffer, `,"room":`...), named.Room)
	}
	if len(named.Follows) > 0 {
		buffer = appendStrings(append(buffer, `,"follows":`...), named.Follows)
	}
	if len(named.Counters) > 0 {
		buffer = named.Counters.AppendJSON(append(buffer, `,"counters":`...))
	}
	return buffer
}
