//go:build linux

package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
)

// maxSavingPause applies outside the declared outages of a case.
const maxSavingPause = 2 * time.Second

// removalPattern matches the log of a server that has stopped because it is no longer a member.
const removalPattern = "removed from the cluster|has been decommissioned"

var membershipFaults = slices.Concat(
	listMoveCases(), healingCases, growthCases, lostMajorityCases, upgradeCases, listFiveReplicaCases(),
	listHungDiskCases(), identityCases, jointCrashCases, randomHangCases, hungMajorityCases, partialHangCases,
	staleMapCases)

// listMembershipCases gives every fourth case idle periods.
func listMembershipCases() (cases []targetedFault) {
	for _, row := range membershipFaults {
		row.options.maxSavingPause = cmp.Or(row.options.maxSavingPause, maxSavingPause)
		for _, selected := range row.settings {
			injected := row.fault
			if len(cases)%4 == 3 && !injected.options.startsOnFirstRelease {
				injected = addIdlePeriods(injected)
			}
			cases = append(cases, targetedFault{injected, []setting{selected}})
		}
	}
	return cases
}

func TestMembership(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	runCases(t, listMembershipCases())
}

// recordOutageUntilProgress is for an action that stops a majority. The recovery from it is not a minority's
// failover, so requireProgress bounds it and maxSavingPause does not.
func (h *harness) recordOutageUntilProgress(action func()) {
	h.t.Helper()
	h.recorder.RecordOutage(func() {
		action()
		h.requireProgress()
	})
}

func (h *harness) runClusterCommand(arguments ...string) error {
	ctx, cancel := context.WithTimeout(h.t.Context(), cluster.WaitTimeout)
	defer cancel()
	return h.observer.RunCommand(ctx, append([]string{"cluster"}, arguments...)...)
}

// controlCluster runs a subcommand of `outstep cluster` on the ids of servers, and requires exit status 0.
func (h *harness) controlCluster(servers []*cluster.Process, arguments ...string) {
	h.t.Helper()
	for _, server := range servers {
		arguments = append(arguments, strconv.Itoa(server.ID))
	}
	require.NoError(h.t, h.runClusterCommand(arguments...))
}

func (h *harness) addServer(server *cluster.Process) {
	h.t.Helper()
	require.NoError(h.t, h.runClusterCommand("add", fmt.Sprintf("%d=%s", server.ID, server.GetAddress())))
}

// growCluster adds serverCount servers, whose --peers have only the servers that are active now.
// One with an even id starts before the command that adds it, and any other afterwards.
func (h *harness) growCluster(serverCount int) {
	h.t.Helper()
	peers := h.GetActiveServers()
	for range serverCount {
		if server := h.CreateServer(peers...); server.ID%2 == 0 {
			server.Start()
			h.requireProgress()
			require.False(h.t, server.IsReady(), "%s is ready before it was added", server.Name)
			h.addServer(server)
		} else {
			h.addServer(server)
			server.Start()
		}
	}
}

// decommissionServers destroys the servers' disks as soon as the command says that this is safe.
func (h *harness) decommissionServers(servers ...*cluster.Process) {
	h.t.Helper()
	cluster.Retire(servers...)
	func() {
		// A stalled cluster also fails the command or an exit. The stall must still be reported.
		defer h.requireProgress()
		h.controlCluster(servers, "decommission")
		for _, server := range servers {
			require.Zero(h.t, server.WaitForExit(), "exit code of the decommissioned %s", server.Name)
			server.EraseDisk()
		}
	}()
	h.WaitUntilSettled()
}

// requireRefusedReturn starts a removed server, which must stop without disturbing the run.
func (h *harness) requireRefusedReturn(server *cluster.Process) {
	h.t.Helper()
	logLength := len(server.ReadLog())
	server.Start()
	server.WaitForExit()
	require.Regexp(h.t, removalPattern, server.ReadLog()[logLength:])
	h.requireProgress()
}

func crashActiveServers(h *harness, crash func(...*cluster.Process), additional ...*cluster.Process) {
	servers := append(h.GetActiveServers(), additional...)
	h.recordOutageUntilProgress(func() {
		crash(servers...)
		startProcesses(servers...)
	})
}

func eraseDisks(servers ...*cluster.Process) {
	for _, server := range servers {
		server.EraseDisk()
	}
}

// serverOutage requires progress while servers are down, and then brings them back.
type serverOutage func(h *harness, servers ...*cluster.Process)

func killServers(h *harness, servers ...*cluster.Process) {
	cluster.Kill(servers...)
	h.requireProgress()
	startProcesses(servers...)
}

func cutPowerOfServers(h *harness, servers ...*cluster.Process) {
	cluster.CutPower(servers...)
	h.requireProgress()
	startProcesses(servers...)
}

func pauseServers(h *harness, servers ...*cluster.Process) {
	pauseDuring(func() {
		sleepThroughTimeouts()
		h.requireProgress()
	}, servers...)
}

// partitionServers leaves servers connected to each other.
func partitionServers(h *harness, servers ...*cluster.Process) {
	for _, server := range servers {
		h.Partition(server, h.GetOthers(servers...)...)
	}
	sleepThroughTimeouts()
	h.requireProgress()
	h.HealNetwork()
}

// replaceDisks restarts servers at once, so the progress overlaps with their rebuilds.
func replaceDisks(h *harness, servers ...*cluster.Process) {
	cluster.Kill(servers...)
	eraseDisks(servers...)
	startProcesses(servers...)
	h.requireProgress()
}
