package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
	"outstep/test/fixtures/fakeshards"
)

const endEvent = "event: end\ndata: {}\n\n"

// viewer receives one stream. In the fake run, the position of agent a at step s is (a, s).
type viewer struct {
	*httptest.ResponseRecorder
	// unblocked, unless nil, delays each write until it is closed.
	unblocked chan struct{}
	mutex     sync.Mutex
	text      strings.Builder
	// outcome is "", "complete" or "aborted".
	outcome atomic.Value
}

func (viewer *viewer) Write(data []byte) (int, error) {
	if viewer.unblocked != nil {
		<-viewer.unblocked
	}
	viewer.mutex.Lock()
	defer viewer.mutex.Unlock()
	return viewer.text.Write(data)
}

func (viewer *viewer) start(t *testing.T, handler http.Handler, query string, header ...string) *viewer {
	viewer.ResponseRecorder = httptest.NewRecorder()
	viewer.outcome.Store("")
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(func() {
		cancel()
		time.Sleep(time.Minute) // The fake's reads end.
	})
	request := newGetRequest(runPath + "/stream?" + query).WithContext(ctx)
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	go func() {
		defer func() {
			viewer.outcome.Store(map[any]string{nil: "complete", http.ErrAbortHandler: "aborted"}[recover()])
		}()
		handler.ServeHTTP(viewer, request)
	}()
	return viewer
}

// getEvents lets the server catch up, and returns the text so far without comments.
func (viewer *viewer) getEvents() string {
	time.Sleep(3 * time.Second)
	return strings.ReplaceAll(viewer.getText(), ":\n\n", "")
}

func (viewer *viewer) getText() string {
	viewer.mutex.Lock()
	defer viewer.mutex.Unlock()
	return viewer.text.String()
}

// formatEvents returns the events of fields=x,y for an inclusive range of steps.
func formatEvents(firstStep, lastStep int, agents ...int) (text string) {
	for step := firstStep; step <= lastStep; step++ {
		var records []string
		for _, agent := range agents {
			records = append(records, fmt.Sprintf(`{"x":%d,"y":%d}`, agent, step))
		}
		text += fmt.Sprintf("id: %d\ndata: [%s]\n\n", step, strings.Join(records, ","))
	}
	return text
}

func changeRun(node *fakeshards.Node, change func(*pb.Run)) {
	run := proto.CloneOf(node.State.Run.Load())
	change(run)
	node.State.Run.Store(run)
}

func cancelRun(run *pb.Run) { run.State = pb.RunState_RUN_STATE_CANCELED }

func TestAStreamSendsEachStepOnceAllAgentsHaveSavedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(4)
		all := new(viewer).start(t, handler, "fields=x,y&first_step=4")
		boxed := new(viewer).start(t, handler, "fields=x,y&box=1,5,2,6&first_step=0", "Last-Event-ID", "3")
		single := new(viewer).start(t, handler, "fields=x,y&agent=000001&first_step=5")
		node.State.Clocks[1].Store(7)
		require.Equal(t, formatEvents(4, 5, 0, 1, 2, 3), all.getEvents())
		require.Equal(t, formatEvents(5, 7, 1), single.getEvents())
		require.Equal(t, "text/event-stream", all.Header().Get("Content-Type"))

		node.State.SetClocks(7)
		node.State.Clocks[1].Store(8)
		changeRun(node, cancelRun)
		require.Equal(t, formatEvents(4, 7, 0, 1, 2, 3)+endEvent, all.getEvents())
		require.Equal(t, formatEvents(4, 4)+formatEvents(5, 6, 1, 2)+formatEvents(7, 7)+endEvent, boxed.getEvents())
		require.Equal(t, formatEvents(5, 8, 1)+endEvent, single.getEvents())
		require.Equal(t, "complete", all.outcome.Load())

		for query, expected := range map[string]int{
			"first_step=7": http.StatusOK, "first_step=8": http.StatusNoContent,
			"first_step=8&agent=000001": http.StatusOK, "first_step=9&agent=000001": http.StatusNoContent,
			"first_step=99999999999": http.StatusNoContent,
		} {
			late := new(viewer).start(t, handler, query)
			require.Equal(t, expected == http.StatusOK, strings.HasSuffix(late.getEvents(), endEvent), query)
			require.Equal(t, "complete", late.outcome.Load())
			require.Equal(t, expected, late.Code, query)
		}
	})
}

