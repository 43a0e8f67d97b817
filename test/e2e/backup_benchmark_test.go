package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/cli/localcluster"
	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

var backupStepCount = flag.Int("backup-steps", 250, "the steps of 20,000 agents in BenchmarkRestoreAndBackup")

// writeTownBackup writes the backup of a completed run of the example town, computed in lockstep.
func writeTownBackup(b *testing.B, path string) (recordCount float64) {
	loaded, err := scenario.Load("../../examples/town.yaml",
		fmt.Sprint("steps=", *backupStepCount), "model.url=http://127.0.0.1/step")
	require.NoError(b, err)
	reference, err := stub.NewReference("town", loaded.Spec)
	require.NoError(b, err)
	file, err := os.Create(path)
	require.NoError(b, err)
	defer file.Close()
	writer, err := backupfile.NewWriter(file)
	require.NoError(b, err)

	run, ids := &pb.Run{Name: "town", Spec: loaded.Spec}, &pb.AgentIDs{}
	for _, agent := range loaded.Agents {
		ids.Ids = append(ids.Ids, agent.ID)
	}
	header := &pb.BackupHeader{Run: run, MinStep: loaded.Spec.GetSteps()}
	require.NoError(b, writer.WriteBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Header{Header: header}}))
	require.NoError(b, writer.WriteBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Ids{Ids: ids}}))
	snapshot, block := referencerun.NewSnapshot(reference, 0, loaded.Agents), &pb.BackupBlock_Records{}
	for records := snapshot.BuildInitialRecords(); int(snapshot.Step) <= *backupStepCount; {
		for index, record := range records {
			record.Latency = rand.N(2 * time.Second)
			block.Records = world.AppendRecord(block.Records, &record)
			recordCount++
			if len(block.Records) >= backupfile.TargetBlockBytes || index == len(records)-1 {
				require.NoError(b, writer.WriteBlock(&pb.BackupBlock{Kind: block}))
				block.Records = block.Records[:0]
			}
		}
		snapshot, records, err = snapshot.ComputeNext(b.Context())
		require.NoError(b, err)
	}
	trailer := &pb.BackupTrailer{Run: run}
	require.NoError(b, writer.WriteBlock(&pb.BackupBlock{Kind: &pb.BackupBlock_Trailer{Trailer: trailer}}))
	require.NoError(b, writer.Finish())
	return recordCount
}

func BenchmarkRestoreAndBackup(b *testing.B) {
	path := filepath.Join(b.TempDir(), "town.backup")
	recordCount := writeTownBackup(b, path)
	binary, err := os.Executable()
	require.NoError(b, err)
	for _, shardCount := range []int{1, 3} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			config := localcluster.Config{Directory: b.TempDir(), ShardCount: shardCount}
			cluster, err := localcluster.Start(b.Context(), config)
			require.NoError(b, err)
			defer cluster.Kill()
			measureRate := func(arguments ...string) float64 {
				arguments = append(arguments, "--servers", strings.Join(cluster.GetServerAddresses(), ","))
				startTime := time.Now()
				output, err := exec.Command(binary, arguments...).CombinedOutput()
				require.NoError(b, err, "%s", output)
				return recordCount / time.Since(startTime).Seconds()
			}
			var restoreRate, backupRate float64
			for b.Loop() {
				restoreRate += measureRate("restore", path)
				measureRate("verify", "town", "--rerun")
				backupRate += measureRate("backup", "town", "--output", path) // The next restore checks this file.
				measureRate("delete", "town")
			}
			info, err := os.Stat(path)
			require.NoError(b, err)
			b.ReportMetric(float64(info.Size())/recordCount, "file-B/record")
			b.ReportMetric(restoreRate/float64(b.N), "restored-records/s")
			b.ReportMetric(backupRate/float64(b.N), "backed-up-records/s")
		})
	}
}
