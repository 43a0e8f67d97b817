package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/projection"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

func parseStep(run *pb.Run, name, text string) (world.Step, error) {
	step, err := strconv.ParseInt(text, 10, 32) // saturates if out of range
	if errors.Is(err, strconv.ErrSyntax) {
		return 0, newError(api.CodeInvalidArgument, "%s must be an integer, got %.50q", name, text)
	}
	if spec := run.GetSpec(); step < int64(spec.GetFirstStep()) || step > int64(spec.GetSteps()) {
		return 0, newError(api.CodeNotFound, "step %.50s is outside the run's steps %d to %d",
			text, spec.GetFirstStep(), spec.GetSteps())
	}
	return world.Step(step), nil
}

func parseStepRange(run *pb.Run, firstText, lastText string) (firstStep, lastStep world.Step, err error) {
	firstStep, firstErr := parseStep(run, "first_step", firstText)
	lastStep, lastErr := parseStep(run, "last_step", lastText)
	err = cmp.Or(firstErr, lastErr)
	if err == nil && firstStep > lastStep {
		err = newError(api.CodeInvalidArgument, "first_step %d is greater than last_step %d", firstStep, lastStep)
	}
	return firstStep, lastStep, err
}

// runWithWait calls read with the query parameter "wait", within the limit on waiting reads.
func (handler *handler) runWithWait(request *http.Request, read func(wait time.Duration) error) error {
	text := cmp.Or(request.URL.Query().Get("wait"), "0")
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > maxWait {
		return newError(api.CodeInvalidArgument, "wait must be a duration from 0s to %v, such as 5s, got %.50q",
			maxWait, text)
	}
	if wait == 0 {
		return read(0)
	}
	return handler.waits.runLimited(request, func() error { return read(wait) })
}

// maxSharedSpecCount is the number of runs whose specs shareSpec retains.
const maxSharedSpecCount = 64

// shareSpec replaces the spec of run, which can exceed 1 MiB, by an equal one that other waiting reads hold.
// The caller must not modify it afterwards.
func (handler *handler) shareSpec(run *pb.Run) {
	shared, _ := handler.sharedSpecs.Get(run.GetUid())
	if !proto.Equal(shared, run.GetSpec()) {
		handler.sharedSpecs.Add(run.GetUid(), run.GetSpec())
	} else if shared != run.GetSpec() {
		run.Spec = shared
	}
}

func newUnreachedStepError(step world.Step) error {
	return newError(api.CodeNotSavedYet, "not every agent has saved step %d yet", step)
}

// waitForStep returns nil once every clock is at least step. Without the query
// parameter "wait" it returns nil at once, and the scan that follows decides.
func (handler *handler) waitForStep(request *http.Request, run *pb.Run, step world.Step) error {
	return handler.runWithWait(request, func(wait time.Duration) error {
		if wait == 0 {
			return nil
		}
		handler.shareSpec(run)
		reached, err := handler.Cluster.WaitForStep(request.Context(), run, step, wait)
		if err == nil && !reached {
			return newUnreachedStepError(step)
		}
		return err
	})
}

// resolveAgent reads the path value "id", which is an index in id order with ?by=index. The agent is to be read at
// steps up to lastStep. It waits for a child's birth for at most wait.
func (handler *handler) resolveAgent(
	request *http.Request, run *pb.Run, lastStep world.Step, wait time.Duration,
) (query.Life, error) {
	id, by := request.PathValue("id"), cmp.Or(request.URL.Query().Get("by"), "id")
	if by != "id" && by != "index" {
		return query.Life{}, newError(api.CodeInvalidArgument, "by must be id or index, got %.50q", by)
	}
	if by == "id" {
		return handler.findLife(request.Context(), run, id, lastStep, wait)
	}
	if err := refuseBirths(run, "fixed indexes, so use by=id"); err != nil {
		return query.Life{}, err
	}
	ids, err := handler.Cluster.GetAgentIDs(request.Context(), getUID(run))
	if err != nil {
		return query.Life{}, err
	}
	index, err := strconv.Atoi(id)
	if err != nil || index < 0 || index >= len(ids) {
		return query.Life{}, newError(api.CodeNotFound, "the run has no agent with index %.50q", id)
	}
	return query.Life{ID: ids[index], Agent: world.AgentIndex(index)}, nil
}

func (handler *handler) findLife(
	ctx context.Context, run *pb.Run, id string, lastStep world.Step, wait time.Duration,
) (query.Life, error) {
	life, err := handler.Cluster.FindLife(ctx, run, id, lastStep, wait)
	if status.Code(err) == codes.FailedPrecondition {
		err = newError(api.CodeNotSavedYet, "the first step of agent %q is not saved yet", id)
	}
	return life, err
}

