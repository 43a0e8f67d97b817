package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterimResponsesGoOnlyToAClientThatAsks(t *testing.T) {
	for preference, expected := range map[string]int{"": http.StatusOK, "processing": http.StatusProcessing} {
		synctest.Test(t, func(t *testing.T) {
			request, response := httptest.NewRequest(http.MethodPut, "/", nil), httptest.NewRecorder()
			request.Header.Set("Prefer", preference)
			require.NoError(t, runWithInterimResponses(response, request, nil, func() error {
				time.Sleep(2 * interimInterval)
				return nil
			}))
			require.Equal(t, expected, response.Code, "the first status")
		})
	}
}
