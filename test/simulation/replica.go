package simulation

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/raftlog"
	"outstep/internal/storage/statemachine"
)

// replica drives a consensus.Core as package replica does, in virtual time.
type replica struct {
	*Simulation
	server  *server
	process *process
	shard   int

	core        *consensus.Core
	status      consensus.Status
	isOutputDue bool

	log              *raftlog.Log
	machine, fetched *machine
	writePipe        pipe
	taskPipe         pipe
	// coordinator is set while this replica leads shard 0.
	coordinator *coordinator
}

func (s *Simulation) startReplica(server *server, shard int) *replica {
	log := s.openLog(server, shard)
	contents := log.GetContents()
	r := &replica{Simulation: s, server: server, process: server.process, shard: shard, log: log}
	r.machine = r.openMachine(contents.State.StateNumber)
	config := consensus.Config{
		NodeID: server.id, Rebalance: shard != 0, BootID: max(1, s.random.Uint64()),
		Limits: s.limits, Logger: s.logger.With("node", server.id, "shard", shard),
		Log: contents, AppliedIndex: r.machine.GetAppliedIndex(),
	}
	for i := range config.Replicas {
		config.Replicas[i] = uint64((shard+i)%serverCount + 1)
	}
	r.core = must(consensus.New(config))
	r.core.SetBootstrapAllowed(true)
	s.repeat(consensus.TickInterval, func() bool {
		if r.isRunning() {
			r.handle(r.core.Tick)
			r.addBackgroundLoad()
		}
		return r.isAlive()
	})
	return r
}

func (r *replica) isAlive() bool {
	return r.server.process == r.process
}

func (r *replica) isRunning() bool {
	return r.isAlive() && r.now >= r.process.resumeAt
}

func (r *replica) close() {
	r.coordinator = nil
	check(r.log.Close())
	check(r.machine.Close())
	if r.fetched != nil {
		check(r.fetched.Close())
	}
}

// handle passes an event to the core. Its output is taken a little later, so
// that events are batched as they are under load.
func (r *replica) handle(event func()) {
	r.whenRunning(func() {
		r.core.SetTime(r.now)
		event()
		if !r.isOutputDue {
			r.isOutputDue = true
			r.schedule(r.drawLogDuration(time.Microsecond, time.Millisecond), func() { r.whenRunning(r.takeOutput) })
		}
	})
}

func (r *replica) whenRunning(run func()) {
	if r.isRunning() {
		run()
	} else if r.isAlive() {
		r.schedule(r.process.resumeAt-r.now, func() { r.whenRunning(run) })
	}
}

func (r *replica) takeOutput() {
	r.isOutputDue = false
	output := r.core.TakeOutput()
	if output.Err != nil {
		fail("node %d stopped in shard %d: %w", r.server.id, r.shard, output.Err)
	}
	for _, message := range output.Messages {
		r.checkDurable(message)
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
		r.useDisk(new(pipe), r.server.diskDelay/8,
			func() { entries = must(r.log.ReadEntries(read.Low, read.High)) },
			func() { r.core.HandleLogRead(read, entries) })
	}
	for _, task := range output.Tasks {
		var durableIndex uint64
		r.useDisk(&r.taskPipe, r.server.diskDelay/8,
			func() { r.runTask(task); durableIndex = r.machine.GetDurableIndex() },
			func() { r.core.HandleTasksDone(1, durableIndex) })
	}
	if output.Flush {
		r.useDisk(new(pipe), 4*r.server.diskDelay,
			func() { check(r.machine.Flush()) },
			func() { r.core.HandleFlushed(r.machine.GetDurableIndex()) })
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
	isInTerm := state.LastIndex >= message.Raft.Index && (kind == raftpb.MsgAppResp || state.Vote == message.To)
	if state.Term < message.Raft.Term || state.Term == message.Raft.Term && !isInTerm {
		fail("early acknowledgment: node %d sent %v for index %d before it was durable", r.server.id, kind, message.Raft.Index)
	}
}

// useDisk runs operation and later reports it. A crash may precede either.
func (r *replica) useDisk(queue *pipe, delay time.Duration, operation, report func()) {
	queue.send(r.Simulation, r.drawDuration(0, delay), func() {
		if r.isAlive() {
			operation()
		}
	})
	queue.send(r.Simulation, delay, func() { r.handle(report) })
}

func (r *replica) saveWrites(writes []raftlog.Write) {
	if len(writes) > 0 {
		r.useDisk(&r.writePipe, r.server.diskDelay,
			func() { check(r.log.Save(writes...)) },
			func() { r.core.HandleWritten(len(writes)) })
	}
}

func (r *replica) runTask(task consensus.Task) {
	if task.Kind == consensus.ApplyEntries {
		check(task.LoadEntries(r.log.ReadEntries))
		entries := make([]statemachine.Entry, len(task.Entries))
		for i, entry := range task.Entries {
			r.record(r.server.id, r.oracle.observeEntry(r.shard, entry))
			entries[i] = statemachine.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data}
		}
		check(r.machine.Apply(entries))
		return
	}
	if task.Kind == consensus.InstallCheckpoint {
		r.counts["installed checkpoint"]++
		r.machine, r.fetched = r.fetched, r.machine
	}
	check(r.fetched.Close())
	check(r.server.disk.RemoveAll(r.fetched.directory))
	r.fetched = nil
}

