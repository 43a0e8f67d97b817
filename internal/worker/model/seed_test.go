package model

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/worker/model/openai"
)

func TestCompletion_RejectedRepliesGetDistinctSeedsThatARefusalOnlyRepeats(t *testing.T) {
	spec, requests := startCompletionService(t, "no action")
	spec.Model.Openai.Revision = openai.LatestRevision
	listSeeds := func(previousError string) (seeds [4]any) {
		for index := range seeds {
			attempt := newTestAttempt()
			attempt.PreviousError = previousError
			_, err := newTestCaller(t, spec, nil).Call(t.Context(), attempt)
			failure, _ := errors.AsType[*Error](err)
			seed := (<-requests).Seed
			require.NotNil(t, seed)
			require.NotContains(t, seeds, *seed)
			seeds[index], previousError = *seed, failure.Message
		}
		return seeds
	}
	require.Equal(t, listSeeds(""), listSeeds("HTTP 404"))
}
