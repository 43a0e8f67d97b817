package api

import (
	"fmt"

	"outstep/internal/world"
)

// HistoryHeader is in the response to a scan. Its value changes when the run is rewound, or a restore of the disks may
// have replaced a selected step. If not every agent has saved the last step, an election counts as such a restore.
const HistoryHeader = "Outstep-History"

const rewindIDLength = 16

// FormatHistoryID returns a value of HistoryHeader. It omits a lastWriter that the lineage has dropped for its age.
func FormatHistoryID(rewindGeneration, lastWriter uint64, isWriterDropped bool) string {
	id := fmt.Sprintf("%016x%016x", rewindGeneration, lastWriter)
	if isWriterDropped {
		return id[:rewindIDLength]
	}
	return id
}

// IsSameHistory compares two values of HistoryHeader for one selection. A generation that had replaced a selected step
// between the two responses would be among the latest, so a value without a writer shows that none has.
func IsSameHistory(a, b string) bool {
	return a == b || min(len(a), len(b)) == rewindIDLength && a[:rewindIDLength] == b[:rewindIDLength]
}

// HasSameRecords compares an earlier and a later value of HistoryHeader for one selection, however far apart. Unlike
// IsSameHistory, it ignores a rewind that has kept the selected steps.
func HasSameRecords(earlier, later string) bool {
	if len(later) <= rewindIDLength || len(earlier) < rewindIDLength {
		return earlier[:min(len(earlier), rewindIDLength)] == later
	}
	return earlier[rewindIDLength:] == later[rewindIDLength:]
}

// CompressionWindowBytes is the Zstandard window of a compressed scan.
const CompressionWindowBytes = 256 << 10

// Selection names the records of a scan, and the parts of them that it reads.
type Selection struct {
	// Both are inclusive.
	FirstStep world.Step `json:"first_step"`
	LastStep  world.Step `json:"last_step"`
	// Agents is ascending and disjoint. If empty, it selects all agents.
	Agents  []AgentRange `json:"agents"`
	Omitted Omission     `json:"omit"`
	// AllowUnsaved skips the steps that are not saved, instead of refusing the scan.
	AllowUnsaved bool `json:"allow_unsaved"`
	// KeepsFrames leaves the world.CompressedValues of later steps compressed. No client can set it.
	KeepsFrames bool `json:"-"`
}

// AgentRange holds the index of its first agent, and the index after its last.
type AgentRange [2]world.AgentIndex

// BuildAgentRanges takes agents in ascending order, which may repeat.
func BuildAgentRanges(agents ...world.AgentIndex) (ranges []AgentRange) {
	for _, agent := range agents {
		if last := len(ranges) - 1; last >= 0 && agent <= ranges[last][1] {
			ranges[last][1] = agent + 1
		} else {
			ranges = append(ranges, AgentRange{agent, agent + 1})
		}
	}
	return ranges
}

// CountAgents returns the number of selected agents in a run of agentCount.
func (selection *Selection) CountAgents(agentCount int) (count int) {
	if len(selection.Agents) == 0 {
		return agentCount
	}
	for _, agents := range selection.Agents {
		count += int(agents[1] - agents[0])
	}
	return count
}

// Omission names the parts of each record that a scan neither looks up nor sends.
type Omission struct {
	Public  bool `json:"public"`
	Private bool `json:"private"`
	// Output includes the sent messages.
	Output bool `json:"output"`
	// Costs stands for the input digest, the latency and the usage.
	Costs bool `json:"costs"`
}

// AllButPositions omits every part that can be omitted. Such a scan reads no large record from the disk.
var AllButPositions = Omission{Public: true, Private: true, Output: true, Costs: true}

// ScanRequest is the body of POST /v1/runs/{run}/scan.
type ScanRequest struct {
	Selection
	// Shards is ascending. If empty, it selects all shards.
	Shards []int `json:"shards"`
	// The response omits the records before this step and agent, and is otherwise unchanged.
	ResumeStep  world.Step       `json:"resume_step"`
	ResumeAgent world.AgentIndex `json:"resume_agent"`
}
