package endscan

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/protocol"
)

// missBlocks restarts the node after the chain has grown by 128 blocks.
func (h *harness) missBlocks() {
	h.mineOnTime(128)
	h.restartNode()
}

// requireLastingRefusal fails if any timeout of up to a day permits an answer.
func (h *harness) requireLastingRefusal() {
	h.t.Helper()
	for _, delay := range []time.Duration{0, 10 * time.Second, time.Minute, 24 * time.Hour} {
		time.Sleep(delay)
		require.ErrorContains(h.t, h.scanAndCheck(), SkipCommand, "after %s", delay)
	}
}

func TestNoTimeoutPermitsAnAnswer(t *testing.T) {
	for name, connectPeers := range map[string]func(h *harness){
		"unreachable peer": func(*harness) {},
		"lagging peer":     func(h *harness) { h.receiveChain(h.chain.GetTipNode().Ancestor(130)) },
		"stopped chain": func(h *harness) {
			time.Sleep(h.gate.period)
			h.receiveChain(h.chain.GetTipNode())
		},
		"lagging peer whose tip is dated ahead": func(h *harness) {
			block := h.chain.External.MineCustomBlock(h.chain.Tip.Ancestor(30), func(block *wire.MsgBlock) { block.Header.Timestamp = time.Now().Add(time.Hour) })
			nodes, err := h.Headers().AddHeaders([]wire.BlockHeader{block.Header})
			require.NoError(h.t, err)
			h.receiveChain(nodes[0])
		},
		"withheld bodies": func(h *harness) {
			h.receiveChain(h.chain.GetTipNode())
			h.tip.Store(h.chain.GetTipNode().Ancestor(20))
		},
		"interrupted download": func(h *harness) {
			h.receiveChain(h.chain.GetTipNode())
			h.tip.Store(h.chain.GetTipNode().Ancestor(100))
			h.peers[0].IsComplete = false
		},
		"lagging peer beside an unreachable one": func(h *harness) {
			h.peers = append(h.peers, h.peers[0])
			h.receiveChain(h.chain.GetTipNode().Ancestor(20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClock(t, func(t *testing.T, h *harness) {
				h.missBlocks()
				connectPeers(h)
				h.requireLastingRefusal()
				h.requestSkip()
				require.NoError(t, h.scanAndCheck())
			})
		})
	}
}

func TestStartingNodeWaitsForAPeerThatCatchesUpAtAnyRate(t *testing.T) {
	runWithClock(t, func(t *testing.T, h *harness) {
		h.missBlocks()
		tip := h.chain.GetTipNode()
		for height := h.gate.scanner.Scanned.Height; height <= tip.Height(); height++ {
			h.receiveChain(tip.Ancestor(height))
			require.Equal(t, uint32(tip.Height()-height+1) < h.network.External.SuperfinalDepth(), h.scanAndCheck() == nil, "at height %d of %d", height, tip.Height())
		}
	})
}

func TestStartingNodeWaitsForAnnouncedDeepBlocksOfAFastChain(t *testing.T) {
	runWithClock(t, func(t *testing.T, h *harness) {
		h.missBlocks()
		recent := h.chain.GetTipNode()
		h.chain.MineEmptyBlocks(int(h.network.External.SuperfinalDepth()))
		h.receiveChain(h.chain.GetTipNode())
		h.tip.Store(recent)
		require.Error(t, h.scanAndCheck())
		h.tip.Store(h.chain.GetTipNode().Ancestor(recent.Height() + 1))
		require.NoError(t, h.scanAndCheck())
	})
}

func TestOneCurrentPeerSufficesBesideFaultyOnes(t *testing.T) {
	runWithClock(t, func(t *testing.T, h *harness) {
		h.missBlocks()
		tip := h.chain.Tip
		h.chain.ReplaceBlocks(50)
		h.chain.MineEmptyBlocks(128)
		h.peers = append(h.peers, h.peers[0], observer.PeerChain{Tip: h.chain.GetTipNode().Ancestor(20), IsComplete: true},
			observer.PeerChain{Tip: h.chain.GetTipNode(), IsComplete: true}) // No peer serves the bodies of this heavier branch.
		h.chain.Tip = tip
		require.NoError(t, h.syncAndCheck())
	})
}

func TestRecordPermitsARestartOnlyOnTheSameDiskAndIsNotRenewedByAnswers(t *testing.T) {
	runWithClock(t, func(t *testing.T, h *harness) {
		for range 3 {
			time.Sleep(h.gate.period/3 - time.Second)
			h.restartNode()
			require.NoError(t, h.scanAndCheck())
		}
		time.Sleep(2 * time.Second)
		require.NoError(t, h.scanAndCheck(), "a node that has kept its lease continues")
		h.restartNode()
		h.requireLastingRefusal()
	})
	runWithClock(t, func(t *testing.T, h *harness) {
		for _, h.config.IsDiskContinuous = range []bool{false, true} {
			h.restartNode()
			require.ErrorContains(t, h.scanAndCheck(), SkipCommand)
		}
	})
}

func TestRunningNodeNeedsTheExternalChainOnlyAfterALongLossOfItsLease(t *testing.T) {
	runWithClock(t, func(t *testing.T, h *harness) {
		h.peers[0].IsComplete = false
		for range 10 {
			time.Sleep(h.gate.period - time.Second)
			require.NoError(t, h.scanAndCheck())
		}
		h.hasLease = false
		time.Sleep(h.gate.period / 2)
		require.NoError(t, h.scanAndCheck())
		time.Sleep(h.gate.period / 2)
		h.hasLease = true
		h.requireLastingRefusal()
	})
}

func TestSkipRequestPermitsOneStart(t *testing.T) {
	runWithClock(t, func(t *testing.T, h *harness) {
		h.missBlocks()
		h.requestSkip()
		time.Sleep(SkipValidity + time.Second)
		require.Error(t, h.scanAndCheck(), "after an expired request")

		h.requestSkip()
		h.restartNode()
		h.hasLease = false
		require.NoError(t, h.scanAndCheck())
		time.Sleep(time.Hour)
		h.hasLease = true
		require.NoError(t, h.scanAndCheck(), "after a long catch-up")
		h.restartNode()
		h.requireLastingRefusal()
	})
}

func TestRestartedNodeWaitsOnlyForTheUncertifiedAnchorsThatItMissed(t *testing.T) {
	for _, hasMissedChange := range []bool{false, true} {
		runWithClock(t, func(t *testing.T, h *harness) {
			for range 10 {
				h.mineOnTime(4)
				h.receiveChain(h.chain.GetTipNode())
				require.NoError(t, h.checkWithoutMainScan())
			}
			h.mineUncertifiedEnd(h.chain.SignCheckpoint(0, protocol.Checkpoint{Height: 30}))
			if hasMissedChange {
				h.anchorChange(10)
			}
			h.missBlocks()
			require.ErrorContains(t, h.checkWithoutMainScan(), SkipCommand)
			h.receiveChain(h.chain.GetTipNode())
			if err := h.checkWithoutMainScan(); hasMissedChange {
				require.ErrorIs(t, err, ErrEpochEnded)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestChainThatIsMinedOnDemandNeedsTheTipOfEveryPeer(t *testing.T) {
	for _, chainID := range []uint64{protocol.DevnetChainID, 4711} {
		h := newHarness(t, func(genesis *protocol.Genesis) { genesis.ChainID = chainID })
		h.chain.MineEmptyBlocks(128)
		h.peers = append(h.peers, h.peers[0])
		h.receiveChain(h.chain.GetTipNode().Ancestor(20))
		require.ErrorContains(t, h.scanAndCheck(), SkipCommand, "with an unreachable peer")
		h.peers[1] = observer.PeerChain{Tip: h.chain.GetTipNode(), IsComplete: true}
		require.ErrorContains(t, h.scanAndCheck(), SkipCommand, "without the blocks of that peer")
		h.tip.Store(h.chain.GetTipNode())
		require.NoError(t, h.scanAndCheck())
	}
}

func TestAgeOfTheTipFollowsTheClocksOfTheExternalPeers(t *testing.T) {
	const clockError = 2 * time.Hour
	runWithClock(t, func(t *testing.T, h *harness) {
		time.Sleep(clockError) // The local clock is fast.
		require.ErrorContains(t, h.syncAndCheck(), SkipCommand)
		h.clockCorrection = -clockError
		require.NoError(t, h.syncAndCheck())
	})
	runWithClock(t, func(t *testing.T, h *harness) {
		h.config.IsDiskContinuous, h.clockCorrection = false, clockError // The local clock is slow, and the tip is old.
		h.restartNode()
		require.ErrorContains(t, h.syncAndCheck(), SkipCommand)
	})
}

// receiveFutureDatedBlocks has the peer of a returning node stop at count old blocks whose timestamps are ahead of the clock.
func (h *harness) receiveFutureDatedBlocks(count int) {
	h.missBlocks()
	h.receiveFutureDatedChildren(h.chain.Tip.Ancestor(30), count)
}

func (h *harness) receiveFutureDatedChildren(parent *bitcointest.Block, count int) {
	tip := parent
	for range count {
		tip = h.chain.External.MineCustomBlock(tip, func(block *wire.MsgBlock) {
			block.Header.Timestamp = time.Now().Add(time.Hour + time.Duration(tip.Ref.Height-30)*time.Second)
		})
	}
	nodes, err := h.Headers().AddHeaders(tip.ListHeadersAbove(parent.Ref.Height))
	require.NoError(h.t, err)
	h.receiveChain(nodes[count-1])
}

func TestSeventeenFutureTimestampsDoNotMakeAnOldTipRecent(t *testing.T) {
	for count := 2; count <= 17; count++ {
		runWithClock(t, func(_ *testing.T, h *harness) {
			h.receiveFutureDatedBlocks(count)
			h.requireLastingRefusal()
		})
	}
}

// The headers are also those of a current chain that has resumed after a pause.
func TestSixRecentTimestampsSufficeOnceThePeerAnnouncesANewBlock(t *testing.T) {
	runWithClock(t, func(t *testing.T, h *harness) {
		h.receiveFutureDatedBlocks(6)
		require.Error(t, h.scanAndCheck())
		h.peers[0].IsComplete = false
		require.Error(t, h.scanAndCheck())
		h.receiveFutureDatedChildren(h.chain.External.GetBlock(h.tip.Load().Hash()), 1)
		require.Error(t, h.scanAndCheck(), "the peer may have stopped while it was disconnected")
		h.receiveFutureDatedChildren(h.chain.External.GetBlock(h.tip.Load().Hash()), 1)
		require.NoError(t, h.scanAndCheck())
	})
}
