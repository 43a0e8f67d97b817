package localcluster

import (
	"cmp"
	"fmt"
	"net"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

const freeLoopbackAddress = "127.0.0.1:0"

type endpoint struct{ listenAddress, dialAddress string }

// portReservations holds sockets that are bound with SO_REUSEPORT, without SO_REUSEADDR, and never listen. Only a
// socket of the same user that has SO_REUSEPORT too can listen on their ports. Children set that option and other
// outstep servers do not, so no other server can take a child's port before it starts or while it restarts.
type portReservations []int

// GetListenConfig returns the options with which this process, if it is a child, can use its reserved ports.
func GetListenConfig() (config net.ListenConfig) {
	if IsChild() {
		config.Control = func(_, _ string, socket syscall.RawConn) error { return controlSocket(socket, sharePort) }
	}
	return config
}

func sharePort(socket int) error {
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

func controlSocket(socket syscall.RawConn, use func(socket int) error) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return cmp.Or(controlErr, err)
}

// reserve reserves address, or a free port of its host if its port is 0.
func (reservations *portReservations) reserve(address string) (endpoint, error) {
	// Listen fails if another cluster has reserved the port. The listener then holds the port until it is reserved
	// here.
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return endpoint{}, err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		err = controlSocket(socket, reservations.bindAddressOf)
	}
	if err != nil {
		return endpoint{}, fmt.Errorf("reserve %s: %w", listener.Addr(), err)
	}
	host, _, _ := net.SplitHostPort(address) // validated by Listen
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	dialHost := host
	if listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		dialHost = "127.0.0.1"
	}
	return endpoint{net.JoinHostPort(host, port), net.JoinHostPort(dialHost, port)}, nil
}

func (reservations *portReservations) bindAddressOf(listener int) error {
	address, err := unix.Getsockname(listener)
	if err != nil {
		return err
	}
	family := unix.AF_INET
	if _, isIPv6 := address.(*unix.SockaddrInet6); isIPv6 {
		family = unix.AF_INET6
	}
	socket, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	unix.CloseOnExec(socket)
	*reservations = append(*reservations, socket)
	// SO_REUSEADDR is needed only to bind despite an earlier server's connections in TIME_WAIT.
	setAddressReuse := func(value int) error {
		return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, value)
	}
	return cmp.Or(sharePort(listener), sharePort(socket),
		setAddressReuse(1), unix.Bind(socket, address), setAddressReuse(0))
}

func (reservations *portReservations) release() {
	for _, socket := range *reservations {
		syscall.Close(socket)
	}
	*reservations = nil
}
