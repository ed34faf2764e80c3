package signer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/spending"
)

const coin = 100_000_000

var (
	keys        = lendtest.DeriveKeys(0)
	payeeScript = lendtest.ListPayeeScripts()[2]
)

// fixture runs a signer against the real contract and the real peer protocol. The operator is also the borrower.
type fixture struct {
	*lendtest.Node
	t         *testing.T
	operator  *lend.Client
	chain     *readertest.Fixture
	nodeByURL map[string]Node
	config    Config
	service   *Service
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Node: lendtest.NewNode(t), t: t}
	f.operator, f.nodeByURL, f.chain = f.deployLend(), map[string]Node{"honest": f.Node}, readertest.StartReader(t, f.External, f.Pin)
	f.config = Config{
		Config: finality.Config{
			Network: f.Network, Deployment: f.operator.Deployment, RPCURLs: []string{"honest"}, Chain: f.chain.Reader, Directory: t.TempDir(),
			TrustCheckpoint: f.Verifier().TrustCheckpoint, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		},
		Dial: func(_ context.Context, url string) (Node, error) { return f.nodeByURL[url], nil },
		Key:  keystore.NewMemoryStore(keys.Signers[0]), DailyLimit: 5 * coin / 2,
	}
	f.restartSigner()
	return f
}

func (f *fixture) deployLend() *lend.Client {
	parameters := lend.DefaultParameters(keys.Signers[0].PubKey())
	parameters.Keys = keys.Set
	deployment, err := lend.Deploy(f.t.Context(), f.Node, f.Accounts[0].Key, parameters)
	require.NoError(f.t, err)
	return lend.NewClient(f.Node, deployment, f.Accounts[0].Key)
}

func (f *fixture) restartSigner() {
	var err error
	f.service, err = New(f.config)
	require.NoError(f.t, err)
}

func (f *fixture) creditDeposit(borrower *lend.Client) bitcoin.OutputID {
	scheme, err := borrower.GetDepositScheme()
	require.NoError(f.t, err)
	deposit := f.External.NewPayment(f.Pin, wire.NewTxOut(coin, scheme.BuildOutputScript(borrower.Address())))
	f.MineBlocks(lend.MinConfirmations, deposit)
	_, err = borrower.ClaimDeposit(f.t.Context(), borrower.Address(), 0, wire.OutPoint{Hash: deposit.TxHash()})
	require.NoError(f.t, err)
	return bitcoin.NewOutputID(wire.OutPoint{Hash: deposit.TxHash()})
}

// announcePayment returns the payment of the last payout.
func (f *fixture) announcePayment(sender *lend.Client) lend.Payment {
	payments, _, err := sender.AnnouncePayments(f.t.Context(), 0)
	require.NoError(f.t, err)
	return payments[len(payments)-1]
}

func (f *fixture) releaseDeposit(borrower *lend.Client) lend.Payment {
	_, err := borrower.RequestRelease(f.t.Context(), f.creditDeposit(borrower), payeeScript)
	require.NoError(f.t, err)
	return f.announcePayment(borrower)
}

// anchorHead makes the head superfinal for the signer too.
func (f *fixture) anchorHead() {
	f.AnchorHead()
	f.chain.SetTip(f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)))
}

// requestSignature requires any signature to be valid for payment.
func (f *fixture) requestSignature(payment lend.Payment) error {
	f.t.Helper()
	signature, err := f.service.SignPayment(f.t.Context(), Request{payment.Announcement, payment.Index})
	if err == nil {
		spend, err := payment.NewSpend(f.service.schemes)
		require.NoError(f.t, errors.Join(err, spend.AddSignature(make(lend.Signatures), f.config.Key.PublicKey, signature)))
	}
	return err
}

func (f *fixture) getPage(method, path, body string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	f.service.NewServer().Handler.ServeHTTP(response, httptest.NewRequest(method, path, strings.NewReader(body)))
	return response
}

