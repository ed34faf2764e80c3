package custodian

import (
	"context"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// renewAnnouncements runs the rounds in which the custodian gives up on old announcements, and makes the new ones superfinal.
func (f *fixture) renewAnnouncements() {
	f.t.Helper()
	for range 3 {
		require.Empty(f.t, f.runRounds(), "the new receipt is not superfinal")
		f.MineBlocks(1)
	}
	require.Empty(f.t, f.runRounds())
	height := f.GetHeadPayload().Height
	require.Empty(f.t, f.runRounds())
	require.Equal(f.t, height, f.GetHeadPayload().Height, "the payments are announced once")
	f.AnchorHead()
}

// trustHead restarts the custodian with the head as its trusted block.
func (f *fixture) trustHead() {
	head := f.Chain.Head().Load()
	f.config.TrustedBlock = protocol.Checkpoint{Height: head.Height(), BlockHash: head.Hash()}
	require.NoError(f.t, f.custodian.saveState())
	f.restartCustodian()
}

func TestCustodianWithItsKeyAndATrustedBlockPaysThroughAPrunedNode(t *testing.T) {
	f := newFixture(t)
	_, paid := f.releaseDeposit()
	f.AnchorHead()
	f.MineBlocks(lendtest.SpentWindow+1, f.requirePayment(paid))
	_, unpaid := f.releaseDeposit()
	f.AnchorHead()
	f.PruneHistory()
	f.replaceDisk()
	f.trustHead()
	f.renewAnnouncements()
	f.MineBlocks(1, f.requirePayment(unpaid))

	_, later := f.releaseDeposit()
	f.AnchorHead()
	f.requirePayment(later)
}

func TestRunningCustodianPaysAfterTheHeadersBetweenTwoAnchorsArePruned(t *testing.T) {
	t.Parallel()
	for name, isSplit := range map[string]bool{"split": true, "anchor outage": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			f.AnchorHead()
			fork := f.Pin
			for range 2 {
				if isSplit {
					f.AnchorHead()
				}
				f.MineBlocks(1)
				require.Empty(t, f.runRounds())
				f.PruneHistory()
				f.restartWithState()
			}
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), payeeScript))
			require.Empty(t, f.runRounds())
			f.PruneHistory()
			if isSplit {
				f.reorganizeChain(fork)
			}
			f.AnchorHead()
			require.Empty(t, f.runRounds(), "the hash log reaches the anchor at the end of this round")
			f.requirePayment(outpoint)
		})
	}
}

func TestSkippedAnchorLetsNoLyingNodeCauseAnEarlyPayment(t *testing.T) {
	f := newFixture(t)
	f.AnchorHead()
	f.AnchorHead()
	f.PruneHistory()
	f.trustHead()
	_, outpoint := f.releaseDeposit()
	f.useNodes(lyingNode{editPayout: func(view *contracts.PayoutView) {
		view.Status, view.LocalHeight = uint8(lend.PayoutPayable), 1
	}}, "liar")
	require.Empty(t, f.runRounds())
	require.Empty(t, f.custodian.tracker.Pending, "the second anchor is skipped")

	f.AnchorHead()
	// The new anchor lacks one confirmation at this tip.
	f.chain.SetTip(f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)-1))
	for range 4 {
		require.NoError(t, f.custodian.runRound(t.Context()))
	}
	require.Len(t, f.custodian.tracker.Pending, 1)
	require.Empty(t, f.chain.TakeTransactions())
	f.requirePayment(outpoint)
}

func TestPayoutsAreAnnouncedAgainIfTheirAnnouncementIsPruned(t *testing.T) {
	const payoutCount = lend.PayoutPageLength + 1
	f := newFixture(t)
	deposits := f.External.NewPayment(f.Pin)
	for range payoutCount {
		deposits.AddTxOut(wire.NewTxOut(10_000, f.scheme.BuildOutputScript(f.borrower.Address())))
	}
	f.MineBlocks(lend.MinConfirmations, deposits)
	for vout := range payoutCount {
		outpoint := bitcointest.GetOutpoint(deposits, vout)
		f.MineBlocks(1)
		f.requireSuccess(f.borrower.ClaimDeposit(t.Context(), f.borrower.Address(), 0, outpoint))
		f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(outpoint), payeeScript))
	}
	f.anchorAnnouncements()
	for range 2 {
		f.PruneHistory()
		f.trustHead()
		f.renewAnnouncements()
	}
	require.Len(t, f.runRounds(), payoutCount)
}

func TestDepositThatOneReorgMovesAndAnotherDropsIsAudited(t *testing.T) {
	f := newFixture(t)
	for _, losesHistory := range []bool{false, true} {
		fork := f.Pin
		transaction, outpoint := f.creditDeposit()
		fork = f.External.MineEmptyBlocks(fork, 12)
		f.MineBranch(fork, 12, transaction)
		f.runRounds()
		f.requireState(lend.DepositCredited, outpoint)
		f.reorganizeChain(fork)
		if losesHistory {
			f.PruneHistory()
			f.replaceDisk()
		}
		require.Empty(t, f.runRounds())
		f.requireState(lend.DepositImpaired, outpoint)
	}
}

