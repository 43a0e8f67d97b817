package submission

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// assignGroup returns spec with the caller's group if it names none. A stored spec never names the default group, so
// that both spellings give equal specs.
func assignGroup(spec *pb.RunSpec, callerGroup string) *pb.RunSpec {
	group := cmp.Or(spec.GetGroup(), callerGroup)
	if group == pb.DefaultGroup {
		group = ""
	}
	if spec != nil && group != spec.GetGroup() {
		spec = proto.CloneOf(spec)
		spec.Group = group
	}
	return spec
}

// groupCatalog is the catalog of a caller whose token has group, or none if that is empty. A run's group never changes,
// so the caller may update any run that PutRun returns.
type groupCatalog struct {
	Catalog
	group string
}

func (catalog groupCatalog) PutRun(
	ctx context.Context, entry *pb.Run, condition *pb.ControlCondition,
) (*pb.Run, error) {
	if catalog.group != "" {
		condition = cmp.Or(proto.CloneOf(condition), &pb.ControlCondition{})
		condition.Group = catalog.group
	}
	return catalog.Catalog.PutRun(ctx, entry, condition)
}
