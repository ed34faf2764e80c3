package rpc

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesPassTheHostCheckAndGetNoCORSHeader(t *testing.T) {
	node := startNode(t, func(config *Config) {
		config.Pages = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
	})
	for host, expectedStatus := range map[string]int{"localhost:8545": http.StatusNoContent, "rpc.example": http.StatusForbidden} {
		request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.server.Address(), nil))(t)
		request.Host = host
		request.Header.Set("Origin", "http://"+host) // A browser sends it for the page's own module scripts.
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, host)
		require.Empty(t, response.Header.Get("Access-Control-Allow-Origin"))
	}
}
