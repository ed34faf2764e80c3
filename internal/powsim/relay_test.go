package powsim

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/powsim/relay"
)

func TestRelayCachesBlocksAndPreservesASplit(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, HistoryConfig{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = relay.New(slog.New(slog.DiscardHandler)).Serve(cluster.ctx, listener, cluster.PeerAddresses()[0])
	}()
	connect := func(name string) testObserver { return cluster.dialObserver(name, listener.Addr().String()) }
	first, second, separated := connect("first"), connect("second"), connect("separated")
	_, err = cluster.Split(cluster.ctx, [][]string{nil, {"separated"}}, 0)
	require.NoError(t, err)
	hash := cluster.mineBlocks(1).Hash
	request := newGetData(wire.InvTypeBlock, hash)

	require.Equal(t, hash, first.queryTip())
	block := exchangeMessage[*wire.MsgBlock](first, request)
	require.Equal(t, hash, block.BlockHash())
	require.NotEqual(t, hash, separated.queryTip())
	require.Equal(t, request.InvList, exchangeMessage[*wire.MsgNotFound](separated, request).InvList)

	require.NoError(t, os.Remove(filepath.Join(cluster.config.Directory, backgroundDirectoryName, hash.String())))
	require.Equal(t, hash, second.queryTip())
	require.Equal(t, block, exchangeMessage[*wire.MsgBlock](second, request), "only the relay still has the block")
}
