package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// TestScripts runs the files in testdata/scripts against a real scoreboard and dispatcher, in virtual time. Each
// command is followed by the decisions that it causes. Agents are named a0, a1, ... and calls c1, c2, ... in the order
// of their starts. After a deliberate change, run the test with -rewrite and review the diff.
//
//	add-run x=(X,...) [agents=N] [max-speed=N] [max-skew=N]
//	                               Agents on a line, with radius 100, or N isolated ones. The input is a pb.Model.
//	connect worker=N slots=N       A new session, which announces the calls that the worker still has.
//	disconnect worker=N [crash]    The stream closes. With crash, the worker forgets its calls.
//	drain worker=N
//	report CALL... [outcome=NAME] [tokens=N] [retry-after=DURATION]
//	save CALL... [x=X] [idle-until=STEP [never-wakes]]
//	finish CALL...                 Both report and save. The name "all" stands for every open call.
//	wait DURATION
//	warm-up steps=N                Finishes all calls after each second, N times, without output.
//	resume                         The input, if any, is a new pb.Model.
//	hold-ledger, save-ledger       Between these, no version of the ledger is saved.
//	fail-over, start               A new dispatcher loads the saved steps and ledger, and later allows calls.
//	status
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		script := &script{fixture: newFixture(t)}
		script.now = 0
		datadriven.RunTest(t, path, script.runCommand)
	})
}

// script plays the workers and the storage of one run.
type script struct {
	*fixture
	run           *Run
	spec          *pb.RunSpec
	initialStates []world.State
	// saves repeats each saved step on a new dispatcher.
	saves  []func()
	calls  []*scriptCall
	output strings.Builder
}

// scriptCall is open until its worker has no further use for it.
type scriptCall struct {
	Start
	name               string
	usage              usageMap
	isOpen, isReported bool
}

func getArgument[Value any](t *testing.T, command *datadriven.TestData, key string, value Value) Value {
	command.MaybeScanArgs(t, key, &value)
	return value
}

func parseDuration(t *testing.T, text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(t, err)
	return duration
}

func parseModel(t *testing.T, text string) *pb.Model {
	model := &pb.Model{}
	require.NoError(t, prototext.Unmarshal([]byte(text), model))
	return model
}

func (script *script) runCommand(t *testing.T, command *datadriven.TestData) string {
	script.t = t
	script.output.Reset()
	worker, duration := WorkerID(getArgument(t, command, "worker", 0)), time.Duration(0)
	switch command.Cmd {
	case "add-run":
		script.addRun(command)
	case "connect":
		script.connectWorker(worker, int32(getArgument(t, command, "slots", 1)))
	case "disconnect":
		script.RemoveWorker(script.now, worker)
		for _, call := range script.calls {
			if call.Worker == worker && command.HasArg("crash") {
				call.isOpen = false
			}
		}
	case "drain":
		script.DrainWorker(worker)
	case "report", "save", "finish":
		for _, call := range script.selectCalls(command) {
			if command.Cmd != "save" {
				script.reportCall(call, command)
			}
			if command.Cmd != "report" {
				script.saveCall(call, command)
			}
		}
	case "wait":
		duration = parseDuration(t, command.CmdArgs[0].Key)
	case "warm-up":
		script.warmUp(command)
	case "resume":
		if command.Input != "" {
			script.spec.Model = parseModel(t, command.Input)
			script.run.SetModel(script.spec.Model)
		}
		script.run.Resume()
	case "hold-ledger", "save-ledger":
		script.isCatalogStalled = command.Cmd == "hold-ledger"
	case "fail-over":
		script.Dispatcher = New(script.random.Uint64())
		script.loadRun(script.run.ledger.GetProgress())
	case "start":
		script.run.Start()
	case "status":
		script.printStatus()
	default:
		command.Fatalf(t, "unknown command %q", command.Cmd)
	}
	script.advanceTime(duration)
	return cmp.Or(script.output.String(), "no decision\n")
}

