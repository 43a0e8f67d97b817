package simulation

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// This file has the workload of the seeds with external inputs. inputs_oracle.go has their checks.

// From firstInputSeed, clients send inputs, and may change max_skew and min_step_duration. Everything else is that of
// one of inputBaseKinds.
const firstInputSeed = 13_000_000_000

var inputBaseKinds = []uint64{
	0, firstIdleSeed, firstRemoteSeed, firstBirthSeed, firstIdleSeed, firstRegionSeed, firstMembershipSeed,
	firstIdleSeed, firstBirthSeed, firstCachingSeed, firstMissingKeySeed, firstGuessSeed, firstGuessSeed,
}

type inputSettings struct {
	hasInputs bool
	// lastInputNumber is the latest input's body, and its request id.
	lastInputNumber uint64
	// visibleProposals is coordinatorDriver.proposedInputs while the oracle checks that driver's output.
	visibleProposals []*pb.PutInputs
}

// getInputBaseSeed returns the seed that selects all other settings.
func getInputBaseSeed(seed uint64) uint64 {
	index, kindCount := seed-firstInputSeed, uint64(len(inputBaseKinds))
	return inputBaseKinds[index%kindCount] + index
}

func (s *Simulation) drawInput(t *town, step world.Step) *pb.ExternalInput {
	s.lastInputNumber++
	input := &pb.ExternalInput{Step: int32(step), Body: fmt.Append(nil, s.lastInputNumber)}
	if s.drawBool(0.3) { // With births, the latest ids are the likeliest to be living.
		input.Agent = t.ids[len(t.ids)-1]
	} else if s.drawBool(0.9) {
		input.Agent = drawElement(s, t.ids)
	}
	return input
}

// drawScenarioInputs includes those that a fork has taken undelivered, and some to children that may be born.
func (s *Simulation) drawScenarioInputs(t *town) {
	t.acknowledgedIDs, t.sentSteps = map[uint64]bool{}, map[string]sentStep{}
	t.firstTasks, t.begunSteps = map[world.Step]sentStep{}, map[string]world.Step{}
	if s.hasRegions || s.drawBool(0.5) {
		return
	}
	drawStep := func() world.Step { return 1 + world.Step(s.random.Int32N(t.spec.Steps+3)) }
	for range s.random.IntN(60) {
		input := s.drawInput(t, drawStep())
		if s.hasBirths && s.drawBool(0.7) {
			input.Agent = world.DeriveChildID(drawElement(s, t.ids), s.firstStep+1+world.Step(s.random.IntN(3)), 0)
		}
		t.scenarioInputs = append(t.scenarioInputs, input)
	}
	if s.drawBool(0.3) {
		flood := s.drawInput(t, drawStep())
		for range world.MaxDueInputCount - 1 + s.random.IntN(4) {
			input := s.drawInput(t, world.Step(flood.Step))
			input.Agent, t.scenarioInputs = cmp.Or(flood.Agent, t.ids[0]), append(t.scenarioInputs, input)
		}
	}
}

func (t *town) listInputCommands(shard int) []*pb.Command {
	if shard != 0 || t.scenarioInputs == nil {
		return nil
	}
	put := &pb.PutInputs{RunUid: uint64(t.uid), Inputs: t.scenarioInputs}
	return []*pb.Command{{Kind: &pb.Command_PutInputs{PutInputs: put}}}
}

// startInputClients begins late in a run with regions, which the first input revokes.
func (s *Simulation) startInputClients() {
	repeatRequest := func(interval time.Duration, request func(*coordinatorDriver, *town)) {
		startTime := s.now
		if s.hasRegions {
			startTime += s.drawDuration(0, faultDuration/2)
		}
		s.repeat(interval, func() bool {
			c, entry := s.drawLeader(0).getCoordinator(), s.history.findRun(drawElement(s, s.operators).name)
			if c != nil && entry != nil && s.now >= startTime && !s.haveFaultsEnded {
				request(c, s.getTown(world.RunUID(entry.Uid)))
			}
			return !s.haveFaultsEnded
		})
	}
	repeatRequest(s.drawLogDuration(20*time.Millisecond, time.Second), (*coordinatorDriver).requestNewInput)
	if s.drawBool(0.5) {
		repeatRequest(s.drawLogDuration(300*time.Millisecond, 5*time.Second), (*coordinatorDriver).requestLimitChange)
	}
}

