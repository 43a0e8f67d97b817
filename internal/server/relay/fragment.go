package relay

import (
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// Only a whole message renews a worker's lease, and no heartbeat can overtake one. So a message above fragmentBytes,
// which takes a second at 260 kbit/s, is sent in parts.
const fragmentBytes = 32 << 10

func sendFragments(send func(*pb.CoordinatorMessage) error, message *pb.CoordinatorMessage) error {
	encoded, err := proto.Marshal(message)
	for err == nil && len(encoded) > 0 {
		size := min(len(encoded), fragmentBytes)
		err = send(&pb.CoordinatorMessage{Fragment: encoded[:size], IsLastFragment: size == len(encoded)})
		encoded = encoded[size:]
	}
	return err
}
