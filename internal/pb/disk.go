package pb

// MaxDiskReserve is the free space for unflushed memtables, compactions and the calls in flight.
const MaxDiskReserve = 1 << 30

// ComputeDiskReserve returns the free space below which a disk is nearly full. That of a small disk is a quarter of it.
func ComputeDiskReserve(totalBytes uint64) uint64 { return min(MaxDiskReserve, totalBytes/4) }
