package httpapi

import (
	"net/http"

	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
)

func (handler *handler) serveWorkers(writer http.ResponseWriter, request *http.Request) error {
	list, err := callCoordinator(request.Context(), handler, rpc.CoordinatorServiceClient.ListWorkers,
		&emptypb.Empty{}, inspectTimeout)
	if err != nil {
		return err
	}
	var result api.WorkerList
	for _, worker := range list.GetWorkers() {
		lastError := worker.GetLastError()
		if getCallerGroup(request.Context()) != "" {
			lastError = "" // It may quote a response of any run.
		}
		result.Workers = append(result.Workers, api.Worker{
			Name: worker.GetName(), Release: worker.GetRelease(), IsDraining: worker.GetIsDraining(),
			SlotCount: worker.GetSlotCount(), BusySlotCount: worker.GetBusySlotCount(),
			SuccessCount: worker.GetSuccessCount(), FailureCount: worker.GetFailureCount(),
			RejectionCount: worker.GetRejectionCount(), LastError: lastError,
			MeanLatencySeconds: worker.GetMeanLatency().AsDuration().Seconds(),
		})
	}
	return writeJSON(writer, result)
}
