package simulation

import (
	"time"

	"outstep/internal/storage/store"
)

// resources has the smallest memtables. A simulation never fills one, so Pebble
// flushes only on request and a crash loses the same writes every time.
var resources = store.NewResources(64, 1000)

// machine is a record store on a simulated disk.
type machine struct {
	*store.Store
	directory string
	feeds     []*feed
	// A halted machine applies nothing more. Until repairTime, a machine is damaged but in use.
	isHalted   bool
	repairTime time.Duration
	// isRepairable marks a halt for a missing key. After its repair, the machine continues as its own checkpoint.
	isRepairable bool
}

func (r *replica) openMachine(stateNumber uint64) *machine {
	return r.openDirectory(getStatePath(stateNumber))
}

func (r *replica) openDirectory(directory string) *machine {
	opened := &machine{directory: directory, Store: must(store.Open(store.Config{
		Directory: directory, FS: r.fs, Shard: r.shard, ShardCount: r.shardCount, Resources: resources,
	}))}
	check(opened.ReclaimDisk())
	return opened
}

func (m *machine) closeFeeds() {
	for _, feed := range m.feeds {
		feed.stop()
		feed.close()
	}
	m.feeds = nil
}

func (m *machine) close() {
	m.closeFeeds()
	check(m.Close())
}
