package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/placement"
	"outstep/internal/storage/statemachine"
)

const diskMeasurementInterval = time.Second

// groupManager makes the data directory and the set of running groups follow the placement.State.
// It has a goroutine of its own, so that the exchange of routes never waits for the disk.
type groupManager[M statemachine.StateMachine] struct {
	host *Host[M]
	// current has the open groups, by shard.
	current    *watched[map[int]*Group[M]]
	diskUsage  atomic.Pointer[diskUsage]
	isStale    contexts.Signal
	isDraining atomic.Bool

	// goroutines belongs to the goroutine of run.
	goroutines goroutineSet[int]

	// recordMutex guards record, and is held while that is saved.
	recordMutex sync.Mutex
	record      *pb.NodeRecord
}

type diskUsage struct {
	measuredAt            time.Time
	freeBytes, totalBytes uint64
	replicaBytes          map[int]uint64
}

func newGroupManager[M statemachine.StateMachine](host *Host[M]) *groupManager[M] {
	m := &groupManager[M]{
		host: host, current: newWatched(map[int]*Group[M]{}),
		isStale: contexts.NewSignal(), goroutines: goroutineSet[int]{},
	}
	m.diskUsage.Store(&diskUsage{})
	return m
}

func (m *groupManager[M]) getCurrent() map[int]*Group[M] {
	groups, _ := m.current.load()
	return groups
}

func (m *groupManager[M]) load(identity identity) error {
	m.record = identity.record
	for _, shard := range identity.shards {
		if err := m.openGroup(shard, identity.isCopy); err != nil {
			return err
		}
	}
	m.updateRecord(m.host.getState().Report)
	return errors.Join(m.host.replaceMarker(m.record), m.host.directory.FinishRemovals())
}

// updateRecord reports whether the record has changed.
func (m *groupManager[M]) updateRecord(report *pb.NodeReport) bool {
	hasChanged := m.record.Map != report.Map ||
		!slices.Equal(m.record.BootstrappedShards, report.BootstrappedShards) ||
		!slices.Equal(m.record.RelocatedSurvivorIds, report.RelocatedSurvivorIds) ||
		!slices.Equal(m.record.CopyRecoveryIds, report.CopyRecoveryIds)
	m.record.RelocatedSurvivorIds, m.record.CopyRecoveryIds = report.RelocatedSurvivorIds, report.CopyRecoveryIds
	m.record.Layout, m.record.Map, m.record.BootstrappedShards = nil, report.Map, report.BootstrappedShards
	return hasChanged
}

// saveRecord ignores a report without a map, which may predate a first map that is saved but not yet adopted.
func (m *groupManager[M]) saveRecord(report *pb.NodeReport) error {
	m.recordMutex.Lock()
	defer m.recordMutex.Unlock()
	if report.Map == nil || !m.updateRecord(report) {
		return nil
	}
	return m.host.directory.SaveNodeRecord(m.record)
}

// run leaves the groups to stop with ctx.
func (m *groupManager[M]) run(ctx context.Context) error {
	for {
		switch err := m.applyState(ctx, m.host.getState()); {
		case errors.Is(err, placement.ErrDecommissioned):
			slog.Info("stopping, because " + err.Error())
			return nil
		case err != nil || !contexts.Receive(ctx, m.isStale):
			return err
		}
	}
}

func (m *groupManager[M]) applyState(ctx context.Context, state *placement.State) error {
	if err := m.saveRecord(state.Report); err != nil {
		return err
	}
	if state.Err != nil {
		return state.Err
	}
	for _, shard := range state.RequiredShards {
		if m.getCurrent()[shard] == nil {
			slog.Info("creating a replica", "node", m.host.config.NodeID, "shard", shard)
			if err := m.openGroup(shard, false); err != nil {
				return err
			}
		}
	}
	for shard, group := range m.getCurrent() {
		if group.view.Load().IsRemoved {
			if err := m.deleteGroup(group); err != nil {
				return fmt.Errorf("delete the replica of shard %d: %w", shard, err)
			}
		} else if assigned, exists := state.Placements[shard]; exists {
			group.setPlacement(assigned)
			group.setLimits(m.host.getLimits())
			m.goroutines.start(ctx, shard, group.run)
		}
	}
	return m.measureDisk()
}

func (m *groupManager[M]) openGroup(shard int, isCopy bool) error {
	group := newGroup(m.host, shard)
	if err := group.open(isCopy); err != nil {
		return errors.Join(fmt.Errorf("shard %d: %w", shard, err), group.close())
	}
	groups := maps.Clone(m.getCurrent())
	groups[shard] = group
	m.current.store(groups)
	if m.isDraining.Load() {
		group.events.push((*consensus.Core).Drain)
	}
	m.host.reporter.isStale.Notify()
	return nil
}

func (m *groupManager[M]) deleteGroup(group *Group[M]) error {
	groups := maps.Clone(m.getCurrent())
	delete(groups, group.shard)
	m.current.store(groups)
	m.goroutines.stop(group.shard)
	// The view is final. A Handle may have returned its channel just before the group left the set.
	close(group.view.Load().leadershipChanged)
	defer m.host.reporter.isStale.Notify()
	// If the others are damaged too or differ from it, it may have records that they lack.
	mayHaveOnlyCopy := group.machines.getCurrent().GetDamage() != nil || group.machines.getCurrent().IsMigrating()
	if err := group.close(); err != nil {
		return err
	}
	if group.view.Load().IsSuperseded || mayHaveOnlyCopy {
		path, err := m.host.directory.SetAsideShard(group.shard)
		if err == nil {
			group.logger.Warn("kept the files of a replica; delete them once the cluster is healthy", "path", path)
		}
		return err
	}
	group.logger.Info("deleting a replica that has moved to another server")
	return m.host.directory.RemoveShard(group.shard)
}

// drainAll makes the current groups, which it returns, and all later ones give up leadership.
func (m *groupManager[M]) drainAll() map[int]*Group[M] {
	m.isDraining.Store(true)
	groups := m.getCurrent()
	for _, group := range groups {
		group.events.push((*consensus.Core).Drain)
	}
	return groups
}

func (m *groupManager[M]) measureDisk() error {
	if time.Since(m.diskUsage.Load().measuredAt) < diskMeasurementInterval {
		return nil
	}
	disk, err := m.host.config.FS.GetDiskUsage(m.host.config.Directory)
	if err != nil {
		return fmt.Errorf("read its disk usage: %w", err)
	}
	usage := &diskUsage{
		measuredAt: time.Now(), freeBytes: disk.AvailBytes, totalBytes: disk.TotalBytes, replicaBytes: map[int]uint64{},
	}
	for shard := range m.getCurrent() {
		usage.replicaBytes[shard] = m.host.directory.EstimateStateBytes(shard)
	}
	m.diskUsage.Store(usage)
	return nil
}
