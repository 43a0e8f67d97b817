package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestValidateMaxUsagePerCall(t *testing.T) {
	type usageMap = map[string]float64
	validate := func(kind pb.ModelKind, budget, maxima usageMap) error {
		return validateMaxUsagePerCall(&pb.Model{Kind: kind, Budget: budget, MaxUsagePerCall: maxima})
	}
	const http, openai = pb.ModelKind_MODEL_KIND_HTTP, pb.ModelKind_MODEL_KIND_OPENAI
	budget := usageMap{"calls": 9, "tokens": 900}
	require.NoError(t, validate(http, budget, usageMap{"tokens": 5}))
	require.NoError(t, validate(http, nil, usageMap{"tokens": 5}), "the budget may have been removed")
	require.NoError(t, validate(openai, budget, usageMap{"prompt_tokens": 5}))
	require.ErrorContains(t, validate(http, budget, usageMap{"token": 5}), `"token", which has no budget`)
	require.ErrorContains(t, validate(http, budget, usageMap{"tokens": -1}), "must be positive")
	require.ErrorContains(t, validate(http, budget, usageMap{"calls": 1}), "always 1")
}
