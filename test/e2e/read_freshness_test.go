package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// faultyNodeCommand makes the test binary run a node. Its arguments are a key of meshFaults and the path of node.toml.
	faultyNodeCommand = "run-faulty-node"
	// A node's fault is active while the file with this suffix exists beside its node.toml.
	faultFlagSuffix = ".fault"
	// staleReadWindow is how long a fault lasts after the reads have begun. It is shorter than a lease.
	staleReadWindow = time.Second
)

var meshFaults = map[string]func(isActive func() bool) p2p.Hooks{
	"lose-checkpoint-votes": loseCheckpointVotes, "replay-to-followers": replayToFollowers, "delay-certificate": delayCertificate,
}

func init() {
	if len(os.Args) != 4 || os.Args[1] != faultyNodeCommand {
		return
	}
	isActive := func() bool {
		_, err := os.Stat(os.Args[3] + faultFlagSuffix)
		return err == nil
	}
	config, err := node.LoadConfig(os.Args[3])
	if err == nil {
		err = node.RunWithHooks(context.Background(), config, config.NewLogger(os.Stderr), node.Hooks{Mesh: meshFaults[os.Args[2]](isActive)})
	}
	panic(err)
}

// loseCheckpointVotes is a fault of the network, not of the validator, which therefore does not count against f.
func loseCheckpointVotes(isActive func() bool) p2p.Hooks {
	return p2p.Hooks{WrapChannel: func(config *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
		if handle := config.Handle; config.ID == p2p.ChannelCheckpointVote {
			config.Handle = func(from quorum.ValidatorIndex, message []byte) {
				if !isActive() {
					handle(from, message)
				}
			}
		}
		return send
	}}
}

// replayToFollowers repeats the last honest height proof, as a message or as a reply, and withholds new certificates.
func replayToFollowers(isActive func() bool) p2p.Hooks {
	var lastProof atomic.Pointer[[]byte]
	replaceProof := func(proof []byte) []byte {
		if !isActive() {
			lastProof.Store(&proof)
		}
		return *lastProof.Load()
	}
	return p2p.Hooks{
		WrapChannel: func(config *p2p.ChannelConfig, send p2p.SendFunc) p2p.SendFunc {
			if config.ID != p2p.ChannelHeightProof {
				return send
			}
			return func(to quorum.ValidatorIndex, message []byte) bool { return send(to, replaceProof(message)) }
		},
		WrapService: func(config *p2p.ServiceConfig) {
			serve, id := config.Serve, config.ID
			config.Serve = func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
				reply, err := serve(from, request)
				if id == p2p.ChannelLatestCertificate && isActive() {
					return nil, errors.New("the certificate is withheld")
				}
				if id == p2p.ChannelHeightProof && err == nil {
					reply = replaceProof(reply)
				}
				return reply, err
			}
		},
	}
}

// startFaultyNode returns the path of the file that activates fault.
func startFaultyNode(t *testing.T, fault, configPath string) (flagPath string) {
	program, err := os.Executable()
	require.NoError(t, err)
	child, err := process.Start(process.Spec{Name: configPath, Command: []string{program, faultyNodeCommand, fault, configPath}, LogPath: configPath + ".log"})
	require.NoError(t, err)
	t.Cleanup(child.Kill)
	return configPath + faultFlagSuffix
}

// retryWhileSyncing returns the first result of call that is not a refusal, which is never a wrong answer.
func retryWhileSyncing[Result any](call func() (Result, error)) (Result, error) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if result, err := call(); !client.IsSyncing(err) || time.Now().After(deadline) {
			return result, err
		}
	}
}

// checkReadsAfterAReceipt activates the faults of flagPaths, gets a verified receipt from validator 0, and then reads at readers.
func (n *lyingNetwork) checkReadsAfterAReceipt(flagPaths []string, readers ...*client.Client) {
	t, ctx := n.t, n.t.Context()
	for _, reader := range slices.Concat(n.nodes, readers) {
		waitForStatus(t, reader, func(pinapi.NodeStatus) bool { return true })
		_, err := retryWhileSyncing(func() (uint64, error) { return reader.BlockNumber(ctx) })
		require.NoError(t, err)
	}
	for _, path := range flagPaths {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	n.honest = n.nodes
	receipt, err := retryWhileSyncing(func() (*types.Receipt, error) { return n.sendTransfer(n.nodes[0]) })
	require.NoError(t, err)

	var reads sync.WaitGroup
	for index, reader := range readers {
		reads.Go(func() {
			_, err := retryWhileSyncing(func() (*types.Receipt, error) { return reader.TransactionReceipt(ctx, receipt.TxHash) })
			assert.NoError(t, err, "receipt at reader %d", index)
		})
		reads.Go(func() {
			nonce, err := retryWhileSyncing(func() (uint64, error) { return reader.NonceAt(ctx, crypto.PubkeyToAddress(n.key.PublicKey), nil) })
			assert.NoError(t, err)
			assert.Equal(t, n.nonce, nonce, "nonce at reader %d", index)
		})
	}
	time.Sleep(staleReadWindow)
	for _, path := range flagPaths {
		assert.NoError(t, os.Remove(path))
	}
	reads.Wait()
}

// Only validator 0 certifies the block, so a whole quorum shows an older one.
func TestReadAtAnotherValidatorCoversAVerifiedReceipt(t *testing.T) {
	runInParallel(t)
	network := startHonestNetwork(t)
	var flagPaths []string
	for index := 1; index < len(network.nodes); index++ {
		flagPaths = append(flagPaths, startFaultyNode(t, "lose-checkpoint-votes", network.killValidator(index)))
	}
	network.checkReadsAfterAReceipt(flagPaths, network.nodes[1:]...)
}

func TestReadAtAFollowerOfOneLyingUpstreamCoversAVerifiedReceipt(t *testing.T) {
	runInParallel(t)
	network := startHonestNetwork(t)
	upstream, err := node.LoadConfig(network.getConfigPath(3))
	require.NoError(t, err)
	addresses, err := process.ReserveAddresses(1)
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `
		genesis_file = %q
		follower.upstream = ["validator-3"]
		validators.peer_addresses = ["", "", "", %q]
		external.peers = [%q]
		rpc.listen_address = %q`,
		upstream.GenesisFile, upstream.Validators.ListenAddress, upstream.External.Peers[0], addresses[0]), 0o600))
	startNodeProcess(t, configPath)

	upstream.Follower.AllowedKeys = []hexutil.Bytes{hexutil.MustDecode(waitForLogMatch(t, configPath, identityKeyPattern)[1])}
	upstreamPath := network.killValidator(3)
	require.NoError(t, configfile.WriteTOML(upstreamPath, upstream, 0o600))
	flagPath := startFaultyNode(t, "replay-to-followers", upstreamPath)
	var follower *client.Client
	require.Eventually(t, func() bool {
		follower, err = client.Dial(t.Context(), "http://"+addresses[0], upstream.GenesisFile)
		return err == nil
	}, waitTimeout, pollInterval)
	defer follower.Close()
	network.checkReadsAfterAReceipt([]string{flagPath}, follower)
}
