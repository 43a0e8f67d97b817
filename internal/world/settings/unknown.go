package settings

import (
	"fmt"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"outstep/internal/pb"
)

// checkKnownFields refuses the settings of a later release, which protobuf would let this one ignore.
func checkKnownFields(spec *pb.RunSpec) error {
	return protorange.Range(spec.ProtoReflect(), func(values protopath.Values) error {
		if values.Index(-1).Step.Kind() != protopath.UnknownAccessStep {
			return nil
		}
		return fmt.Errorf("%s has a setting that only a later release of outstep knows",
			values.Index(-2).Value.Message().Descriptor().Name())
	})
}
