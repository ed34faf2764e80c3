package simplex

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	testTimeout        = 2 * time.Minute
	testDirectory      = "consensus"
	testRetainedBlocks = 512
)

var discardLogger = slog.New(slog.DiscardHandler)

// hashChain orders payloads that start with the hash of their parent. One in 16 is large enough to be coded.
type hashChain struct {
	delivered watch.Value[[][]byte]
	// beforeDelivery, if set, can fail DeliverPayload.
	beforeDelivery func() error
}

func (c *hashChain) BuildPayload(_ context.Context, parent []byte) ([]byte, error) {
	hash := sha256.Sum256(parent)
	if hash[0]%16 == 3 {
		return bytes.Repeat(hash[:], maxDirectBytes/3/len(hash)+1), nil
	}
	return hash[:], nil
}

func (c *hashChain) VerifyPayload(_ context.Context, parent, payload []byte) error {
	if hash := sha256.Sum256(parent); !bytes.HasPrefix(payload, hash[:]) {
		return errkind.Invalidf("payload does not start with the hash of its parent")
	}
	return nil
}

func (c *hashChain) DeliverPayload(ctx context.Context, payloads ...[]byte) (err error) {
	_, parent := c.LastDelivered()
	for _, payload := range payloads {
		err, parent = errors.Join(err, c.VerifyPayload(ctx, parent, payload)), payload
	}
	if err == nil && c.beforeDelivery != nil {
		err = c.beforeDelivery()
	}
	if err == nil {
		c.delivered.Store(slices.Concat(c.delivered.Load(), payloads))
	}
	return err
}

func (c *hashChain) LastDelivered() (protocol.Height, []byte) {
	height := protocol.Height(len(c.delivered.Load()))
	payload, _ := c.ReadPayload(height)
	return height, payload
}

func (c *hashChain) ReadPayload(height protocol.Height) ([]byte, error) {
	if payloads := c.delivered.Load(); height > 0 && height <= protocol.Height(len(payloads)) {
		return payloads[height-1], nil
	}
	return nil, errkind.ErrUnavailable
}

type testValidator struct {
	chain      *hashChain
	disk       *vfs.MemFS
	engine     *Engine
	recovery   recoveryRecorder
	continuity continuity.Files
	// stop returns the result of Run, and stopped is closed once Run has returned.
	stop    func() error
	stopped chan struct{}
}

// testCluster runs engines with BLS signatures over loopback.
type testCluster struct {
	*p2ptest.Cluster
	t          *testing.T
	fixture    *protocoltest.Fixture
	validators []*testValidator
}

func newTestCluster(t *testing.T, validatorCount int) *testCluster {
	fixture := protocoltest.NewFixture(t, validatorCount)
	c := &testCluster{Cluster: p2ptest.NewCluster(t, fixture), t: t, fixture: fixture}
	for range validatorCount {
		v := newEmptyValidator(t)
		require.NoError(t, v.continuity.MarkKeyUnused())
		c.validators = append(c.validators, v)
	}
	return c
}

// newEmptyValidator returns a validator that has only a copy of its key.
func newEmptyValidator(t *testing.T) *testValidator {
	files := continuity.Locate(filepath.Join(t.TempDir(), "key.json"), t.TempDir(), make([]byte, ed25519.PublicKeySize))
	return &testValidator{chain: &hashChain{}, disk: vfs.NewCrashableMem(), continuity: files}
}

// permitWithout lets the other validators of a new network start without the one at absentIndex.
func (c *testCluster) permitWithout(absentIndex quorum.ValidatorIndex) {
	for index, v := range c.validators {
		if index != int(absentIndex) {
			require.NoError(c.t, v.continuity.Permit(0, absentIndex))
		}
	}
}

func (c *testCluster) openEngine(index int) *Engine {
	engine, err := Open(Config{
		Recovery: &c.validators[index].recovery, Continuity: c.validators[index].continuity,
		Network: c.fixture.Network, Signer: c.fixture.Signers[index], Mesh: c.Meshes[index], FS: c.validators[index].disk,
		Directory: testDirectory, Application: c.validators[index].chain, Logger: discardLogger,
		RetainedBlocks: testRetainedBlocks, Settings: leadership.Settings{BlockInterval: 10 * time.Millisecond, TermDuration: 100 * time.Millisecond},
		GetTopology:    func() collectors.Topology { return collectors.NewTopology(len(c.validators)) },
		FindOldestDuty: func() consensus.Duty { return consensus.Duty{} }, IsUnfitToLead: func() bool { return false }, ObserveLeaderChange: func() {},
		ObserveFinalized: func([]byte) {}, IsCongested: func() bool { return false },
	})
	require.NoError(c.t, err)
	return engine
}

