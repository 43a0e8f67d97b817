package world

import (
	"errors"
	"strconv"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"
)

// Agent is an agent's state with every value in memory, as a scenario or a
// model sees it. Public and Private are compact JSON; nil stands for null.
type Agent struct {
	ID       string // valid UTF-8
	Position Position
	Public   []byte
	Private  []byte // ignored in a neighbor
	// Idle is set only in an initial state that a fork took from the middle of an idle period.
	Idle *IdlePeriod
	// Attributes may be nil. It is ignored in a neighbor.
	Attributes *NamedAttributes
	// IsRemoved is set only in an initial state that a fork took from an agent's last step.
	IsRemoved bool
}

// Request is the input of the model call that computes Step from the states at Step-1.
type Request struct {
	Run       string
	Seed      uint64
	Step      Step
	Params    string // compact JSON, or empty for none
	Agent     Agent
	Neighbors []Agent // in id order
	// The body has Inbox and Totals only if HasLookahead is set.
	HasLookahead bool
	Inbox        []InboxMessage
	Totals       Counters
	// Inputs is in key order. The body has it unless it is empty.
	Inputs []ExternalInput
}

// AppendRequest appends the request body of the model protocol. Stored digests
// cover these bytes, so they are part of the on-disk format.
func AppendRequest(buffer []byte, request *Request) []byte {
	buffer = appendRequestPrefix(buffer, request)
	for index := range request.Neighbors {
		buffer = appendNeighbor(buffer, request, index)
	}
	return appendRequestSuffix(buffer, request)
}

func appendRequestSuffix(buffer []byte, request *Request) []byte {
	buffer = append(buffer, ']')
	if request.HasLookahead {
		buffer = request.Totals.AppendJSON(append(appendInbox(buffer, request.Inbox), `,"totals":`...))
	}
	return append(appendInputs(buffer, request.Inputs), '}')
}

func appendRequestPrefix(buffer []byte, request *Request) []byte {
	buffer = appendString(append(buffer, `{"run":`...), request.Run)
	buffer = strconv.AppendUint(append(buffer, `,"seed":`...), request.Seed, 10)
	buffer = strconv.AppendInt(append(buffer, `,"step":`...), int64(request.Step), 10)
	if request.Params != "" {
		buffer = append(append(buffer, `,"params":`...), request.Params...)
	}
	buffer = appendString(append(buffer, `,"agent":{"id":`...), request.Agent.ID)
	buffer = appendVisibleState(buffer, request.Agent.Position, request.Agent.Public)
	buffer = appendValue(append(buffer, `,"private":`...), request.Agent.Private)
	buffer = request.Agent.Attributes.appendMembers(buffer)
	return append(buffer, `},"neighbors":[`...)
}

func appendNeighbor(buffer []byte, request *Request, index int) []byte {
	if index > 0 {
		buffer = append(buffer, ',')
	}
	neighbor := &request.Neighbors[index]
	buffer = appendString(append(buffer, `{"id":`...), neighbor.ID)
	return append(appendVisibleState(buffer, neighbor.Position, neighbor.Public), '}')
}

// ComputeDigest returns the checksum of a request body. It detects a wrong input in verification and rechecks.
func ComputeDigest(body []byte) uint64 { return xxhash.Sum64(body) }

// ComputeRequestDigest returns ComputeDigest of the request's body without holding that body in memory.
func ComputeRequestDigest(request *Request) uint64 { return new(RequestHasher).ComputeDigest(request) }

// RequestHasher is ComputeRequestDigest with a reused buffer.
type RequestHasher struct{ buffer []byte }

// ComputeDigest returns the digest of the request's body.
func (hasher *RequestHasher) ComputeDigest(request *Request) uint64 {
	const minChunkBytes = 1 << 10
	digest, buffer := xxhash.New(), appendRequestPrefix(hasher.buffer[:0], request)
	for index := range request.Neighbors {
		if len(buffer) >= minChunkBytes {
			_, _ = digest.Write(buffer) // it never fails
			buffer = buffer[:0]
		}
		buffer = appendNeighbor(buffer, request, index)
	}
	hasher.buffer = appendRequestSuffix(buffer, request)
	_, _ = digest.Write(hasher.buffer)
	return digest.Sum64()
}

// AppendRecordJSON appends the public form of a resolved record, without a newline. id is its agent's.
// ids is read only if the record has follows or messages.
func AppendRecordJSON(buffer []byte, id string, record *Record, ids AgentIDs) []byte {
	buffer = appendString(append(buffer, `{"id":`...), id)
	buffer = strconv.AppendInt(append(buffer, `,"step":`...), int64(record.Step), 10)
	buffer = appendVisibleState(buffer, record.Position, record.Public.Bytes)
	buffer = appendValue(append(buffer, `,"private":`...), record.Private.Bytes)
	buffer = appendValue(append(buffer, `,"output":`...), record.Output)
	buffer = record.Attributes.ResolveIDs(ids.GetID).appendMembers(buffer)
	if len(record.Send) > 0 {
		buffer = record.Send.appendJSON(append(buffer, `,"send":`...), ids)
	}
	if record.IsBirth() {
		buffer = appendString(append(buffer, `,"parent":`...), record.Parent)
	}
	if record.IsRemoved {
		buffer = append(buffer, `,"removed":true`...)
	}
	if record.IsSkipped() {
		buffer = appendString(append(buffer, `,"error":`...), record.Error)
	}
	return append(buffer, '}')
}

// CompactValue validates one JSON value and removes the whitespace between its
// tokens in place. Key order, duplicate keys, numbers and escapes are preserved.
func CompactValue(raw []byte) ([]byte, error) {
	if !utf8.Valid(raw) {
		return nil, errors.New("value is not valid UTF-8")
	}
	value := jsontext.Value(raw)
	err := value.Compact()
	return value, err
}

func appendVisibleState(buffer []byte, position Position, public []byte) []byte {
	buffer = strconv.AppendInt(append(buffer, `,"x":`...), int64(position.X), 10)
	buffer = strconv.AppendInt(append(buffer, `,"y":`...), int64(position.Y), 10)
	return appendValue(append(buffer, `,"public":`...), public)
}

func appendValue(buffer, value []byte) []byte {
	if len(value) == 0 {
		return append(buffer, "null"...)
	}
	return append(buffer, value...)
}

// appendSeparator appends a comma, unless buffer ends by opening an array or object.
func appendSeparator(buffer []byte) []byte {
	if last := buffer[len(buffer)-1]; last == '[' || last == '{' {
		return buffer
	}
	return append(buffer, ',')
}

func appendStrings(buffer []byte, texts []string) []byte {
	buffer = append(buffer, '[')
	for _, text := range texts {
		buffer = appendString(appendSeparator(buffer), text)
	}
	return append(buffer, ']')
}

func appendString[Text string | []byte](buffer []byte, text Text) []byte {
	// AppendQuote fails only on invalid UTF-8, which submission refuses.
	buffer, _ = jsontext.AppendQuote(buffer, text)
	return buffer
}
