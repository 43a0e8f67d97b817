package submission

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

func TestCheckResubmission(t *testing.T) {
	existing := &pb.Run{Name: "demo", AgentsDigest: []byte{1}, Spec: &pb.RunSpec{
		Seed: 1, Model: &pb.Model{Urls: []string{"http://a"}, Openai: &pb.OpenAI{Prompt: "old"}},
	}}
	check := func(allow bool, digest byte, change func(*pb.RunSpec)) (string, error) {
		spec := proto.CloneOf(existing.Spec)
		change(spec)
		return checkResubmission(existing, &pb.SubmitRequest{Spec: spec, AllowModelChange: allow}, []byte{digest})
	}

	description, err := check(false, 1, func(spec *pb.RunSpec) {
		spec.Model.Urls, spec.Model.Budget, spec.Model.HedgeBudget = []string{"http://b"}, map[string]float64{"calls": 1}, 0.1
	})
	require.NoError(t, err)
	require.Empty(t, description)

	changePrompt := func(spec *pb.RunSpec) { spec.Model.Openai.Prompt = "new" }
	_, err = check(false, 1, changePrompt)
	require.ErrorContains(t, err, "--allow-model-change")
	description, err = check(true, 1, changePrompt)
	require.NoError(t, err)
	require.Equal(t, `model.openai.prompt changed from "old" to "new"`, description)

	_, err = check(true, 2, func(spec *pb.RunSpec) { spec.Seed, spec.Metric = 2, pb.Metric_METRIC_CHEBYSHEV })
	require.ErrorContains(t, err, "seed changed from 1 to 2; metric changed from euclidean to chebyshev; the agents differ")
}
