package localcluster

import (
	"fmt"
	"net"
	"strconv"
	"syscall"
)

const freeLoopbackAddress = "127.0.0.1:0"

type endpoint struct{ listenAddress, dialAddress string }

// portReservations holds sockets that are bound with SO_REUSEADDR and never
// listen. The kernel does not assign their ports to anyone else, yet a child can
// listen on them, so a port cannot be taken before a start or during a restart.
type portReservations []int

// reserve checks that address can be listened on, and replaces port 0 with a reserved port.
func (reservations *portReservations) reserve(address string) (endpoint, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return endpoint{}, err
	}
	listener.Close()
	host, port, _ := net.SplitHostPort(address) // validated by Listen
	if port == "0" || port == "" {
		if port, err = reservations.bindFreePort(); err != nil {
			return endpoint{}, fmt.Errorf("reserve a port: %w", err)
		}
	}
	dialHost := host
	if listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		dialHost = "127.0.0.1"
	}
	return endpoint{net.JoinHostPort(host, port), net.JoinHostPort(dialHost, port)}, nil
}

func (reservations *portReservations) bindFreePort() (string, error) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return "", err
	}
	syscall.CloseOnExec(socket)
	*reservations = append(*reservations, socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return "", err
	}
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{}); err != nil {
		return "", err
	}
	bound, err := syscall.Getsockname(socket)
	if err != nil {
		return "", err
	}
	return strconv.Itoa(bound.(*syscall.SockaddrInet4).Port), nil
}

func (reservations *portReservations) release() {
	for _, socket := range *reservations {
		syscall.Close(socket)
	}
	*reservations = nil
}
