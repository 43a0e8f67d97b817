//go:build linux

package faults

import (
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/faultyfs"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

var withFaultyDisks = options{serverBinary: faultyServerBinary}

var diskFaults = slices.Concat(
	buildServerFaults("empty_disk", buildDiskReplacement((*cluster.Process).EraseDisk), options{}),
	buildServerFaults("restored_disk", buildDiskReplacement((*cluster.Process).RestoreDisk), options{}),
	buildServerFaults("rolled_back_disk", buildDiskReplacement((*cluster.Process).RollBackDisk), options{}),
	buildServerFaults("full_disk", buildDiskFailure(faultyfs.Full, "no space left on device"), withFaultyDisks),
	buildServerFaults("failed_sync", buildDiskFailure(faultyfs.FailingSync, "input/output error"), withFaultyDisks),
	buildServerFaults("slow_disk", buildDiskDelay(faultyfs.Slow), withFaultyDisks),
	buildServerFaults("stalled_disk", buildDiskDelay(faultyfs.Stalled), withFaultyDisks),
	[]fault{
		{"empty_disk_without_leader", func(h *harness) { replaceDiskWithoutLeader(h, (*cluster.Process).EraseDisk) },
			options{}},
		{"restored_disk_without_leader",
			func(h *harness) { replaceDiskWithoutLeader(h, (*cluster.Process).RestoreDisk) }, options{}},
		{"empty_disks_in_turn", eraseDisksInTurn, options{}},
		{"interrupted_rebuild", interruptRebuild, options{outputBytes: 2048}},
		{"copied_cluster", copyCluster, options{}},
		{"corrupt_tables", func(h *harness) { corruptDisk(h, `\.(sst|blob)$`) }, options{}},
		{"corrupt_log", func(h *harness) { corruptDisk(h, `\.segment$`) }, options{}},
		{"corrupt_all_files", func(h *harness) { corruptDisk(h, `.`) }, options{}},
		{"nearly_full_disks", fillAllDisks, withFaultyDisks},
		{"power_loss_all", func(h *harness) { crashAllServers(h, cluster.CutPower) }, withFaultyDisks},
		{"power_loss_everything", cutPowerOfEverything, withFaultyDisks},
		{"power_loss_quorum", cutPowerOfQuorum, withFaultyDisks},
	},
)

var diskCases = []targetedFault{
	{fault{"copied_cluster_with_held_calls", func(h *harness) { holdCallsDuring(h, func() { copyCluster(h) }) },
		withFreeSlots}, listPlazas(varyingModel, threeOnThree)},
	{buildMetadataFault("chown", `chown -R "$(id -u):$(id -g)" "$0"`), listPlazas(varyingModel, oneOnThree)},
	{buildMetadataFault("chmod", `chmod -R g+rX "$0"`), listPlazas(varyingModel, fiveOnFive)},
	{buildMetadataFault("hard_links", `cp -al "$0" "$0.links"`), listPlazas(varyingModel, threeOnThree)},
}

// buildMetadataFault needs a server in the quorum after script has changed the metadata of its files.
func buildMetadataFault(name, script string) fault {
	return fault{name + "_with_one_server_down", func(h *harness) {
		leader, followers := h.FindReplicas(0)
		cluster.Kill(followers[0])
		h.recorder.RecordOutage(func() {
			leader.Terminate()
			leader.RunScriptOnDisk(script)
			leader.Start()
		})
		h.requireProgress()
		followers[0].Start()
	}, options{}}
}

// backUpServer leaves a backup that lacks steps which the server has since acknowledged.
func backUpServer(h *harness, server *cluster.Process) {
	pauseDuring(server.BackUpDisk, server)
	h.requireProgress()
}

func buildDiskReplacement(replace func(*cluster.Process)) func(*harness, *cluster.Process) {
	return func(h *harness, server *cluster.Process) {
		backUpServer(h, server)
		cluster.Kill(server)
		replace(server)
		server.Start()
		h.requireProgress()
	}
}

// replaceDiskWithoutLeader leaves the latest steps only on a server that is down.
// If the server that lost them votes for the one that never had them, they are lost.
func replaceDiskWithoutLeader(h *harness, replace func(*cluster.Process)) {
	leader, followers := h.FindReplicas(0)
	replaceDiskWithoutHolder(h, leader, followers[0], followers[1], replace)
}

func replaceDiskWithoutHolder(h *harness, holder, damaged, lagging *cluster.Process, replace func(*cluster.Process)) {
	h.allowOneDuplicatePerAgent()
	h.Isolate(lagging)
	backUpServer(h, damaged)
	h.recorder.RecordOutage(func() {
		// The lagging server restarts so that it never receives the bytes held back by the partition.
		cluster.Kill(holder, damaged, lagging)
		h.HealNetwork()
		replace(damaged)
		startProcesses(damaged, lagging)
		sleepThroughElections(h)
		holder.Start()
	})
}

// sleepThroughElections is for servers that lack saved steps, and must not elect a leader. If they do, it cannot
// compute the steps again meanwhile, so every status that it serves shows the loss.
func sleepThroughElections(h *harness) {
	firstIndex := h.recorder.GetFrontier().CallCount
	h.service.SetFaultIf(modelservice.Hold, func(index int, _ history.AgentStep) bool { return index >= firstIndex })
	sleepThroughTimeouts()
	sleepThroughTimeouts()
	h.service.ClearFault()
}

// eraseDisksInTurn loses data if a server reports that it is ready before it holds every saved step.
func eraseDisksInTurn(h *harness) {
	for _, server := range h.Servers {
		cluster.Kill(server)
		server.EraseDisk()
		server.Start()
		h.WaitUntil(server.Name+" is ready", server.IsReady)
	}
}

func interruptRebuild(h *harness) {
	server := h.findFollower()
	cluster.Kill(server)
	server.EraseDisk()
	for delay := 20 * time.Millisecond; delay < time.Second; delay += delay / 2 {
		server.Start()
		time.Sleep(delay)
		cluster.Kill(server)
	}
	h.requireProgress()
	server.Start()
}

func copyCluster(h *harness) { crashAllServers(h, killAndCopyDisks) }

// killAndCopyDisks replaces each data directory with a copy that lacks nothing.
func killAndCopyDisks(servers ...*cluster.Process) {
	cluster.Kill(servers...)
	for _, server := range servers {
		server.BackUpDisk()
		server.RestoreDisk()
	}
}

func buildDiskFailure(injected faultyfs.Fault, expectedMessage string) func(*harness, *cluster.Process) {
	return func(h *harness, server *cluster.Process) {
		server.SetDiskFault(injected)
		requireFailure(h, server, expectedMessage)
		server.SetDiskFault(faultyfs.NoFault)
		server.Start()
	}
}

// requireFailure requires that server stops with a message that names the cause, and that the run continues.
func requireFailure(h *harness, server *cluster.Process, messagePattern string) {
	require.Equal(h.t, 1, server.WaitForExit(), "exit code of %s", server.Name)
	require.Regexp(h.t, messagePattern, server.ReadLog())
	h.requireProgress()
}

func buildDiskDelay(injected faultyfs.Fault) func(*harness, *cluster.Process) {
	return func(h *harness, server *cluster.Process) {
		server.SetDiskFault(injected)
		sleepThroughTimeouts()
		h.requireProgress()
		server.SetDiskFault(faultyfs.NoFault)
	}
}

// corruptDisk damages nearly every block of the files. The server must recover without an operator.
func corruptDisk(h *harness, filePattern string) {
	server := h.findLeader()
	restartGracefully(h, []*cluster.Process{server})
	h.requireProgress()
	cluster.Kill(server)
	server.CorruptFiles(regexp.MustCompile(filePattern).MatchString)
	server.Start()
	h.WaitUntilReady()
	for step := range h.getStatus().MinStep {
		h.observer.ReadFromAllServers(h.t.Context(), history.AgentStep{Step: step})
	}
	h.requireProgress()
	h.requireRepair()
}

func setDiskFaults(h *harness, injected faultyfs.Fault) {
	for _, server := range h.Servers {
		server.SetDiskFault(injected)
	}
}

func fillAllDisks(h *harness) {
	h.recorder.RecordOutage(func() {
		setDiskFaults(h, faultyfs.NearlyFull)
		h.requirePause("disk")
		setDiskFaults(h, faultyfs.NoFault)
		h.WaitUntil("the run continues by itself", func() bool { return h.getStatus().State == "running" })
	})
}

// cutPowerOfEverything leaves no worker that could resend a lost record. After the
// first crash, a missing fsync loses only recent steps, and not the whole cluster.
func cutPowerOfEverything(h *harness) {
	crashEverything(h, cluster.Kill)
	h.requireProgress()
	crashEverything(h, cluster.CutPower)
	h.requireProgress()
}

// cutPowerOfQuorum leaves the latest steps only in what one follower had synced.
func cutPowerOfQuorum(h *harness) {
	leader, followers := h.FindReplicas(0)
	cluster.Kill(followers[1])
	h.requireProgress()
	cluster.CutPower(followers[0], leader)
	startProcesses(followers...)
	h.requireProgress()
	leader.Start()
}