func (c *testCluster) startValidators(indexes ...int) {
	for _, index := range indexes {
		engine, stopped := c.openEngine(index), make(chan struct{})
		ctx, cancel := context.WithCancel(c.t.Context())
		var runErr error
		go func() {
			defer close(stopped)
			runErr = engine.Run(ctx)
		}()
		stop := sync.OnceValue(func() error {
			cancel()
			<-stopped
			return errors.Join(runErr, engine.Close())
		})
		v := c.validators[index]
		v.engine, v.stop, v.stopped = engine, stop, stopped
		c.t.Cleanup(func() { _ = stop() })
		c.StartMesh(index)
	}
}

// cutPower stops validators and drops their unsynced writes.
func (c *testCluster) cutPower(indexes ...int) {
	for _, index := range indexes {
		v := c.validators[index]
		require.NoError(c.t, v.stop())
		c.StopMesh(index)
		v.disk = v.disk.CrashClone(vfs.CrashCloneCfg{})
	}
}

// waitForBlocks waits until the validators have blockCount more blocks than the first has now.
func (c *testCluster) waitForBlocks(blockCount int, indexes ...int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	height := len(c.validators[indexes[0]].chain.delivered.Load()) + blockCount
	for _, index := range indexes {
		v := c.validators[index]
		if payloads, err := v.chain.delivered.WaitUntil(ctx, func(payloads [][]byte) bool { return len(payloads) >= height }); err != nil {
			c.t.Fatalf("validator %d has height %d, expected %d; Run returned %v", index, len(payloads), height, v.stop())
		}
	}
}

// waitForRecovery waits until no validator has lost votes. Until then, such a validator counts against f.
func (c *testCluster) waitForRecovery() {
	for _, v := range c.validators {
		require.Eventually(c.t, func() bool { return !v.recovery.hasLostData.Load() }, testTimeout, time.Millisecond)
	}
}

func TestEngineSurvivesDiskLossAndFullRestart(t *testing.T) {
	c := newTestCluster(t, 4)
	c.startValidators(0, 1, 2, 3)
	c.waitForBlocks(5, 0, 1, 2, 3)

	c.cutPower(3)
	c.waitForBlocks(3*retainedBlocks, 0, 1, 2)
	c.validators[3] = newEmptyValidator(t)
	c.startValidators(3)
	c.waitForRecovery()
	c.cutPower(2)
	c.waitForBlocks(5, 0, 1, 3)

	c.cutPower(0, 1, 3)
	c.validators[0].disk = vfs.NewCrashableMem() // Its application is now ahead of its store.
	c.startValidators(0, 1, 2, 3)
	c.waitForBlocks(5, 0, 1, 2, 3)
	require.Len(t, c.validators[0].engine.NextLeaders(2), 2)
}

// expectHaltUntilRestart starts validator 3, whose store is empty, while validator 2 is down.
func (c *testCluster) expectHaltUntilRestart() {
	c.startValidators(3)
	isRecovered := func() bool { return !c.validators[3].recovery.hasLostData.Load() }
	require.Never(c.t, isRecovered, 3*time.Second, time.Millisecond, "validator 3 voted without the reply of validator 2")
	require.Equal(c.t, pinapi.VotingLostVotes, c.validators[3].engine.GetVotingState())
	c.startValidators(2)
	c.waitForRecovery()
	c.waitForBlocks(5, 0, 1, 2, 3)
}

func TestEngineSurvivesDiskLossWhileAnotherValidatorIsDown(t *testing.T) {
	c := newTestCluster(t, 4)
	c.startValidators(0, 1, 2, 3)
	c.waitForBlocks(5, 0, 1, 2, 3)
	c.cutPower(2, 3)
	c.validators[3] = newEmptyValidator(t)
	c.expectHaltUntilRestart()
}

func TestFirstStartOfAKeyCompletesAQuorum(t *testing.T) {
	for name, isKeyUnused := range map[string]bool{"with a record of the unused key": true, "without that record": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4)
			c.permitWithout(3)
			c.startValidators(0, 1, 2)
			c.waitForBlocks(5, 0, 1, 2)
			c.cutPower(2)
			if !isKeyUnused {
				c.validators[3] = newEmptyValidator(t)
				c.expectHaltUntilRestart()
				return
			}
			c.startValidators(3)
			c.waitForBlocks(5, 0, 1, 3)
		})
	}
}

