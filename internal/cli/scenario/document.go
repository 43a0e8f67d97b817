package scenario

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/stub"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// document is the schema of a scenario file.
type document struct {
	Seed  uint64 `json:"seed"`
	Steps int32  `json:"steps"`
	World struct {
		Width  int64 `json:"width"`
		Height int64 `json:"height"`
	} `json:"world"`
	Radius          int64             `json:"radius"`
	MaxSpeed        int64             `json:"max_speed"`
	Metric          string            `json:"metric"`
	MaxSkew         int32             `json:"max_skew"`
	MinStepDuration time.Duration     `json:"min_step_duration"`
	Lookahead       int32             `json:"lookahead"`
	MessageDelay    int32             `json:"message_delay"`
	CounterNames    []string          `json:"counter_names"`
	MaxNeighbors    int32             `json:"max_neighbors"`
	MaxAgents       int32             `json:"max_agents"`
	Params          string            `json:"params"`
	ParamChanges    []paramChange     `json:"param_changes"`
	Labels          map[string]string `json:"labels"`
	Group           string            `json:"group"`
	Priority        int32             `json:"priority"`
	Agents          struct {
		fileLayout
		File     string `json:"file"`
		List     string `json:"list"`
		Generate struct {
			Count int `json:"count"`
		} `json:"generate"`
	} `json:"agents"`
	Inputs struct {
		File string `json:"file"`
		List string `json:"list"`
	} `json:"inputs"`
	From  *Origin      `json:"from"`
	Model modelSection `json:"model"`

	removedAgents *agentList
}

type paramChange struct {
	Step int32 `json:"step"`
	// Params is nil if the key is missing, and empty for null.
	Params *string `json:"params"`
}

type modelSection struct {
	Kind               string             `json:"kind"`
	URL                string             `json:"url"`
	URLs               []string           `json:"urls"`
	Timeout            time.Duration      `json:"timeout"`
	RetryTimeout       time.Duration      `json:"retry_timeout"`
	MaxSkippedSteps    int64              `json:"max_skipped_steps"`
	Version            string             `json:"version"`
	MaxCallsPerSecond  float64            `json:"max_calls_per_second"`
	MaxConcurrentCalls int32              `json:"max_concurrent_calls"`
	CallsPerEndpoint   int32              `json:"calls_per_endpoint"`
	MaxUsagePerSecond  map[string]float64 `json:"max_usage_per_second"`
	MaxUsagePerCall    map[string]float64 `json:"max_usage_per_call"`
	DispatchOrder      string             `json:"dispatch_order"`
	Budget             map[string]float64 `json:"budget"`
	Hedging            struct {
		Budget float64 `json:"budget"`
	} `json:"hedging"`
	Prediction struct {
		Budget        float64 `json:"budget"`
		NoSideEffects bool    `json:"no_side_effects"`
	} `json:"prediction"`
	OpenAI *pb.OpenAI `json:"openai"`
	Stub   struct {
		town.Settings
		stub.Options
	} `json:"stub"`
}

var (
	metricsByName = map[string]pb.Metric{
		"euclidean": pb.Metric_METRIC_EUCLIDEAN, "chebyshev": pb.Metric_METRIC_CHEBYSHEV,
	}
	kindsByName = map[string]pb.ModelKind{
		"http": pb.ModelKind_MODEL_KIND_HTTP, "openai": pb.ModelKind_MODEL_KIND_OPENAI,
		"stub": pb.ModelKind_MODEL_KIND_STUB,
	}
	dispatchOrdersByName = map[string]pb.DispatchOrder{
		"auto": pb.DispatchOrder_DISPATCH_ORDER_AUTO, "lowest_step": pb.DispatchOrder_DISPATCH_ORDER_LOWEST_STEP,
	}
	// requiredKeys pairs a section with a key that it must have if it is present.
	requiredKeys = [][2]string{
		{"", "seed"}, {"", "steps"}, {"", "world.width"}, {"", "world.height"}, {"", "radius"}, {"", "max_speed"},
		{"", "model.kind"}, {"from", "from.run"}, {"from", "from.step"}, {"agents.generate", "agents.generate.count"},
		{"agents.columns", "agents.file"}, {"agents.positions", "agents.file"}, {"agents.delimiter", "agents.file"},
		{"model.hedging", "model.hedging.budget"},
	}
	exclusiveKeys = [][2]string{
		{"agents.file", "agents.generate"}, {"agents.file", agentListKey}, {agentListKey, "agents.generate"},
		{"agents", "from"}, {"model.url", "model.urls"}, {"inputs.file", inputListKey},
	}
)

