package history

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// This file has the parts of requests and records that exist only with rooms, follows, lookahead or params.

// Counters holds an agent's counters, or their totals.
type Counters map[string]int64

// UnmarshalJSON replaces every entry, whereas decoding into a plain map would keep the omitted ones.
func (counters *Counters) UnmarshalJSON(data []byte) error {
	*counters = nil
	return json.Unmarshal(data, (*map[string]int64)(counters))
}

func (counters Counters) hashEntries() (hash uint64) {
	for name, value := range counters {
		hash += HashNumbers(xxhash.Sum64String(name), uint64(value))
	}
	return hash
}

func (counters Counters) deleteZeros() {
	maps.DeleteFunc(counters, func(_ string, value int64) bool { return value == 0 })
}

// SentMessage is an entry of send.
type SentMessage struct {
	To   string         `json:"to"`
	Body jsontext.Value `json:"body"`
}

// ReceivedMessage is an entry of inbox.
type ReceivedMessage struct {
	From string         `json:"from"`
	Step int            `json:"step"`
	Body jsontext.Value `json:"body"`
}

func (message ReceivedMessage) hashFields() uint64 {
	return HashNumbers(xxhash.Sum64String(message.From), uint64(message.Step), hashValue(message.Body))
}

// Inbox identifies a list of messages. Its zero value is the empty list.
type Inbox struct {
	MessageCount int
	Hash         uint64
}

func (inbox *Inbox) appendMessage(hash uint64) {
	inbox.MessageCount, inbox.Hash = inbox.MessageCount+1, HashNumbers(inbox.Hash, hash)
}

// HashInbox covers messages in order.
func HashInbox(messages []ReceivedMessage) (inbox Inbox) {
	for _, message := range messages {
		inbox.appendMessage(message.hashFields())
	}
	return inbox
}

// ExtendInputHash adds the remaining keys to the HashInput of a request. Without any, it returns inputHash.
func ExtendInputHash(inputHash uint64, params jsontext.Value, inbox Inbox, totals Counters) uint64 {
	if len(params) == 0 && inbox.MessageCount == 0 && len(totals) == 0 {
		return inputHash
	}
	return HashNumbers(inputHash, hashValue(params), inbox.Hash, totals.hashEntries())
}

// ParamChange is an entry of param_changes. Params is compact JSON.
type ParamChange struct {
	Step   int
	Params jsontext.Value
}

func (rules *Rules) findParams(step int) (params jsontext.Value) {
	for _, change := range rules.ParamChanges {
		if change.Step <= step {
			params = change.Params
		}
	}
	return params
}

// Normalize turns the fields of a response into those of its record.
func (state *State) Normalize() {
	slices.Sort(state.Follows)
	state.Follows = slices.Compact(state.Follows)
	state.Counters.deleteZeros()
}

// hashExtras covers room, follows and counters.
func (state *State) hashExtras() uint64 {
	hash := HashNumbers(xxhash.Sum64String(state.Room), state.Counters.hashEntries())
	for _, id := range state.Follows {
		hash = HashNumbers(hash, xxhash.Sum64String(id))
	}
	return hash
}

func (state *State) hashSend() (hash uint64) {
	for _, message := range state.Send {
		hash = HashNumbers(hash, xxhash.Sum64String(message.To), hashValue(message.Body))
	}
	return hash
}
