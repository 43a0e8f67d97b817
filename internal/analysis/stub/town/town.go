package town

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"outstep/internal/world"
)

const (
	speechBytes = 32
	// recordOverheadBytes is the typical size of a record's JSON form without the memory text.
	recordOverheadBytes = 165
)

// Town is immutable and safe for concurrent use.
type Town struct {
	rules    world.Rules
	settings Settings
	// venueWeights[i] is the sum of the Zipf weights of venues 0 to i.
	venueWeights []float64
	strides      []offset
}

// New returns the town for valid rules and settings.
func New(rules world.Rules, settings Settings) *Town {
	venueWeights := make([]float64, settings.VenueCount)
	total := 0.0
	for index := range venueWeights {
		total += 1 / float64(index+1)
		venueWeights[index] = total
	}
	return &Town{rules, settings, venueWeights, computeStrides(rules)}
}

// GetSettings returns the settings that the town was created with.
func (town *Town) GetSettings() Settings { return town.settings }

// Resident identifies an agent of a run with a given seed.
type Resident struct {
	seedKey, key randomKey
	// number is the decimal suffix of the id, or world.MaxAgentCount without one.
	number int
}

// NewResident accepts any id.
func NewResident(seed uint64, id string) Resident {
	number, err := strconv.Atoi(id[len(strings.TrimRight(id, "0123456789")):])
	if err != nil {
		number = world.MaxAgentCount
	}
	seedKey := randomKey(seed).derive(0)
	return Resident{seedKey, seedKey.derive(int64(xxhash.Sum64String(id))), number}
}

// GenerateAgents returns count agents in id order, each partway through its routine.
func (town *Town) GenerateAgents(seed uint64, count int) []world.Agent {
	agents := make([]world.Agent, count)
	nameKey := randomKey(seed).derive(labelName)
	for number := range agents {
		// The random name scatters a gathering's attendees over the id order.
		id := names[nameKey.derive(int64(number)).drawInteger(int64(len(names)))] + "-" + strconv.Itoa(number)
		resident := NewResident(seed, id)
		agents[number] = world.Agent{
			ID:       id,
			Position: town.getInitialPosition(resident),
			Public:   formatPublic(resident.key, 0),
			Private:  town.formatPrivate(resident.key),
		}
	}
	slices.SortFunc(agents, func(a, b world.Agent) int { return strings.Compare(a.ID, b.ID) })
	return agents
}

// IsSpeaking reports whether the agent's public value changes at step.
func (town *Town) IsSpeaking(resident Resident, step world.Step) bool {
	return !town.isIdle(resident, step) &&
		resident.key.derive(labelSpeech).derive(int64(step)).drawFraction() < town.settings.UnpredictableShare
}

// Response is the result of one step. A nil Public or Private keeps the previous value.
type Response struct {
	Position                world.Position
	Public, Private, Output []byte
}

// ComputeResponse returns the agent's next state. Output is always the digest of the input.
func (town *Town) ComputeResponse(input Input) Response {
	digest := binary.BigEndian.AppendUint64(make([]byte, 0, 8), input.Digest)
	response := Response{
		Position: town.GetNextPosition(input.Resident, input.Step, input.Position),
		Output:   append(hex.AppendEncode(append(make([]byte, 0, 18), '"'), digest), '"'),
	}
	if town.IsSpeaking(input.Resident, input.Step) {
		response.Public = formatPublic(randomKey(input.Digest), input.Step)
	}
	if town.settings.Private == PrivateChanging && !town.isIdle(input.Resident, input.Step) {
		response.Private = town.formatPrivate(randomKey(input.Digest))
	}
	return response
}

// AppendJSON appends the response body of the model protocol.
func (response Response) AppendJSON(buffer []byte) []byte {
	buffer = slices.Grow(buffer, 96+len(response.Public)+len(response.Private))
	buffer = strconv.AppendInt(append(buffer, `{"x":`...), int64(response.Position.X), 10)
	buffer = strconv.AppendInt(append(buffer, `,"y":`...), int64(response.Position.Y), 10)
	if response.Public != nil {
		buffer = append(append(buffer, `,"public":`...), response.Public...)
	}
	if response.Private != nil {
		buffer = append(append(buffer, `,"private":`...), response.Private...)
	}
	return append(append(append(buffer, `,"output":`...), response.Output...), '}')
}

// formatPublic includes step, so that new speech always differs from the previous value.
func formatPublic(key randomKey, step world.Step) []byte {
	buffer := append(make([]byte, 0, speechBytes+32), `{"says":"`...)
	buffer = appendText(buffer, key.derive(labelSpeech), speechBytes)
	return append(strconv.AppendInt(append(buffer, `","step":`...), int64(step), 10), '}')
}

func (town *Town) formatPrivate(key randomKey) []byte {
	size := max(0, town.settings.RecordBytes-recordOverheadBytes)
	appendContent := appendText
	if town.settings.Content == ContentRandom {
		appendContent = appendRandomCharacters
	}
	buffer := append(make([]byte, 0, size+32), `{"memory":"`...)
	return append(appendContent(buffer, key.derive(labelMemory), size), `"}`...)
}
