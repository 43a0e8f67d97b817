package replay

import (
	"compress/gzip"
	"encoding/csv"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

type point struct{ x, y int }

// movementTrace holds positions by step and then by agent number.
type movementTrace [][]point

// generateTrace returns random walks on a small grid, so that shared positions,
// ties, full-speed moves and distances of exactly the radius are frequent.
func generateTrace() movementTrace {
	const agentCount, stepCount, side = 40, 80, 40
	random := rand.New(rand.NewPCG(1, 2))
	trace := make(movementTrace, stepCount+1)
	for range agentCount {
		position, velocity := point{random.IntN(side), random.IntN(side)}, point{}
		for step := range trace {
			trace[step] = append(trace[step], position)
			if random.IntN(8) == 0 {
				velocity = point{random.IntN(3) - 1, random.IntN(3) - 1}
			}
			position = point{min(side-1, max(0, position.x+velocity.x)), min(side-1, max(0, position.y+velocity.y))}
		}
	}
	return trace
}

// readTrace reads gzip CSV with the header step,id,x,y, sorted by step and id, both from 0.
func readTrace(t *testing.T, path string) movementTrace {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	require.NoError(t, err)
	rows, err := csv.NewReader(content).ReadAll()
	require.NoError(t, err)
	require.Equal(t, []string{"step", "id", "x", "y"}, rows[0])
	var trace movementTrace
	for _, row := range rows[1:] {
		var step, id, x, y int
		for column, target := range []*int{&step, &id, &x, &y} {
			*target, err = strconv.Atoi(row[column])
			require.NoError(t, err)
		}
		if id == 0 {
			trace = append(trace, nil)
		}
		require.Len(t, trace[step], id)
		trace[step] = append(trace[step], point{x, y})
	}
	return trace
}

func getSquaredDistance(metric string, a, b point) int {
	dx, dy := a.x-b.x, a.y-b.y
	if metric == "chebyshev" {
		return max(dx*dx, dy*dy)
	}
	return dx*dx + dy*dy
}

// computeLimits returns the smallest world and max_speed in which the trace is legal.
func (trace movementTrace) computeLimits(metric string) (width, height, maxSpeed int) {
	for step, positions := range trace {
		for agent, position := range positions {
			distance := math.Sqrt(float64(getSquaredDistance(metric, trace[max(0, step-1)][agent], position)))
			width, height = max(width, position.x+1), max(height, position.y+1)
			maxSpeed = max(maxSpeed, int(math.Ceil(distance)))
		}
	}
	return width, height, maxSpeed
}
