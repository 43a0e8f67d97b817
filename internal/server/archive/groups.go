package archive

import (
	"context"
	"math"
	"path"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/objectstore"
)

// Each group has its own versions, so a new cluster that lacks it hides none of them.

// putGroup adds a version, unless the newest one equals group, which the cluster had at readTime.
func (layout layout) putGroup(ctx context.Context, group *pb.Group, readTime time.Time) error {
	key, latest, err := layout.readGroup(ctx, group.GetName())
	if err != nil && !isLost(err) || err == nil && proto.Equal(latest, group) {
		return err
	}
	sequence := max(parseSequence(key)+1, readTime.UnixMilli())
	_, err = layout.putMessage(ctx, formatSequencePrefix(path.Join(groupsDirectory, group.GetName()), sequence), group)
	return err
}

// readGroup returns nil without an error if the group has no version.
func (layout layout) readGroup(ctx context.Context, name string) (key string, group *pb.Group, err error) {
	keys, err := layout.listKeys(ctx, path.Join(groupsDirectory, name), 1)
	if err != nil || len(keys) == 0 {
		return "", nil, err
	}
	group = new(pb.Group)
	return keys[0], group, layout.getMessage(ctx, keys[0], group)
}

// ReadGroups returns the newest version of each group that isSelected accepts.
func ReadGroups(
	ctx context.Context, bucket objectstore.Bucket, isSelected func(name string) bool,
) (groups []*pb.Group, err error) {
	names, err := bucket.ListNames(ctx, groupsDirectory, math.MaxInt)
	if err != nil {
		return nil, bucketError{groupsDirectory, err}
	}
	for _, name := range names {
		if !isSelected(name) {
			continue
		}
		if _, group, err := (layout{bucket}).readGroup(ctx, name); err != nil {
			return nil, err
		} else if group != nil {
			groups = append(groups, group)
		}
	}
	return groups, nil
}
