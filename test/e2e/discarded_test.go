package e2e

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/operator/netchange"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// restoreValidators kills the first count validators, and prepares each to resume from backupDirectory, with flags.
func (n *syncNetwork) restoreValidators(count int, backupDirectory string, flags ...string) {
	for index := range count {
		n.killValidator(index, "data", "derived", "key.json.epochs")
	}
	for index := range count {
		for _, name := range []string{"data", "derived"} {
			copyFiles(n.t, backupDirectory+"/"+name, n.getPath(index, name))
		}
		runProgram(n.t, "pinchain", append(n.listRecoverArguments(index, "resume-from-backup"), flags...)...)
	}
}

// delayCertificate withholds the certificates for followers. It saves the first one, and the node's next process serves that.
func delayCertificate(isActive func() bool) p2p.Hooks {
	path := os.Args[3] + ".certificate"
	delayed, _ := os.ReadFile(path)
	var firstReply sync.Once
	return p2p.Hooks{WrapService: func(config *p2p.ServiceConfig) {
		if serve := config.Serve; config.ID == p2p.ChannelLatestCertificate {
			config.Serve = func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
				if delayed != nil {
					return delayed, nil
				}
				reply, err := serve(from, request)
				if err != nil || !isActive() {
					return reply, err
				}
				firstReply.Do(func() { _ = os.WriteFile(path, reply, 0o600) })
				return nil, errors.New("the certificate is withheld")
			}
		}
	}}
}

// startFaultyValidator is startValidator with a key of meshFaults.
func (n *syncNetwork) startFaultyValidator(index int, fault string) {
	program, err := os.Executable()
	require.NoError(n.t, err)
	spec, configPath := devnet.NewValidatorSpec(program, n.Directory, index)
	spec.Command = []string{program, faultyNodeCommand, fault, configPath}
	n.Validators[index].Process, err = process.Start(spec)
	require.NoError(n.t, err)
}

// A certificate of the discarded blocks reaches the follower after the restore, as from a socket buffer or a dishonest upstream.
func TestFollowerDoesNotAnswerFromDiscardedBlocks(t *testing.T) {
	runInParallel(t)
	const validatorCount = 2
	n := startSyncNetwork(t, validatorCount, 1000, allowFollower)
	n.sendTransfer(0)
	backupDirectory, backupNonce := n.createBackup(0), n.nonce
	n.killValidator(1)
	for index := range validatorCount {
		n.startFaultyValidator(index, "delay-certificate")
	}
	follower := n.startFollower()
	discarded := n.sendTransfer(0)
	proof, err := n.Validators[0].Client.GetReceiptProof(t.Context(), discarded.TxHash)
	require.NoError(t, err)
	waitForStatus(t, follower.Client, func(status pinapi.NodeStatus) bool { return status.CertifiedHeight >= discarded.BlockNumber.Uint64() })
	for index := range validatorCount {
		require.NoError(t, os.WriteFile(n.getPath(index, "node.toml"+faultFlagSuffix), nil, 0o600))
	}
	require.Eventually(t, func() bool {
		_, err := follower.TransactionReceipt(t.Context(), discarded.TxHash)
		return client.IsSyncing(err)
	}, waitTimeout, pollInterval)

	n.restoreValidators(validatorCount, backupDirectory)
	for index := range validatorCount {
		n.startFaultyValidator(index, "delay-certificate")
	}
	for deadline, hasExited := time.Now().Add(waitTimeout), false; !hasExited; {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := follower.TransactionReceipt(ctx, discarded.TxHash)
		cancel()
		require.Error(t, err, "the follower has returned a discarded receipt")
		require.True(t, time.Now().Before(deadline), "the follower has not exited")
		select {
		case <-follower.process.Exited(): // The new blocks have passed its own.
			hasExited = true
		case <-time.After(pollInterval):
		}
	}

	n.nonce = backupNonce
	require.NotEqual(t, discarded.BlockHash, n.sendTransfer(0).BlockHash)
	_, err = n.Validators[0].Client.Verifier().VerifyReceipt(discarded.TxHash, proof)
	knownbug.ExpectFailure(t, "proof of the discarded block", func(t testing.TB) { require.Error(t, err, "proof of the discarded block") })
}

// The absent validator keeps running, so it offers the change both before and after the first new block.
func TestDiscardedChangeStopsNoRestoredValidator(t *testing.T) {
	runInParallel(t)
	const absent = 3
	n := &epochNetwork{syncNetwork: startSyncNetwork(t, 4, 1000, func(*node.Config) {}, setBlockInterval(50*time.Millisecond))}
	require.NoError(t, n.Simulator.Controller().Configure(t.Context(), powsim.Settings{MiningPaused: true})) // So the change has no anchor.
	n.sendTransfer(0)
	backupDirectory := n.createBackup(0)
	n.startValidator(0)
	require.NoError(t, n.signChange(netchange.Edits{}, 4, 0, 1, 2)(t.Context()))
	n.waitUntil(absent, func(status pinapi.NodeStatus) bool { return status.Epoch == 1 })
	n.restoreValidators(absent, backupDirectory, "--absent", "validator-3")
	for index := range absent {
		n.startValidator(index)
	}
	for index := range absent {
		n.sendTransfer(index)
	}

	waitForOffer := func(index int) {
		n.waitUntil(index, func(pinapi.NodeStatus) bool { return strings.Contains(n.readLog(index), "ignoring a change") })
		require.Zero(t, n.waitForBlocks(index, 1).Epoch)
	}
	for index := range absent {
		waitForOffer(index)
	}
	n.killValidator(0)
	require.NoError(t, os.Truncate(n.getPath(0, "node.log"), 0))
	n.startValidator(0)
	waitForOffer(0)
	n.sendTransfer(0)
}
