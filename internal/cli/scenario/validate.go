package scenario

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"unicode/utf8"

	"outstep/internal/analysis/stub/town"
	"outstep/internal/pb"
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

// maxExtraCallBudget bounds the hedges or predictions per ordinary call.
const maxExtraCallBudget = 10

var runNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// keyError attributes an error to the dotted path of a scenario key.
type keyError struct {
	key   string
	cause error
}

func (err *keyError) Error() string { return err.key + ": " + err.cause.Error() }
func (err *keyError) Unwrap() error { return err.cause }

func newKeyError(key, format string, arguments ...any) error {
	return &keyError{key, fmt.Errorf(format, arguments...)}
}

// checkRange refuses NaN too.
func checkRange[Number cmp.Ordered](key string, value, minimum, maximum Number) error {
	if minimum <= value && value <= maximum {
		return nil
	}
	return newKeyError(key, "must be from %v to %v, got %v", minimum, maximum, value)
}

// ValidateRunName checks a run id.
func ValidateRunName(name string) error {
	if !runNamePattern.MatchString(name) {
		return fmt.Errorf("run id %.80q must have 1 to 64 ASCII letters, digits, '.', '_' or '-', and start with a letter or digit", name)
	}
	return nil
}

// ValidateSpec checks a spec that is ready for submission.
func ValidateSpec(spec *pb.RunSpec) error {
	if err := validateSettings(spec); err != nil {
		return err
	}
	if len(spec.Model.Urls) == 0 {
		return newKeyError("model.url", "required to submit a scenario of kind stub; start the service with `outstep stub`")
	}
	if _, err := town.ParseHeader(spec.Model.Stub); err != nil {
		return err
	}
	return checkRange("agent count", spec.AgentCount, 1, world.MaxAgentCount)
}

// validateSettings checks the part of spec that a scenario file determines.
func validateSettings(spec *pb.RunSpec) error {
	settings := spec.GetModel()
	return cmp.Or(
		checkRange("seed", spec.GetSeed(), 0, world.MaxSeed),
		checkRange("from.step", spec.GetFirstStep(), 0, world.MaxStep),
		checkRange("steps", spec.GetSteps(), spec.GetFirstStep(), world.MaxStep),
		checkRange("world.width", spec.GetWidth(), 1, world.MaxCoordinate),
		checkRange("world.height", spec.GetHeight(), 1, world.MaxCoordinate),
		checkRange("radius", spec.GetRadius(), 0, world.MaxCoordinate),
		checkRange("max_speed", spec.GetMaxSpeed(), 0, world.MaxCoordinate),
		checkRange("metric", spec.GetMetric(), pb.Metric_METRIC_EUCLIDEAN, pb.Metric_METRIC_CHEBYSHEV),
		checkRange("max_skew", spec.GetMaxSkew(), 1, world.MaxSkew),
		checkRange("max_neighbors", spec.GetMaxNeighbors(), 0, math.MaxInt32),
		checkRange("model.kind", settings.GetKind(), pb.ModelKind_MODEL_KIND_HTTP, pb.ModelKind_MODEL_KIND_STUB),
		checkRange("model.max_calls_per_second", settings.GetMaxCallsPerSecond(), 0, 1e9),
		checkRange("model.max_concurrent_calls", settings.GetMaxConcurrentCalls(), 0, math.MaxInt32),
		checkRange("model.hedging.budget", settings.GetHedgeBudget(), 0, maxExtraCallBudget),
		checkRange("model.prediction.budget", settings.GetPredictionBudget(), 0, maxExtraCallBudget),
		validateModel(settings),
	)
}

func validateModel(settings *pb.Model) error {
	if timeout := settings.GetTimeout().AsDuration(); timeout <= 0 {
		return newKeyError("model.timeout", "must be positive, got %v", timeout)
	}
	if timeout := settings.RetryTimeout.AsDuration(); timeout < 0 {
		return newKeyError("model.retry_timeout", "must not be negative, got %v", timeout)
	}
	for name, limit := range settings.Budget {
		if limit <= 0 || math.IsNaN(limit) || math.IsInf(limit, 0) {
			return newKeyError("model.budget", "limit %.64q must be positive and finite, got %v; omit the key for no limit", name, limit)
		}
	}
	if len(settings.Urls) == 0 && settings.Kind != pb.ModelKind_MODEL_KIND_STUB {
		return newKeyError("model.url", "required key is missing")
	}
	if err := model.ValidateSettings(&pb.Model{Urls: settings.Urls}); err != nil {
		return &keyError{"model.url", err}
	}
	if err := model.ValidateSettings(settings); err != nil {
		return &keyError{"model.openai", err}
	}
	return nil
}

// ValidateAgent checks an initial state. It compacts Public and Private in
// place, and replaces an absent value with null.
func ValidateAgent(rules world.Rules, agent *world.Agent) error {
	if len(agent.ID) == 0 || len(agent.ID) > world.MaxIDBytes || !utf8.ValidString(agent.ID) {
		return fmt.Errorf("id %.140q must be 1 to %d bytes of UTF-8, got %d bytes", agent.ID, world.MaxIDBytes, len(agent.ID))
	}
	err := cmp.Or(
		checkPosition(rules, int64(agent.Position.X), int64(agent.Position.Y)),
		normalizeValue("public", &agent.Public, world.MaxPublicBytes),
		normalizeValue("private", &agent.Private, world.MaxPrivateBytes),
	)
	if err != nil {
		return fmt.Errorf("agent %q: %w", agent.ID, err)
	}
	return nil
}

func checkPosition(rules world.Rules, x, y int64) error {
	if !rules.Contains(x, y) {
		return fmt.Errorf("position (%d, %d) is outside the world: 0 <= x < %d, 0 <= y < %d", x, y, rules.Width, rules.Height)
	}
	return nil
}

func normalizeValue(name string, value *[]byte, maxBytes int) error {
	if len(*value) == 0 {
		*value = []byte("null")
		return nil
	}
	compact, err := world.CompactValue(*value)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if len(compact) > maxBytes {
		return fmt.Errorf("%s has %d bytes without whitespace, which exceeds the limit of %d", name, len(compact), maxBytes)
	}
	*value = compact
	return nil
}
