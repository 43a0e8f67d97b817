package dispatch

// callIndex finds the calls whose state isHeld, and maintains worker.calls and Run.calls.
//
// It is a chained hash table whose hash is the id itself. Ids are consecutive and calls end in about that
// order, so the buckets are visited almost sequentially. A map would miss the CPU caches three times a call.
type callIndex struct {
	// The length of buckets is 0, or a power of two of at least twice count.
	buckets []*call
	count   int
}

func (index *callIndex) getBucket(id CallID) **call {
	return &index.buckets[id&CallID(len(index.buckets)-1)]
}

// findCall returns nil unless holder, which may be nil, has the call.
func (index *callIndex) findCall(holder *worker, id CallID) *call {
	if index.count == 0 {
		return nil
	}
	found := *index.getBucket(id)
	for found != nil && (found.id != id || found.worker != holder) {
		found = found.nextInBucket
	}
	return found
}

func (index *callIndex) addCall(added *call) {
	index.count++
	if 2*index.count > len(index.buckets) {
		index.doubleBuckets()
	}
	index.linkCall(added)
	added.indexInWorker, added.worker.calls = int32(len(added.worker.calls)), append(added.worker.calls, added)
	if run := added.run; run != nil {
		added.indexInRun, run.calls = int32(len(run.calls)), append(run.calls, added)
	}
}

func (index *callIndex) linkCall(linked *call) {
	bucket := index.getBucket(linked.id)
	linked.nextInBucket, *bucket = *bucket, linked
}

func (index *callIndex) doubleBuckets() {
	previous := index.buckets
	index.buckets = make([]*call, max(2, 2*len(previous)))
	for _, moved := range previous {
		for moved != nil {
			next := moved.nextInBucket
			index.linkCall(moved)
			moved = next
		}
	}
}

func (index *callIndex) removeCall(removed *call) {
	link := index.getBucket(removed.id)
	for *link != removed {
		link = &(*link).nextInBucket
	}
	*link, removed.nextInBucket = removed.nextInBucket, nil
	index.count--

	removeAt(&removed.worker.calls, removed.indexInWorker).indexInWorker = removed.indexInWorker
	if removed.run != nil {
		removeAt(&removed.run.calls, removed.indexInRun).indexInRun = removed.indexInRun
	}
}

// removeAt replaces a call with the last one, and returns that.
func removeAt(calls *[]*call, index int32) (moved *call) {
	list, lastIndex := *calls, len(*calls)-1
	moved = list[lastIndex]
	list[index] = moved
	list[lastIndex], *calls = nil, list[:lastIndex]
	return moved
}
