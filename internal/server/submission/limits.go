package submission

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// The scenario keys of the settings that bound spending.
const (
	rateKey        = "model.max_calls_per_second"
	concurrencyKey = "model.max_concurrent_calls"
	endpointKey    = "model.calls_per_endpoint"
)

// listUsageLimits returns the fields of model that have a limit for each usage name, by scenario key.
func listUsageLimits(model *pb.Model) map[string]*map[string]float64 {
	return map[string]*map[string]float64{
		"model.budget": &model.Budget, "model.max_usage_per_second": &model.MaxUsagePerSecond,
		"model.max_usage_per_call": &model.MaxUsagePerCall,
	}
}

// listLimits returns the limits that model sets, by scenario key.
func listLimits(model *pb.Model) map[string]float64 {
	limits := map[string]float64{
		rateKey: model.GetMaxCallsPerSecond(), concurrencyKey: float64(model.GetMaxConcurrentCalls()),
		endpointKey: float64(model.GetCallsPerEndpoint()),
	}
	for section, field := range listUsageLimits(cmp.Or(model, &pb.Model{})) {
		for name, limit := range *field {
			limits[section+"."+name] = limit
		}
	}
	maps.DeleteFunc(limits, func(_ string, limit float64) bool { return limit == 0 })
	return limits
}

// splitLimitKey returns key and "" unless key ends with a usage name.
func splitLimitKey(key string) (section, name string) {
	section, name, _ = strings.Cut(strings.TrimPrefix(key, "model."), ".")
	return "model." + section, name
}

func setLimit(model *pb.Model, key string, limit float64) {
	switch section, name := splitLimitKey(key); section {
	case rateKey:
		model.MaxCallsPerSecond = limit
	case concurrencyKey:
		model.MaxConcurrentCalls = int32(limit)
	case endpointKey:
		model.CallsPerEndpoint = int32(limit)
	default:
		added := &pb.Model{}
		*listUsageLimits(added)[section] = map[string]float64{name: limit}
		proto.Merge(model, added)
	}
}

// reconcileLimits describes each limit of the run that submitted raises or removes. A forgotten override looks like a
// removal, so it refuses one that explicitKeys does not name. If the run has ended, it copies that limit to submitted
// instead, so that running a finished scenario again still succeeds.
func reconcileLimits(run *pb.Run, submitted *pb.Model, explicitKeys []string) (relaxed []string, err error) {
	savedLimits, submittedLimits := listLimits(run.GetSpec().GetModel()), listLimits(submitted)
	var keepFlags, removeFlags string
	for _, key := range slices.Sorted(maps.Keys(savedLimits)) {
		before, after := savedLimits[key], submittedLimits[key]
		section, _ := splitLimitKey(key)
		switch {
		case after > before:
			relaxed = append(relaxed, key+" is raised from "+formatAmount(before)+" to "+formatAmount(after))
		case after > 0:
		case slices.Contains(explicitKeys, key), slices.Contains(explicitKeys, section):
			relaxed = append(relaxed, key+" is removed; it was "+formatAmount(before))
		case !run.IsActive():
			setLimit(submitted, key, before)
		default:
			noLimit := "0"
			if section != key {
				noLimit = "null"
			}
			keepFlags += " --set " + key + "=" + formatAmount(before)
			removeFlags += " --set " + key + "=" + noLimit
		}
	}
	if keepFlags != "" {
		return nil, fmt.Errorf("run %q has a limit that this scenario lacks; to keep it, pass%s; to remove it, pass%s",
			run.GetName(), keepFlags, removeFlags)
	}
	return relaxed, nil
}

func formatAmount(amount float64) string { return strconv.FormatFloat(amount, 'f', -1, 64) }
