// Package town is the synthetic workload behind the stub model service: agents
// that commute between homes and venues, speak, and gather in a plaza. Every
// function is pure.
//
// Positions, latencies, idle periods and the steps at which an agent speaks
// depend only on a Situation, so they can be computed without building any
// request. All text depends on the whole request.
package town

import (
	"fmt"

	"github.com/go-json-experiment/json"

	"outstep/internal/world"
)

// Values of Settings.Content, Settings.Private and Sleep.Wake.
const (
	ContentText      = "text"
	ContentRandom    = "random"
	PrivateChanging  = "changing"
	PrivateUnchanged = "unchanged"
	WakeChange       = "change"
	WakeNever        = "never"
)

const maxVenueCount = 1_000_000

// Settings holds the keys of a scenario's model.stub section that determine responses.
type Settings struct {
	VenueCount int `json:"venues"`
	// RecordBytes is the approximate size of a record's JSON form.
	RecordBytes int    `json:"record_bytes"`
	Content     string `json:"content"`
	Private     string `json:"private"`
	// IdleShare is the share of steps that only continue a walk and take IdleLatency.
	IdleShare float64 `json:"idle_share,omitzero"`
	// UnpredictableShare is the share of the other steps that change public.
	UnpredictableShare float64    `json:"unpredictable_share,omitzero"`
	Gathering          Gathering  `json:"gathering,omitzero"`
	Routine            Routine    `json:"routine,omitzero"`
	Sleep              Sleep      `json:"sleep,omitzero"`
	City               City       `json:"city,omitzero"`
	Population         Population `json:"population,omitzero"`
}

// Routine gives agents a day of sleep, walks, work and conversation, most of which they declare idle.
type Routine struct {
	// DaySteps is the length of a day; 0 turns the routine off.
	DaySteps int64 `json:"day_steps"`
	// MemoryBytesPerStep is the growth of the memory list in private. At 0, Settings.RecordBytes applies instead.
	MemoryBytesPerStep int64 `json:"memory_bytes_per_step,omitzero"`
}

// Sleep keeps every agent still and silent. Each call declares StepCount idle steps; 0 turns this off.
type Sleep struct {
	StepCount world.Step `json:"steps"`
	// Wake is WakeChange if empty.
	Wake string `json:"wake,omitzero"`
}

// Gathering fills a circular plaza at the center of the world.
type Gathering struct {
	// AgentCount selects the agents whose id ends in a number below it.
	AgentCount int   `json:"agents"`
	Radius     int64 `json:"radius"`
	// The plaza is full from FirstStep for StepCount steps.
	FirstStep int64 `json:"first_step"`
	StepCount int64 `json:"steps"`
	// Period is the number of steps between repetitions; 0 gathers once.
	Period int64 `json:"period,omitzero"`
}

// NewSettings returns the default settings.
func NewSettings() Settings {
	return Settings{
		VenueCount: 1000, RecordBytes: 300, Content: ContentText, Private: PrivateChanging,
		UnpredictableShare: 0.2,
	}
}

// Validate returns the key of the first invalid setting and the requirement that it violates.
func (settings Settings) Validate() (key string, err error) {
	gathering, routine, sleep, minDaySteps := settings.Gathering, settings.Routine, settings.Sleep, 0.0
	city := settings.City
	if routine != (Routine{}) {
		minDaySteps = hoursPerDay
	}
	for _, field := range []struct {
		key                     string
		value, minimum, maximum float64
	}{
		{"venues", float64(settings.VenueCount), 1, maxVenueCount},
		{"record_bytes", float64(settings.RecordBytes), 0, world.MaxPrivateBytes},
		{"idle_share", settings.IdleShare, 0, 1},
		{"unpredictable_share", settings.UnpredictableShare, 0, 1},
		{"gathering.agents", float64(gathering.AgentCount), 0, world.MaxAgentCount},
		{"gathering.radius", float64(gathering.Radius), 0, world.MaxCoordinate},
		{"gathering.first_step", float64(gathering.FirstStep), 0, world.MaxStep},
		{"gathering.steps", float64(gathering.StepCount), float64(min(1, gathering.AgentCount)), world.MaxStep},
		{"gathering.period", float64(gathering.Period), 0, world.MaxStep},
		{"routine.day_steps", float64(routine.DaySteps), minDaySteps, world.MaxIdleSteps},
		{"routine.memory_bytes_per_step", float64(routine.MemoryBytesPerStep), 0, maxMemoryBytes},
		{"sleep.steps", float64(sleep.StepCount), float64(min(1, len(sleep.Wake))), world.MaxIdleSteps},
		{"city.agents", float64(city.AgentCount), 0, world.MaxAgentCount},
		{"city.commuter_share", city.CommuterShare, 0, 1},
		{"city.commuter_speed_factor", float64(city.CommuterSpeedFactor), 0, world.MaxCoordinate},
		{"city.message_share", city.MessageShare, 0, 1},
		{"city.messages_per_call", float64(city.MessageCount), 0, world.MaxSendCount},
		{"city.news_period", float64(city.NewsPeriod), 0, world.MaxIdleSteps},
		{"city.transients", float64(city.TransientCount), 0, world.MaxAgentCount},
		{"city.transient_steps", float64(city.TransientSteps), 0, world.MaxStep},
		{"city.mean_follows", city.MeanFollowCount, 0, world.MaxFollowCount},
		{"city.refollow_share", city.RefollowShare, 0, 1},
		{"population.birth_share", settings.Population.BirthShare, 0, 1},
		{"population.removal_share", settings.Population.RemovalShare, 0, 1},
	} {
		if isInRange := field.minimum <= field.value && field.value <= field.maximum; !isInRange {
			return field.key, fmt.Errorf("must be from %.0f to %.0f, got %.16g",
				field.minimum, field.maximum, field.value)
		}
	}
	if settings.Content != ContentText && settings.Content != ContentRandom {
		return "content", fmt.Errorf("must be %s or %s, got %.64q", ContentText, ContentRandom, settings.Content)
	}
	if settings.Private != PrivateChanging && settings.Private != PrivateUnchanged {
		return "private", fmt.Errorf("must be %s or %s, got %.64q", PrivateChanging, PrivateUnchanged, settings.Private)
	}
	if sleep.Wake != "" && sleep.Wake != WakeChange && sleep.Wake != WakeNever {
		return "sleep.wake", fmt.Errorf("must be %s or %s, got %.64q", WakeChange, WakeNever, sleep.Wake)
	}
	return settings.validateCombination()
}

