package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

// A cursor of VerifyFiles is that of the log, or else this prefix and that of the state machine.
const stateCursorPrefix = "state/"

// VerifyFiles checks whole files of the log and then of the state machine, from the disk. It returns after about
// maxBytes, or with datadir.ErrCorrupt after a damaged file, whose repair then starts by itself. A pass begins and
// ends with an empty cursor, and a cursor stays valid after a restart.
func (g *Group[M]) VerifyFiles(cursor string, maxBytes int64) (next string, readBytes int64, err error) {
	defer func() { g.recordDamage(err) }()
	stateCursor, isInState := strings.CutPrefix(cursor, stateCursorPrefix)
	if !isInState {
		next, readBytes, err = g.log.VerifySegment(cursor)
		if next == "" {
			next, err = stateCursorPrefix, errors.Join(err, g.log.VerifyMetadata())
		}
		return next, readBytes, err
	}
	next, readBytes, err = g.machines.getCurrent().VerifyFiles(stateCursor, maxBytes)
	if next != "" {
		next = stateCursorPrefix + next
	}
	return next, readBytes, err
}

// VerifyFiles is Group.VerifyFiles.
func (h *Handle[M]) VerifyFiles(cursor string, maxBytes int64) (next string, readBytes int64, err error) {
	if group := h.host.GetGroup(h.shard); group != nil {
		defer h.host.reporter.isStale.Notify() // The cluster's health must show damage as soon as the scrub does.
		return group.VerifyFiles(cursor, maxBytes)
	}
	return "", 0, ErrUnavailable
}

// GetDamage is Group.GetDamage.
func (h *Handle[M]) GetDamage() error {
	if group := h.host.GetGroup(h.shard); group != nil {
		return group.GetDamage()
	}
	return nil
}

// IdentifyStateMachine returns an id that survives restarts, and changes when a checkpoint or a new disk replaces the
// state machine or a peer repairs it. isCopy is false if the state machine was built only from the log.
func (h *Handle[M]) IdentifyStateMachine() (id string, isCopy bool) {
	group := h.host.GetGroup(h.shard)
	if group == nil {
		return "", false
	}
	current := group.machines.current.Load()
	id = fmt.Sprintf("%x/%s", group.log.GetState().GetRaftId(), h.host.config.FS.PathBase(current.directory))
	if repairID := current.repairID.Load(); repairID != nil {
		return fmt.Sprintf("%s/%x", id, *repairID), true
	}
	return id, current.directory != h.host.directory.GetStatePath(h.shard, 0)
}

// ReplaceStateMachine is Group.ReplaceStateMachine for wrong content, which a restart must not forget.
func (h *Handle[M]) ReplaceStateMachine(cause error) {
	if group := h.host.GetGroup(h.shard); group != nil {
		group.machines.getCurrent().Halt(fmt.Errorf("%w: %w", statemachine.ErrWrongContent, cause))
		h.host.reporter.isStale.Notify()
	}
}

// VerifyNodeFiles checks the files that belong to no shard. It returns datadir.ErrCorrupt after it has rewritten one.
func (h *Host[M]) VerifyNodeFiles() error {
	err := h.directory.VerifyFiles()
	if errors.Is(err, datadir.ErrCorrupt) {
		slog.Error("rewrote a corrupt file", "cause", err)
		h.foundDamageCount.Add(1)
		h.repairedDamageCount.Add(1)
	}
	return err
}

// LoadScrubState is datadir.Directory.LoadScrubState.
func (h *Host[M]) LoadScrubState() (*pb.ScrubState, error) { return h.directory.LoadScrubState() }

// SaveScrubState is datadir.Directory.SaveScrubState.
func (h *Host[M]) SaveScrubState(state *pb.ScrubState) error {
	return h.directory.SaveScrubState(state)
}

// GetRepairCounts returns how often this process has found corruption, and how often it has repaired it.
func (h *Host[M]) GetRepairCounts() (foundCount, repairedCount uint64) {
	repairedCount = h.repairedDamageCount.Load()
	return h.foundDamageCount.Load(), repairedCount
}
