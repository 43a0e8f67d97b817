package transport

import "golang.org/x/sys/unix"

const peerCloseEvent = unix.POLLRDHUP
