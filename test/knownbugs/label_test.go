//go:build linux

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectUnderAHarmlessLabelIsSaved(t *testing.T) {
	for _, label := range []string{"Next action:", "Action of a0:"} {
		t.Run(label, func(t *testing.T) {
			require.EqualValues(t, 1, startCluster(t).runWithLabeledReply(label).SavedSteps)
		})
	}
}