func (script *script) addRun(command *datadriven.TestData) {
	t := script.t
	coordinates := getArgument(t, command, "x", []int(nil))
	for index := range getArgument(t, command, "agents", 0) {
		coordinates = append(coordinates, 10_000*index)
	}
	for _, x := range coordinates {
		state := world.State{Position: world.Position{X: int32(x)}, Public: &world.Value{}}
		script.initialStates = append(script.initialStates, state)
	}
	script.spec = &pb.RunSpec{
		Steps: 1000, AgentCount: int32(len(coordinates)), Width: 1 << 20, Height: 1, Radius: 100,
		MaxSpeed: int64(getArgument(t, command, "max-speed", 0)),
		MaxSkew:  int32(getArgument(t, command, "max-skew", 64)),
		Model:    parseModel(t, command.Input),
	}
	script.loadRun(nil)
	script.run.Start()
}

func (script *script) loadRun(progress *pb.Progress) {
	script.run = script.AddRun(&pb.Run{Uid: 1, Spec: script.spec, Ledger: script.savedLedger})
	script.run.Load(buildBoard(script.spec, slices.Clone(script.initialStates)))
	for _, save := range script.saves {
		save()
	}
	script.run.SetProgress(progress)
}

func (script *script) connectWorker(id WorkerID, slotCount int32) {
	announcement := &pb.Announcement{WorkerId: uint64(id), SlotCount: slotCount, CallCounts: script.getCallCounts(id)}
	for _, call := range script.calls {
		if call.isOpen && call.Worker == id {
			announcement.Calls = append(announcement.Calls, announceCall(call.Start, call.isReported))
		}
	}
	script.AddWorker(script.now, announcement)
}

func (script *script) selectCalls(command *datadriven.TestData) []*scriptCall {
	selected := slices.DeleteFunc(slices.Clone(script.calls), func(call *scriptCall) bool {
		return !call.isOpen || !command.HasArg(call.name) && !command.HasArg("all")
	})
	require.NotEmpty(script.t, selected, "%s names no open call", command.Pos)
	return selected
}

func (script *script) reportCall(call *scriptCall, command *datadriven.TestData) {
	name := getArgument(script.t, command, "outcome", "succeeded")
	outcome, ok := pb.Outcome_value["OUTCOME_"+strings.ToUpper(name)]
	require.True(script.t, ok, "%s has an unknown outcome", command.Pos)
	if command.HasArg("tokens") {
		call.usage = usageMap{"tokens": float64(getArgument(script.t, command, "tokens", 0))}
	}
	script.sendReport(call.Start, &pb.CallReport{
		Outcome: pb.Outcome(outcome), Error: name, Usage: call.usage,
		RetryAfter: durationpb.New(parseDuration(script.t, getArgument(script.t, command, "retry-after", "0"))),
	})
	call.isReported = true
	call.isOpen = name == "succeeded"
}

func (script *script) saveCall(call *scriptCall, command *datadriven.TestData) {
	require.Equal(script.t, script.run.getNextStep(call.Agent), call.Step, "a shard would refuse %s", call.name)
	state := script.run.GetState(call.Agent)
	state.Position.X = int32(getArgument(script.t, command, "x", int(state.Position.X)))
	period := world.IdlePeriod{
		SourceStep: call.Step, LastStep: world.Step(getArgument(script.t, command, "idle-until", 0)),
	}
	if command.HasArg("never-wakes") {
		period.Wake = world.WakeNever
	}
	script.applySave(func() {
		script.run.Advance(call.Agent, state)
		if period.IsDeclared() {
			script.run.SetIdlePeriod(call.Agent, period)
		}
	})
	script.run.SetProgress(addRecord(script.run.ledger.GetProgress(), call.usage))
	call.isOpen = false
}

func (script *script) applySave(save func()) {
	script.saves = append(script.saves, save)
	save()
}

func (script *script) warmUp(command *datadriven.TestData) {
	for range getArgument(script.t, command, "steps", 1) {
		script.advanceTime(time.Second)
		for _, call := range script.calls {
			if call.isOpen {
				script.reportCall(call, command)
				script.saveCall(call, command)
			}
		}
	}
	script.output.Reset()
}

