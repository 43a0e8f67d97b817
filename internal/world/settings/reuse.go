package settings

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// CheckSameModel returns an error that names a setting with which fork could answer a request differently from origin.
func CheckSameModel(fork, origin *pb.RunSpec) error {
	model, originModel := fork.GetModel(), origin.GetModel()
	rules, originRules := fork.GetRules(), origin.GetRules()
	rules.MaxSkew, rules.MaxNeighbors = originRules.MaxSkew, originRules.MaxNeighbors
	if model.GetOpenai().GetMaxMessages() == 0 { // Only the instructions for sending state the delay.
		rules.Lookahead, rules.MessageDelay = originRules.Lookahead, originRules.MessageDelay
	}
	var key string
	switch {
	case model.GetKind() != originModel.GetKind():
		key = "model.kind"
	case model.GetVersion() != originModel.GetVersion():
		key = fmt.Sprintf("model.version (%.64q, not %.64q)", originModel.GetVersion(), model.GetVersion())
	case !proto.Equal(model.GetOpenai().CopyAnswerSettings(), originModel.GetOpenai().CopyAnswerSettings()):
		key = "prompt and other model.openai settings"
	case model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI && rules != originRules:
		key = "world, radius, max_speed, metric, lookahead and message_delay, on which kind openai bases " +
			"its prompts and moves"
	case model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI &&
		!slices.Equal(fork.GetCounterNames(), origin.GetCounterNames()):
		key = "counter_names, which the prompts of kind openai can print"
	// With kind http, the origin has stub parameters only if its agents were generated, and they do not affect
	// answers.
	case model.GetStub() != "" && model.GetStub() != originModel.GetStub():
		key = "model.stub settings, and the world and rules that the stub receives with them"
	default:
		return nil
	}
	return NewKeyError("from.reuse", "needs the origin's %s", key)
}
