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
	speechPrefix = `{"says":"`
	speechBytes  = 32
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

// HasRoutine reports whether agents follow a Routine, and so react to their neighbors.
func (town *Town) HasRoutine() bool { return town.settings.Routine.DaySteps > 0 }

// DeclaresIdleSteps reports whether an Action can have an idle period.
func (town *Town) DeclaresIdleSteps() bool {
	return town.HasRoutine() || town.settings.Sleep.StepCount > 0 || town.settings.City.NewsPeriod > 0
}

// Resident identifies an agent of a run with a given seed.
type Resident struct {
	seedKey, nameKey, key randomKey
	// number is the decimal suffix of the id, or world.MaxAgentCount for a child or without one.
	number int
	// avoidsVenues is the reaction to the totals of one request.
	avoidsVenues bool
}

// NewResident accepts any id.
func NewResident(seed uint64, id string) Resident {
	number, err := strconv.Atoi(id[len(strings.TrimRight(id, "0123456789")):])
	if _, isChild := world.ParseChildID(id); err != nil || isChild {
		number = world.MaxAgentCount
	}
	seedKey := randomKey(seed).derive(0)
	return Resident{
		seedKey: seedKey, nameKey: randomKey(seed).derive(labelName),
		key: seedKey.derive(int64(xxhash.Sum64String(id))), number: number,
	}
}

// formatID returns the id of any generated agent of the resident's run.
// The random name scatters a gathering's attendees over the id order.
func (resident Resident) formatID(number int) string {
	return names[resident.nameKey.derive(int64(number)).drawInteger(int64(len(names)))] + "-" + strconv.Itoa(number)
}

// GenerateAgents returns count agents in id order, each partway through its routine.
func (town *Town) GenerateAgents(seed uint64, count int) []world.Agent {
	agents := make([]world.Agent, count)
	anyResident := NewResident(seed, "")
	for number := range agents {
		id := anyResident.formatID(number)
		resident := NewResident(seed, id)
		agents[number] = world.Agent{
			ID:         id,
			Position:   town.getInitialPosition(resident),
			Public:     formatPublic(composeSpeech(resident.key), 0),
			Private:    town.formatPrivate(resident.key),
			Attributes: town.getInitialAttributes(resident),
		}
	}
	slices.SortFunc(agents, func(a, b world.Agent) int { return strings.Compare(a.ID, b.ID) })
	return agents
}

// Situation holds all that an Action depends on. It describes the input of Step.
type Situation struct {
	Resident Resident
	Step     world.Step
	Position world.Position
	// Only a Routine uses NeighborCount and HasHeardSpeech, which is set if a neighbor's public value is from Step-1.
	NeighborCount  int
	HasHeardSpeech bool
	// OutingCount is the total of OutingsCounter.
	OutingCount int64
}

// Action is a response without its text.
type Action struct {
	Position world.Position
	// IsSpeaking is set if the agent's public value changes.
	IsSpeaking bool
	Idle       world.IdlePeriod
	// Remote is nil without a City.
	Remote *RemoteAction
}

// ChooseAction returns what the agent does in a call.
func (town *Town) ChooseAction(situation Situation) Action {
	if town.HasCity() {
		return town.chooseCityAction(situation)
	}
	return town.chooseLocalAction(situation)
}

func (town *Town) chooseLocalAction(situation Situation) Action {
	resident, step := situation.Resident, situation.Step
	switch sleep := town.settings.Sleep; {
	case town.HasRoutine():
		return town.chooseRoutineAction(situation, town.getActivity(situation))
	case sleep.StepCount > 0:
		period := world.IdlePeriod{SourceStep: step, LastStep: step + sleep.StepCount}
		if sleep.Wake == WakeNever {
			period.Wake = world.WakeNever
		}
		return Action{Position: situation.Position, Idle: period}
	default:
		return Action{
			Position: town.getNextPosition(resident, step, situation.Position),
			IsSpeaking: !town.isIdle(resident, step) &&
				resident.key.derive(labelSpeech).derive(int64(step)).drawFraction() < town.settings.UnpredictableShare,
		}
	}
}

// Response is the result of one step. A nil Public or Private keeps the previous value.
type Response struct {
	Position                world.Position
	Public, Private, Output []byte
	Idle                    world.IdlePeriod
	Remote                  *RemoteAction
	// MessageBody is sent to each of Remote.Recipients.
	MessageBody []byte
	hasCounters bool
	// Child is nil unless the response spawns one. It has no id.
	Child     *world.Agent
	IsRemoved bool
}