func (r *replica) fetchCheckpoint(fetch consensus.Fetch) {
	const outgoingPath = "/outgoing"
	var checkpoint *consensus.Checkpoint
	r.useDisk(new(pipe), r.drawLogDuration(5*time.Millisecond, time.Second), func() {
		server := r.getServer(fetch.Source)
		if server.process == nil || !r.isConnected(server.id, r.server.id) {
			return
		}
		source, path := server.process.replicas[r.shard], getStatePath(r.shard, fetch.StateNumber)
		must(source.machine.Checkpoint(outgoingPath))
		check(r.server.disk.RemoveAll(path))
		must(vfs.Clone(server.disk, r.server.disk, outgoingPath, path, vfs.CloneSync))
		check(datadir.SyncDirectory(r.server.disk, "/"))
		check(server.disk.RemoveAll(outgoingPath))
		check(datadir.SyncDirectory(server.disk, "/"))
		r.fetched = r.openMachine(fetch.StateNumber)
		checkpoint = &consensus.Checkpoint{AppliedIndex: r.fetched.GetAppliedIndex()}
		checkpoint.SourceTerm, checkpoint.History = source.core.DescribeLog()
	}, func() { r.core.HandleFetched(checkpoint) })
}

func (r *replica) observeStatus(status consensus.Status) {
	previous := r.status
	r.status = status
	if status.IsLeading == previous.IsLeading && status.Term == previous.Term {
		return
	}
	r.coordinator = nil
	if status.IsLeading {
		r.counts["election"]++
		r.oracle.observeLeader(r.shard, status.Term)
		if r.shard == 0 {
			r.startCoordinator()
		}
	}
}

// propose calls onApplied if the entry is acknowledged.
func (r *replica) propose(data []byte, onApplied func()) {
	term, firstIndex := r.status.Term, r.oracle.getAppliedIndex(r.shard)+1
	r.handle(func() {
		r.core.Propose(consensus.Proposal{Term: term, Data: data, Done: func(err error) {
			if err == nil {
				r.oracle.checkAcknowledged(r.shard, firstIndex, data)
				onApplied()
			}
		}})
	})
}

// addBackgroundLoad keeps reads and writes in flight even while the run is stalled or complete.
func (r *replica) addBackgroundLoad() {
	if r.drawBool(0.05) {
		r.requestRead()
	}
	if r.status.IsLeading && r.drawBool(r.backgroundWriteRate) {
		roster := &pb.Roster{WorkerIds: []uint64{r.random.Uint64()}}
		r.propose(must(proto.Marshal(&pb.Command{Kind: &pb.Command_PutRoster{PutRoster: roster}})), func() {})
	}
}

func (r *replica) requestRead() {
	expectedIndex := r.oracle.getAppliedIndex(r.shard)
	r.handle(func() {
		r.core.RequestRead(func(err error) {
			if index := r.machine.GetAppliedIndex(); err == nil && index < expectedIndex {
				fail("stale read: node %d passed a barrier at index %d of shard %d, after %d was applied", r.server.id, index, r.shard, expectedIndex)
			}
		})
	})
}