func TestSignerWaitsForSuperfinalityOnItsOwnExternalChain(t *testing.T) {
	f := newFixture(t)
	payment := f.releaseDeposit(f.operator)
	f.AnchorHead() // The node now reports the payout as payable.
	f.chain.SetTip(f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)-1))
	err := f.requestSignature(payment)
	require.ErrorContains(t, err, "is above the superfinal height")
	require.NotErrorIs(t, err, ErrUnprovable)
	f.chain.SetTip(f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)))
	require.NoError(t, f.requestSignature(payment))
}

func TestSignerRefusesWhatItsContractDidNotAnnounce(t *testing.T) {
	f := newFixture(t)
	payment, ofOtherContract := f.releaseDeposit(f.operator), f.releaseDeposit(f.deployLend())
	f.anchorHead()
	require.ErrorContains(t, f.requestSignature(ofOtherContract), "announces no payment of payout 0")
	require.ErrorContains(t, f.requestSignature(lend.Payment{Announcement: payment.Announcement, Index: 1}), "announces no payment of payout 1")
	require.ErrorIs(t, f.requestSignature(lend.Payment{Announcement: common.MaxHash}), ErrUnprovable)
	unannounced := `{"announcement": "` + payment.Announcement.Hex() + `", "index": 1}`
	for _, body := range []string{unannounced, "", "[]", `{"index": -1}`, `{"index": 0, "transaction": "0x03"}`, strings.Repeat(" ", maxBodyBytes) + "{}"} {
		require.Equal(t, http.StatusBadRequest, f.getPage(http.MethodPost, signPath, body).Code, body)
	}
	require.Zero(t, f.service.publishedStatus.Load().dailyOutflow)
}

// forgingNode proves receipts of a second history, as f+1 validators' keys can.
type forgingNode struct{ Node }

func (n forgingNode) GetVerifiedReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	receipt, err := n.Node.GetVerifiedReceipt(ctx, hash)
	forged, log := *receipt, *receipt.Logs[0]
	log.Data = bytes.ReplaceAll(log.Data, payeeScript, append([]byte{0, 20}, make([]byte, 20)...))
	forged.BlockHash, forged.Logs = common.MaxHash, []*types.Log{&log}
	return &forged, err
}

func TestForgedReceiptIsRefusedAndDelaysNoHonestNode(t *testing.T) {
	f := newFixture(t)
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	f.nodeByURL["liar"], f.config.RPCURLs = forgingNode{f.Node}, []string{"liar"}
	f.restartSigner()
	require.ErrorIs(t, f.requestSignature(payment), verify.ErrContradiction)
	f.config.RPCURLs = []string{"liar", "honest"}
	f.restartSigner()
	require.NoError(t, f.requestSignature(payment))
}

func TestDailyLimitOutlastsARestartAndCountsEachPaymentOnce(t *testing.T) {
	f := newFixture(t)
	first, second, third := f.releaseDeposit(f.operator), f.releaseDeposit(f.operator), f.releaseDeposit(f.operator)
	f.anchorHead()
	for range 2 {
		require.NoError(t, errors.Join(f.requestSignature(first), f.requestSignature(first), f.requestSignature(second)))
		require.Equal(t, http.StatusOK, f.getPage(http.MethodGet, "/healthz", "").Code)
		require.ErrorIs(t, f.requestSignature(third), spending.ErrLimitExceeded)
		require.Contains(t, f.getPage(http.MethodGet, "/healthz", "").Body.String(), "refused by the daily limit: payout 2")
		require.Contains(t, f.getPage(http.MethodGet, "/metrics", "").Body.String(), "\npinchain_signer_limit_refusing 1\n")
		require.NoError(t, f.service.saveState())
		f.restartSigner()
	}
}