// validateCombination refuses a setting that another one would leave without effect.
func (settings Settings) validateCombination() (key string, err error) {
	defaults, hasRoutine := NewSettings(), settings.Routine.DaySteps > 0
	declaresIdle, hasMemory := hasRoutine || settings.Sleep.StepCount > 0, settings.Routine.MemoryBytesPerStep > 0
	for _, conflict := range []struct {
		key, otherKey string
		exists        bool
	}{
		{"sleep", "routine", hasRoutine && settings.Sleep.StepCount > 0},
		{"idle_share", "routine or sleep", declaresIdle && settings.IdleShare != defaults.IdleShare},
		{
			"unpredictable_share", "routine or sleep",
			declaresIdle && settings.UnpredictableShare != defaults.UnpredictableShare,
		},
		{"record_bytes", "routine.memory_bytes_per_step", hasMemory && settings.RecordBytes != defaults.RecordBytes},
		{"content", "routine.memory_bytes_per_step", hasMemory && settings.Content != defaults.Content},
		{"private", "routine.memory_bytes_per_step", hasMemory && settings.Private != defaults.Private},
	} {
		if conflict.exists {
			return conflict.key, fmt.Errorf("cannot be combined with %s", conflict.otherKey)
		}
	}
	return settings.City.validateCombination(hasRoutine)
}

// header holds everything that a town needs and a model request lacks.
type header struct {
	Width        int64        `json:"width"`
	Height       int64        `json:"height"`
	Radius       int64        `json:"radius"`
	MaxSpeed     int64        `json:"max_speed"`
	Metric       world.Metric `json:"metric,omitzero"`
	Lookahead    world.Step   `json:"lookahead,omitzero"`
	MessageDelay world.Step   `json:"message_delay,omitzero"`
	Settings
}

// FormatHeader returns the value of the Outstep-Stub header for valid settings.
func FormatHeader(rules world.Rules, settings Settings) string {
	if settings.City == (City{}) {
		rules.Lookahead = 0 // It changes no response, so a fork that changes it keeps the model.
	}
	if settings.City.TransientCount == 0 {
		rules.MessageDelay = 0
	}
	// Marshal fails only on NaN or invalid UTF-8, which Validate refuses.
	encoded, _ := json.Marshal(header{
		rules.Width, rules.Height, rules.Radius, rules.MaxSpeed, rules.Metric, rules.Lookahead, rules.MessageDelay,
		settings,
	})
	return string(encoded)
}

// ParseHeader returns the town that FormatHeader described. An empty value
// gives the default town with agents that never move, which is legal in any world.
func ParseHeader(value string) (*Town, error) {
	if value == "" {
		return New(world.Rules{Width: world.MaxCoordinate, Height: world.MaxCoordinate}, NewSettings()), nil
	}
	var parsed header
	if err := json.Unmarshal([]byte(value), &parsed, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("stub parameters: %w", err)
	}
	if min(parsed.Width-1, parsed.Height-1, parsed.Radius, parsed.MaxSpeed) < 0 ||
		max(parsed.Width, parsed.Height, parsed.Radius, parsed.MaxSpeed) > world.MaxCoordinate {
		return nil, fmt.Errorf("stub parameters: width %d, height %d, radius %d or max_speed %d is out of range",
			parsed.Width, parsed.Height, parsed.Radius, parsed.MaxSpeed)
	}
	if parsed.Lookahead < 0 || parsed.Lookahead > world.MaxSkew {
		return nil, fmt.Errorf("stub parameters: lookahead %d is out of range", parsed.Lookahead)
	}
	if key, err := parsed.Validate(); err != nil {
		return nil, fmt.Errorf("stub parameters: %s %w", key, err)
	}
	return New(world.Rules{
		Width: parsed.Width, Height: parsed.Height,
		Radius: parsed.Radius, MaxSpeed: parsed.MaxSpeed, Metric: parsed.Metric, Lookahead: parsed.Lookahead,
		MessageDelay: max(0, min(parsed.MessageDelay, parsed.Lookahead)),
	}, parsed.Settings), nil
}
