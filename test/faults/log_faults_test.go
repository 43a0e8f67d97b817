//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"

	"outstep/test/faults/cluster"
)

var logCases = []targetedFault{
	buildLostLogCase("truncated_log", truncateLog),
	buildLostLogCase("zeroed_log", zeroLog),
	buildLostLogCase("restored_shard", restoreShard),
	buildLostLogCase("restored_log", restoreLog),
	// Only the workers can reveal this one.
	buildLostLogCase("rolled_back_disk", func(server *cluster.Process, _ *rand.Rand) { server.RollBackDisk() }),
	{fault{"random_log_damage", injectRandomLogDamage, withFaultyDisks}, listPlazas(varyingModel, oneOnThree)},
	{fault{"random_restored_files", injectRandomRestores, withFaultyDisks},
		listPlazas(varyingModel, oneOnThree, threeOnThree)},
	{fault{"random_damage_without_holder", injectRandomDamageWithoutHolder, withFaultyDisks},
		listPlazas(varyingModel, oneOnThree, threeOnThree)},
}

var (
	restoreShard = buildDiskScript(`rm -r "$0/shard-0" && cp -a "$0.backup/shard-0" "$0"`)
	restoreLog   = buildDiskScript(`cp -a "$0.backup/shard-0/log" "$0/shard-0"`)
)

// logDamage removes the last writes from the log of shard 0 on a stopped server.
type logDamage func(*cluster.Process, *rand.Rand)

func buildDiskScript(script string) logDamage {
	return func(server *cluster.Process, _ *rand.Rand) { server.RunScriptOnDisk(script) }
}

// cutNewestSegment truncates the file $path within its frames, and then runs script. $size is its previous size.
func cutNewestSegment(server *cluster.Process, random *rand.Rand, script string) {
	server.RunScriptOnDisk(fmt.Sprintf(`ls -t "$0"/shard-0/log/*.segment | head -1 | while read -r path; do `+
		`size=$(wc -c <"$path") && truncate -s $(($(tr -d '\0' <"$path" | wc -c) * %d / 100)) "$path" && %s; done`,
		random.IntN(100), script))
}

func truncateLog(server *cluster.Process, random *rand.Rand) {
	cutNewestSegment(server, random, "true")
}

func zeroLog(server *cluster.Process, random *rand.Rand) {
	cutNewestSegment(server, random, `truncate -s $size "$path"`)
}

func buildLostLogCase(name string, damage logDamage) targetedFault {
	return targetedFault{fault{name + "_without_leader", func(h *harness) {
		replaceDiskWithoutLeader(h, func(server *cluster.Process) { damage(server, h.newRandom("")) })
	}, options{}}, listPlazas(varyingModel, oneOnThree)}
}

func injectRandomLogDamage(h *harness) {
	runRandomRounds(h, func(h *harness, random *rand.Rand, erasable *cluster.Process) {
		if random.IntN(3) == 0 {
			cluster.CutPower(erasable)
			[]logDamage{truncateLog, zeroLog}[random.IntN(2)](erasable, random)
			erasable.Start()
		}
		injectRandomFault(h, random, erasable)
	}, h.requireProgress)
}

// restoreRandomFiles copies some files of the backup over the data directory, with or without removing the current
// ones first.
func restoreRandomFiles(server *cluster.Process, random *rand.Rand) {
	patterns := []string{
		"*", "NODE*", "shard-*", "shard-0/log", "shard-0/log/*.segment", "shard-0/log/END", "shard-0/state-*",
		"shard-0/log/END shard-0/log/*.segment shard-0/state-*", "shard-0/state-*/MANIFEST-*",
		"shard-0/state-*/HISTORY",
	}
	server.RunScriptOnDisk(fmt.Sprintf(`cd "$0" && %s %[2]s && cd "$0.backup" && `+
		`for path in %[2]s; do [ ! -e "$path" ] || cp -a --parents "$path" "$0" || exit; done`,
		drawElement(random, []string{"true", "rm -rf"}), drawElement(random, patterns)))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// injectRandomRestores also takes the backups among the other faults.
func injectRandomRestores(h *harness) {
	for _, server := range h.Servers {
		backUpServer(h, server)
	}
	runRandomRounds(h, func(h *harness, random *rand.Rand, erasable *cluster.Process) {
		switch draw := random.IntN(6); {
		case len(erasable.FindFiles("shard-*")) < h.shardCount:
			// The disk was just erased. A server refuses to start with a shard that its NODE file does not list.
		case draw == 0:
			pauseDuring(erasable.BackUpDisk, erasable)
		case draw <= 2:
			cluster.CutPower(erasable)
			restoreRandomFiles(erasable, random)
			erasable.Start()
		}
		injectRandomFault(h, random, erasable)
	}, h.requireProgress)
}

// injectRandomDamageWithoutHolder draws the roles and the damage of replaceDiskWithoutHolder, and further faults during
// the recovery. Random rounds rarely leave the latest steps only on a server that is down.
func injectRandomDamageWithoutHolder(h *harness) {
	const roundCount, faultsPerRound = 3, 4
	random := h.newRandom("")
	damages := []logDamage{truncateLog, zeroLog, restoreShard, restoreLog, restoreRandomFiles, restoreRandomFiles}
	for range roundCount {
		replicas := drawReplicas(h, random, 0)
		holder, damaged, lagging := replicas[0], replicas[1], replicas[2]
		replaceDiskWithoutHolder(h, holder, damaged, lagging, func(*cluster.Process) {
			for range 1 + random.IntN(2) {
				drawElement(random, damages)(damaged, random)
			}
		})
		runRandomRound(h, random, faultsPerRound, func() { injectRandomFault(h, random, damaged) })
		h.requireProgress()
	}
}

// drawReplicas returns the voters of shard in a random order.
func drawReplicas(h *harness, random *rand.Rand, shard int) []*cluster.Process {
	leader, replicas := h.FindReplicas(shard)
	return shuffleProcesses(random, append(replicas, leader))
}

func shuffleProcesses(random *rand.Rand, processes []*cluster.Process) (shuffled []*cluster.Process) {
	for _, index := range random.Perm(len(processes)) {
		shuffled = append(shuffled, processes[index])
	}
	return shuffled
}
