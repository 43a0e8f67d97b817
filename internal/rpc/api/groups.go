package api

// GroupChange is the body of PUT /v1/groups/{group}. What it omits stays as it is.
type GroupChange struct {
	Weight *float64 `json:"weight"`
	// An amount of nil removes that budget.
	Budget map[string]*float64 `json:"budget"`
	// DeletedUsage raises what the group's deleted runs have spent to at least these amounts.
	DeletedUsage map[string]float64 `json:"deleted_usage"`
}

// Group describes the runs that share a weight and budgets.
type Group struct {
	Name   string             `json:"name"`
	Weight float64            `json:"weight"`
	Budget map[string]float64 `json:"budget"`
	// Usage covers deleted runs too.
	Usage            map[string]float64 `json:"usage"`
	RunningCallCount int                `json:"running_call_count"`
}

// GroupList is in order of name.
type GroupList struct {
	Groups []Group `json:"groups"`
}