func TestAServerCarries4096StreamsBesideItsTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(2)
		viewers := make([]*viewer, 4096)
		for index := range viewers {
			viewers[index] = new(viewer).start(t, handler, "fields=x,y&first_step=6")
		}
		time.Sleep(time.Second)
		require.Equal(t, api.CodeUnavailable, getOutcome(t, handler, newGetRequest(runPath+"/stream")))
		require.Contains(t, getOutcome(t, handler, newGetRequest(runPath+"/snapshots/5")), "000001")
		node.State.SetClocks(6)
		changeRun(node, cancelRun)
		require.Equal(t, formatEvents(6, 6, 0, 1)+endEvent, viewers[0].getEvents())
		for _, other := range viewers {
			require.Equal(t, viewers[0].getText(), other.getText())
		}
	})
}

func TestAnIdleStreamSendsACommentEvery15Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, _ := newReadingHandler(4)
		idle := new(viewer).start(t, handler, "first_step=6")
		time.Sleep(46 * time.Second)
		require.Equal(t, strings.Repeat(":\n\n", 4), idle.getText())
	})
}

func TestAStreamIsAbortedUnlessItsRunEnds(t *testing.T) {
	for name, change := range map[string]func(*fakeshards.Node){
		"rewind":       func(node *fakeshards.Node) { changeRun(node, func(run *pb.Run) { run.RewindGeneration++ }) },
		"deletion":     func(node *fakeshards.Node) { node.State.Run.Store(nil) },
		"resubmission": func(node *fakeshards.Node) { node.State.SubmitRun(8, 4) },
		"lost steps":   func(node *fakeshards.Node) { node.State.SetClocks(4) },
		"steps saved again": func(node *fakeshards.Node) {
			for shard := range node.State.Generations {
				node.State.Generations[shard].Store(9)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				handler, node := newReadingHandler(2)
				open := new(viewer).start(t, handler, "fields=x,y&rewind_id=0000000000000000")
				require.Equal(t, formatEvents(0, 5, 0, 1), open.getEvents())
				change(node)
				require.Equal(t, formatEvents(0, 5, 0, 1), open.getEvents())
				require.Equal(t, "aborted", open.outcome.Load())
			})
		})
	}
}

func TestAViewerCannotContinueInAHistoryThatReplacedItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(2)
		first := new(viewer).start(t, handler, "first_step=5&checkpoint=").getEvents()
		checkpoint := regexp.MustCompile("^id: 5\ncheckpoint: (.*)\ndata: ").FindStringSubmatch(first)[1]
		node.State.SetClocks(6)
		continueStream := func() *viewer {
			return new(viewer).start(t, handler, "checkpoint="+checkpoint, "Last-Event-ID", "5")
		}
		require.Contains(t, continueStream().getEvents(), "id: 6\n")
		ahead := new(viewer).start(t, handler, "rewind_id=0000000000000000", "Last-Event-ID", "7")
		require.Contains(t, ahead.getEvents(), "lost steps in a rollback")
		for shard := range node.State.Generations {
			node.State.Generations[shard].Store(9)
		}
		time.Sleep(2 * time.Second)
		require.Contains(t, continueStream().getEvents(), "lost steps in a rollback")
	})
}