func TestPaymentOfASpentDepositIsRefusedWithoutACharge(t *testing.T) {
	f := newFixture(t)
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	forkPoint := f.Pin
	f.MineBlocks(int(f.Network.External.PinLag)+1, payment.Transaction)
	f.chain.SetTip(f.Pin)
	restartWithState := func() {
		require.NoError(t, f.service.saveState())
		f.restartSigner()
	}
	require.ErrorIs(t, f.requestSignature(payment), errDepositSpent)
	restartWithState()
	require.ErrorIs(t, f.requestSignature(payment), errDepositSpent)

	f.service.state.Spends = spendIndex{} // As in the state of release 0.2.0.
	restartWithState()
	f.service.RunRound(t.Context())
	require.True(t, f.service.state.isSpendIndexCurrent())
	require.ErrorIs(t, f.requestSignature(payment), errDepositSpent)
	require.Zero(t, f.service.publishedStatus.Load().dailyOutflow)

	f.chain.SetTip(f.External.MineEmptyBlocks(forkPoint, int(f.Network.External.PinLag)+2))
	f.service.RunRound(t.Context())
	require.NoError(t, f.requestSignature(payment))
}

func TestPaymentOfAStolenOrOrphanedDepositIsRefusedWithoutACharge(t *testing.T) {
	f := newFixture(t)
	stolen, forkPoint := f.releaseDeposit(f.operator), f.Pin
	orphaned := f.releaseDeposit(f.operator)
	theft := stolen.Transaction.Copy()
	theft.TxOut = theft.TxOut[:1]
	f.MineBranch(forkPoint, lend.MinConfirmations+1, theft)
	f.anchorHead()
	require.ErrorIs(t, f.requestSignature(stolen), errDepositSpent)
	require.ErrorIs(t, f.requestSignature(orphaned), errDepositSpent)
	f.MineBlocks(lendtest.SpentWindow + 1)
	require.ErrorIs(t, f.requestSignature(stolen), errDepositSpent)
	require.Zero(t, f.service.publishedStatus.Load().dailyOutflow)
}

func TestPaymentIsRefusedBeforeTheTheftOfItsDepositIsSuperfinal(t *testing.T) {
	f := newFixture(t)
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	theft := payment.Transaction.Copy()
	theft.TxOut = theft.TxOut[:1]
	f.MineBlocks(int(f.Network.External.PinLag)+1, theft)
	f.chain.SetTip(f.Pin)
	require.ErrorIs(t, f.requestSignature(payment), errDepositSpent)
}

// theftClaimingNode reports each payout as stolen.
type theftClaimingNode struct{ Node }

func (theftClaimingNode) CallContract(context.Context, ethereum.CallMsg, *big.Int) ([]byte, error) {
	return contracts.NewDolmenLend().GetABI().Methods["getPayout"].Outputs.Pack(contracts.PayoutView{Status: uint8(lend.PayoutStolen)})
}

func TestOneHonestNodeOutweighsAFalseReportOfATheft(t *testing.T) {
	f := newFixture(t)
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	f.nodeByURL["liar"], f.config.RPCURLs = theftClaimingNode{f.Node}, []string{"liar"}
	f.restartSigner()
	require.ErrorIs(t, f.requestSignature(payment), errDepositSpent)
	f.config.RPCURLs = []string{"honest", "liar"} // The node that has proven the receipt is asked last.
	f.restartSigner()
	require.NoError(t, f.requestSignature(payment))
}