// newDocument returns a document that holds every default.
func newDocument() *document {
	defaults := &document{Metric: "euclidean", MaxSkew: world.MaxSkew}
	defaults.Model.Timeout, defaults.Model.RetryTimeout = time.Minute, 10*time.Minute
	defaults.Model.DispatchOrder = "auto"
	defaults.Model.OpenAI = newAdapterDefaults()
	defaults.Model.Stub.Settings, defaults.Model.Stub.TimeScale = town.NewSettings(), 1
	return defaults
}

// buildScenario validates the document and returns its scenario without agents.
func (document *document) buildScenario(keys keyLocations) (*Scenario, error) {
	if err := validateKeys(keys); err != nil {
		return nil, err
	}
	metric, ok := metricsByName[document.Metric]
	if !ok {
		return nil, settings.NewKeyError("metric", "must be euclidean or chebyshev, got %.64q", document.Metric)
	}
	document.completeCity()
	model, err := document.Model.buildModel(keys)
	if err != nil {
		return nil, err
	}
	spec := &pb.RunSpec{
		Seed: document.Seed, Steps: document.Steps, Width: document.World.Width, Height: document.World.Height,
		Radius: document.Radius, MaxSpeed: document.MaxSpeed, Metric: metric,
		MaxSkew: document.MaxSkew, MaxNeighbors: document.MaxNeighbors, Model: model, Params: document.Params,
		Lookahead: document.Lookahead, CounterNames: slices.Sorted(slices.Values(document.CounterNames)),
		Labels: document.Labels, MaxAgents: document.MaxAgents, Priority: document.Priority, Group: document.Group,
	}
	if document.MinStepDuration != 0 {
		spec.MinStepDuration = durationpb.New(document.MinStepDuration)
	}
	if keys.hasKey("lookahead") {
		if err := settings.CheckRange("lookahead", spec.Lookahead, 1, world.MaxSkew); err != nil {
			return nil, err
		}
	}
	if keys.hasKey("message_delay") {
		if spec.Lookahead == 0 {
			return nil, settings.NewKeyError("message_delay", "needs lookahead")
		}
		if err := settings.CheckRange("message_delay", document.MessageDelay, 1, spec.Lookahead); err != nil {
			return nil, err
		}
		spec.MessageDelay = document.MessageDelay % spec.Lookahead // The default is stored as 0.
	}
	if keys.hasKey("max_agents") {
		if err := settings.CheckRange("max_agents", spec.MaxAgents, 1, world.MaxAgentCount); err != nil {
			return nil, err
		}
	}
	for index, change := range document.ParamChanges {
		if change.Params == nil {
			return nil, settings.NewKeyError("param_changes", "entry %d lacks the required key params", index+1)
		}
		spec.ParamChanges = append(spec.ParamChanges, &pb.ParamChange{Step: change.Step, Params: *change.Params})
	}
	if document.From != nil {
		spec.FirstStep = int32(document.From.Step)
		if document.From.Reuse {
			spec.ReusedRun = document.From.Run
		}
	}
	if err := document.validateAgentSource(keys); err != nil {
		return nil, err
	}
	if err := settings.ValidatePartialSpec(spec); err != nil {
		return nil, err
	}
	if _, err := newAdapter(spec); err != nil {
		return nil, err
	}
	if err := document.validateCity(spec); err != nil {
		return nil, err
	}
	usesTown := keys.hasKey("agents.generate") || keys.hasKey("model.stub")
	if model.Kind == pb.ModelKind_MODEL_KIND_STUB || model.Kind == pb.ModelKind_MODEL_KIND_HTTP && usesTown {
		model.Stub = town.FormatHeader(spec.GetRules(), document.Model.Stub.Settings)
	}
	return &Scenario{
		Spec: spec, From: document.From, Backend: document.Model.Stub.Backend,
		TimeScale: document.Model.Stub.TimeScale, RedrawShare: document.Model.Stub.RedrawShare,
	}, nil
}

