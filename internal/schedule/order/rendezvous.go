package order

import "outstep/internal/world"

// computeWeight returns the weight of a server for an agent in rendezvous hashing. The agent belongs to the
// server of greatest weight, so adding or removing a server moves only that server's agents.
func computeWeight(agent world.AgentIndex, serverHash uint64) uint64 {
	// The finalizer of SplitMix64.
	weight := serverHash + uint64(agent)*0x9e3779b97f4a7c15
	weight = (weight ^ weight>>30) * 0xbf58476d1ce4e5b9
	weight = (weight ^ weight>>27) * 0x94d049bb133111eb
	return weight ^ weight>>31
}
