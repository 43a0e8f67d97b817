package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"outstep/internal/pb"
)

func TestAPilotWhosePromptsListNeighborsNeedsTheSameNeighbors(t *testing.T) {
	checkSpec := func(prompt string, planned *pb.RunSpec) error {
		planned.Model = &pb.Model{Openai: &pb.OpenAI{Prompt: prompt}}
		return CheckPilotSpec(&pb.RunSpec{Radius: 2, Model: planned.Model}, planned)
	}
	for _, planned := range []*pb.RunSpec{{Radius: 20}, {Radius: 2, MaxNeighbors: 5}} {
		assert.ErrorContains(t, checkSpec("{{range .Neighbors}}{{.ID}}{{end}}", planned), "max_neighbors")
		assert.NoError(t, checkSpec("Hello", planned))
	}
}