func TestMigrationCountsInFullUnlessTheSignersRecordHasItsKeys(t *testing.T) {
	const fee = 1000
	f := newFixture(t)
	id, newKeys := f.creditDeposit(f.operator), lendtest.DeriveKeys(1).Set
	_, addErr := f.operator.AddCustodianKey(t.Context(), newKeys)
	_, migrateErr := f.operator.MigrateDeposit(t.Context(), id, fee)
	require.NoError(t, errors.Join(addErr, migrateErr))
	migration := f.announcePayment(f.operator)
	f.anchorHead()
	f.config.DailyLimit = fee * 10 / 9 // The share of one account is exactly the fee.
	f.restartSigner()
	require.ErrorIs(t, f.requestSignature(migration), spending.ErrLimitExceeded)
	f.config.Deployment.CustodianKeys = append(f.config.Deployment.CustodianKeys, newKeys.Encode())
	f.restartSigner()
	require.NoError(t, f.requestSignature(migration))

	f.config.Key = keystore.NewMemoryStore(lendtest.DeriveKeys(1).Signers[0])
	f.restartSigner()
	require.ErrorContains(t, f.requestSignature(migration), "key is not in key version 0")
	f.config.Key = keystore.NewMemoryStore(lendtest.DeriveKeys(2).Signers[0])
	_, err := New(f.config)
	require.ErrorContains(t, err, "is not among the deployment's custodian_keys")
}

func TestPaymentOfAnUnknownKeyVersionIsAProblem(t *testing.T) {
	f := newFixture(t)
	id, newKeys := f.creditDeposit(f.operator), lendtest.DeriveKeys(1).Set
	_, addErr := f.operator.AddCustodianKey(t.Context(), newKeys)
	_, migrateErr := f.operator.MigrateDeposit(t.Context(), id, 1200)
	require.NoError(t, errors.Join(addErr, migrateErr))
	_, err := f.operator.RequestRelease(t.Context(), bitcoin.NewOutputID(wire.OutPoint{Hash: f.announcePayment(f.operator).Transaction.TxHash()}), payeeScript)
	require.NoError(t, err)
	payment := f.announcePayment(f.operator)
	f.anchorHead()
	require.Error(t, f.requestSignature(payment))
	require.Contains(t, f.getPage(http.MethodGet, "/healthz", "").Body.String(), "outdated deployment record")
}

func TestNodeThatProvesNoAnnouncementIsAProblem(t *testing.T) {
	f := newFixture(t)
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	getHealth := func() string { return f.getPage(http.MethodGet, "/healthz", "").Body.String() }
	require.ErrorIs(t, f.requestSignature(lend.Payment{}), ErrUnprovable)
	require.Equal(t, "healthy\n", getHealth())
	f.service.unprovable.Load().startTime = time.Now().Add(-2 * maxUnprovableTime)
	require.ErrorIs(t, f.requestSignature(lend.Payment{}), ErrUnprovable)
	require.Contains(t, getHealth(), "cannot prove announcements")
	require.NoError(t, f.requestSignature(payment))
	require.Equal(t, "healthy\n", getHealth())
}

func TestKeyStoreThatRefusesIsAskedOnceInEachExternalBlock(t *testing.T) {
	f, requestCount := newFixture(t), 0
	signPSBT := f.config.Key.SignPSBT
	f.config.Key.SignPSBT = func(ctx context.Context, packet *psbt.Packet) (*psbt.Packet, error) {
		if requestCount++; requestCount == 1 {
			return nil, errors.New("not approved")
		}
		return signPSBT(ctx, packet)
	}
	f.restartSigner()
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	for range 2 {
		require.ErrorContains(t, f.requestSignature(payment), "not approved")
	}
	require.Contains(t, f.getPage(http.MethodGet, "/healthz", "").Body.String(), "cannot use the key store: not approved")
	f.anchorHead()
	f.service.RunRound(t.Context())
	require.NoError(t, f.requestSignature(payment))
	require.Equal(t, "healthy\n", f.getPage(http.MethodGet, "/healthz", "").Body.String())
}

func TestSignerFollowsTheAnchorsThroughPruningAndARestart(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.anchorHead()
		f.service.RunRound(t.Context())
		f.PruneHistory()
		require.NoError(t, f.service.saveState())
		f.restartSigner()
	}
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	f.service.RunRound(t.Context())
	require.NoError(t, f.requestSignature(payment))

	require.NoError(t, os.Remove(filepath.Join(f.config.Directory, finality.StateFileName)))
	f.config.RPCURLs, f.nodeByURL["other"] = []string{"other"}, f.Node
	f.restartSigner()
	f.service.RunRound(t.Context())
	require.ErrorContains(t, f.requestSignature(payment), "--trusted-block")
	require.Contains(t, f.service.publishedStatus.Load().listProblems(time.Now().Add(2 * maxSyncAge))[0], "cannot follow the anchors")
}

