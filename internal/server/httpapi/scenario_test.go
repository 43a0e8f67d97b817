package httpapi

import (
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/test/fixtures/fakeshards"
)

func TestASmallScenarioWaitsForNoLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, _ := newReadingHandler(1)
		sizes, release := make(chan int, 10), make(chan struct{})
		reader.(*handler).SubmitScenario = func(_ context.Context, request ScenarioRequest) (*api.Submission, error) {
			if sizes <- len(request.Content); len(request.Content) > maxSmallScenarioBytes {
				<-release
			}
			return nil, newError(api.CodeInvalidState, "parsed")
		}
		submit := func(size int, contentLength int64) string {
			body := io.MultiReader(strings.NewReader(strings.Repeat(" ", size)))
			request := httptest.NewRequest("PUT", "http://127.0.0.1/v1/runs/"+fakeshards.RunName, body)
			request.ContentLength = contentLength
			request.Header.Set("Content-Type", jsonContentType)
			return getOutcome(t, reader, request)
		}
		for range 2 {
			go submit(maxSmallScenarioBytes+7, -1)
		}
		synctest.Wait()
		require.Equal(t, maxSmallScenarioBytes+7, <-sizes)
		require.Empty(t, sizes)
		require.Equal(t, api.CodeInvalidState, submit(5, -1))
		require.Equal(t, 5, <-sizes)
		require.Equal(t, api.CodeInvalidArgument, submit(0, api.MaxScenarioBytes+1))
		close(release)
		require.Equal(t, maxSmallScenarioBytes+7, <-sizes)
	})
}
