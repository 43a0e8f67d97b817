package simulation

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/raftlog"
	"outstep/internal/storage/statemachine"
)

// replica drives a consensus.Core as package replica does, in virtual time.
type replica struct {
	*process
	server *server
	shard  int
	fs     *vfs.MemFS

	core        *consensus.Core
	status      consensus.Status
	isOutputDue bool
	// wasDamaged is what the core was last told.
	wasDamaged bool

	log              *raftlog.Log
	savedRaftID      uint64
	machine, fetched *machine
	writePipe        pipe
	taskPipe         pipe
	// fetchGate holds back the result of a fetch from a hung disk.
	fetchGate diskGate
	// coordinator is set while this replica leads shard 0.
	coordinator *coordinatorDriver
	standbys    []*mirrorFeeder
}

func (s *Simulation) startReplica(server *server, shard int) {
	if server.disk.shards[shard] == nil {
		server.disk.shards[shard] = vfs.NewCrashableMem()
	}
	log := s.openLog(server, shard)
	r := &replica{server: server, shard: shard, fs: server.disk.shards[shard], log: log}
	r.process = &process{Simulation: s, node: server.id}
	r.machine = r.openMachine(log.GetState().StateNumber)
	appliedIndex, unlogged := r.recoverAppliedIndex()
	r.savedRaftID = log.GetState().RaftId
	config := consensus.Config{
		NodeID: server.id, Rebalance: shard != 0, BootID: max(1, s.random.Uint64()),
		Limits: s.limits, Logger: s.logger.With("node", server.id, "shard", shard),
		Log: log.GetContents(), AppliedIndex: appliedIndex, Unlogged: unlogged,
	}
	if s.hasMissingKeys {
		config.IsVerified = func() bool { return !r.mayLackKey() }
	}
	r.core, server.replicas[shard] = must(consensus.New(config)), r
	if !s.hasMembershipChanges {
		r.core.SetPlacement(getFixedPlacement(shard))
	}
	if s.hasCorruption {
		r.startRepairs()
	}
	s.repeat(consensus.TickInterval, func() bool {
		if r.isRunning() {
			r.core.SetDiskState(server.getDiskState())
			r.handle(r.core.Tick)
			r.addBackgroundLoad()
		}
		return !r.isDead
	})
	s.repeat(rosterPollInterval, func() bool {
		if shard == 0 && r.isRunning() && r.status.IsServing {
			r.followRoster()
		}
		return shard == 0 && !r.isDead
	})
}

func getFixedPlacement(shard int) consensus.Placement {
	placement := consensus.Placement{MayBootstrap: true}
	for i := range fixedServerCount {
		placement.Nodes = append(placement.Nodes, uint64((shard+i)%fixedServerCount+1))
	}
	return placement
}

func (r *replica) crash(closesConnections bool) {
	r.kill(closesConnections)
	r.stopCoordinator()
	check(r.log.Close())
	r.machine.close()
	if r.fetched != nil {
		r.fetched.close()
	}
}

// handle passes an event to the core.
func (r *replica) handle(event func()) {
	r.whenRunning(func() {
		r.core.SetTime(r.now)
		event()
		if !r.isOutputDue {
			r.isOutputDue = true
			r.runLater(r.drawBatchDelay(), r.takeOutput)
		}
	})
}

