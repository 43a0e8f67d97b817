package replica

import (
	"errors"
	"log/slog"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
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

// VerifyContent is that of the state machine, which need not be serving.
func (h *Handle[M]) VerifyContent(cursor string, maxBytes int64) (next string, readBytes int64, err error) {
	group := h.host.GetGroup(h.shard)
	if group == nil {
		return "", 0, ErrUnavailable
	}
	defer h.host.reporter.isStale.Notify()
	next, readBytes, err = group.machines.getCurrent().VerifyContent(cursor, maxBytes)
	group.recordDamage(err)
	return next, readBytes, err
}

// GetLocalStateMachine is GetStateMachine for a replica that need not be serving.
func (h *Handle[M]) GetLocalStateMachine() (current M, ok bool) {
	if group := h.host.GetGroup(h.shard); group != nil {
		return group.machines.getCurrent(), true
	}
	return current, false
}

// verifiedBytesPerPoll is about what continueVerification reads in one call.
const verifiedBytesPerPoll = 16 << 20

// verification is a pass over the files of a replica, and then over its content.
type verification struct {
	cursor    string
	passCount int
}

// continueVerification reports whether the replica is intact. It repeats a part in which it has found damage.
func (g *Group[M]) continueVerification(pass *verification) bool {
	steps := []func(string, int64) (string, int64, error){g.VerifyFiles, g.machines.getCurrent().VerifyContent}
	for remainingBytes := int64(verifiedBytesPerPoll); remainingBytes > 0 && pass.passCount < len(steps); {
		next, readBytes, err := steps[pass.passCount](pass.cursor, remainingBytes)
		if err != nil { // GetDamage returns what it has found.
			return false
		}
		if pass.cursor = next; next == "" {
			pass.passCount++
		}
		remainingBytes -= readBytes
	}
	return pass.passCount == len(steps) && g.GetDamage() == nil
}

// GetReplicaCount returns the desired number of replicas of each shard.
func (h *Host[M]) GetReplicaCount() int { return int(h.getState().Report.GetMap().GetReplicaCount()) }

// GetDamage is Group.GetDamage.
func (h *Handle[M]) GetDamage() error {
	if group := h.host.GetGroup(h.shard); group != nil {
		return group.GetDamage()
	}
	return nil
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