// advanceTime carries out the decisions that are due now, and those at each deadline within duration.
func (script *script) advanceTime(duration time.Duration) {
	endTime := script.now + duration
	for range 100_000 {
		hasCausedEvents := script.executeDecisions(script.Decide(script.now))
		if hasCausedEvents {
			continue
		}
		deadline, ok := script.GetDeadline()
		if !ok || deadline > endTime {
			script.now = endTime
			return
		}
		script.now = max(script.now, deadline)
	}
	script.t.Fatalf("the dispatcher is in a busy loop at %v", script.now)
}

func (script *script) executeDecisions(decisions *Decisions) (hasCausedEvents bool) {
	for _, confirmed := range decisions.Confirms {
		script.printDecision("confirm %s", script.findCallName(confirmed.Call))
	}
	for _, canceled := range decisions.Cancels {
		script.printDecision("cancel %s", script.findCallName(canceled.Call))
	}
	for _, start := range decisions.Starts {
		script.startCall(start)
	}
	for _, pause := range decisions.Pauses {
		script.printDecision("pause: %s", pause.Cause)
	}
	for _, lost := range decisions.LostCalls {
		script.printDecision("requeue %s", script.findCallName(lost.call.id))
		script.RequeueCall(lost)
	}
	for _, save := range decisions.IdleSaves {
		for _, last := range save.Steps {
			script.printDecision("save idle steps of a%d up to %d", last.Agent, last.Step)
			script.applySave(func() { require.True(script.t, script.run.AdvanceIdle(last)) })
		}
	}
	script.LedgerSaves = append(script.LedgerSaves, decisions.LedgerSaves...)
	savesLedger := len(script.LedgerSaves) > 0 && !script.isCatalogStalled
	if savesLedger {
		script.saveLedger(script.run)
		script.LedgerSaves = nil
	}
	return savesLedger || len(decisions.LostCalls)+len(decisions.IdleSaves) > 0
}

func (script *script) startCall(start Start) {
	if start.Recheck {
		script.printDecision("recheck %s", script.findCallName(start.Call))
		return
	}
	name := fmt.Sprintf("c%d", len(script.calls)+1)
	script.calls = append(script.calls, &scriptCall{Start: start, name: name, isOpen: true})
	script.getCallCounts(start.Worker)[uint64(start.Run)]++

	details, verb, neighbors := "", "assumes", start.PredictedNeighbors
	if !start.Predicted {
		verb, neighbors = "sees", script.run.AppendNeighbors(nil, start.Agent)
	}
	compareAgents := func(a, b world.Neighbor) int { return cmp.Compare(a.Agent, b.Agent) }
	for _, neighbor := range slices.SortedFunc(slices.Values(neighbors), compareAgents) {
		details += fmt.Sprintf(", %s a%d at %d", verb, neighbor.Agent, neighbor.Position.X)
	}
	if start.KeyVariant != 0 {
		details += ", new idempotency key"
	}
	script.printDecision("start %s: a%d step %d on worker %d%s", name, start.Agent, start.Step, start.Worker, details)
}

func (script *script) findCallName(id CallID) string {
	return script.calls[slices.IndexFunc(script.calls, func(call *scriptCall) bool { return call.Call == id })].name
}

func (script *script) printDecision(format string, arguments ...any) {
	fmt.Fprintf(&script.output, "%.3fs %s\n", script.now.Seconds(), fmt.Sprintf(format, arguments...))
}

func (script *script) printStatus() {
	for agent := range world.AgentIndex(script.spec.AgentCount) {
		status := script.run.GetStepStatus(script.now, agent)
		fmt.Fprintf(&script.output, "a%d step %d: %s", agent, status.Step, status.Phase)
		if status.Phase == PhaseBlocked || status.Phase == PhaseThrottled {
			fmt.Fprintf(&script.output, " by a%d", status.Blocker)
		}
		script.output.WriteString("\n")
	}
	fmt.Fprintf(&script.output, "possibly billed calls: %d\n", script.run.GetStatistics().CallCount)
}
