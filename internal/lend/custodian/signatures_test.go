package custodian

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/signer"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

var quorumKeys = lendtest.DeriveKeys(0)

// addQuorum adds quorumKeys as the next key version, to which new deposits then go.
func (f *fixture) addQuorum() {
	f.requireSuccess(f.operator.AddCustodianKey(f.t.Context(), quorumKeys.Set))
	f.scheme.KeyVersion, f.scheme.Keys = f.scheme.KeyVersion+1, quorumKeys.Set
	f.config.Deployment.CustodianKeys = append(f.config.Deployment.CustodianKeys, quorumKeys.Set.Encode())
}

// serveSigner restarts the custodian with a further signer.
func (f *fixture) serveSigner(handler http.Handler) {
	server := httptest.NewServer(handler)
	f.t.Cleanup(server.Close)
	f.config.SignerURLs = append(f.config.SignerURLs, server.URL)
	f.restartWithState()
}

// startSigners starts a real signer with its own external peer for each of keys.
func (f *fixture) startSigners(node signer.Node, keys ...*btcec.PrivateKey) {
	for _, key := range keys {
		chain, config := readertest.StartReader(f.t, f.External, f.Pin), f.newServiceConfig(f.config.Deployment)
		config.Chain, f.signerChains = chain.Reader, append(f.signerChains, chain)
		dialNode := func(context.Context, string) (signer.Node, error) { return node, nil }
		service, err := signer.New(signer.Config{Config: config, Dial: dialNode, Key: keystore.NewMemoryStore(key), DailyLimit: 2 * coin, Custodians: []common.Address{crypto.PubkeyToAddress(f.config.Key.ToECDSA().PublicKey)}})
		require.NoError(f.t, err)
		f.serveSigner(service.NewServer().Handler)
	}
}

func TestQuorumPaysWhateverTheThirdSignerDoes(t *testing.T) {
	t.Parallel()
	for name, serveThird := range map[string]http.HandlerFunc{
		"closed connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"no answer": func(_ http.ResponseWriter, request *http.Request) {
			_ = request.Body.Close() // The server then notices the end of the connection.
			<-request.Context().Done()
		},
		"claim of pruning": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) },
		"invalid signature": func(writer http.ResponseWriter, _ *http.Request) {
			spend := lend.Spend{Scheme: lend.DepositScheme{Keys: quorumKeys.Set}, Transaction: buildTheft(wire.OutPoint{})}
			fmt.Fprintf(writer, `{"public_key": "%#x", "signature": "%#x"}`, quorumKeys.Set.Signers.Keys[0].SerializeCompressed(), spend.Sign(quorumKeys.Signers[0]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addQuorum()
			f.serveSigner(serveThird)
			f.startSigners(f.Node, quorumKeys.Signers[0], quorumKeys.Signers[2])
			_, outpoint := f.releaseDeposit()
			f.AnchorHead()
			f.MineBlocks(1, f.requirePayment(outpoint))
			f.requirePayoutStatus(lend.PayoutPaid, outpoint)
		})
	}
}

func TestOneSignerPaysNothingAndTheColdQuorumPaysTheSameTxid(t *testing.T) {
	f := newFixture(t)
	f.addQuorum()
	f.startSigners(f.Node, quorumKeys.Signers[0], quorumKeys.Cold[0], quorumKeys.Cold[1])
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	require.Empty(t, f.runRounds())
	require.ErrorContains(t, f.custodian.status.failures["send payments"].lastErr, "1 of 2 from signers, and 2 of 3 from cold keys")
	f.startSigners(f.Node, quorumKeys.Cold[3])
	f.MineBlocks(1, f.requirePayment(outpoint))
	f.requirePayoutStatus(lend.PayoutPaid, outpoint)
}

func TestSignerWithTheOldKeyMigratesItsDepositsToAQuorum(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.addQuorum()
	oldKey := f.config.Key
	f.config.Key, _ = btcec.PrivKeyFromBytes(crypto.FromECDSA(f.Accounts[3].Key))
	f.startSigners(f.Node, oldKey, quorumKeys.Signers[0], quorumKeys.Signers[1])
	f.requireSuccess(f.operator.MigrateDeposit(t.Context(), bitcoin.NewOutputID(outpoint), migrationFee))
	f.anchorAnnouncements()
	migration := f.requirePayment(outpoint)
	f.MineBlocks(1, migration)
	successor := wire.OutPoint{Hash: migration.TxHash()}
	f.requestRelease(successor)
	f.anchorAnnouncements()
	f.requirePayment(successor)
}

// uncertifiedNode has lost the certificates of the blocks below firstHeight.
type uncertifiedNode struct {
	signer.Node
	firstHeight uint64
}

func (n uncertifiedNode) GetVerifiedReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	receipt, err := n.Node.GetVerifiedReceipt(ctx, hash)
	if err == nil && receipt.BlockNumber.Uint64() < n.firstHeight {
		return nil, errkind.ErrUnavailable
	}
	return receipt, err
}

func TestPaymentIsAnnouncedAgainIfTheSignersCannotProveItsReceipt(t *testing.T) {
	f := newFixture(t)
	f.addQuorum()
	f.restartWithState()
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	f.startSigners(uncertifiedNode{f.Node, uint64(f.GetHeadPayload().Height)}, quorumKeys.Signers[:2]...)
	f.renewAnnouncements()
	f.requirePayment(outpoint)
}

func TestSignerThatProvesNothingDoesNotRestartTheWaitOfALaggingOne(t *testing.T) {
	f := newFixture(t)
	f.addQuorum()
	f.serveSigner(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) }))
	f.startSigners(f.Node, quorumKeys.Signers[:2]...)
	laggingChain := f.signerChains[1]
	f.signerChains = f.signerChains[:1]
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	firstTip, firstAnnouncement := f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)), f.custodian.state.Payouts[0].Payment.Announcement
	for range 3 {
		require.Empty(t, f.runRounds())
		f.MineBlocks(1)
	}
	f.AnchorHead()
	for range 3 { // The second announcement is superfinal, and a third one follows.
		require.Empty(t, f.runRounds())
		f.MineBlocks(1)
	}
	require.NotEqual(t, firstAnnouncement, f.custodian.state.Payouts[0].EarlierAnnouncement)
	laggingChain.SetTip(firstTip)
	f.requirePayment(outpoint)
}