func TestKeyStoreIsJudgedAlthoughTheCustodianCancelsItsRequest(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	f.config.Key.SignPSBT = func(ctx context.Context, _ *psbt.Packet) (*psbt.Packet, error) {
		require.NoError(t, ctx.Err())
		return nil, context.DeadlineExceeded
	}
	f.restartSigner()
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	cancel()
	_, err := f.service.SignPayment(ctx, Request{payment.Announcement, payment.Index})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Contains(t, f.getPage(http.MethodGet, "/healthz", "").Body.String(), "cannot use the key store")
}

// blockingNode signals a request for the receipt of common.MaxHash, and answers it once isReleased is closed.
type blockingNode struct {
	Node
	isAsked, isReleased chan struct{}
}

func (n blockingNode) GetVerifiedReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	if hash != common.MaxHash {
		return n.Node.GetVerifiedReceipt(ctx, hash)
	}
	close(n.isAsked)
	<-n.isReleased
	return nil, errors.ErrUnsupported
}

func TestRequestForAnUnknownReceiptDelaysNoPayment(t *testing.T) {
	f := newFixture(t)
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	node := blockingNode{f.Node, make(chan struct{}), make(chan struct{})}
	defer close(node.isReleased)
	f.nodeByURL["honest"] = node
	go func() { _, _ = f.service.SignPayment(t.Context(), Request{Announcement: common.MaxHash}) }()
	<-node.isAsked
	require.Empty(t, f.service.lock)
	require.NoError(t, f.requestSignature(payment))
}

func TestOnlyACurrentRequestOfACustodianIsServed(t *testing.T) {
	f := newFixture(t)
	require.ErrorContains(t, checkListenAddress(&net.TCPAddr{IP: net.IPv4zero}, nil), "--custodian")
	f.config.Custodians = []common.Address{f.Accounts[1].Address}
	f.restartSigner()
	payment := f.releaseDeposit(f.operator)
	f.anchorHead()
	f.service.RunRound(t.Context())
	server := httptest.NewUnstartedServer(nil)
	server.Config = f.service.NewServer()
	server.Start()
	defer server.Close()
	var idleConnections []net.Conn
	for range maxAnonymousConnections + 1 {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		idleConnections = append(idleConnections, connection)
	}
	require.NoError(t, idleConnections[0].SetReadDeadline(time.Now().Add(requestTimeout)))
	_, err := idleConnections[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	sendRequest := func(credentials Credentials) error {
		_, _, err := RequestSignature(t.Context(), server.URL, Request{payment.Announcement, payment.Index}, credentials)
		return err
	}
	height := f.Pin.Ref.Height
	require.Equal(t, http.StatusForbidden, f.getPage(http.MethodPost, signPath, "{}").Code)
	require.ErrorContains(t, sendRequest(Credentials{f.Accounts[2].Key, height}), "is not among the signer's --custodian accounts")
	require.ErrorContains(t, sendRequest(Credentials{f.Accounts[1].Key, height - maxRequestAgeBlocks}), "the request is from external height")
	require.Zero(t, f.service.publishedStatus.Load().dailyOutflow)
	require.NoError(t, sendRequest(Credentials{f.Accounts[1].Key, height}))
}

func TestEveryMetricInTheAlertsExists(t *testing.T) {
	page := newFixture(t).getPage(http.MethodGet, "/metrics", "").Body.String()
	rules, err := os.ReadFile("../../../deploy/signer-alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(metricPrefix+`\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, page, "\n"+name+" ")
	}
}
