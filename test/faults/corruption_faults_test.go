//go:build linux

package faults

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/faults/cluster"
)

// The kinds of file that a replica cannot do without. A kind is a file name without its number.
const (
	blobKind, tableKind, manifestKind, logKind = ".blob", ".sst", "MANIFEST-", ".segment"
	nodeKind, formatKind                       = "NODE", "FORMAT"
)

var essentialKinds = []string{blobKind, tableKind, manifestKind, logKind, nodeKind, formatKind}

var (
	// withSlowRun keeps the data small, since these cases scrub all of it many times.
	withSlowRun         = options{agentCount: 60, workerCount: 2, slotCount: 10}
	withSlowRunAndMoves = options{agentCount: 60, workerCount: 2, slotCount: 10, hasMoves: true, hasDirectWorkers: true}
)

var corruptionCases = []targetedFault{
	{buildBitFlips("running_leader", (*harness).findLeader, nil), listPlazas(varyingModel, oneOnThree)},
	{buildBitFlips("running_follower", (*harness).findFollower, nil), listPlazas(varyingModel, threeOnThree)},
	{buildBitFlips("stopped_leader", (*harness).findLeader, killProcess), listPlazas(varyingModel, threeOnThree)},
	{buildBitFlips("stopped_follower", (*harness).findFollower, (*cluster.Process).Terminate),
		listPlazas(varyingModel, oneOnThree)},
	{fault{"bit_flip_without_reads", flipBitWithoutReads, withSlowRun}, listPlazas(varyingModel, oneOnThree)},
	{fault{"bit_flip_then_new_servers", buildCopyOfCorruptLeader(moveToNewServers), withSlowRunAndMoves},
		listPlazas(varyingModel, oneOnThree)},
	{fault{"bit_flip_then_new_followers", buildCopyOfCorruptLeader(replaceFollowers), withSlowRunAndMoves},
		listPlazas(varyingModel, oneOnThree)},
	{fault{"bit_flips_in_all_replicas", flipBitsInAllReplicas, withSlowRun}, listPlazas(varyingModel, oneOnThree)},
	addRepairCheck(buildCopyCase("bit_flips", flipBitsOfCopy)),
	addRepairCheck(buildMoveCase("bit_flips", flipBitsOfMove)),
	{fault{"random_bit_flips", injectRandomBitFlips, withFaultyDisks}, listPlazas(varyingModel, threeOnThree)},
	{fault{"divergent_replica", divergeReplica, withSlowRun}, listPlazas(varyingModel, oneOnThree)},
	{fault{"divergent_majority", divergeMajority, withSlowRun}, listPlazas(varyingModel, oneOnThree)},
	{fault{"missing_record_then_new_servers", moveFromIncompleteReplicas, withSlowRunAndMoves},
		listPlazas(varyingModel, oneOnThree)},
	{fault{"divergent_copy", copyAmongWrongReplicas, withSlowRunAndMoves}, listPlazas(varyingModel, oneOnThree)},
}

func TestCorruption(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	runCases(t, corruptionCases)
}

func killProcess(process *cluster.Process) { cluster.Kill(process) }

func (h *harness) newRandom(name string) *rand.Rand {
	return rand.New(rand.NewPCG(*mixedSeed, xxhash.Sum64String(h.String()+name)))
}

var fileNumberPattern = regexp.MustCompile(`\d[\da-f]*`)

// findLargestFiles returns the largest nonempty file of each kind, among the server's own and those of shard 0.
func findLargestFiles(server *cluster.Process) map[string]string {
	paths, sizes := map[string]string{}, map[string]int64{}
	for _, pattern := range []string{"*", "shard-0/log/*", "shard-0/state-*/*"} {
		for _, path := range server.FindFiles(pattern) {
			kind := fileNumberPattern.ReplaceAllString(filepath.Base(path), "")
			if info, err := os.Stat(path); err == nil && !info.IsDir() && info.Size() > sizes[kind] {
				paths[kind], sizes[kind] = path, info.Size()
			}
		}
	}
	return paths
}

func (h *harness) flipBit(server *cluster.Process, kind string, position float64) *cluster.BitFlip {
	h.t.Helper()
	flip := server.FlipBit(findLargestFiles(server)[kind], position)
	require.NotNil(h.t, flip, "%s has no file of kind %s", server.Name, kind)
	return flip
}

