package datadir

import "golang.org/x/sys/unix"

func evictFromPageCache(descriptor int) {
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) // Without it, a read merely finds less damage.
}
