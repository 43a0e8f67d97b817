package localcluster

import (
	"cmp"
	"net"
	"os"
	"path/filepath"
	"strconv"
)

// portName is the file that holds the port last chosen for the first server.
const portName = "dashboard-port"

// reserveFirstServer reserves config.Listen. For port 0 it prefers the directory's previous port, however
// that was chosen, so that an open dashboard continues when a run is resumed.
func (cluster *Cluster) reserveFirstServer() (endpoint, error) {
	address := cmp.Or(cluster.config.Listen, freeLoopbackAddress)
	host, port, _ := net.SplitHostPort(address) // reserve reports an invalid address
	path := filepath.Join(cluster.directory.path, portName)
	content, _ := os.ReadFile(path) // a missing or damaged file is replaced
	if savedPort, err := strconv.ParseUint(string(content), 10, 16); err == nil && savedPort > 0 && port == "0" {
		if reserved, err := cluster.ports.reserve(net.JoinHostPort(host, string(content))); err == nil {
			return reserved, nil
		}
	}
	reserved, err := cluster.ports.reserve(address)
	if err == nil {
		_, port, _ = net.SplitHostPort(reserved.listenAddress)
		_ = os.WriteFile(path, []byte(port), 0o600) // a full disk must not prevent deleting a run
	}
	return reserved, err
}
