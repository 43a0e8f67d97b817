package coordinator

import (
	"outstep/internal/pb"
	"outstep/internal/world"
)

// A Mirror needs the recipients of every step between the clocks, which may be as many as the steps themselves. So a
// standby reads them ahead, and a takeover only the inputs that have been added since.
//
// A recipient that is not in the final list would wake an agent without a cause. A standby must therefore read from its
// own server's store of shard 0, and is usable only if that same store then leads the shard.

// maxStandbyInputLag is the number of new inputs at which a standby reads them.
const maxStandbyInputLag = 64

// GetInputsRequest returns nil once a Mirror that is caught up has the inputs on which its cut can depend.
// Until then, the caller passes the response to AddInputs. A standby may do so at any time, with a load that has only
// Run and IDs.
func (mirror *Mirror) GetInputsRequest(load Operation) *pb.ReadInputsRequest {
	table, board, isStandby := &mirror.values.inputs, mirror.board, load.Mirror.Generation == 0
	progress := mirror.shards[0].progress.GetInputs()
	if board == nil || isStandby && progress.GetCount() == 0 {
		return nil
	}
	if table.recipients == nil {
		table.count, table.unlistedStep = progress.GetCount(), world.Step(progress.GetHighestStep())
		table.recipients = map[world.Step]map[string]bool{}
	}
	if lowestClock := board.GetLowestSavedClock(); table.knownStep < lowestClock {
		table.knownStep, table.requestedStep, table.nextAgent = lowestClock, max(table.requestedStep, lowestClock), ""
	}
	table.discardRecipients(board.GetLowestSavedClock())
	neededStep, marginSteps, maxLag := board.GetHighestClock()+1, world.Step(0), int32(0)
	if isStandby {
		marginSteps, maxLag = inputMarginSteps, maxStandbyInputLag
	}
	switch {
	case progress.GetCount()-table.count > maxLag:
		return &pb.ReadInputsRequest{
			RunUid: uint64(load.Run), Generation: load.Mirror.Generation, MinCount: progress.GetCount(),
			Selection: &pb.ReadInputsRequest_FirstIndex{FirstIndex: table.count},
		}
	case table.isIncomplete() && table.knownStep < neededStep+marginSteps:
		table.requestedStep = max(table.requestedStep, neededStep+2*marginSteps)
		return table.buildRequest(load.Run, load.Mirror.Generation)
	}
	return nil
}

// AddInputs takes the response to request, before any other call of the Mirror.
func (mirror *Mirror) AddInputs(load Operation, request *pb.ReadInputsRequest, page *pb.ExternalInputList) {
	table, target := &mirror.values.inputs, inputTarget{mirror.board, load.IDs}
	if request.GetRecipients() != nil {
		table.addPage(target, page)
		return
	}
	for _, input := range page.GetInputs() {
		table.addAcceptedInput(target, input)
	}
}

// finishInputs precedes the first derivation of an idle step.
func (mirror *Mirror) finishInputs(load Operation) {
	if mirror.GetInputsRequest(load) != nil {
		panic("the driver has not read the run's inputs")
	}
	board, table := mirror.board, &mirror.values.inputs
	for agent, cursor := range table.cursors {
		if cursor.Step > 0 && board.IsLiving(agent) {
			board.WakeAt(agent, board.GetClock(agent)+1)
		}
	}
	if table.isIncomplete() || hasOwnStepCap(load.Mirror.Spec) {
		board.SetStepCap(board.GetHighestClock())
	}
}