func TestARecoveryRefusesAnEarlierRewindIDUnlessTheViewerHasACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node := newReadingHandler(2)
		getRouting := fakeshards.NewRouting(0, 1)
		getRouting().RecoveryId = 0xab
		cluster := query.New(query.Config{NodeID: 1, GetRouting: getRouting})
		cluster.SetLocalService(node)
		handler := NewHandler(Config{Cluster: cluster, GetIdentity: getTestIdentity})
		const earlierQuery = "first_step=5&rewind_id=0000000000000000"
		require.Contains(t, new(viewer).start(t, handler, earlierQuery).getEvents(), "the cluster was recovered")
		events := new(viewer).start(t, handler, earlierQuery+"-00000000000000ab&checkpoint=").getEvents()
		checkpoint := regexp.MustCompile("^id: 5\ncheckpoint: (.*)\n").FindStringSubmatch(events)[1]
		events = new(viewer).start(t, handler, earlierQuery+"&checkpoint="+checkpoint).getEvents()
		require.Contains(t, events, "id: 5\n")
	})
}

func setGenerations(node *fakeshards.Node, generation uint64) {
	for shard := range node.State.Generations {
		node.State.Generations[shard].Store(generation)
	}
}

func TestAnEventSourceCannotContinueInAHistoryThatReplacedItsOwn(t *testing.T) {
	for name, change := range map[string]func(*fakeshards.Node){
		"rollback":   func(node *fakeshards.Node) { setGenerations(node, 9) },
		"lost steps": func(node *fakeshards.Node) { node.State.SetClocks(4) },
		"rewind":     func(node *fakeshards.Node) { changeRun(node, func(run *pb.Run) { run.RewindGeneration++ }) },
	} {
		synctest.Test(t, func(t *testing.T) {
			handler, node := newReadingHandler(1)
			connect := func(lastID string) *viewer {
				return new(viewer).start(t, handler, "first_step=5&fields=x,y",
					"Accept", "text/event-stream", "Cache-Control", "no-cache", "Last-Event-ID", lastID)
			}
			idBlock, isEventUnchanged := strings.CutPrefix(connect("").getEvents(), formatEvents(5, 5, 0))
			require.True(t, isEventUnchanged)
			lastID := regexp.MustCompile("^id: (5@.*)\n\n$").FindStringSubmatch(idBlock)[1]
			node.State.SetClocks(6)
			require.True(t, strings.HasPrefix(connect(lastID).getEvents(), formatEvents(6, 6, 0)))
			change(node)
			refused := connect(lastID)
			refused.getEvents()
			require.Equal(t, "complete", refused.outcome.Load())
			require.Equal(t, http.StatusConflict, refused.Code, name)
		})
	}
}

func TestTheCheckpointOfAnAgentCoversItsStepsAboveTheCompleteOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(2)
		var output atomic.Int32
		node.GetOutput = func(_, _ int32) []byte { return fmt.Append(nil, output.Load()) }
		node.State.Clocks[1].Store(7)
		first := new(viewer).start(t, handler, "agent=000001&first_step=7&checkpoint=").getEvents()
		checkpoint := regexp.MustCompile("^id: 7\ncheckpoint: (.*)\n").FindStringSubmatch(first)[1]
		continueStream := func() string {
			return new(viewer).start(t, handler, "agent=000001&first_step=8&checkpoint="+checkpoint).getEvents()
		}
		node.State.Clocks[1].Store(8)
		require.Contains(t, continueStream(), "id: 8\n")
		output.Add(1)
		require.Contains(t, continueStream(), "lost steps in a rollback")
		output.Add(-1)
		node.State.Clocks[1].Store(6)
		require.Contains(t, continueStream(), "lost steps in a rollback")
	})
}

// The record of step 6 precedes the CloseRun in each shard's log.
func TestTheStreamOfACanceledRunEndsOnlyAfterItsLastStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, node := newReadingHandler(2)
		setGenerations(node, 9)
		changeRun(node, cancelRun)
		late := new(viewer).start(t, handler, "fields=x,y&first_step=5")
		time.Sleep(fakeshards.CommitDelay / 2)
		node.State.SetClocks(6)
		require.Equal(t, formatEvents(5, 6, 0, 1)+endEvent, late.getEvents())
		for shard := range node.State.ClosedGenerations {
			require.EqualValues(t, 9, node.State.ClosedGenerations[shard].Load())
		}
	})
}

