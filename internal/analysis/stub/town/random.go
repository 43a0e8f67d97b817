package town

import (
	"math"
	"math/bits"
)

// randomKey is a node in a tree of independent pseudorandom values. Any draw
// can be recomputed from its path, so the town needs no generator state.
type randomKey uint64

// Labels of the independent subtrees of a seed's or an agent's key.
const (
	labelHome = iota + 1
	labelCycle
	labelTrip
	labelVenue
	labelPlaza
	labelStart
	labelIdle
	labelSpeech
	labelMemory
	labelLatency
	labelName
	labelWork
	labelSlowness
	labelCommuter
	labelDeparture
	labelFollows
	labelMessage
	labelThreshold
	labelPopulation
)

// derive returns the child at index, by the SplitMix64 output function.
func (key randomKey) derive(index int64) randomKey {
	key += randomKey(index+1) * 0x9e3779b97f4a7c15
	key = (key ^ key>>30) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>27) * 0x94d049bb133111eb
	return key ^ key>>31
}

// drawInteger returns a uniform integer in [0, limit).
func (key randomKey) drawInteger(limit int64) int64 {
	high, _ := bits.Mul64(uint64(key), uint64(limit))
	return int64(high)
}

// drawFraction returns a uniform number in (0, 1).
func (key randomKey) drawFraction() float64 { return float64(key>>11|1) / (1 << 53) }

// drawZipfRank returns k from 1 to count with a probability proportional to 1/k. It proposes each bit length equally
// often, and accepts k with probability 2^floor(log2 k) / k.
func (key randomKey) drawZipfRank(count int64) int64 {
	for ; ; key = key.derive(0) {
		lowest := int64(1) << key.derive(1).drawInteger(int64(bits.Len64(uint64(count))))
		rank := lowest + key.derive(2).drawInteger(lowest)
		if rank <= count && key.derive(3).drawInteger(rank) < lowest {
			return rank
		}
	}
}

// drawNormal returns a standard normal deviate.
func (key randomKey) drawNormal() float64 { return math.Sqrt2 * math.Erfinv(2*key.drawFraction()-1) }
