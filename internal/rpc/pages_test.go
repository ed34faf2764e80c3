package rpc

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesPassTheHostCheckAndGetNoCORSHeader(t *testing.T) {
	handler := startNode(t, func(config *Config) {
		config.Pages = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
	}).server.newHandler()
	for host, expectedStatus := range map[string]int{"localhost:8545": http.StatusNoContent, "rpc.example": http.StatusForbidden} {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Host = host
		request.Header.Set("Origin", "http://"+host) // A browser sends it for the page's own module scripts.
		handler.ServeHTTP(response, request)
		require.Equal(t, expectedStatus, response.Code, host)
		require.Empty(t, response.Header().Get("Access-Control-Allow-Origin"))
	}
}
