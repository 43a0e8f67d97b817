package settings

import (
	"cmp"
	"fmt"
	"maps"

	"outstep/internal/pb"
)

const minGroupWeight, maxGroupWeight, maxPriority = 0.001, 1000, 1_000_000

// ValidateGroupName checks the name of a group.
func ValidateGroupName(name string) error {
	if !runNamePattern.MatchString(name) {
		return fmt.Errorf("group %.80q must have 1 to 64 ASCII letters, digits, '.', '_' or '-', "+
			"and start with a letter or digit", name)
	}
	return nil
}

func validateGroupKeys(spec *pb.RunSpec) error {
	if ValidateGroupName(spec.GetGroupName()) != nil {
		return NewKeyError("group", "must have 1 to 64 ASCII letters, digits, '.', '_' or '-', "+
			"and start with a letter or digit, got %.80q", spec.GetGroup())
	}
	return CheckRange("priority", spec.GetPriority(), -maxPriority, maxPriority)
}

// ValidateGroupRequest checks a change of a group.
func ValidateGroupRequest(request *pb.SetGroupRequest) error {
	budget := maps.Clone(request.GetBudget())
	maps.DeleteFunc(budget, func(_ string, amount float64) bool { return amount == 0 })
	return cmp.Or(ValidateGroupName(request.GetName()), ValidateGroupBudget(budget),
		validateUsageLimits("deleted_usage", request.GetDeletedUsage()),
		CheckRange("weight", cmp.Or(request.GetWeight(), 1), minGroupWeight, maxGroupWeight))
}

// ValidateGroupBudget checks the names and amounts of a group's budgets.
func ValidateGroupBudget(budget map[string]float64) error {
	return validateUsageLimits("budget", budget)
}
