package provenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

// No rule tells a fallback's name from an alias, such as a dated snapshot of the requested model.
func TestARunThatBeginsDuringAFallbackDoesNotWaitForItsReturn(t *testing.T) {
	run, requested := newRun(urlA), withModel(urlA, "large", "large")
	AddResponder(run, withModel(urlA, "large", "small"), nil)
	require.Contains(t, DescribeOutage(run, requested), "model.openai.served_models")
	require.NotEqual(knownbug.ExpectFailure(t), OtherModel, Classify(run, requested))
}
