package simplex

import (
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

type recoveryRecorder struct{ hasLostData atomic.Bool }

func (r *recoveryRecorder) RecordDataLoss()                { r.hasLostData.Store(true) }
func (r *recoveryRecorder) RecordRecovery(protocol.Height) { r.hasLostData.Store(false) }

// countRepliesUntilRecovery lets one peer after another report a stall and certificates.
func (h *harness) countRepliesUntilRecovery(certificates ...*Certificate) (replyCount int) {
	for ; h.machine.recovery.isActive; replyCount++ {
		h.advanceClock(time.Minute)
		h.receiveMessage(h.peers[replyCount], &RecoveryReply{Nonce: h.machine.recovery.poll.nonce, IsStalled: true, Certificates: certificates})
	}
	return replyCount
}

func TestEmptyLogDoesNotCountInItsOwnPoll(t *testing.T) {
	for validatorCount, expectedCount := range map[int]int{3: 2, 4: 3, 5: 3, 6: 4, 7: 5} {
		h := newHarness(t, validatorCount)
		_, ref := h.newBlock(firstView, genesisRef, "a")
		h.log, h.hasLostVotes = nil, true
		h.restartMachine()
		h.receiveCertificate(Ballot{Finalize, ref})
		h.advanceClock(time.Minute)
		require.NotEmpty(t, h.log)
		h.restartMachine()
		require.Equal(t, expectedCount, h.countRepliesUntilRecovery(), "%d validators", validatorCount)

		h.receiveCertificate(NewComplainBallot(2))
		h.restartMachine()
		require.Equal(t, quorum.ComputeQuorum(validatorCount)-1, h.countRepliesUntilRecovery(), "the log counts again after a recovery")
	}
}

func TestEmptyLogDoesNotCountInItsOwnPollOfAnEpochWithoutBlocks(t *testing.T) {
	h := newHarness(t, 4)
	h.log, h.hasLostVotes = nil, true
	h.restartMachine()
	require.Equal(t, 3, h.countRepliesUntilRecovery(h.signCertificate(NewComplainBallot(2))))
}

func TestValidatorWithLostVotesRepliesOnlyAfterItsFirstPoll(t *testing.T) {
	h := newHarness(t, 4)
	h.hasLostVotes = true
	h.restartMachine()
	h.receiveMessage(h.peers[0], &RecoveryRequest{})
	require.Empty(t, listSent[*RecoveryReply](h))
	h.answerPoll(RecoveryReply{})
	h.receiveMessage(h.peers[0], &RecoveryRequest{})
	require.Len(t, listSent[*RecoveryReply](h), 1)
}

func TestLogThatLacksACertifiedVoteDoesNotCountInItsOwnPoll(t *testing.T) {
	for isDiskOld, expectedCount := range map[bool]int{false: 2, true: 3} {
		h := newHarness(t, 4)
		recordCount := len(h.log)
		ballot := Ballot{Notarize, h.receiveProposal(firstView, genesisRef, "a")}
		withOwnVote := *h
		withOwnVote.peers = []quorum.ValidatorIndex{h.self, h.peers[0], h.peers[1]}
		if isDiskOld {
			h.log = h.log[:recordCount]
		}
		h.restartMachine()
		require.Equal(t, expectedCount, h.countRepliesUntilRecovery(withOwnVote.signCertificate(ballot)))
		require.Equal(t, isDiskOld, len(listEffects[ReportLostVotes](h)) == 1)
	}
}

// startsWithLoss opens the engine of validator 0, commits writes and closes it. It reports whether Open found a loss.
func (c *testCluster) startsWithLoss(previousDirectory string, writes ...WriteLog) bool {
	var recorder recoveryRecorder
	v := c.validators[0]
	engine, err := Open(Config{
		Network: c.fixture.Network, Signer: c.fixture.Signers[0], Mesh: p2ptest.NewCluster(c.t, c.fixture).Meshes[0], FS: v.disk, Directory: testDirectory,
		PreviousDirectory: previousDirectory, Continuity: v.continuity, Application: v.chain, Recovery: &recorder, Logger: discardLogger,
	})
	require.NoError(c.t, err)
	for _, write := range writes {
		require.NoError(c.t, engine.commitWrite(write))
	}
	require.NoError(c.t, engine.Close())
	return recorder.hasLostData.Load()
}

func TestLossOfVotesOutlastsARestart(t *testing.T) {
	c := newTestCluster(t, 1)
	require.False(t, c.startsWithLoss(""), "the key is unused")
	require.False(t, c.startsWithLoss(""))

	c.validators[0] = newEmptyValidator(t)
	require.True(t, c.startsWithLoss(""))
	require.True(t, c.startsWithLoss("", WriteLog{Records: []Record{{Vote: &Vote{Ballot: NewComplainBallot(2)}}}, HasLostVotes: true}))
	require.True(t, c.startsWithLoss("", WriteLog{HasLostData: true}))
	require.True(t, c.startsWithLoss("", WriteLog{}))
	require.False(t, c.startsWithLoss("", WriteLog{HasLostVotes: true}))
	require.True(t, c.startsWithLoss(""))
}

func TestKeyIsUsedAfterARunWithAnotherDataDirectoryOrKeyPath(t *testing.T) {
	for _, isKeyPathShared := range []bool{true, false} {
		c, keyPath, dataDirectory := newTestCluster(t, 1), filepath.Join(t.TempDir(), "key.json"), t.TempDir()
		identityKey := c.fixture.Keys[0].Validator().IdentityKey
		original, edited := newEmptyValidator(t), newEmptyValidator(t)
		original.continuity = continuity.Locate(keyPath, dataDirectory, identityKey)
		require.NoError(t, original.continuity.MarkKeyUnused())
		edited.continuity = continuity.Locate(filepath.Join(t.TempDir(), "key.json"), dataDirectory, identityKey)
		if isKeyPathShared {
			edited.continuity = continuity.Locate(keyPath, t.TempDir(), identityKey)
		}
		c.validators[0] = edited
		require.Equal(t, !isKeyPathShared, c.startsWithLoss("", WriteLog{}))
		c.validators[0] = original
		require.True(t, c.startsWithLoss(""))
	}
}

func TestStoreOfAnEarlierReleaseIsAdoptedOnce(t *testing.T) {
	const previousDirectory = "previous"
	vote := Record{Vote: &Vote{Ballot: NewComplainBallot(2)}}
	for name, test := range map[string]struct {
		directory                string
		key                      []byte
		value                    any
		hasPayloads, isAdoptable bool
	}{
		"votes":                          {directory: testDirectory, key: encodeRecordKey(vote), value: &vote, isAdoptable: true},
		"no loss":                        {directory: testDirectory, key: []byte{recoveryPrefix}, value: false, isAdoptable: true},
		"lost votes":                     {directory: testDirectory, key: []byte{recoveryPrefix}, value: true},
		"previous epoch":                 {directory: previousDirectory, key: encodeRecordKey(vote), value: &vote, isAdoptable: true},
		"previous epoch, later blocks":   {directory: previousDirectory, key: encodeRecordKey(vote), value: &vote, hasPayloads: true},
		"no store in the previous epoch": {directory: "other", key: encodeRecordKey(vote), value: &vote},
	} {
		t.Run(name, func(t *testing.T) {
			c, v := newTestCluster(t, 1), newEmptyValidator(t)
			c.validators[0] = v
			if test.hasPayloads {
				v.chain.delivered.Store([][]byte{{1}})
			}
			legacy, err := openStore(v.disk, test.directory, c.fixture.Network, discardLogger)
			require.NoError(t, err)
			require.NoError(t, legacy.db.Set(test.key, protocol.MustEncodeRLP(test.value), pebble.Sync))
			require.NoError(t, legacy.db.Close())
			backup := v.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			require.Equal(t, !test.isAdoptable, c.startsWithLoss(previousDirectory))
			require.Equal(t, !test.isAdoptable, c.startsWithLoss(previousDirectory, WriteLog{HasLostVotes: !test.isAdoptable}))
			require.Equal(t, !test.isAdoptable, c.startsWithLoss(previousDirectory))
			v.disk = backup
			require.True(t, c.startsWithLoss(previousDirectory))
		})
	}
}

func TestPermittedValidatorsResumeFromBackupsOfDifferentAges(t *testing.T) {
	c := newTestCluster(t, 4)
	c.permitWithout(3)
	var backups []*testValidator
	for index := range 3 {
		c.startValidators(0, 1, 2)
		c.waitForBlocks(3*pipelineDepth, 0, 1, 2)
		c.cutPower(0, 1, 2)
		backup := newEmptyValidator(t)
		backup.disk = c.validators[index].disk.CrashClone(vfs.CrashCloneCfg{})
		backup.chain.delivered.Store(c.validators[index].chain.delivered.Load())
		backups = append(backups, backup)
	}
	for index, backup := range backups {
		require.NoError(t, backup.continuity.Permit(0, 3))
		c.validators[index] = backup
	}
	c.startValidators(0, 1, 2)
	c.waitForBlocks(5, 2, 1, 0)
}

func TestFinalizeVoteThatARecoveryExplainsIsNoEvidence(t *testing.T) {
	for distance, expectedCount := range map[View]int{0: 1, pipelineDepth - 1: 1, pipelineDepth: 0} {
		h := newHarness(t, 4)
		h.receiveVotes(NewNullifyBallot(firstView, 2), h.peers[1])
		h.receiveVotes(Ballot{Finalize, BlockRef{View: firstView + distance, Height: 1}}, h.peers[1])
		require.Len(t, listEffects[ReportEvidence](h), expectedCount, "distance %d", distance)
	}
}

func TestCompletedPollOutlastsARestartBeforeTheFirstVote(t *testing.T) {
	h := newHarness(t, 4)
	_, ref := h.newBlock(firstView, genesisRef, "a")
	h.log, h.hasLostVotes = nil, true
	h.restartMachine()
	h.receiveCertificate(Ballot{Finalize, ref})
	nonce := h.machine.recovery.poll.nonce
	for _, peer := range h.peers {
		require.True(t, h.hasLostVotes)
		h.receiveMessage(peer, &RecoveryReply{Nonce: nonce})
	}
	require.True(t, h.machine.recovery.isActive)
	h.restartMachine()
	require.Equal(t, ref.View, h.machine.getBaseView())
	require.Equal(t, 2, h.countRepliesUntilRecovery())
}

func TestDataLossIsStoredUntilTheRecoveredHeightIsDelivered(t *testing.T) {
	h := newHarness(t, 4)
	_, ref := h.newBlock(firstView, genesisRef, "a")
	h.log, h.hasLostVotes = nil, true
	h.restartMachine()
	h.receiveCertificate(Ballot{Finalize, ref})
	h.answerPoll(RecoveryReply{})
	require.False(t, h.hasLostVotes)
	require.True(t, h.hasLostData, "the poll has ended")

	h.restartAndRecover()
	h.receiveCertificate(NewComplainBallot(2))
	require.False(t, h.machine.recovery.isActive)
	require.True(t, h.hasLostData, "the recovery has ended")

	h.stepMachine(Skipped{ref.Height})
	h.receiveCertificate(NewComplainBallot(3))
	require.False(t, h.hasLostData)
}

// deliveredApplication has the payloads up to height.
type deliveredApplication struct {
	consensus.Application
	height protocol.Height
}

func (a deliveredApplication) LastDelivered() (protocol.Height, []byte) { return a.height, nil }

func TestRecoveredHeightOmitsTheRepetitionsOfTheLastPayload(t *testing.T) {
	const repetitionCount = 9
	h := newHarness(t, 4)
	last := h.network.GenesisPayload().NewChild(1).Seal()
	segment := h.buildSegment(repetitionCount)
	block, ref := h.newBlock(repetitionCount+1, segment.Finalization.BlockRef, string(last.Encoding))
	h.receiveCertificate(Ballot{Finalize, ref})
	h.restartMachine()
	h.answerPoll(RecoveryReply{IsRecovering: true, Certificates: []*Certificate{h.signCertificate(Ballot{Finalize, ref})}})
	require.Len(t, listEffects[ReportRecovery](h), 1)
	require.Empty(t, listEffects[ReportRecoveredBlock](h))
	h.receiveMessage(h.peers[0], block)
	reports := listEffects[ReportRecoveredBlock](h)
	require.Len(t, reports, 1)

	r := &runtime{Engine: &Engine{config: Config{Network: h.network, Application: deliveredApplication{}}}}
	require.Equal(t, last.Height, r.getChainHeight(reports[0]))
	r.config.Application = deliveredApplication{height: last.Height}
	require.Equal(t, last.Height, r.getChainHeight(ReportRecoveredBlock{Height: ref.Height}))
}

func TestOldLogThatNoCertificateExposesDoesNotCountInItsOwnPoll(t *testing.T) {
	h := newHarness(t, 4)
	recordCount := len(h.log)
	h.receiveProposal(firstView, genesisRef, "a")
	require.Greater(t, len(h.log), recordCount)
	h.log, h.hasLostVotes = h.log[:recordCount], true
	h.restartMachine()
	require.Equal(t, 3, h.countRepliesUntilRecovery())
}

func TestSoleValidatorVotesAfterACrashBeforeItsCertificateIsLogged(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 1)
	h := &harness{t: t, network: fixture.Network, signers: fixture.Signers, decoder: NewDecoder(fixture.Network), topology: collectors.NewTopology(1)}
	ref := BlockRef{View: firstView, Height: 1}
	h.log = []Record{{Vote: h.signVote(h.self, Ballot{Notarize, ref})}}
	h.restartMachine()
	require.Len(t, listEffects[ReportRecovery](h), 1)
}

func TestSoleValidatorResumesOnlyWithItsLastVotes(t *testing.T) {
	c := newTestCluster(t, 1)
	v := c.validators[0]
	var disks []*vfs.MemFS
	for range 2 {
		disks = append(disks, v.disk.CrashClone(vfs.CrashCloneCfg{}))
		c.startValidators(0)
		c.waitForBlocks(pruneStepViews+retainedBlocks, 0)
		c.cutPower(0)
	}
	for _, v.disk = range disks { // The first is empty, and the second old.
		c.startValidators(0)
		select {
		case <-v.stopped:
		case <-time.After(testTimeout):
		}
		require.ErrorContains(t, v.stop(), "lacks this validator's vote for block")
		c.StopMesh(0)
	}
}