// flushStores moves the saved steps from memory into table and blob files.
func (h *harness) flushStores() {
	h.WaitUntil("the records fill several blocks", func() bool { return h.getStatus().CountSavedCalls() >= 1000 })
	restartGracefully(h, h.GetActiveServers())
}

// scrubCluster also loads all blocks into the servers' caches. No later read notices a bit flip in one of them.
func (h *harness) scrubCluster() error { return h.runClusterCommand("scrub", "--fast") }

func (h *harness) waitUntilHealthy() {
	h.t.Helper()
	h.WaitUntilReady()
	h.WaitUntil("the cluster is healthy", func() bool { return h.runClusterCommand("status") == nil })
}

// requireRepair requires that a cluster with unknown damage regains its full redundancy, and that no server stops.
func (h *harness) requireRepair() {
	h.t.Helper()
	h.WaitUntilReady()
	h.t.Log("first scrub:", h.scrubCluster())
	h.requireIntactReplicas()
}

func (h *harness) requireIntactReplicas() {
	h.t.Helper()
	h.waitUntilHealthy()
	require.NoError(h.t, h.scrubCluster(), "scrub of a healthy cluster")
}

// waitUntilRemoved does not rely on the product's own checks.
func (h *harness) waitUntilRemoved(flips ...*cluster.BitFlip) {
	h.t.Helper()
	for _, flip := range flips {
		h.WaitUntil("the flipped bit is gone from "+flip.Path, func() bool { return !flip.IsPresent() })
	}
}

// buildBitFlips damages one file of each kind in turn, and calls stop before each unless that is nil.
func buildBitFlips(name string, findServer func(*harness) *cluster.Process, stop func(*cluster.Process)) fault {
	return fault{"bit_flips_" + name, func(h *harness) {
		random := h.newRandom(name)
		h.flushStores()
		kinds := slices.Sorted(maps.Keys(findLargestFiles(findServer(h))))
		require.Subset(h.t, kinds, essentialKinds)
		for _, kind := range kinds {
			server := findServer(h)
			if stop != nil {
				stop(server)
			}
			flip := server.FlipBit(findLargestFiles(server)[kind], random.Float64())
			if stop != nil {
				server.Start()
			}
			h.requireRepair()
			if slices.Contains(essentialKinds, kind) {
				require.NotNil(h.t, flip, "%s has no file of kind %s", server.Name, kind)
				h.waitUntilRemoved(flip)
			}
			h.requireProgress()
		}
	}, withSlowRun}
}

// flipBitWithoutReads leaves the damage to the background scrub.
func flipBitWithoutReads(h *harness) {
	h.flushStores()
	require.NoError(h.t, h.scrubCluster())
	leader := h.findLeader()
	flip := h.flipBit(leader, blobKind, 0.5)
	h.waitUntilRemoved(flip)
	h.requireIntactReplicas()
	keptPaths := append(leader.FindFiles("shard-0/damaged/*"), leader.FindFiles("shard-0/damaged/*/*")...)
	require.True(h.t, slices.ContainsFunc(keptPaths, flip.IsIn), "the damaged file is not among %v", keptPaths)
	h.WaitUntil("the metrics count the corruption", func() bool {
		_, metrics := leader.FetchPath("/metrics")
		return strings.Contains(string(metrics), fmt.Sprintf("corruptions_total{server=\"%d\"} 1\n", leader.ID))
	})
}

// buildCopyOfCorruptLeader calls replace once new replicas need a checkpoint, and the leader's has a flipped bit.
func buildCopyOfCorruptLeader(replace func(*harness) []*cluster.Process) func(*harness) {
	return func(h *harness) {
		h.flushStores() // This also truncates the logs.
		require.NoError(h.t, h.scrubCluster())
		flip := h.flipBit(h.findLeader(), blobKind, 0.5)
		for _, server := range replace(h) {
			require.Contains(h.t, server.ReadLog(), "fetching a checkpoint")
			// The server's first scrub may have repaired a bad copy already, which moves it to damaged/.
			for _, pattern := range []string{"state-*/*" + blobKind, "damaged/*", "damaged/*/*"} {
				require.False(h.t, slices.ContainsFunc(server.FindFiles("shard-0/"+pattern), flip.IsIn),
					"%s has copied the flipped bit", server.Name)
			}
		}
		h.requireRepair()
	}
}