func (r *replica) takeOutput() {
	r.isOutputDue = false
	output := r.core.TakeOutput()
	if output.Err != nil {
		fail("node %d stopped in shard %d: %w", r.node, r.shard, output.Err)
	}
	for _, message := range output.Messages {
		r.checkDurable(message)
		r.observeMessage(message)
		r.sendMessage(r.shard, message)
	}
	if len(output.Writes) > 0 {
		// A crash may fall between two writes of one output.
		split := r.random.IntN(len(output.Writes))
		r.saveWrites(output.Writes[:split])
		r.saveWrites(output.Writes[split:])
	}
	for _, read := range output.LogReads {
		var entries []*raftpb.Entry
		var err error
		r.useDisk(new(pipe), r.server.diskDelay/8,
			func() { entries, err = r.readEntries(read.Low, read.High) },
			func() {
				if err != nil {
					r.core.Resign()
				}
				r.core.HandleLogRead(read, entries)
			})
	}
	for _, task := range output.Tasks {
		var durableIndex uint64
		r.useDisk(&r.taskPipe, r.server.diskDelay/8,
			func() { r.runTask(task); durableIndex = r.machine.GetDurableIndex() },
			func() { r.reportLoss(); r.core.HandleTasksDone(1, durableIndex) })
	}
	if output.Flush {
		r.useDisk(new(pipe), 4*r.server.diskDelay,
			func() { check(r.machine.Flush()) },
			func() { r.core.HandleFlushed(r.machine.GetDurableIndex()) })
	}
	if output.CancelFetch {
		r.fetchGate.endHang()
	}
	if output.Fetch != nil {
		r.fetchCheckpoint(*output.Fetch)
	}
	r.observeStatus(r.core.GetStatus())
}

// checkDurable requires a vote or an acknowledgment to be on disk before it is sent.
func (r *replica) checkDurable(message *pb.ReplicaMessage) {
	kind := raftpb.MessageType(message.Raft.GetType())
	if kind != raftpb.MsgAppResp && kind != raftpb.MsgVoteResp || message.Raft.Reject {
		return
	}
	state := r.log.GetContents().State
	isInTerm := state.LastIndex >= message.Raft.Index && (kind == raftpb.MsgAppResp || state.Vote == message.ToRaftId)
	if state.Term < message.Raft.Term || state.Term == message.Raft.Term && !isInTerm {
		fail("early acknowledgment: node %d sent %v for index %d before it was durable",
			r.node, kind, message.Raft.Index)
	}
}

// useDisk runs operation and later reports it. A crash may precede either.
func (r *replica) useDisk(queue *pipe, delay time.Duration, operation, report func()) {
	r.sendToDisk(r.server, queue, r.drawDuration(0, delay), func() {
		if !r.isDead {
			operation()
		}
	})
	r.sendToDisk(r.server, queue, delay, func() { r.handle(report) })
}

func (r *replica) saveWrites(writes []raftlog.Write) {
	if len(writes) > 0 {
		r.useDisk(&r.writePipe, r.server.diskDelay,
			func() {
				check(r.log.Save(writes...))
				r.observeWrites(writes)
			},
			func() { r.core.HandleWritten(len(writes)) })
	}
}

func (r *replica) applyEntries(committed []*raftpb.Entry) {
	history, entries, deletesRecords := r.history[r.shard], make([]statemachine.Entry, len(committed)), false
	for i, entry := range committed {
		applied := r.observeEntry(r.shard, entry)
		r.record(r.node, applied.checksum)
		if entry.GetType() == raftpb.EntryConfChange {
			r.reachStage(configurationApplied, r.server)
		}
		deletesRecords = deletesRecords || applied.deletesRecords
		entries[i] = statemachine.Entry{
			Index: entry.GetIndex(), Term: entry.GetTerm(), Data: consensus.GetCommand(entry),
		}
	}
	if !r.applyUnlessHalted(entries) {
		return
	}
	if deletesRecords {
		check(r.machine.ReclaimDisk())
	}
	if r.machine.GetAppliedIndex() == history.getAppliedIndex() {
		r.checkProgress()
	}
	r.checkCarriedMessages()
	r.whenRunning(func() { r.machine.updateFeeds() })
}

func (r *replica) runTask(task consensus.Task) {
	if task.Kind == consensus.ApplyEntries {
		if r.loadTask(&task) {
			r.applyEntries(task.Entries)
		}
		return
	}
	if task.Kind == consensus.InstallCheckpoint {
		r.counts["installed checkpoint"]++
		r.machine, r.fetched = r.fetched, r.machine
	}
	r.fetched.close()
	if task.Kind == consensus.InstallCheckpoint && r.hasMissingKeys {
		r.keepReplaced(r.fetched.directory)
	}
	check(r.fs.RemoveAll(r.fetched.directory))
	r.fetched = nil
}