// requestNewInput makes up to three attempts, which may overlap and reach different coordinators.
func (c *coordinatorDriver) requestNewInput(t *town) {
	s, highestClock := c.Simulation, c.history.getHighestClock(t)
	input := s.drawInput(t, max(0, highestClock+world.Step(s.random.IntN(drawElement(s, []int{6, 6, 100})))-2))
	input.RequestId = proto.Uint64(s.lastInputNumber)
	if input.HasAssignedStep = s.drawBool(0.7); input.HasAssignedStep {
		input.Step = 0
	}
	c.requestInput(t, input)
	for range s.random.IntN(3) {
		s.schedule(s.drawLogDuration(10*time.Microsecond, 3*time.Second), func() {
			if current := s.drawLeader(0).getCoordinator(); current != nil {
				current.requestInput(t, input)
			}
		})
	}
}

func (c *coordinatorDriver) requestInput(t *town, input *pb.ExternalInput) {
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.InputRequested{Request: id, Run: t.uid, Input: input}
	}, func(reply coordinator.Reply) {
		c.logger.Info("input", "uid", t.uid, "input", input, "step", reply.InputStep, "error", reply.Err)
		if reply.Err == nil {
			c.checkAcknowledgedInput(t, input, reply.InputStep)
		} else if isWrongState(reply.Err) {
			c.counts[refusedInputEvent]++
		}
	})
}

// requestLimitChange leaves t.spec.MaxSkew at the highest value that was requested.
func (c *coordinatorDriver) requestLimitChange(t *town) {
	maxSkew := drawElement(c.Simulation, []int32{1, 2, 3, 5, 8, world.MaxSkew})
	duration := drawElement(c.Simulation, []time.Duration{0, 0, 20 * time.Millisecond, 300 * time.Millisecond})
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.UpdateRequested{Request: id, Run: t.uid, Edit: func(entry *pb.Run) error {
			c.logger.Info("limit change", "uid", t.uid, "max_skew", maxSkew, "min_step_duration", duration)
			setLimits(entry.Spec, maxSkew, duration)
			t.spec.MaxSkew, t.limitChangeTime = max(t.spec.MaxSkew, maxSkew), c.now
			return nil
		}}
	}, func(coordinator.Reply) {})
}

func (p *process) readInputs(request *pb.ReadInputsRequest, onEnd func(*pb.ExternalInputList, error)) (cancel func()) {
	var list *pb.ExternalInputList
	return p.callReplica(cmp.Or(p.drawReplica(0), p.findLeader(0)), func(r *replica, respond func(error)) {
		var err error
		if list, err = r.machine.ReadInputs(request); err == nil && request.MinCount > 0 {
			respond(nil)
			return
		}
		r.requestRead(func(err error) {
			if err == nil {
				list, err = r.machine.ReadInputs(request)
			}
			respond(err)
		})
	}, func(err error) { onEnd(list, err) })
}

// readMirrorInputs returns false if the mirror needs no further read. Otherwise feeder.onEnd follows one.
func (c *coordinatorDriver) readMirrorInputs(feeder *mirrorFeeder, load coordinator.Operation) bool {
	request := feeder.mirror.GetInputsRequest(load)
	if request != nil {
		c.readInputs(request, func(page *pb.ExternalInputList, err error) {
			if err == nil {
				c.counts[mirrorInputsEvent]++
				feeder.mirror.AddInputs(load, request, page)
			}
			feeder.onEnd(err)
		})
	}
	return request != nil
}

// readStandbyInputs reads one page at a time, so that a takeover can also find a read unfinished.
func (feeder *mirrorFeeder) readStandbyInputs() {
	r := feeder.owner
	if r == nil || feeder.isStopped || feeder.generation != 0 {
		return
	}
	load := coordinator.Operation{Run: feeder.uid, IDs: r.getTown(feeder.uid).ids}
	if request := feeder.mirror.GetInputsRequest(load); request != nil {
		if page, err := r.machine.ReadInputs(request); err == nil {
			r.counts[standbyInputsEvent]++
			feeder.mirror.AddInputs(load, request, page)
		}
	}
}

func (t *task) fetchInputs() {
	selection := &pb.DueInputSelection{Agent: t.request.Agent.ID, Step: int32(t.Step), Cursor: t.InputCursor}
	request := pb.NewDueInputsRequest(t.Run, t.Generation, t.MinInputCount, selection)
	t.worker.readInputs(request, func(list *pb.ExternalInputList, err error) {
		delay := t.worker.drawRetryDelay()
		if err == nil {
			t.request.Inputs, t.receipt = list.SplitDueInputs(t.InputCursor)
			t.InputCursor, delay = nil, 0
		}
		t.worker.updateLater(delay, t.loadInput)
	})
}