func (handler *handler) serveAgentIDs(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	if isInherited, err := parseBoolParameter(request, "inherited"); err != nil {
		return err
	} else if isInherited {
		return handler.serveInheritedIDs(writer, request, run)
	}
	if run.GetSpec().HasBirths() {
		return handler.serveExistingIDs(writer, request, run)
	}
	if text := request.URL.Query().Get("step"); text != "" {
		if _, err := parseStep(run, "step", text); err != nil {
			return err
		}
	}
	ids, err := handler.Cluster.GetAgentIDs(request.Context(), getUID(run))
	if err != nil {
		return err
	}
	writeIDs := func(_ context.Context, output io.Writer) error { return encodeJSON(output, api.AgentList{IDs: ids}) }
	return writeWithinBudget(writer, request, handler.lookups, 0, 0, jsonContentType, writeIDs)
}

func (handler *handler) serveRecord(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	step, err := parseStep(run, "the step", request.PathValue("t"))
	if err != nil {
		return err
	}
	ids, err := handler.Cluster.GetAgentIDs(request.Context(), getUID(run))
	if err != nil {
		return err
	}
	return handler.runWithWait(request, func(wait time.Duration) error {
		if wait > 0 {
			handler.shareSpec(run)
		}
		deadline := time.Now().Add(wait)
		life, err := handler.resolveAgent(request, run, step, wait)
		if err != nil {
			return err
		}
		if life.FirstStep > world.Step(run.GetSpec().GetFirstStep()) {
			wait = max(0, time.Until(deadline))
		}
		response := newBudgetedResponse(writer, request, handler.lookups)
		defer response.releaseBytes()
		ctx := query.WithReserveFunc(request.Context(), response.reserveMemory)
		record, err := handler.Cluster.GetRecordOfLife(ctx, run, life, step, wait)
		if status.Code(err) == codes.FailedPrecondition {
			return newError(api.CodeNotSavedYet, "step %d of agent %q is not saved yet", step, life.ID)
		}
		if err != nil {
			return err
		}
		return writeEncodedJSON(response, world.AppendRecordJSON(nil, life.ID, record, ids))
	})
}

func (handler *handler) serveSnapshot(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	step, err := parseStep(run, "the step", request.PathValue("t"))
	if err != nil {
		return err
	}
	ids, err := handler.Cluster.GetAgentIDs(request.Context(), getUID(run))
	if err != nil {
		return err
	}
	fields, box, err := parseProjection(request)
	if err != nil {
		return err
	}
	selection := api.Selection{FirstStep: step, LastStep: step, Omitted: projection.FindUnusedParts(fields)}
	return handler.streamRecords(writer, request, run, selection,
		"application/x-ndjson", func(buffer []byte, record *world.Record, _ []byte) []byte {
			if !box.Contains(record.Position) {
				return buffer
			}
			return append(projection.AppendJSON(buffer, fields, record, ids), '\n')
		})
}

func (handler *handler) serveRecords(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	parameters := request.URL.Query()
	firstStep, lastStep, err := parseStepRange(run, parameters.Get("first_step"), parameters.Get("last_step"))
	if err != nil {
		return err
	}
	selection := api.Selection{FirstStep: firstStep, LastStep: lastStep}
	return handler.streamRecords(writer, request, run, selection, "application/octet-stream",
		func(buffer []byte, _ *world.Record, encoded []byte) []byte { return appendFrame(buffer, encoded) })
}

func checkAbortable(request *http.Request) error {
	if !request.ProtoAtLeast(1, 1) {
		return newError(api.CodeInvalidArgument,
			"record streams require HTTP/1.1, because in HTTP/1.0 an aborted response looks complete")
	}
	return nil
}

func explainScanError(err error, lastStep world.Step) error {
	if status.Code(err) == codes.FailedPrecondition {
		return newUnreachedStepError(lastStep)
	}
	return err
}

func (handler *handler) streamRecords(
	writer http.ResponseWriter, request *http.Request, run *pb.Run, selection api.Selection,
	contentType string, appendRecord query.AppendFunc,
) error {
	lastStep := selection.LastStep
	if err := checkAbortable(request); err != nil {
		return err
	}
	if err := handler.waitForStep(request, run, lastStep); err != nil {
		return err
	}
	return handler.writeStream(writer, request, run, 0, contentType, func(ctx context.Context, output io.Writer) error {
		return explainScanError(handler.Cluster.WriteRecords(ctx, run, selection, appendRecord, output), lastStep)
	})
}

const (
	// mapBytesPerAgent covers an agent's position and clock, before and after decoding.
	mapBytesPerAgent = 24
	// roomBytesPerAgent covers a room before and after decoding, as a string, and its entries in two maps.
	roomBytesPerAgent = 4 * world.MaxRoomBytes
)

var errRoomsNotReserved = errors.New("the map has rooms, for which no memory is reserved")

// serveMap writes the positions at ?step. Without it, it writes the latest
// positions of an active run, and those at the lowest clock of an ended one or of one with births.
func (handler *handler) serveMap(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	allowsUnsaved, err := parseBoolParameter(request, "allow_unsaved")
	if err != nil {
		return err
	}
	if allowsUnsaved {
		if err := refuseBirths(run, "map with allow_unsaved"); err != nil {
			return err
		}
	}
	// Most runs have no rooms. The first map that has any is discarded, and read again with the larger reservation.
	if _, hasRooms := handler.runsWithRooms.Get(run.GetUid()); !hasRooms {
		if err := handler.writeMap(writer, request, run, allowsUnsaved, false); !errors.Is(err, errRoomsNotReserved) {
			return err
		}
		handler.runsWithRooms.Add(run.GetUid(), struct{}{})
	}
	return handler.writeMap(writer, request, run, allowsUnsaved, true)
}