func (r *replica) fetchCheckpoint(fetch consensus.Fetch) {
	const outgoingPath = "/outgoing"
	var checkpoint *consensus.Checkpoint
	r.reachStage(checkpointRequested, r.server)
	r.useDisk(new(pipe), r.drawLogDuration(5*time.Millisecond, time.Second), func() {
		source, path := r, getStatePath(fetch.StateNumber)
		if !r.machine.isRepairable || r.mayLackKey() || hasLossMarker(r.fs, r.machine.directory) {
			if fetch.Source == 0 {
				return
			}
			source = r.getServer(fetch.Source).getReplica(r.shard)
			if source == nil || !r.isConnected(source.node, r.node) || source.isMachineDamaged() {
				return
			}
		}
		if source.server.diskGate.isHung {
			r.fetchGate.isHung = true
			source.server.diskGate.runOperation(r.fetchGate.endHang)
			return
		}
		r.reachStage(checkpointFetched, r.server)
		must(source.machine.Checkpoint(outgoingPath))
		check(r.fs.RemoveAll(path))
		must(vfs.Clone(source.fs, r.fs, outgoingPath, path, vfs.CloneSync))
		check(datadir.SyncDirectory(r.fs, "/"))
		check(source.fs.RemoveAll(outgoingPath))
		check(datadir.SyncDirectory(source.fs, "/"))
		if r.hasMissingKeys {
			r.markCopy(source, path)
		}
		r.fetched = r.openMachine(fetch.StateNumber)
		checkpoint = &consensus.Checkpoint{AppliedIndex: r.fetched.GetAppliedIndex()}
		checkpoint.SourceTerm, checkpoint.History = source.core.DescribeLog()
	}, func() {
		r.fetchGate.runOperation(func() {
			if r.hasMissingKeys {
				r.reportDamage()
			}
			r.core.HandleFetched(checkpoint)
		})
	})
}

func (r *replica) observeStatus(status consensus.Status) {
	previous := r.status
	r.status = status
	if r.server.host != nil && !status.Equal(previous) {
		r.server.host.scheduleUpdate()
	}
	if status.IsLeading == previous.IsLeading && status.Term == previous.Term {
		return
	}
	r.stopCoordinator()
	if status.IsLeading {
		r.counts["election"]++
		r.observeLeader(r.shard, status.Term)
		if r.shard == 0 {
			r.startCoordinator()
		}
	}
}

// propose calls onDone after the entry is applied or has failed. onDone must not call the core.
func (r *replica) propose(term uint64, data []byte, onDone func(error)) {
	firstIndex := r.history[r.shard].getAppliedIndex() + 1
	r.handle(func() {
		r.core.Propose(consensus.Proposal{Term: term, Data: data, Done: func(err error) {
			if err == nil {
				r.checkAcknowledged(r.shard, firstIndex, data)
			}
			onDone(err)
		}})
	})
}

func ignoreResult(error) {}

// addBackgroundLoad keeps reads and writes in flight even while the run is stalled or complete.
func (r *replica) addBackgroundLoad() {
	if r.drawBool(0.05) {
		r.requestRead(ignoreResult)
	}
	if r.status.IsLeading && r.drawBool(r.backgroundWriteRate) {
		filler := buildSaveCommand(&pb.RecordBatch{RunUid: firstRunUID, Generation: r.random.Uint64()})
		r.propose(r.status.Term, encodeCommand(filler), ignoreResult)
	}
}

// requestRead calls onDone after a read barrier. onDone must not call the core.
func (r *replica) requestRead(onDone func(error)) {
	expectedIndex := r.history[r.shard].getAppliedIndex()
	r.handle(func() {
		r.core.RequestRead(func(err error) {
			if index := r.machine.GetAppliedIndex(); err == nil && index < expectedIndex {
				fail("stale read: node %d passed a barrier at index %d of shard %d, after %d was applied",
					r.node, index, r.shard, expectedIndex)
			}
			onDone(err)
		})
	})
}
