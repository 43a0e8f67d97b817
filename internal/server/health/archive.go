package health

import (
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// AddArchiveStatus completes the result of AssessCluster. status is nil without an archive.
func AddArchiveStatus(health *api.ClusterHealth, status *pb.ArchiveStatus) {
	health.ArchiveAgeSeconds = status.GetAge().AsDuration().Seconds()
	if status.GetProblem() == "" {
		return
	}
	health.Problems = append(health.Problems, status.GetProblem())
	if health.Status == api.HealthHealthy {
		health.Status = api.HealthDegraded
	}
}