// A rollback to before their first votes leaves three validators in this state, and the fourth with the only copy of the chain.
func TestQuorumOfUnusedKeysWaitsForTheLastValidator(t *testing.T) {
	c := newTestCluster(t, 4)
	c.startValidators(0, 1, 2)
	isVoting := func() bool { return c.validators[0].engine.GetVotingState() == pinapi.VotingActive }
	require.Never(t, isVoting, 3*time.Second, time.Millisecond)
	c.startValidators(3)
	c.waitForBlocks(5, 0, 1, 2, 3)
}

func TestBlockIsDeliveredOnlyAfterItsFinalizationIsOnDisk(t *testing.T) {
	c := newTestCluster(t, 1)
	v, errDelivery := c.validators[0], errors.New("delivery failed")
	var crashed *vfs.MemFS
	v.chain.beforeDelivery = func() error {
		crashed = v.disk.CrashClone(vfs.CrashCloneCfg{})
		return errDelivery
	}
	c.startValidators(0)
	<-v.stopped
	require.ErrorIs(t, v.stop(), errDelivery)

	recovered, err := openStore(crashed, testDirectory, c.fixture.Network, discardLogger)
	require.NoError(t, err)
	defer recovered.db.Close()
	entry, err := recovered.readArchiveEntry(1)
	require.NoError(t, err)
	require.NoError(t, entry.Finalization.Verify(c.fixture.Network.ValidatorSet))
	records, err := recovered.loadRecords()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(records, func(r Record) bool { return r.Block != nil && r.Block.Header == entry.Header }))
	require.True(t, slices.ContainsFunc(records, func(r Record) bool { return r.Vote != nil && r.Vote.Ballot == entry.Finalization.Ballot }))
}

func TestPruningTheLogKeepsEvidenceAndLaterViews(t *testing.T) {
	engine := newTestCluster(t, 1).openEngine(0)
	defer engine.Close()
	records := []Record{{Vote: &Vote{Ballot: NewNullifyBallot(1, 1)}}, {Vote: &Vote{Ballot: NewNullifyBallot(1, 2)}}, {Vote: &Vote{Ballot: NewNullifyBallot(2, 2)}}}
	evidence := Evidence{Signer: 7, First: *records[0].Vote, Second: Vote{Ballot: Ballot{Finalize, BlockRef{View: 1, Height: 1}}}}
	require.NoError(t, engine.store.writeEvidence(evidence))
	require.NoError(t, engine.commitWrite(WriteLog{Records: records}))
	require.NoError(t, engine.commitWrite(WriteLog{PruneBelow: secondTermView}))

	remaining, err := engine.store.loadRecords()
	require.NoError(t, err)
	require.Equal(t, records[1:], remaining)
	listed, err := engine.ListEvidence()
	require.NoError(t, err)
	require.Equal(t, []consensus.Evidence{{Signer: 7, View: 1 << 32, Votes: [2]consensus.Vote{
		{Kind: "nullify", View: 1 << 32, Height: 1}, {Kind: "finalize", View: 1, Height: 1},
	}}}, listed)
}

func TestFullQueueIsBackpressure(t *testing.T) {
	engine := newTestCluster(t, 2).openEngine(0)
	defer engine.Close()
	transport := engine.transport
	transport.isStarted.Store(true)
	const messageCount = 2 * controlQueueLength
	go func() {
		for nonce := range uint64(messageCount) {
			transport.receiveMessage(transport.voteChannel, 1, EncodeMessage(&RecoveryRequest{nonce}))
		}
	}()
	require.Eventually(t, func() bool { return len(transport.controlEvents) == controlQueueLength }, testTimeout, time.Millisecond)
	for nonce := range uint64(messageCount) {
		require.Equal(t, Received{1, &RecoveryRequest{nonce}}, <-transport.controlEvents)
	}
}

func TestOnlyRequestedBlocksAndSegmentsAreDecoded(t *testing.T) {
	engine := newTestCluster(t, 2).openEngine(0)
	defer engine.Close()
	transport, h := engine.transport, newHarness(t, 4)
	transport.isStarted.Store(true)
	block, ref := h.newBlock(1, genesisRef, "a")
	for request, reply := range map[Message]Message{&BlockRequest{ref}: block, &SegmentRequest{1, 1}: h.buildSegment(1)} {
		transport.receiveMessage(transport.blockChannel, 1, EncodeMessage(reply))
		require.Empty(t, transport.payloadEvents)
		transport.sendMessage(request, 1)
		channel, _ := transport.getRoute(reply)
		for range 2 {
			transport.receiveMessage(channel, 1, EncodeMessage(reply))
		}
		require.Len(t, transport.payloadEvents, 1)
		<-transport.payloadEvents
	}
}
