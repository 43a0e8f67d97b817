package town

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// Input is what the town extracts from a model request.
type Input struct {
	AgentID string
	Situation
	// Digest covers every byte of the request except the value of "run".
	Digest uint64

	// These alias the request body. states is all that follows the agent's position.
	states, memory, heardSpeech []byte
}

// neighborsPrefix separates the agent from its neighbors in a worker's request.
const neighborsPrefix = `},"neighbors":[`

// neighborPrefix begins each neighbor.
const neighborPrefix = `{"id":`

// CountNeighbors must precede Town.ComputeResponse, which may overwrite the request body.
func (input *Input) CountNeighbors() int {
	_, neighbors, _ := bytes.Cut(input.states, []byte(neighborsPrefix))
	return bytes.Count(neighbors, []byte(neighborPrefix))
}

// findFirstNeighbor returns the lowest id of a neighbor, or "". The ids of children precede generated ones.
func (input *Input) findFirstNeighbor() string {
	_, neighbors, _ := bytes.Cut(input.states, []byte(neighborsPrefix+neighborPrefix+`"`))
	id, _, _ := bytes.Cut(neighbors, []byte(`"`))
	return string(id)
}

// readStates fills in the fields that only a Routine needs. It searches for the exact bytes that a worker
// and formatPublic write. They cannot occur within a JSON string, where every quote is escaped.
func (input *Input) readStates() {
	memory, remaining := findMemory(input.states)
	_, neighbors, _ := bytes.Cut(remaining, []byte(neighborsPrefix))
	input.memory, input.NeighborCount = memory, bytes.Count(neighbors, []byte(neighborPrefix))
	before, _, isFound := bytes.Cut(neighbors, appendSpeechSuffix(make([]byte, 0, 32), input.Step-1))
	if start := len(before) - speechBytes; isFound && start >= 0 &&
		bytes.HasSuffix(before[:start], []byte(speechPrefix)) && !bytes.ContainsAny(before[start:], `"\]`) {
		input.HasHeardSpeech, input.heardSpeech = true, before[start:]
	}
}

// readTotal sets OutingCount from the totals, which end a worker's request.
func (input *Input) readTotal() {
	if !bytes.HasSuffix(input.states, []byte("}}")) {
		return
	}
	totals := input.states[bytes.LastIndex(input.states, []byte(`,"totals":{`))+1:]
	if _, amount, isFound := bytes.Cut(totals, []byte(`"`+OutingsCounter+`":`)); isFound {
		input.OutingCount, _ = strconv.ParseInt(string(amount[:bytes.IndexAny(amount, ",}")]), 10, 64)
	}
}

// Bits of inputParser.foundKeys.
const (
	keyRun = 1 << iota
	keySeed
	keyStep
	keyID
	keyX
	keyY
	allKeys = 1<<iota - 1
)

type inputParser struct {
	source  bytes.Buffer
	decoder jsontext.Decoder

	foundKeys        int
	id               string
	seed, step, x, y uint64
	// body[runStart:runEnd] is the value of "run".
	runStart, runEnd int64
}

var parserPool = sync.Pool{New: func() any { return new(inputParser) }}

// ParseInput reads a request body, which the result aliases. It stops at the last key that
// it needs, so in a worker's request the states and neighbors are hashed but never parsed.
func ParseInput(body []byte) (Input, error) {
	parser := parserPool.Get().(*inputParser)
	defer parserPool.Put(parser)
	parser.source, parser.foundKeys = *bytes.NewBuffer(body), 0
	parser.decoder.Reset(&parser.source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err := parser.readObject(); err != nil {
		return Input{}, err
	}
	if parser.foundKeys != allKeys {
		return Input{}, errors.New("request lacks one of run, seed, step, agent.id, agent.x and agent.y")
	}
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write(body[:parser.runStart])
	_, _ = digest.Write(body[parser.runEnd:])
	return Input{
		AgentID: parser.id,
		Situation: Situation{
			Resident: NewResident(parser.seed, parser.id), Step: world.Step(parser.step),
			Position: world.Position{X: int32(parser.x), Y: int32(parser.y)},
		},
		Digest: digest.Sum64(),
		states: body[parser.decoder.InputOffset():],
	}, nil
}

// readObject reads the request object or the agent object within it.
func (parser *inputParser) readObject() error {
	if token, err := parser.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return errors.New("request and its agent must be JSON objects")
	}
	for parser.foundKeys != allKeys {
		if parser.decoder.PeekKind() == '}' {
			_, err := parser.decoder.ReadToken()
			return err
		}
		if err := parser.readMember(); err != nil {
			return err
		}
	}
	return nil
}

func (parser *inputParser) readMember() error {
	name, err := parser.decoder.ReadValue()
	if err != nil {
		return err
	}
	switch isInAgent := parser.decoder.StackDepth() > 1; {
	case !isInAgent && string(name) == `"run"`:
		value, err := parser.decoder.ReadValue()
		parser.runEnd = parser.decoder.InputOffset()
		parser.runStart = parser.runEnd - int64(len(value))
		parser.foundKeys |= keyRun
		return err
	case !isInAgent && string(name) == `"seed"`:
		return parser.readInteger(&parser.seed, keySeed, world.MaxSeed)
	case !isInAgent && string(name) == `"step"`:
		return parser.readInteger(&parser.step, keyStep, world.MaxStep)
	case !isInAgent && string(name) == `"agent"`:
		return parser.readObject()
	case isInAgent && string(name) == `"id"` && parser.decoder.PeekKind() == '"':
		token, err := parser.decoder.ReadToken()
		parser.id = token.String()
		parser.foundKeys |= keyID
		return err
	case isInAgent && string(name) == `"x"`:
		return parser.readInteger(&parser.x, keyX, world.MaxCoordinate-1)
	case isInAgent && string(name) == `"y"`:
		return parser.readInteger(&parser.y, keyY, world.MaxCoordinate-1)
	default:
		return parser.decoder.SkipValue()
	}
}

func (parser *inputParser) readInteger(target *uint64, key int, maximum uint64) error {
	value, err := parser.decoder.ReadValue()
	if err != nil {
		return err
	}
	*target, err = strconv.ParseUint(string(value), 10, 64)
	if err != nil || *target > maximum {
		return fmt.Errorf("%s must be an integer from 0 to %d, got %.32q",
			parser.decoder.StackPointer(), maximum, value)
	}
	parser.foundKeys |= key
	return nil
}