// writeMap returns errRoomsNotReserved, and writes nothing, if the map has a room and reservesRooms is false.
func (handler *handler) writeMap(
	writer http.ResponseWriter, request *http.Request, run *pb.Run, allowsUnsaved, reservesRooms bool,
) error {
	agentCount := int(run.GetSpec().GetAgentCount())
	stepText, bufferBytes := request.URL.Query().Get("step"), mapBytesPerAgent*agentCount
	if reservesRooms {
		bufferBytes += roomBytesPerAgent * agentCount
	}
	encodeMap := func(output io.Writer, positions *api.Map, readErr error) error {
		switch {
		case readErr != nil:
			return readErr
		case len(positions.Rooms) > 0 && !reservesRooms:
			return errRoomsNotReserved
		default:
			return encodeJSON(output, positions)
		}
	}
	if stepText == "" && run.IsActive() && !run.GetSpec().HasBirths() {
		err := writeWithinBudget(writer, request, handler.lookups, bufferBytes, 0, jsonContentType,
			func(ctx context.Context, output io.Writer) error {
				positions, err := handler.readLiveMap(ctx, run)
				return encodeMap(output, positions, err)
			})
		if status.Code(err) != codes.FailedPrecondition {
			return err
		}
	}
	writeMap := func(ctx context.Context, output io.Writer) error {
		positions, err := handler.readSavedMap(ctx, run, stepText, allowsUnsaved)
		return encodeMap(output, positions, err)
	}
	return handler.writeStream(writer, request, run, bufferBytes, jsonContentType, writeMap)
}

func (handler *handler) readLiveMap(ctx context.Context, run *pb.Run) (*api.Map, error) {
	live, err := callCoordinator(ctx, handler, rpc.CoordinatorServiceClient.GetLiveMap,
		&pb.GetLiveMapRequest{RunUid: run.GetUid()}, inspectTimeout)
	if err != nil {
		return nil, err
	}
	rooms := map[world.AgentIndex]string{}
	for agent, room := range live.GetRooms() {
		rooms[world.AgentIndex(agent)] = string(room)
	}
	return &api.Map{X: live.GetX(), Y: live.GetY(), Clocks: live.GetClocks(), Rooms: rooms}, nil
}

// readSavedMap takes an empty stepText for the lowest clock.
func (handler *handler) readSavedMap(
	ctx context.Context, run *pb.Run, stepText string, allowsUnsaved bool,
) (*api.Map, error) {
	progress, err := handler.Cluster.GetProgress(ctx, run)
	if err != nil {
		return nil, err
	}
	step, err := parseStep(run, "step", cmp.Or(stepText, strconv.Itoa(int(run.GetCompleteStep(progress)))))
	if err != nil {
		return nil, err
	}
	if step > world.Step(progress.GetMinStep()) {
		if allowsUnsaved {
			return handler.readPartialMap(ctx, run, step)
		}
		return nil, newUnreachedStepError(step)
	}
	positions := &api.Map{Rooms: map[world.AgentIndex]string{}}
	addPosition := func(record *world.Record, _ []byte) error {
		positions.X, positions.Y = append(positions.X, record.Position.X), append(positions.Y, record.Position.Y)
		positions.Clocks = append(positions.Clocks, int32(step))
		addRoom(positions, record)
		return nil
	}
	return positions, handler.Cluster.ScanRecords(ctx, run, step, step, api.AllButPositions, addPosition)
}

func addRoom(positions *api.Map, record *world.Record) {
	if room, _, _ := record.Attributes.Split(); room != nil {
		positions.Rooms[record.Agent] = string(room)
	}
}

// readPartialMap gives the clock -1 to each agent that has not saved step.
func (handler *handler) readPartialMap(ctx context.Context, run *pb.Run, step world.Step) (*api.Map, error) {
	agentCount := int(run.GetSpec().GetAgentCount())
	positions := &api.Map{
		X: make([]int32, agentCount), Y: make([]int32, agentCount), Clocks: slices.Repeat([]int32{-1}, agentCount),
		Rooms: map[world.AgentIndex]string{},
	}
	selection := api.Selection{FirstStep: step, LastStep: step, Omitted: api.AllButPositions, AllowUnsaved: true}
	setPosition := func(record *world.Record, _ []byte) error {
		positions.X[record.Agent], positions.Y[record.Agent] = record.Position.X, record.Position.Y
		positions.Clocks[record.Agent] = int32(step)
		addRoom(positions, record)
		return nil
	}
	return positions, handler.Cluster.ScanSelection(ctx, run, &api.ScanRequest{Selection: selection}, setPosition)
}