// moveToNewServers does not wait in between, so that the copies precede the next background scrub.
func moveToNewServers(h *harness) []*cluster.Process {
	original := h.GetActiveServers()
	for range original {
		server := h.CreateServer(original...)
		h.addServer(server)
		server.Start()
	}
	h.decommissionServers(original...)
	return h.GetActiveServers()
}

func replaceFollowers(h *harness) []*cluster.Process {
	_, followers := h.FindReplicas(0)
	for _, follower := range followers {
		replaceDisks(h, follower)
		h.WaitUntilReady()
	}
	return followers
}

// flipBitsInAllReplicas leaves no intact replica, but an intact copy of each record.
func flipBitsInAllReplicas(h *harness) {
	flipBits := func(kinds ...string) (flips []*cluster.BitFlip) {
		for index, kind := range kinds {
			flips = append(flips, h.flipBit(h.Servers[index], kind, 0.2+0.3*float64(index)))
		}
		return flips
	}
	// All stores are flushed together, so different positions in their blob files hold different records.
	restartAll := func(whileStopped func()) {
		h.recordOutageUntilProgress(func() {
			for _, server := range h.Servers {
				server.Terminate()
			}
			whileStopped()
			startProcesses(h.Servers...)
		})
	}
	h.WaitUntil("the records fill many blocks", func() bool { return h.getStatus().CountSavedCalls() >= 2500 })
	restartAll(func() {})
	h.requireIntactReplicas()
	flips := flipBits(blobKind, blobKind, blobKind)
	require.Regexp(h.t, "exit status 1(?s:.*shard 0 on server . is corrupt){3}", h.scrubCluster())
	h.requireIntactReplicas()
	h.waitUntilRemoved(flips...)
	for _, kinds := range [][]string{{tableKind, blobKind, manifestKind}, {logKind, nodeKind, blobKind}} {
		restartAll(func() { flips = flipBits(kinds...) })
		h.requireRepair()
		h.waitUntilRemoved(flips...)
	}
}

// flipBitsOfCopy damages the leader's files while it sends them, and those that the target has received.
func flipBitsOfCopy(h *harness, current move) {
	const pattern = "shard-0/state-*/*" + blobKind
	h.WaitUntil("the target has a blob file", func() bool { return len(current.target.FindFiles(pattern)) > 0 })
	leader := h.Servers[cmp.Or(current.target.WaitForHealth().Shards[0].Leader, current.source.ID)-1]
	var flips []*cluster.BitFlip
	for _, server := range []*cluster.Process{current.target, leader} {
		random := h.newRandom(server.Name)
		for _, path := range server.FindFiles(pattern) {
			flips = append(flips, server.FlipBit(path, random.Float64()))
		}
	}
	require.NotNil(h.t, cmp.Or(flips...), "no bit was flipped")
}

// flipBitsOfMove damages a different kind of file on each of the servers.
func flipBitsOfMove(h *harness, current move) {
	random := h.newRandom(current.source.Name)
	order := random.Perm(len(essentialKinds))
	var flips []*cluster.BitFlip
	for index, role := range moveRoles {
		server := role.findServer(current)
		flips = append(flips, server.FlipBit(findLargestFiles(server)[essentialKinds[order[index]]], random.Float64()))
	}
	require.NotNil(h.t, cmp.Or(flips...), "no bit was flipped")
}

// addRepairCheck gives a case files to damage, and requires their repair.
func addRepairCheck(row targetedFault) targetedFault {
	inject := row.inject
	row.inject = func(h *harness) {
		h.flushStores()
		inject(h)
		h.requireRepair()
	}
	return row
}

// changeStoredRecord makes a stopped server's replica differ from the others, although every block checksum is valid.
// It changes only the latency of a call, which readers do not see. Like a value of store format 3, the new one has no
// checksum of its own, so only its digest reveals it.
func changeStoredRecord(h *harness, server *cluster.Process) (originalLatency time.Duration) {
	h.hasChangedRecord = true
	database := openStoppedStore(h, server)
	key, record := readFirstCall(h, database)
	originalLatency = record.Latency
	record.Latency = 2*originalLatency + time.Second
	require.NoError(h.t, database.Set(key, world.AppendRecord(nil, &record), pebble.NoSync))
	require.NoError(h.t, cmp.Or(database.Flush(), database.Close()))
	return originalLatency
}

