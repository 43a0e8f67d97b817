//go:build linux

// Command faultyserver is `outstep server` on a faultyfs.FS. The contents of
// --fault-file select the disk fault, and SIGHUP simulates a power loss.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"outstep/internal/logbuffer"
	"outstep/internal/server"
	"outstep/internal/storage/placement"
	"outstep/test/faults/faultyfs"
)

func main() {
	fs := faultyfs.New()
	config := server.Config{FS: fs.WrapWithHangs(), Peers: map[uint64]string{}}
	flag.Uint64Var(&config.NodeID, "id", 0, "node id")
	flag.StringVar(&config.DataDirectory, "data-dir", "", "data directory")
	flag.StringVar(&config.Listen, "listen", "", "HOST:PORT")
	flag.IntVar(&config.ShardCount, "shards", 1, "shard count")
	flag.IntVar(&config.ReplicaCount, "replicas", 0, "replica count")
	flag.StringVar(&config.Zone, "zone", "", "zone")
	flag.DurationVar(&config.HealingDelay, "healing-delay", placement.DefaultHealingDelay, "downtime before healing")
	flag.Func("peers", "ID=HOST:PORT,...", func(peers string) error {
		for peer := range strings.SplitSeq(peers, ",") {
			idText, address, _ := strings.Cut(peer, "=")
			nodeID, err := strconv.ParseUint(idText, 10, 64)
			if err != nil {
				return err
			}
			config.Peers[nodeID] = address
		}
		return nil
	})
	flag.Func("tuning", "server.Tuning as JSON", config.Tuning.Parse)
	faultFile := flag.String("fault-file", "", "file that names the current disk fault")
	flag.Parse()

	powerLoss := make(chan os.Signal, 1)
	signal.Notify(powerLoss, syscall.SIGHUP)
	go func() {
		for {
			fault, _ := os.ReadFile(*faultFile)
			fs.SetFault(faultyfs.Fault(fault))
			select {
			case <-time.After(10 * time.Millisecond):
			case <-powerLoss:
				if err := fs.CutPower(); err != nil {
					panic(err)
				}
				exitWithMessage("simulated power loss")
			}
		}
	}()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	log.SetOutput(fs.WrapLog(os.Stderr))
	flushLog := logbuffer.Install()
	err := server.Run(ctx, config)
	flushLog()
	if err != nil {
		exitWithMessage(err.Error())
	}
}

func exitWithMessage(message string) { log.New(os.Stderr, "", log.LstdFlags).Fatal(message) }
