package worker

import (
	"outstep/internal/pb"
	"outstep/internal/worker/model"
)

// buildResponder returns nil for a skipped step, which no service has computed.
func (task *task) buildResponder(result *model.Result) *pb.Responder {
	if task.skipError != "" {
		return nil
	}
	digests := task.settings.urlDigests
	return &pb.Responder{
		UrlDigest: digests[uint(task.URLIndex)%uint(len(digests))], ServiceVersion: result.ServiceVersion,
		RequestedModel: model.ShortenSourceName(result.RequestedModel),
		ServedModel:    model.ShortenSourceName(result.ServedModel), IsFallback: result.IsFallback,
	}
}

// getAttemptKind returns model.Attempt.Kind. Each call that may be wasted has its id as its key variant.
func getAttemptKind(task *pb.Task) string {
	switch {
	case task.GetIsReplay():
		return "replay"
	case task.GetPredicted(), task.GetGuessed():
		return "prediction"
	case task.GetKeyVariant() == task.GetCallId():
		return "hedge"
	default:
		return ""
	}
}
