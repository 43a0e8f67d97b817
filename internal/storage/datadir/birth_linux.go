package datadir

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// describeBirth returns the inode and birth time of path, or "" if they are unavailable.
func describeBirth(path string) string {
	const mask = unix.STATX_INO | unix.STATX_BTIME
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, mask, &status) != nil || status.Mask&mask != mask || status.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprintf("inode %d born %d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}
