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
	buildLostLogCase("restored_shard", buildDiskScript(`rm -r "$0/shard-0" && cp -a "$0.backup/shard-0" "$0"`)),
	buildLostLogCase("restored_log", buildDiskScript(`cp -a "$0.backup/shard-0/log" "$0/shard-0"`)),
	// Only the workers can reveal this one.
	buildLostLogCase("rolled_back_disk", func(server *cluster.Process, _ *rand.Rand) { server.RollBackDisk() }),
	{fault{"random_log_damage", injectRandomLogDamage, withFaultyDisks}, listPlazas(varyingModel, oneOnThree)},
}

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
