package lockstep_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func TestVerifierRequiresAnUnchangedStateOfASkippedStepAndDoesNotRerunIt(t *testing.T) {
	for cause, corrupt := range map[string]func(*world.Record){
		"":                nil,
		"saved position":  func(record *world.Record) { record.Position.X++ },
		"public differs":  func(record *world.Record) { record.Public.Bytes = []byte("1") },
		"private differs": func(record *world.Record) { record.Private.Bytes = []byte("1") },
		"output differs":  func(record *world.Record) { record.Output = []byte("1") },
		"digest":          func(record *world.Record) { record.InputDigest++ },
	} {
		for _, isRerun := range []bool{false, true} {
			saved := computeHistory(t, "crowd.yaml", "steps=2", "agents.generate.count=10")
			if !isRerun {
				saved.config.Model = nil
			}
			skipped, digest := &saved.steps[2][7], saved.steps[2][7].InputDigest
			*skipped = saved.steps[1][7]
			skipped.Step, skipped.InputDigest, skipped.Output, skipped.Error = 2, digest, nil, []byte("failed")
			if corrupt == nil {
				require.NoError(t, verifyHistory(t, saved))
			} else {
				corrupt(skipped)
				require.ErrorContains(t, verifyHistory(t, saved), cause)
			}
		}
	}
}