// spendOutputs spends those of payment from firstVout on. The pin forgets a transaction whose last spend has left the spent window.
func spendOutputs(payment *wire.MsgTx, firstVout int) *wire.MsgTx {
	var outpoints []wire.OutPoint
	for vout := firstVout; vout < len(payment.TxOut); vout++ {
		outpoints = append(outpoints, bitcointest.GetOutpoint(payment, vout))
	}
	return bitcointest.NewTransaction(outpoints, wire.NewTxOut(1, payeeScript))
}

func TestMovedPayoutStaysPaidAfterTheSpentWindow(t *testing.T) {
	f := newFixture(t)
	for _, isSpentFirst := range []bool{false, true} {
		fork := f.Pin
		deposit, outpoint := f.releaseDeposit()
		f.AnchorHead()
		payment := f.requirePayment(outpoint)
		if isSpentFirst {
			f.MineBlocks(1, payment)
			f.runRounds()
			f.MineBranch(fork, 16, deposit, payment)
		} else {
			f.MineBranch(fork, 16, deposit)
			f.runRounds()
			f.MineBlocks(1, payment)
		}
		f.runRounds()
		f.MineBlocks(lendtest.SpentWindow+1, spendOutputs(payment, 0))
		f.requirePayoutStatus(lend.PayoutPaid, outpoint)
	}
}

func TestCustodianProvesEveryPaidPayoutByItself(t *testing.T) {
	t.Parallel()
	reportPaid := lyingNode{editPayout: func(view *contracts.PayoutView) { view.Status = uint8(lend.PayoutPaid) }}
	for name, resumeCustodian := range map[string]func(*fixture){
		"pause":      func(*fixture) {},
		"kill":       (*fixture).restartCustodian,
		"restart":    (*fixture).restartWithState,
		"lost state": (*fixture).replaceDisk,
		"lying node": func(f *fixture) { f.useNodes(reportPaid, "liar", "honest") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			fork := f.Pin
			deposit, outpoint := f.creditDeposit()
			f.addKey()
			f.restartWithState()
			f.requireSuccess(f.operator.MigrateDeposit(t.Context(), bitcoin.NewOutputID(outpoint), migrationFee))
			f.anchorAnnouncements()
			migration := f.runRounds()[0]
			f.MineBlocks(1, migration)
			successor := bitcointest.GetOutpoint(migration, 0)
			f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(successor), payeeScript))
			f.anchorAnnouncements()
			payment := f.runRounds()[0]
			// The second reorg orphans the block of the first proofs.
			for range 2 {
				f.MineBranch(fork, int(f.Pin.Ref.Height-fork.Ref.Height)+1, deposit, migration, payment, spendOutputs(migration, 1), spendOutputs(payment, 0))
				f.MineBlocks(lendtest.SpentWindow + 1)
				f.requirePayoutStatus(lend.PayoutUnproven, successor)
				resumeCustodian(f)
				require.Empty(t, f.runRounds())
				f.requirePayoutStatus(lend.PayoutPaid, outpoint)
				f.requirePayoutStatus(lend.PayoutPaid, successor)
			}
		})
	}
}

// secondHistoryNode serves a history whose fork point it calls pruned.
type secondHistoryNode struct {
	Node
	block protocol.Checkpoint
}

func (n secondHistoryNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	receipt, err := secondHistorySender{n.Node}.SendTransactionVerified(ctx, transaction)
	if err == nil {
		receipt.BlockNumber, receipt.BlockHash = big.NewInt(int64(n.block.Height)), n.block.BlockHash
	}
	return receipt, err
}

func (secondHistoryNode) GetHeaders(context.Context, uint64, uint64) ([]*types.Header, error) {
	return nil, prunedError{}
}

type prunedError struct{}

func (prunedError) Error() string  { return "pruned" }
func (prunedError) ErrorCode() int { return pinapi.CodeHistoryPruned }

func TestClaimOfPruningCausesNoPaymentForASecondHistory(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.requestRelease(outpoint)
	f.AnchorHead()
	forged := protocol.Checkpoint{Height: f.GetHeadPayload().Height + 100, BlockHash: common.MaxHash}
	script := anchorscript.NewCodec(f.Network).EncodeScript(protocol.CertifiedCheckpoint{Checkpoint: forged, Certificate: f.SignCertificate(forged.Statement(), len(f.Signers))})
	f.MineBlocks(lend.MinConfirmations, f.External.NewPayment(f.Pin, wire.NewTxOut(0, script)))
	f.nodeByURL["honest"] = secondHistoryNode{f.Node, forged}
	for range 4 {
		require.Empty(t, f.runRounds())
	}
	require.True(t, client.IsPruned(f.custodian.status.failures["resolve anchors"].lastErr))
}

// skipPrunedGap lets the node prune the headers after the custodian's last anchor, and then anchors enough blocks for a resumption.
func (f *fixture) skipPrunedGap() {
	f.AnchorHead()
	f.runRounds()
	f.AnchorHead()
	f.PruneHistory()
	for range 5 {
		f.AnchorHead()
	}
}

