package simulation

import "slices"

// From firstDiskFaultSeed, clusters have membership changes and no regions, and diskFaults are frequent.
const firstDiskFaultSeed = 5_000_000_000

// diskFaults occur only from firstDiskFaultSeed.
var diskFaults = []fault{
	{"hung disk", (*Simulation).hangOneDisk},
	{"hang of all disks", (*Simulation).hangAllDisks},
}

// injectDiskFaults aims half of the faults at a stage of an election or a move.
func (s *Simulation) injectDiskFaults() {
	s.hasOnlyMinorityFaults = true
	changes := s.drawSubset(changeFaults)
	faults := slices.Concat(minorityFaults, slices.Repeat(diskFaults, len(minorityFaults)/len(diskFaults)))
	if s.hasCorruption {
		faults = append(faults, slices.Repeat(corruptionFaults, len(faults)/len(corruptionFaults))...)
	}
	if s.hasMissingKeys {
		faults = append(faults, slices.Repeat(missingKeyFaults, len(faults))...)
	}
	s.injectFaults(membershipFaultDuration, faults, func() *server {
		if s.drawBool(0.15) {
			return s.interruptElection()
		}
		return s.interruptAtStage(drawElement(s, changes), drawElement(s, changeStages))
	})
}
