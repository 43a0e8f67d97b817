package server

import (
	"os"
	"path"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// The kernel takes about a second to collapse a gigabyte, and page faults wait meanwhile. The heap grows most after
	// a failover, so each collapse is followed by a pause of pauseFactor times its duration.
	pauseFactor = 10
)

// limitFileNames is indexed by the controllers of a hierarchy. That of version 2 lists none.
var limitFileNames = map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}

// readMemoryLimit returns the size of the machine's memory, or the limit of the process's cgroup if that is lower.
func readMemoryLimit() uint64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	cgroups, _ := os.ReadFile("/proc/self/cgroup")
	machineBytes := uint64(info.Totalram) * uint64(info.Unit) //nolint:unconvert // Its type depends on the platform.
	return limitByCgroups(machineBytes, "/sys/fs/cgroup", string(cgroups))
}

// limitByCgroups takes the lines of /proc/self/cgroup, and the mount point of both versions of cgroups.
func limitByCgroups(limit uint64, root, cgroups string) uint64 {
	for line := range strings.Lines(cgroups) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || limitFileNames[fields[1]] == "" {
			continue
		}
		for group, isLast := path.Clean("/"+fields[2]), false; !isLast; group, isLast = path.Dir(group), group == "/" {
			text, _ := os.ReadFile(path.Join(root, fields[1], group, limitFileNames[fields[1]]))
			if value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limit = min(limit, value)
			}
		}
	}
	return limit
}

// requestHugePages covers the addresses from firstOffset to endOffset after the start of base. It changes no content,
// so it may include unmapped ones, and it ignores errors. It does nothing unless the kernel waits for such requests.
func requestHugePages(base []byte, firstOffset, endOffset uint64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !strings.Contains(string(mode), "[madvise]") {
		return
	}
	address := uintptr(unsafe.Pointer(unsafe.SliceData(base)))
	first, end := (address+uintptr(firstOffset))&^(hugePageBytes-1), (address+uintptr(endOffset))&^(hugePageBytes-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_HUGEPAGE)
	for ; first < end; first += hugePageBytes { // One call would stop at its first failure.
		startTime := time.Now()
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, hugePageBytes, unix.MADV_COLLAPSE)
		time.Sleep(pauseFactor * time.Since(startTime))
	}
}