// requireNoFalseDivergence checks the background scrubs of any case.
func (h *harness) requireNoFalseDivergence() {
	h.t.Helper()
	for _, server := range h.Servers {
		alarm := regexp.MustCompile(`(differs from its digest|replicas differ).*`).FindString(server.ReadLog())
		require.True(h.t, alarm == "" || h.hasChangedRecord, "false alarm of %s: %s", server.Name, alarm)
	}
}

// readFirstCall returns the stored record of a stopped server that changeStoredRecord changes, and its key.
func readFirstCall(h *harness, database *pebble.DB) (key []byte, record world.Record) {
	const valueHeaderBytes = 8
	iterator, err := database.NewIter(nil)
	require.NoError(h.t, err)
	for iterator.SeekLT([]byte("r")); record.Step == 0; {
		require.True(h.t, iterator.Next(), "the store has no record of step 1")
		_, err = world.DecodeRecord(slices.Clone(iterator.Value()[valueHeaderBytes:]), &record)
		require.NoError(h.t, err, "the record of %x is still the changed one", iterator.Key())
	}
	key = slices.Clone(iterator.Key())
	require.NoError(h.t, iterator.Close())
	return key, record
}

func openStoppedStore(h *harness, server *cluster.Process) *pebble.DB {
	directory := server.FindFiles("shard-0/state-*")[0]
	database, err := pebble.Open(directory, &pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true})
	require.NoError(h.t, err)
	return database
}

// requireStoredLatency does not rely on the product's own checks.
func (h *harness) requireStoredLatency(expected time.Duration) {
	servers := h.GetActiveServers()
	h.recordOutageUntilProgress(func() {
		for _, server := range servers {
			server.Terminate()
		}
		for _, server := range servers {
			database := openStoppedStore(h, server)
			_, record := readFirstCall(h, database)
			require.NoError(h.t, database.Close())
			require.Equal(h.t, expected, record.Latency, "the record of %s", server.Name)
		}
		startProcesses(servers...)
	})
}

func divergeReplica(h *harness) {
	server := h.findLeader()
	server.Terminate()
	latency := changeStoredRecord(h, server)
	server.Start()
	h.requireRepair()
	for _, other := range h.Servers {
		require.Equal(h.t, other == server, strings.Contains(other.ReadLog(), "differs from its digest"),
			"whether %s was found to differ", other.Name)
	}
	h.requireStoredLatency(latency)
}

// changeFollowers leaves the leader with the only correct version of one record, and returns its latency.
func changeFollowers(h *harness) (followers []*cluster.Process, latency time.Duration) {
	_, followers = h.FindReplicas(0)
	h.recordOutageUntilProgress(func() {
		for _, follower := range followers {
			follower.Terminate()
			latency = changeStoredRecord(h, follower)
		}
		startProcesses(followers...)
	})
	return followers, latency
}

// divergeMajority requires that two equal, wrong replicas do not outvote the correct one.
func divergeMajority(h *harness) {
	_, latency := changeFollowers(h)
	h.requireRepair()
	h.requireStoredLatency(latency)
}

// copyAmongWrongReplicas replaces a changed server before any scrub. It may copy the other changed one.
func copyAmongWrongReplicas(h *harness) {
	h.flushStores() // This also truncates the logs.
	followers, latency := changeFollowers(h)
	h.WaitUntilReady()
	replaceDisks(h, followers[0])
	h.requireRepair()
	h.requireStoredLatency(latency)
}

// moveFromIncompleteReplicas moves every replica while most of the possible sources lack a record.
func moveFromIncompleteReplicas(h *harness) {
	h.flushStores() // This also truncates the logs.
	leader, followers := h.FindReplicas(0)
	incomplete := []*cluster.Process{leader, followers[0]}
	var latency time.Duration
	h.hasChangedRecord = true
	h.recordOutageUntilProgress(func() {
		for _, server := range incomplete {
			server.Terminate()
			database := openStoppedStore(h, server)
			key, record := readFirstCall(h, database)
			latency = record.Latency
			require.NoError(h.t, cmp.Or(database.Delete(key, pebble.NoSync), database.Flush(), database.Close()))
		}
		startProcesses(incomplete...)
	})
	h.WaitUntilReady()
	moveToNewServers(h)
	h.requireRepair()
	h.requireStoredLatency(latency)
}