func validateKeys(keys keyLocations) error {
	for _, pair := range requiredKeys {
		hasList := pair[1] == "agents.file" && keys.hasKey(agentListKey)
		if keys.hasKey(pair[0]) && !keys.hasKey(pair[1]) && !hasList {
			return settings.NewKeyError(pair[1], "required key is missing")
		}
	}
	for _, pair := range exclusiveKeys {
		if keys.hasKey(pair[0]) && keys.hasKey(pair[1]) {
			return settings.NewKeyError(pair[1], "cannot be combined with %s", pair[0])
		}
	}
	return nil
}

func (document *document) validateAgentSource(keys keyLocations) error {
	switch {
	case document.From != nil:
		if err := settings.ValidateRunName(document.From.Run); err != nil {
			return &settings.KeyError{Key: "from.run", Cause: err}
		}
	case keys.hasKey("agents.generate"):
		return settings.CheckRange("agents.generate.count", document.Agents.Generate.Count, 1, world.MaxAgentCount)
	case document.Agents.File == "" && !keys.hasKey(agentListKey):
		return settings.NewKeyError("agents", "one of agents.file, agents.list, agents.generate and from is required")
	}
	return nil
}

func (section *modelSection) buildModel(keys keyLocations) (*pb.Model, error) {
	kind, ok := kindsByName[section.Kind]
	if !ok {
		return nil, settings.NewKeyError("model.kind", "must be http, openai or stub, got %.64q", section.Kind)
	}
	dispatchOrder, ok := dispatchOrdersByName[section.DispatchOrder]
	if !ok {
		return nil, settings.NewKeyError("model.dispatch_order", "must be auto or lowest_step, got %.64q",
			section.DispatchOrder)
	}
	if section.Prediction.Budget > 0 && !section.Prediction.NoSideEffects {
		return nil, settings.NewKeyError("model.prediction", "needs no_side_effects: true, "+
			"because the service receives predicted inputs that may never become true")
	}
	for _, validate := range []func() (string, error){section.Stub.Settings.Validate, section.Stub.Options.Validate} {
		if key, err := validate(); err != nil {
			return nil, &settings.KeyError{Key: "model.stub." + key, Cause: err}
		}
	}
	if section.Stub.Backend.HasGPU() && !keys.hasKey("model.timeout") {
		section.Timeout = backend.DefaultGPUTimeout
	}
	model := &pb.Model{
		Kind: kind, Version: section.Version, Urls: section.URLs, DispatchOrder: dispatchOrder,
		Timeout: durationpb.New(section.Timeout), RetryTimeout: durationpb.New(section.RetryTimeout),
		MaxCallsPerSecond: section.MaxCallsPerSecond, MaxConcurrentCalls: section.MaxConcurrentCalls,
		CallsPerEndpoint: section.CallsPerEndpoint, MaxSkippedSteps: section.MaxSkippedSteps,
		MaxUsagePerSecond: section.MaxUsagePerSecond, MaxUsagePerCall: section.MaxUsagePerCall,
		Budget: section.Budget, HedgeBudget: section.Hedging.Budget,
		PredictionBudget: section.Prediction.Budget, HasNoSideEffects: section.Prediction.NoSideEffects,
	}
	if section.URL != "" {
		model.Urls = []string{section.URL}
	}
	if kind == pb.ModelKind_MODEL_KIND_OPENAI {
		model.Openai = section.OpenAI
	} else if keys.hasKey("model.openai") {
		return nil, settings.NewKeyError("model.openai", "needs kind openai, got kind %s", section.Kind)
	}
	return model, nil
}
