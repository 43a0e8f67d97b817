package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

// From firstMissingKeySeed, stores also lose keys among the corruptionFaults. Every other such seed has remote effects.
// The real stores find and repair that, and this file does for them what package replica does.
const firstMissingKeySeed = 9_000_000_000

var missingKeyFaults = []fault{{"missing key", buildCorruption((*Simulation).deleteKey)}}

const (
	// These are files in the directory of a store. Only the oracle reads the first.
	missingKeyMarker, unverifiedMarker = "/MISSING", "/UNVERIFIED"
	// replacedPath has the store that an unverified copy has replaced.
	replacedPath = "/replaced"

	repairedKeyEvent, copiedLossEvent, haltForKeyEvent = "repaired key", "copy that lacks a key", "halt for a key"
)

func hasFile(fs vfs.FS, path string) bool {
	_, err := fs.Stat(path)
	return err == nil
}

func (r *replica) mayLackKey() bool { return hasFile(r.fs, r.machine.directory+missingKeyMarker) }

// deleteKey removes a record, summary, message or digest that every replica has applied. Half are of the last steps.
// Half of the messages lose their digest too.
func (s *Simulation) deleteKey(r *replica) bool {
	return s.deleteKeyOfKind(r, drawElement(s, []string{"r", "r", "r", "r", "s", "u", "u+", "v", "w", "x", "nz"}))
}

// deleteKeyOfKind takes a prefix, followed by "+" if the key's digest is lost too.
func (s *Simulation) deleteKeyOfKind(r *replica, kind string) bool {
	var keys [][]byte
	prefix, losesDigest := strings.CutSuffix(kind, "+")
	for request := (&pb.PageRequest{Start: []byte(prefix), End: []byte(prefix + "\xff\xff")}); ; {
		page := must(r.machine.ReadPage(request))
		if keys, request.Start = append(keys, page.Keys...), page.End; bytes.Equal(page.End, request.End) {
			break
		}
	}
	if len(keys) == 0 || r.machine.isHalted {
		return false
	}
	if s.drawBool(0.5) {
		keys = keys[max(len(keys)-5, 0):]
	}
	key := drawElement(s, keys)
	for _, server := range s.listOtherServers(r.server) {
		if peer := server.getReplica(r.shard); peer != nil {
			page := must(peer.machine.ReadPage(&pb.PageRequest{Start: key, End: append(slices.Clone(key), 0)}))
			if len(page.Keys) == 0 || peer.machine.isHalted {
				return false
			}
			check(peer.machine.Flush())
		} else if server.replicas == nil && !s.isGone(server.id) {
			return false // Its disk may not have the key.
		}
	}
	r.reopenMachine(func() {
		options := &pebble.Options{FS: r.fs, DisableWAL: true, DisableAutomaticCompactions: true, Logger: quietLogger{}}
		database := must(pebble.Open(r.machine.directory, options))
		if losesDigest {
			const messageBucketBytes = 21
			check(database.Delete(append([]byte("x"), key[1:messageBucketBytes]...), pebble.NoSync))
		}
		check(errors.Join(database.Delete(key, pebble.NoSync), database.Flush(), database.Close()))
	})
	check(datadir.ReplaceFile(r.fs, r.machine.directory+missingKeyMarker, nil))
	return true
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (r *replica) reopenMachine(whileClosed func()) {
	r.machine.close()
	whileClosed()
	r.machine.Store = r.openDirectory(r.machine.directory).Store
}

// applyUnlessHalted reopens a store that has halted, since the simulation reads halted ones.
func (r *replica) applyUnlessHalted(entries []statemachine.Entry) (isApplied bool) {
	err := r.machine.Apply(entries)
	if !errors.Is(err, statemachine.ErrHalted) || !r.mayLackKey() {
		check(err)
		return true
	}
	r.counts[haltForKeyEvent]++
	r.reopenMachine(func() {})
	r.haltMachine()
	r.machine.isRepairable = true
	return false
}

// markCopy follows the copy of a checkpoint of source.
func (r *replica) markCopy(source *replica, directory string) {
	check(datadir.ReplaceFile(r.fs, directory+unverifiedMarker, nil))
	if source.mayLackKey() {
		r.counts[copiedLossEvent]++
		check(datadir.ReplaceFile(r.fs, directory+missingKeyMarker, nil))
	}
}

func (r *replica) isUnverified() bool {
	return r.hasMissingKeys && (r.fetched != nil || hasFile(r.fs, r.machine.directory+unverifiedMarker))
}

// keepReplaced keeps the oldest store that a series of unverified copies has replaced. directory is closed.
func (r *replica) keepReplaced(directory string) {
	if !hasFile(r.fs, replacedPath) && !hasLossMarker(r.fs, directory) {
		must(vfs.Clone(r.fs, r.fs, directory, replacedPath, vfs.CloneSync))
		check(datadir.SyncDirectory(r.fs, "/"))
	}
}

// pollKeys stands for the repairs, the verification of a copy, and a slow scrub.
func (r *replica) pollKeys() {
	current := r.machine
	isDue := current.GetDamage() != nil || r.isUnverified() && r.drawBool(0.3) || r.mayLackKey() && r.drawBool(0.01)
	if !isDue || r.server.diskGate.isHung {
		return
	}
	if current.GetDamage() != nil {
		if r.repairKeys() != nil {
			return
		}
		r.counts[repairedKeyEvent]++
	}
	if current.verifyContent() != nil {
		return
	}
	check(current.Flush())
	check(errors.Join(r.fs.RemoveAll(current.directory+missingKeyMarker),
		r.fs.RemoveAll(current.directory+unverifiedMarker), datadir.SyncDirectory(r.fs, current.directory)))
	if r.fetched == nil {
		check(errors.Join(r.fs.RemoveAll(replacedPath), datadir.SyncDirectory(r.fs, "/")))
	}
}

func (r *replica) repairKeys() error {
	var peers []statemachine.PageReader
	nodeIDs, _ := r.core.ListRepairSources()
	for _, id := range nodeIDs {
		peer := r.getServer(id).getReplica(r.shard)
		if peer != nil && r.isConnected(id, r.node) && !hasLossMarker(peer.fs, peer.machine.directory) {
			peers = append(peers, peer.machine.ReadPage)
		}
	}
	if hasFile(r.fs, replacedPath) {
		replaced := r.openDirectory(replacedPath)
		defer replaced.close()
		_, history := r.core.DescribeLog()
		if replaced.GetAppliedTerm() == history.FindTerm(replaced.GetAppliedIndex()) {
			peers = append(peers, replaced.ReadPage)
		}
	}
	return r.machine.Repair(context.Background(), peers)
}

func (m *machine) verifyContent() (err error) {
	for cursor, isFirst := "", true; err == nil && (isFirst || cursor != ""); isFirst = false {
		cursor, _, err = m.VerifyContent(cursor, 16<<10)
	}
	return err
}
