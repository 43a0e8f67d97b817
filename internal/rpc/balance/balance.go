// Package balance decides which server terminates a worker's session. Each worker decides for itself, from its random
// id, so no server has to be reached first. It has no goroutine, clock or I/O.
package balance

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// coordinatorWeight is the number of sessions that the coordinator's server keeps for each one of a relay, if it
// cannot keep them all. It is below 1 because that server also schedules and encodes every task.
const coordinatorWeight = 0.1

// SelectRelay returns one of relayIDs, or 0 for the coordinator's own server. relayedShare is the share of the
// workers that the coordinator asks to use a relay.
//
// This is rendezvous hashing: a relay that joins or leaves moves no worker between two others.
func SelectRelay(workerID uint64, relayedShare float64, relayIDs []uint64) (selectedID uint64) {
	relayCount := float64(len(relayIDs))
	if drawFraction(workerID, 0) >= min(relayedShare, relayCount/(relayCount+coordinatorWeight)) {
		return 0
	}
	for _, id := range relayIDs {
		if selectedID == 0 || drawFraction(workerID, id) > drawFraction(workerID, selectedID) {
			selectedID = id
		}
	}
	return selectedID
}

// drawFraction returns a value in [0, 1) that is uniform over the workers.
func drawFraction(workerID, nodeID uint64) float64 {
	key := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, workerID), nodeID)
	return float64(xxhash.Sum64(key)>>11) / (1 << 53)
}
