package model

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestIdempotencyKey_ChangesWithTheBodyOrVersionAndOtherwiseNot(t *testing.T) {
	type sent struct{ key, body string }
	type change func(*pb.Model, *Attempt)
	requests := make(chan sent, 1)
	address := startService(t, func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		requests <- sent{request.Header.Get("Idempotency-Key"), string(body)}
	}).URL
	changes := []change{
		func(*pb.Model, *Attempt) {},
		func(_ *pb.Model, attempt *Attempt) { attempt.IdempotencyKey = "other" },
		func(_ *pb.Model, attempt *Attempt) { attempt.Request.Agent.Private = []byte(`{"goal":"home"}`) },
		func(_ *pb.Model, attempt *Attempt) { attempt.Request.Neighbors[0].Public = []byte(`{"says":"bye"}`) },
		func(model *pb.Model, _ *Attempt) { model.Version = "2" },
	}
	for spec, changes := range map[*pb.RunSpec][]change{
		newTestSpec(address): changes,
		newCompletionSpec(address): append([]change{
			func(model *pb.Model, _ *Attempt) { model.Openai.Prompt += "!" },
			func(model *pb.Model, _ *Attempt) { model.Openai.MaxTokens++ },
			func(_ *pb.Model, attempt *Attempt) { attempt.PreviousError = "reply: too long" },
		}, changes...),
	} {
		sendRequest := func(changes ...change) sent {
			changed, attempt := proto.CloneOf(spec), newTestAttempt()
			for _, change := range changes {
				change(changed.Model, &attempt)
			}
			_, _ = newTestCaller(t, changed, nil).Call(t.Context(), attempt)
			return <-requests
		}
		keys := map[string]bool{}
		for index, change := range changes {
			first := sendRequest(change)
			require.Equal(t, first, sendRequest(change, func(model *pb.Model, attempt *Attempt) {
				model.Urls, model.Budget = []string{address + "/other"}, map[string]float64{"calls": 1}
				attempt.Token = "other"
			}))
			require.NotContains(t, keys, first.key, "change %d of %v", index, spec.Model.Kind)
			keys[first.key] = true
		}
	}
}

func BenchmarkComputeDigest(b *testing.B) {
	body := fmt.Appendf(nil, "%q", strings.Repeat("a", 300_000))
	for b.Loop() {
		world.ComputeDigest(body)
	}
}
