package settings

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

func TestValidateRunName(t *testing.T) {
	for name, isValid := range map[string]bool{
		"a": true, "0a._-Z": true, strings.Repeat("a", 64): true,
		"": false, ".a": false, "a/b": false, "a\n": false, "é": false, strings.Repeat("a", 65): false,
	} {
		require.Equal(t, isValid, ValidateRunName(name) == nil, name)
	}
}

func TestValidateSpecRefusesAbsentFields(t *testing.T) {
	require.Error(t, ValidateSpec(nil))
	require.ErrorContains(t, ValidateSpec(&pb.RunSpec{Width: 1, Height: 1, MaxSkew: 1}), "model.timeout")
}

func TestValidateSpecRefusesCredentials(t *testing.T) {
	model := &pb.Model{Timeout: durationpb.New(1), Urls: []string{"http://host/step?key=hunter2"}}
	spec := &pb.RunSpec{Width: 1, Height: 1, MaxSkew: 1, AgentCount: 1, Model: model}
	require.ErrorContains(t, ValidateSpec(spec), "must stay on the workers")
	RedactModel(model)
	require.NoError(t, ValidateSpec(spec))
}
