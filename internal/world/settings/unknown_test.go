package settings

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"outstep/internal/pb"
)

func TestASettingOfALaterReleaseIsRefused(t *testing.T) {
	spec := &pb.RunSpec{Model: new(pb.Model)}
	field := protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1)
	spec.GetModel().ProtoReflect().SetUnknown(field)
	require.ErrorContains(t, ValidateSpec(spec), "Model has a setting that only a later release")
}
