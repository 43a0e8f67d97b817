package main

import (
	"context"
	"log"
	"net/http"
	"slices"
	"sync"
	"time"

	"outstep/test/faults/history"
	"outstep/test/faults/observer"
)

// serverList has every address that was given, or that a server has listed. It is safe for concurrent use.
type serverList struct {
	mutex     sync.Mutex
	addresses []string
}

// followServers returns a list that keeps growing until the process exits.
func followServers(addresses []string) *serverList {
	list := &serverList{}
	for _, address := range addresses {
		list.addAddress(address)
	}
	return list
}

func (list *serverList) getAddresses() []string {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return slices.Clone(list.addresses)
}

func (list *serverList) addAddress(address string) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if !slices.Contains(list.addresses, address) {
		log.Print("reading from ", address)
		list.addresses = append(list.addresses, address)
		go list.pollNodes(address)
	}
}

func (list *serverList) pollNodes(address string) {
	for range time.Tick(time.Second) {
		var description struct {
			Nodes []struct {
				Address string `json:"address"`
			} `json:"nodes"`
		}
		_, body, err := observer.FetchPath(context.Background(), address, "/v1/cluster")
		if err == nil && history.DecodeJSON(body, &description) == nil {
			for _, node := range description.Nodes {
				list.addAddress(node.Address)
			}
		}
	}
}

// findReadyAddresses logs each server that it omits, since only the operator knows whether that is expected.
func (list *serverList) findReadyAddresses() (ready []string) {
	for _, address := range list.getAddresses() {
		statusCode, _, _ := observer.FetchPath(context.Background(), address, "/readyz")
		if statusCode == http.StatusOK {
			ready = append(ready, address)
		} else {
			log.Printf("%s is not ready, so its export is not checked", address)
		}
	}
	if len(ready) == 0 {
		log.Fatal("FAIL: no server is ready")
	}
	return ready
}