func TestServicesResumeAfterALongAbsenceBesidePrunedNodes(t *testing.T) {
	f := newFixture(t)
	f.addQuorum()
	f.startSigners(f.Node, quorumKeys.Signers[:2]...)
	_, outpoint := f.creditDeposit()
	f.nodeByURL["second"], f.config.RPCURLs = f.Node, []string{"honest", "second"}
	f.restartWithState()
	f.skipPrunedGap()
	f.requestRelease(outpoint)
	f.anchorAnnouncements()
	f.requirePayment(outpoint)
}

func (f *fixture) mineAnchor(checkpoint protocol.Checkpoint) {
	script := anchorscript.NewCodec(f.Network).EncodeScript(protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: f.SignCertificate(checkpoint.Statement(), len(f.Signers))})
	f.MineBlocks(1, f.External.NewPayment(f.Pin, wire.NewTxOut(0, script)))
}

// skipGapWithUnanchoredBlock is skipPrunedGap, and returns a block of the gap that has no anchor.
func (f *fixture) skipGapWithUnanchoredBlock() protocol.Checkpoint {
	f.AnchorHead()
	f.runRounds()
	head := f.Chain.Head().Load()
	f.MineBlocks(1)
	f.AnchorHead()
	f.PruneHistory()
	for range 5 {
		f.AnchorHead()
	}
	return protocol.Checkpoint{Height: head.Height(), BlockHash: head.Hash()}
}

func TestLateAnchorOfAPrunedBlockDoesNotDelayTheResumption(t *testing.T) {
	f := newFixture(t)
	f.mineAnchor(f.skipGapWithUnanchoredBlock())
	f.runRounds()
	require.NotZero(t, f.custodian.tracker.TrustedBlock)
}

func TestResumptionWaitsForAnUnreachableNodeOnlyForTheSuperfinalDepth(t *testing.T) {
	t.Parallel()
	for name, hasLateAnchor := range map[string]bool{"all recent anchors are linked": false, "a late anchor is omitted": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.usePausingNode(&pausingNode{isPaused: true}, "honest")
			late := f.skipGapWithUnanchoredBlock()
			for endHeight := f.Pin.Ref.Height + bitcoin.Height(f.Network.External.SuperfinalDepth()); f.Pin.Ref.Height < endHeight; f.AnchorHead() {
				f.runRounds()
				require.Zero(t, f.custodian.tracker.TrustedBlock)
			}
			if hasLateAnchor {
				f.mineAnchor(late)
			}
			requireResumption := func(t testing.TB) { require.NotZero(t, f.custodian.tracker.TrustedBlock) }
			if f.runRounds(); hasLateAnchor {
				// Giving up both safeguards would admit a second history, so a fix needs other evidence.
				require.ErrorContains(t, f.custodian.status.failures["resolve anchors"].lastErr, "pausing has not confirmed")
				knownbug.ExpectFailure(t, "Should not be zero", requireResumption)
			} else {
				requireResumption(t)
			}
		})
	}
}

func TestRepetitionOfADroppedAnchorDoesNotPreventTheResumption(t *testing.T) {
	f := newFixture(t)
	for range 4 {
		f.AnchorHead()
	}
	f.runRounds()
	old := f.custodian.tracker.Accepted[0].Checkpoint
	f.custodian.tracker.Accepted = f.custodian.tracker.Accepted[1:] // As PruneAnchors does once the anchor is two intervals old.
	f.skipPrunedGap()
	f.mineAnchor(old)
	f.runRounds()
	require.Greater(t, f.custodian.tracker.TrustedBlock.Height, old.Height)
}

func TestPayoutWhoseAnchorIsSkippedIsStillOverdue(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.AnchorHead()
	f.requestRelease(outpoint)
	f.AnchorHead()
	f.PruneHistory()
	for range 5 {
		f.AnchorHead()
	}
	f.runRounds()
	require.NotZero(t, f.custodian.tracker.TrustedBlock)
	require.Contains(t, f.listProblemNames(0), "overdue payouts")
}

func TestNoResumptionWithoutEveryNodeOrBesideASecondHistory(t *testing.T) {
	t.Parallel()
	for name, addFault := range map[string]func(*fixture){
		"node without the recent headers": func(f *fixture) {
			f.nodeByURL["other"], f.config.RPCURLs = secondHistoryNode{Node: f.Node}, []string{"honest", "other"}
			f.restartWithState()
		},
		"recent anchor of a second history": func(f *fixture) {
			f.mineAnchor(protocol.Checkpoint{Height: f.GetHeadPayload().Height - 1, BlockHash: common.MaxHash})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.skipPrunedGap()
			addFault(f)
			for range 2 {
				f.runRounds()
			}
			require.Zero(t, f.custodian.tracker.TrustedBlock)
			require.ErrorContains(t, f.custodian.status.failures["resolve anchors"].lastErr, "cannot resume at a recent anchor")
		})
	}
}
