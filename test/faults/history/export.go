package history

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const maxRecordBytes = 3 << 20

// Export holds the positions and hashes of every record of consecutive steps from 0.
type Export struct {
	ids            []string
	indexByID      map[string]int
	records        [][]record         // by step, then agent index
	snapshotHashes []uint64           // by step
	totals         []Counters         // by step
	mailboxes      map[string]mailbox // by recipient
}

type record struct {
	x, y                                          int64
	visibleHash, ownHash, resultHash, lineHash    uint64
	publicHash, privateHash, extrasHash, roomHash uint64
	follows                                       []string
	// hasOutput is also true if the record sends a message.
	hasOutput bool
}

// ReadExport parses steps 0 to lastStep of a JSONL export, and fails unless
// they are complete and ordered by step, then id.
func ReadExport(reader io.Reader, lastStep int) (*Export, error) {
	export := &Export{indexByID: map[string]int{}, records: make([][]record, lastStep+1),
		snapshotHashes: make([]uint64, lastStep+1), totals: make([]Counters, lastStep+1),
		mailboxes: map[string]mailbox{}}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, maxRecordBytes), maxRecordBytes)
	snapshot := xxhash.New()
	for lineIndex := 0; scanner.Scan(); lineIndex++ {
		var line struct {
			State
			Step int `json:"step"`
		}
		if err := DecodeJSON(scanner.Bytes(), &line); err != nil {
			return nil, fmt.Errorf("export line %d: %w", lineIndex+1, err)
		}
		if line.Step > lastStep {
			break
		}
		if lineIndex == 0 || line.Step == 0 && lineIndex == len(export.ids) && line.ID > export.ids[lineIndex-1] {
			export.indexByID[line.ID] = lineIndex
			export.ids = append(export.ids, line.ID)
		}
		step, agent := lineIndex/len(export.ids), lineIndex%len(export.ids)
		if line.Step != step || line.ID != export.ids[agent] {
			return nil, fmt.Errorf("export line %d holds agent %q at step %d, expected %q at step %d",
				lineIndex+1, line.ID, line.Step, export.ids[agent], step)
		}
		if agent == 0 {
			snapshot.Reset()
		}
		_, _ = fmt.Fprintf(snapshot, "%s\n", scanner.Bytes())
		export.snapshotHashes[step] = snapshot.Sum64()
		export.appendRecord(step, &line.State, xxhash.Sum64(scanner.Bytes()))
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read export: %w", err)
	}
	if len(export.ids) == 0 || len(export.records[lastStep]) != len(export.ids) {
		return nil, fmt.Errorf("export ends before step %d is complete", lastStep)
	}
	return export, nil
}

// appendRecord must be called by step, then in id order, which is also the order of an inbox.
func (export *Export) appendRecord(step int, state *State, lineHash uint64) {
	export.records[step] = append(export.records[step], record{
		x: state.X, y: state.Y, follows: state.Follows, lineHash: lineHash,
		visibleHash: state.HashVisible(), ownHash: state.HashOwn(), resultHash: state.HashResult(),
		publicHash: hashValue(state.Public), privateHash: hashValue(state.Private),
		extrasHash: state.hashExtras(), roomHash: xxhash.Sum64String(state.Room),
		hasOutput: hashValue(state.Output) != hashValue(nil) || len(state.Send) > 0,
	})
	for name, value := range state.Counters {
		if export.totals[step] == nil {
			export.totals[step] = Counters{}
		}
		export.totals[step][name] += value
		export.totals[step].deleteZeros()
	}
	for _, message := range state.Send {
		hash := ReceivedMessage{state.ID, step, message.Body}.hashFields()
		export.mailboxes[message.To] = append(export.mailboxes[message.To], exportedMessage{step, hash})
	}
}

// FindDifference returns the first step at which two exports of equal length differ.
func (export *Export) FindDifference(other *Export) (step int, found bool) {
	for step, hash := range export.snapshotHashes {
		if hash != other.snapshotHashes[step] {
			return step, true
		}
	}
	return 0, false
}

// locate returns the agent index of key, if the export holds its record.
func (export *Export) locate(key AgentStep) (agent int, found bool) {
	agent, found = export.indexByID[key.Agent]
	return agent, found && key.Step < len(export.records)
}

// findNeighbors returns each agent's neighbors at step, in id order.
func (export *Export) findNeighbors(rules Rules, step int) [][]int {
	states := export.records[step]
	byX := make([]int, len(states))
	for agent := range byX {
		byX[agent] = agent
	}
	slices.SortFunc(byX, func(a, b int) int { return cmp.Compare(states[a].x, states[b].x) })
	getSquaredDistance := func(a, b int) int64 {
		dx, dy := states[b].x-states[a].x, states[b].y-states[a].y
		return dx*dx + dy*dy
	}
	neighbors := make([][]int, len(states))
	for rank, a := range byX {
		for _, b := range byX[rank+1:] {
			if states[b].x-states[a].x > rules.Radius {
				break
			}
			if states[a].roomHash == states[b].roomHash && getSquaredDistance(a, b) <= rules.Radius*rules.Radius {
				neighbors[a], neighbors[b] = append(neighbors[a], b), append(neighbors[b], a)
			}
		}
	}
	for agent, found := range neighbors {
		if rules.MaxNeighborCount > 0 && len(found) > rules.MaxNeighborCount {
			slices.SortFunc(found, func(a, b int) int {
				return cmp.Or(cmp.Compare(getSquaredDistance(agent, a), getSquaredDistance(agent, b)), a-b)
			})
			neighbors[agent] = found[:rules.MaxNeighborCount]
		}
		for _, id := range states[agent].follows {
			neighbors[agent] = append(neighbors[agent], export.indexByID[id])
		}
		slices.Sort(neighbors[agent])
		neighbors[agent] = slices.Compact(neighbors[agent])
	}
	return neighbors
}

// hashInput returns HashInput of the request from which a lockstep run computes the agent's step.
func (export *Export) hashInput(seed uint64, step, agent int, neighbors []int) uint64 {
	states, neighborHashes := export.records[step-1], make([]uint64, len(neighbors))
	for index, neighbor := range neighbors {
		neighborHashes[index] = states[neighbor].visibleHash
	}
	return HashInput(seed, step, states[agent].ownHash, neighborHashes)
}