// ComputeResponse returns the agent's next state. Output is always the digest of the input.
// A memory list is extended in place: that overwrites the request body, and Private may alias it.
func (town *Town) ComputeResponse(input Input) Response {
	if town.HasRoutine() {
		input.readStates()
	}
	if town.settings.City.HasTotal {
		input.readTotal()
	}
	action := town.ChooseAction(input.Situation)
	digest := binary.BigEndian.AppendUint64(make([]byte, 0, 8), input.Digest)
	response := Response{
		Position: action.Position, Idle: action.Idle, Remote: action.Remote, hasCounters: town.settings.City.HasTotal,
		Output: append(hex.AppendEncode(append(make([]byte, 0, 18), '"'), digest), '"'),
	}
	if action.Remote != nil && len(action.Remote.Recipients) > 0 {
		text := composeSpeech(randomKey(input.Digest).derive(labelMessage))
		response.MessageBody = slices.Concat([]byte(`{"text":"`), text, []byte(`"}`))
	}
	var speech []byte
	if action.IsSpeaking {
		speech = composeSpeech(randomKey(input.Digest))
		response.Public = formatPublic(speech, input.Step)
	}
	if town.HasBirths() { // This reads the request, which extendMemory overwrites.
		town.applyPopulation(&response, &input)
	}
	if town.settings.Routine.MemoryBytesPerStep > 0 {
		response.Private = town.extendMemory(input, speech)
	} else if town.settings.Private == PrivateChanging && !town.isIdle(input.Resident, input.Step) {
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
	if response.Remote != nil {
		buffer = response.Remote.appendMembers(buffer, response.MessageBody)
	}
	if response.hasCounters {
		buffer = response.Remote.Counters.AppendJSON(append(buffer, `,"counters":`...))
	}
	if response.Idle.IsDeclared() {
		buffer = appendIdlePeriod(append(buffer, `,"idle":`...), response.Idle, response.Position)
	}
	buffer = response.appendPopulationMembers(buffer)
	return append(append(append(buffer, `,"output":`...), response.Output...), '}')
}

func appendIdlePeriod(buffer []byte, period world.IdlePeriod, position world.Position) []byte {
	buffer = strconv.AppendInt(append(buffer, `{"steps":`...), int64(period.LastStep-period.SourceStep), 10)
	if period.Wake != world.WakeOnChange {
		buffer = append(append(append(buffer, `,"wake":"`...), period.Wake.String()...), '"')
	}
	if len(period.Path) > 0 {
		buffer = append(buffer, `,"path":[`...)
		for path := period.Path; len(path) > 0; {
			position, path = path.Follow(position, 1)
			buffer = strconv.AppendInt(append(buffer, '['), int64(position.X), 10)
			buffer = append(strconv.AppendInt(append(buffer, ','), int64(position.Y), 10), "],"...)
		}
		buffer[len(buffer)-1] = ']'
	}
	return append(buffer, '}')
}

func composeSpeech(key randomKey) []byte {
	return appendText(make([]byte, 0, 2*speechBytes), key.derive(labelSpeech), speechBytes)
}

// formatPublic includes step, so that new speech always differs from the previous value.
func formatPublic(speech []byte, step world.Step) []byte {
	return appendSpeechSuffix(append(append(make([]byte, 0, speechBytes+32), speechPrefix...), speech...), step)
}

func appendSpeechSuffix(buffer []byte, step world.Step) []byte {
	return append(strconv.AppendInt(append(buffer, `","step":`...), int64(step), 10), '}')
}

// formatPrivate returns a value that does not depend on the previous one.
func (town *Town) formatPrivate(key randomKey) []byte {
	if town.settings.Routine.MemoryBytesPerStep > 0 {
		return []byte(memoryPrefix + memorySuffix)
	}
	size := max(0, town.settings.RecordBytes-recordOverheadBytes)
	appendContent := appendText
	if town.settings.Content == ContentRandom {
		appendContent = appendRandomCharacters
	}
	buffer := append(make([]byte, 0, size+32), `{"memory":"`...)
	return append(appendContent(buffer, key.derive(labelMemory), size), `"}`...)
}
