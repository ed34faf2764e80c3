package custodian

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

var signerKey, signerPublicKey = btcec.PrivKeyFromBytes([]byte{1})

// addKey adds signerKey as version 1. The custodian learns of it at its next start.
func (f *fixture) addKey() lend.DepositScheme {
	f.requireSuccess(f.operator.AddCustodianKey(f.t.Context(), lend.NewSingleKeySet(signerPublicKey)))
	f.config.Deployment.CustodianKeys = append(f.config.Deployment.CustodianKeys, signerPublicKey.SerializeCompressed())
	f.config.SingleKeys = []keystore.Store{keystore.NewMemoryStore(signerKey)}
	scheme := f.scheme
	scheme.KeyVersion, scheme.Keys = 1, lend.NewSingleKeySet(signerPublicKey)
	return scheme
}

func (f *fixture) restartWithState() {
	require.NoError(f.t, f.custodian.saveState())
	f.restartCustodian()
}

func TestRegistrationAfterARestartNeedsNoPrunedHeaders(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.AnchorHead()
	}
	f.PruneHistory()
	f.trustHead()
	f.AnchorHead()
	f.runRounds()
	f.config.TrustedBlock.Height = 0
	f.restartWithState()
	f.writeAccounts(f.borrower.Address().Hex() + "\n" + f.operator.Address().Hex())
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	f.requirePayment(outpoint)
}

func TestDepositsToANewKeyAreClaimedHoweverLateTheCustodianLearnsOfIt(t *testing.T) {
	f := newFixture(t)
	f.scheme = f.addKey()
	_, old := f.mineDeposit(f.borrower, coin, rescanBlocks)
	_, recent := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	f.runRounds()
	for range 2 {
		f.restartWithState()
		f.runRounds()
		f.requireState(lend.DepositCredited, recent)
	}
	f.requireState(lend.DepositCredited, old)
}

func TestLongSpentDepositIsNotRetried(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	f.MineBlocks(lendtest.SpentWindow+1, f.requirePayment(outpoint))
	f.replaceDisk()
	f.runRounds()
	require.Empty(t, f.custodian.state.Deposits, "after a loss of the state")
	f.addKey()
	f.restartWithState()
	f.runRounds()
	f.runRounds()
	require.Empty(t, f.custodian.state.Deposits, "after a rescan")
}

func TestPayoutThatTheSignerDoesNotApproveDelaysNoOtherForLong(t *testing.T) {
	for name, failure := range map[string]error{"refusal": errors.New("not approved"), "timeout": context.DeadlineExceeded} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeAccounts(f.borrower.Address().Hex() + "\n" + f.operator.Address().Hex())
			for range 3 {
				_, large := f.mineDeposit(f.operator, 2*coin, lend.MinConfirmations)
				f.runRounds()
				f.requireSuccess(f.operator.RequestRelease(t.Context(), bitcoin.NewOutputID(large), payeeScript))
			}
			_, small := f.releaseDeposit()
			var requests []wire.OutPoint
			f.config.SingleKeys = []keystore.Store{newApprovingSigner(f.config.Key, func(outpoint wire.OutPoint) error {
				if requests = append(requests, outpoint); outpoint == small {
					return nil
				}
				time.Sleep(roundInterval)
				return failure
			})}
			f.restartWithState()
			f.AnchorHead()
			require.Empty(t, f.runRounds())
			f.requirePayment(small)
			require.Equal(t, small, requests[1])
		})
	}
}

func newApprovingSigner(key *btcec.PrivateKey, checkApproval func(wire.OutPoint) error) keystore.Store {
	return keystore.Store{PublicKey: key.PubKey(), SignPSBT: func(ctx context.Context, packet *psbt.Packet) (*psbt.Packet, error) {
		if err := checkApproval(packet.UnsignedTx.TxIn[0].PreviousOutPoint); err != nil {
			return nil, err
		}
		return keystore.NewMemoryStore(key).SignPSBT(ctx, packet)
	}}
}
