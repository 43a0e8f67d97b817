package archive

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

type bucketFault int

const (
	noFault bucketFault = iota
	outage
	// The other faults affect a quarter of the requests.
	failedRequests
	lostResponses
	damagedWrites
	droppedWrites
	damagedReads
	// A slow request outlasts a change of leader, and ignores its context like a hung file system.
	slowRequests
	bucketFaultCount
)

const slowRequestDuration = 25 * time.Second

// faultyBucket derives each request's latency and fault from its key and time, so the order of goroutines affects none.
type faultyBucket struct {
	*memoryBucket
	seed uint64

	mutex sync.Mutex
	fault bucketFault
	// writtenContents has what the writer has sent, and overwrittenKeys those for which that has changed.
	writtenContents map[string][]byte
	overwrittenKeys []string
}

func newFaultyBucket(seed uint64) *faultyBucket {
	objects := map[string][]byte{identityKey: []byte(testIdentity)}
	return &faultyBucket{
		memoryBucket: &memoryBucket{objects: objects}, seed: seed, writtenContents: map[string][]byte{},
	}
}

func (bucket *faultyBucket) setFault(fault bucketFault) {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.fault = fault
}

// startRequest returns once the request has reached the bucket.
func (bucket *faultyBucket) startRequest(key string) (bucketFault, error) {
	hash := xxhash.Sum64String(fmt.Sprint(bucket.seed, key, time.Now().UnixNano()))
	bucket.mutex.Lock()
	fault := bucket.fault
	bucket.mutex.Unlock()
	if fault != outage && hash>>32%4 != 0 {
		fault = noFault
	}
	if time.Sleep(time.Duration(hash % uint64(300*time.Millisecond))); fault == slowRequests {
		time.Sleep(slowRequestDuration)
	}
	if fault == outage || fault == failedRequests {
		return fault, errInjected
	}
	return fault, nil
}

func (bucket *faultyBucket) PutObject(ctx context.Context, key string, content []byte) error {
	fault, err := bucket.startRequest(key)
	if err != nil || fault == droppedWrites {
		return err
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	if earlier := bucket.writtenContents[key]; earlier != nil && !bytes.Equal(earlier, content) {
		bucket.overwrittenKeys = append(bucket.overwrittenKeys, key)
	}
	// Damage to an object that was intact is the bucket's loss of data, against which nothing protects.
	if stored, _ := bucket.memoryBucket.GetObject(ctx, key); fault == damagedWrites && !bytes.Equal(stored, content) {
		_ = bucket.memoryBucket.PutObject(ctx, key, content[1:])
	} else {
		_ = bucket.memoryBucket.PutObject(ctx, key, content)
	}
	if bucket.writtenContents[key] = content; fault == lostResponses {
		return errInjected
	}
	return nil
}

func (bucket *faultyBucket) GetObject(ctx context.Context, key string) ([]byte, error) {
	fault, err := bucket.startRequest(key)
	if err != nil {
		return nil, err
	}
	content, err := bucket.memoryBucket.GetObject(ctx, key)
	if err == nil && fault == damagedReads {
		content = content[1:]
	}
	return content, err
}

func (bucket *faultyBucket) ListNames(ctx context.Context, directory string, maxCount int) ([]string, error) {
	if _, err := bucket.startRequest(directory); err != nil {
		return nil, err
	}
	return bucket.memoryBucket.ListNames(ctx, directory, maxCount)
}

// DeleteTree may fail after it has removed the records.
func (bucket *faultyBucket) DeleteTree(ctx context.Context, key string) error {
	fault, err := bucket.startRequest(key)
	if err != nil {
		return err
	}
	if fault == lostResponses {
		_ = bucket.use(func() {
			maps.DeleteFunc(bucket.objects, func(other string, _ []byte) bool {
				return strings.HasPrefix(other, key) && strings.Contains(other, "/records-")
			})
		})
		return errInjected
	}
	return bucket.memoryBucket.DeleteTree(ctx, key)
}

// takeSnapshot returns what a reader would find if all servers were lost now.
func (bucket *faultyBucket) takeSnapshot() (snapshot *memoryBucket) {
	_ = bucket.use(func() { snapshot = &memoryBucket{objects: maps.Clone(bucket.objects)} })
	return snapshot
}

// namesDamagedManifest reports whether err names a manifest that the bucket has damaged as it was written.
func namesDamagedManifest(snapshot *memoryBucket, err error) bool {
	for key, content := range snapshot.objects {
		if strings.Contains(key, "/manifests/") && strings.Contains(err.Error(), key) {
			return !strings.HasSuffix(key, formatHash(content))
		}
	}
	return false
}