func TestInvalidStreamRequestsAreRefused(t *testing.T) {
	handler, _ := newReadingHandler(4)
	for suffix, expected := range map[string]string{
		"/stream?rewind_id=0000000000000001": api.CodeInvalidState, "/stream?agent=nobody": api.CodeNotFound,
		"/stream?first_step=-1": api.CodeInvalidArgument, "/stream?fields=": api.CodeInvalidArgument,
		"/stream?box=1,2,3": api.CodeInvalidArgument, "/snapshots/1?box=3,0,2,9": api.CodeInvalidArgument,
		"/snapshots/1?fields=id,z":              api.CodeInvalidArgument,
		"/snapshots/3?fields=y,id&box=-9,3,1,3": `{"y":3,"id":"000000"}` + "\n" + `{"y":3,"id":"000001"}` + "\n",
	} {
		require.Equal(t, expected, getOutcome(t, handler, newGetRequest(runPath+suffix)), suffix)
	}
}

// A step of 10 MB takes several scans of many pages each.
func TestViewersShareOneReadAndABlockedOneDelaysNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agentCount, viewerCount = 500, 20
		handler, node := newReadingHandler(agentCount)
		output := []byte(strconv.Quote(strings.Repeat("x", 20_000)))
		var readCount atomic.Int64
		node.GetOutput = func(_, _ int32) []byte {
			readCount.Add(1)
			return output
		}
		blocked := (&viewer{unblocked: make(chan struct{})}).start(t, handler, "first_step=6&fields=x,output")
		var viewers []*viewer
		for index := range viewerCount {
			query := fmt.Sprintf("first_step=6&fields=x,output&box=%d,0,%[1]d,9", index*26)
			viewers = append(viewers, new(viewer).start(t, handler, query))
		}
		time.Sleep(time.Second)
		node.State.SetClocks(6)
		time.Sleep(100 * time.Millisecond)
		for index, viewer := range viewers {
			expected := fmt.Sprintf(":\n\nid: 6\ndata: [{\"x\":%d,\"output\":%s}]\n\n", index*26, output)
			require.True(t, expected == viewer.getText(), "viewer %d", index)
		}
		require.Less(t, readCount.Load(), int64(agentCount+agentCount/5)) // A scan that stops has read ahead.

		close(blocked.unblocked)
		var expected bytes.Buffer
		for agent := range agentCount {
			fmt.Fprintf(&expected, `,{"x":%d,"output":%s}`, agent, output)
		}
		require.True(t, fmt.Sprintf("id: 6\ndata: [%s]\n\n", expected.Bytes()[1:]) == blocked.getEvents())
	})
}

func TestOnlyAllowedOriginsCanReadResponsesAndTheyNeedTheToken(t *testing.T) {
	handler := newTestHandler(t, "secret")
	origin, err := ParseOrigin("HTTPS://Game.example.com:443/")
	require.NoError(t, err)
	handler.AllowedOrigins = []string{origin}
	for _, test := range []struct {
		method, origin string
		status         int
		isReadable     bool
	}{
		{"OPTIONS", "https://game.example.com", http.StatusNoContent, true},
		{"GET", "https://game.example.com", http.StatusUnauthorized, true},
		{"OPTIONS", "https://game.example.com:8443", http.StatusUnauthorized, false},
		{"GET", "", http.StatusUnauthorized, false},
	} {
		request, response := httptest.NewRequest(test.method, "/v1/runs", nil), httptest.NewRecorder()
		request.Header.Set("Origin", test.origin)
		handler.ServeHTTP(response, request)
		require.Equal(t, test.status, response.Code, test)
		require.Equal(t, test.isReadable, response.Header().Get("Access-Control-Allow-Origin") != "", test)
	}
	for _, address := range []string{"*", "null", "example.com", "https://*.a.com", "http://a/page", "http://u@a"} {
		_, err := ParseOrigin(address)
		require.Error(t, err, address)
	}
}
