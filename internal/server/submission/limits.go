package submission

import (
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
	rateKey            = "model.max_calls_per_second"
	concurrencyKey     = "model.max_concurrent_calls"
	budgetKey          = "model.budget"
	budgetKeyPrefix    = budgetKey + "."
	usageRateKey       = "model.max_usage_per_second"
	usageRateKeyPrefix = usageRateKey + "."
)

// listLimits returns the limits that model sets, by scenario key.
func listLimits(model *pb.Model) map[string]float64 {
	limits := map[string]float64{
		rateKey: model.GetMaxCallsPerSecond(), concurrencyKey: float64(model.GetMaxConcurrentCalls()),
	}
	for name, limit := range model.GetBudget() {
		limits[budgetKeyPrefix+name] = limit
	}
	for name, limit := range model.GetMaxUsagePerSecond() {
		limits[usageRateKeyPrefix+name] = limit
	}
	maps.DeleteFunc(limits, func(_ string, limit float64) bool { return limit == 0 })
	return limits
}

func setLimit(model *pb.Model, key string, limit float64) {
	switch name, isUsageRate := strings.CutPrefix(key, usageRateKeyPrefix); {
	case key == rateKey:
		model.MaxCallsPerSecond = limit
	case key == concurrencyKey:
		model.MaxConcurrentCalls = int32(limit)
	case isUsageRate:
		proto.Merge(model, &pb.Model{MaxUsagePerSecond: map[string]float64{name: limit}})
	default:
		proto.Merge(model, &pb.Model{Budget: map[string]float64{strings.TrimPrefix(key, budgetKeyPrefix): limit}})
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
		isBudget, isUsageRate := strings.HasPrefix(key, budgetKeyPrefix), strings.HasPrefix(key, usageRateKeyPrefix)
		switch {
		case after > before:
			relaxed = append(relaxed, key+" is raised from "+formatAmount(before)+" to "+formatAmount(after))
		case after > 0:
		case slices.Contains(explicitKeys, key), isBudget && slices.Contains(explicitKeys, budgetKey),
			isUsageRate && slices.Contains(explicitKeys, usageRateKey):
			relaxed = append(relaxed, key+" is removed; it was "+formatAmount(before))
		case !run.IsActive():
			setLimit(submitted, key, before)
		default:
			noLimit := "0"
			if isBudget || isUsageRate {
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
