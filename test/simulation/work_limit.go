package simulation

import (
	"math/rand/v2"

	"outstep/internal/schedule/scoreboard"
)

// drawWorkLimit makes some scoreboards leave checks and saves for later decisions, as that of a large run does.
func drawWorkLimit(seed uint64) int {
	return []int{1, 1000, scoreboard.DefaultWorkLimit}[rand.New(rand.NewPCG(seed, 0)).IntN(3)]
}
