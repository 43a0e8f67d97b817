// Command observe checks the promises on a cluster that something else starts
// and disrupts. It serves the recording model, submits a run, reads it from
// every server for --duration or until SIGTERM, and checks the history. It follows
// servers that are added, and exports through those that are ready at the end.
// The exit code is 1 if any check fails.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
	"outstep/test/faults/observer"
)

var (
	binary      = flag.String("binary", "outstep", "path of the outstep executable")
	clientFlags = flag.String("client-flags", "", "flags for each outstep command, such as --allow-plaintext")
	servers     = flag.String("servers", "", "HOST:PORT,... of the initial servers, as in their --peers")
	clusterID   = flag.String("cluster-id", "", "Outstep-Cluster header of each read (default: none)")
	listen      = flag.String("listen", "127.0.0.1:0", "address of the model service, which has no authentication")
	modelURL    = flag.String("model-url", "",
		"URL at which workers reach the model service (default: from --listen)")
	runID          = flag.String("run-id", fmt.Sprintf("observed-%d", time.Now().Unix()), "id of the new run")
	duration       = flag.Duration("duration", time.Minute, "duration of the observation")
	workload       = flag.String("workload", "plaza", "plaza or straggler")
	varying        = flag.Bool("varying", true, "answer differently on every attempt")
	agentCount     = flag.Int("agents", 1000, "agent count")
	stepCount      = flag.Int("steps", 1_000_000, "step count")
	latency        = flag.Duration("latency", 50*time.Millisecond, "mean latency of a call")
	outputBytes    = flag.Int("output-bytes", 0, "padding in each output")
	hasIdlePeriods = flag.Bool("idle", false, "declare idle periods, and edit large private values")
	stubScenario   = flag.String("stub-scenario", "", "scenario file for the product's stub, instead of --workload")
	stubURL        = flag.String("stub-url", "", "URL of the stub service, with --stub-scenario")
	speculative    = flag.Bool("speculative", false, "turn on hedging and prediction")
	modelTimeout   = flag.Duration("model-timeout", time.Minute, "model.timeout of the scenario")
	maxStall       = flag.Duration("max-stall", 15*time.Second,
		"longest permitted pause of min_step, outages of a majority included")
	maxSavingPause = flag.Duration("max-saving-pause", 0, "longest permitted pause of saved_steps; 0 is unlimited")
	maxDuplicates  = flag.Int("max-duplicates", history.Unlimited, "permitted duplicate calls; -1 is unlimited")
)

func main() {
	flag.Parse()
	if err := observeRun(); err != nil {
		log.Fatal("FAIL: ", err)
	}
	fmt.Println("PASS")
}

func buildScenario() (observer.Scenario, modelservice.Model, error) {
	if *stubScenario != "" {
		text, readError := os.ReadFile(*stubScenario)
		scenario, err := observer.ParseStubScenario(text)
		return scenario, modelservice.Upstream(*stubURL), errors.Join(readError, err)
	}
	town := &modelservice.Town{Workload: modelservice.Workload(*workload), AgentCount: *agentCount,
		HasIdlePeriods: *hasIdlePeriods,
		StepCount:      *stepCount,
		Varying:        *varying, Latency: *latency, OutputBytes: *outputBytes}
	if town.Workload != modelservice.Plaza && town.Workload != modelservice.Straggler {
		return observer.Scenario{}, nil, fmt.Errorf("--workload is %q, expected plaza or straggler", *workload)
	}
	return observer.NewTownScenario(town), town, nil
}

func observeRun() error {
	if *servers == "" {
		return errors.New("--servers is required")
	}
	scenario, model, err := buildScenario()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	scenario.ModelURL = cmp.Or(*modelURL, "http://"+listener.Addr().String()+"/step")
	scenario.ModelTimeout, scenario.Speculative = *modelTimeout, *speculative
	directory, err := os.MkdirTemp("", "outstep-observe")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	recorder := history.NewRecorder()
	// The faults are unknown, so only --max-duplicates=0 limits the overcount.
	recorder.RecordWorkerLoss(history.WorkerLoss{UnsentCallCount: math.MaxInt32})
	fmt.Printf("recording began at Unix time %.3f\n", float64(time.Now().UnixMilli())/1000)
	go func() { log.Fatal(http.Serve(listener, modelservice.New(recorder, model).NewHandler("a worker"))) }()
	members := followServers(strings.Split(*servers, ","))
	run, err := observer.Start(context.Background(), recorder, observer.Config{
		Binary: *binary, ClientFlags: strings.Fields(*clientFlags), Directory: directory, RunID: *runID,
		Scenario: scenario, MaxStall: *maxStall, MaxSavingPause: *maxSavingPause, HasVariableSize: true,
		GetServers: members.getAddresses, GetActiveServers: sync.OnceValue(members.findReadyAddresses),
	})
	if err != nil {
		return err
	}
	run.SetClusterID(*clusterID)
	printProgress(recorder)
	printRates(recorder.GetHistory())
	printPauses(recorder.GetHistory())
	report, err := run.Check(context.Background(), *maxDuplicates)
	fmt.Println(report)
	fmt.Printf("longest pause in saving: %.2fs\nrepeated calls: %d\n",
		report.LongestSavingPause.Seconds(), report.DuplicateCount)
	if len(report.ViolationCounts) > 0 {
		err = errors.Join(err, fmt.Errorf("%d properties were violated", len(report.ViolationCounts)))
	}
	return err
}

// printProgress returns after --duration, on SIGTERM, or when the run is complete.
func printProgress(recorder *history.Recorder) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	for status := (history.Status{}); status.State != "completed"; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(5 * time.Second):
			status = recorder.GetFrontier().Status
			log.Printf("state=%s min_step=%d max_step=%d saved_steps=%d",
				status.State, status.MinStep, status.MaxStep, status.SavedSteps)
		}
	}
}
