package lend

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

const (
	deploymentFormatVersion = 1
	// DefaultMaxPriceChangeBps is the contract's initial bound. It lets a price halve or double within an hour.
	DefaultMaxPriceChangeBps = 5000
	// UnboundedPriceChangeBps permits any change.
	UnboundedPriceChangeBps = 10_000
	// pinAgeIntervals is the default limit of the pin's age, in external block intervals. One gap
	// between blocks in three million is longer.
	pinAgeIntervals = 15
)

// GetDefaultMaxPinAge returns the age above which the pin of network counts as stalled.
func GetDefaultMaxPinAge(network bitcoin.Network) time.Duration {
	return pinAgeIntervals * network.BlockInterval()
}

// Parameters configures a new deployment.
type Parameters struct {
	Risk contracts.RiskParameters
	// MaxPriceChangeBps is the largest difference of two prices within an hour, as a share of the higher.
	MaxPriceChangeBps uint16
	// CustodianKey becomes key version 0.
	CustodianKey *btcec.PublicKey
	// PoolAmount is minted into the pool.
	PoolAmount *big.Int
	Price      *big.Int
	// Code is the hex creation code of the implementation.
	Code string
}

// DefaultParameters is NewParameters for the simulated external chain.
func DefaultParameters(custodianKey *btcec.PublicKey) Parameters {
	return NewParameters(custodianKey, bitcoin.Regtest)
}

// NewParameters returns the default parameters of a deployment whose deposits on network custodianKey controls.
func NewParameters(custodianKey *btcec.PublicKey, network bitcoin.Network) Parameters {
	return Parameters{
		Risk: contracts.RiskParameters{
			LoanToValueBps:          7000,
			LiquidationThresholdBps: 8000,
			LiquidationBonusBps:     500,
			InterestRateBps:         500,
			MaxPinAge:               uint32(GetDefaultMaxPinAge(network) / time.Second),
			MaxPriceAge:             3600,
			MinDepositValue:         10_000,
		},
		MaxPriceChangeBps: DefaultMaxPriceChangeBps,
		CustodianKey:      custodianKey,
		PoolAmount:        NewAmount(1_000_000_000),
		Price:             NewAmount(50_000),
		Code:              contracts.DolmenLendMetaData.Bin,
	}
}

// Deployment identifies one instance of Dolmen Lend.
type Deployment struct {
	FormatVersion uint32 `json:"format_version"`
	// Lend is the address of the proxy.
	Lend  common.Address `json:"lend"`
	Token common.Address `json:"token"`
	// CustodianKeys holds the compressed public keys, by key version.
	CustodianKeys []hexutil.Bytes `json:"custodian_keys"`
}

// LoadDeployment reads the file that Save wrote.
func LoadDeployment(path string) (Deployment, error) {
	var deployment Deployment
	if err := configfile.ReadJSON(path, &deployment); err != nil {
		return Deployment{}, err
	}
	if deployment.FormatVersion != deploymentFormatVersion {
		return Deployment{}, fmt.Errorf("%s: format_version is %d, expected %d", path, deployment.FormatVersion, deploymentFormatVersion)
	}
	return deployment, nil
}

// Save writes d to path as JSON.
func (d Deployment) Save(path string) error {
	return configfile.WriteJSON(path, d, 0o644)
}

// GetDepositScheme returns the scheme of the newest custodian key in d.
func (d Deployment) GetDepositScheme(chainID uint64) (DepositScheme, error) {
	schemes, err := d.ListDepositSchemes(chainID)
	if err != nil {
		return DepositScheme{}, err
	}
	return schemes[len(schemes)-1], nil
}

// ListDepositSchemes returns the scheme of each key version.
func (d Deployment) ListDepositSchemes(chainID uint64) (schemes []DepositScheme, err error) {
	if count := len(d.CustodianKeys); count < 1 || count > math.MaxUint8+1 {
		return nil, fmt.Errorf("custodian_keys has %d entries, expected 1..%d", count, math.MaxUint8+1)
	}
	for keyVersion, encoding := range d.CustodianKeys {
		keys, err := ParseKeySet(encoding)
		if err != nil {
			return nil, fmt.Errorf("custodian_keys[%d]: %w", keyVersion, err)
		}
		schemes = append(schemes, DepositScheme{ChainID: chainID, Contract: d.Lend, KeyVersion: uint8(keyVersion), Keys: keys})
	}
	return schemes, nil
}

// Call is the recipient and the input of a transaction. A nil To creates a contract.
type Call struct {
	To   *common.Address
	Data []byte
}

// PlanDeployment returns the calls that deployer sends, with consecutive nonces from firstNonce, and
// the deployment that results. deployer owns the token and holds every role.
func PlanDeployment(deployer common.Address, firstNonce uint64, parameters Parameters) ([]Call, Deployment) {
	token := crypto.CreateAddress(deployer, firstNonce)
	implementation := crypto.CreateAddress(deployer, firstNonce+1)
	proxy := crypto.CreateAddress(deployer, firstNonce+2)
	custodianKey := parameters.CustodianKey.SerializeCompressed()
	initializerCall := lendBinding.PackInitialize(deployer, token, custodianKey, parameters.Risk)
	proxyArguments := contracts.NewLendProxy().PackConstructor(implementation, initializerCall)
	calls := []Call{
		{Data: append(common.FromHex(contracts.LoanTokenMetaData.Bin), tokenBinding.PackConstructor(deployer)...)},
		{Data: common.FromHex(parameters.Code)},
		{Data: append(common.FromHex(contracts.LendProxyMetaData.Bin), proxyArguments...)},
		{To: &token, Data: tokenBinding.PackMint(proxy, parameters.PoolAmount)},
		{To: &proxy, Data: lendBinding.PackSetPrice(parameters.Price)},
	}
	if parameters.MaxPriceChangeBps != DefaultMaxPriceChangeBps {
		calls = append(calls, Call{To: &proxy, Data: lendBinding.PackSetMaxPriceChange(parameters.MaxPriceChangeBps)})
	}
	return calls, Deployment{deploymentFormatVersion, proxy, token, []hexutil.Bytes{custodianKey}}
}

// Deploy sends the calls of PlanDeployment from the account of operatorKey.
func Deploy(ctx context.Context, node Node, operatorKey *ecdsa.PrivateKey, parameters Parameters) (Deployment, error) {
	operator := newSender(node, operatorKey)
	// The first call does not depend on its nonce.
	calls, _ := PlanDeployment(operator.address, 0, parameters)
	_, firstNonce, err := operator.sendCallAtNonce(ctx, calls[0], nil)
	calls, deployment := PlanDeployment(operator.address, firstNonce, parameters)
	sentCount := 1
	for ; err == nil && sentCount < len(calls); sentCount++ {
		_, _, err = operator.sendCallAtNonce(ctx, calls[sentCount], new(firstNonce+uint64(sentCount)))
	}
	if err != nil {
		return Deployment{}, fmt.Errorf("deployment transaction %d of %d: %w", sentCount, len(calls), err)
	}
	return deployment, nil
}

// ErrDeploymentDisputed means that the nodes describe a deployment differently, and that liars could have given each answer.
var ErrDeploymentDisputed = errors.New("the nodes disagree on the contract's token or custodian keys: add an --rpc node, or use the operator's deployment record")

// FetchDeployment asks node to describe the deployment at contract, until more nodes agree than may lie. It returns the
// most frequent answer, which is not verified, also with ErrDeploymentDisputed.
func FetchDeployment(ctx context.Context, node Node, contract common.Address) (Deployment, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newNodePoll(node, func(ctx context.Context, node Node) (Deployment, error) { return readDeployment(ctx, node, contract) })
	p.isEqual = func(a, b Deployment) bool { return reflect.DeepEqual(a, b) }
	p.waitForReplies(ctx, false)
	if err := p.getError(); err != nil {
		return Deployment{}, err
	}
	deployment, count := p.findMostConfirmedResult()
	if !p.hasHonestResult() && count < len(p.results) {
		return deployment, ErrDeploymentDisputed
	}
	return deployment, nil
}

func readDeployment(ctx context.Context, node Node, contract common.Address) (Deployment, error) {
	token, err := readContract(ctx, node, contract, lendBinding.PackGetToken(), lendBinding.UnpackGetToken)
	if err != nil {
		return Deployment{}, fmt.Errorf("read the Dolmen Lend contract %s: %w", contract, err)
	}
	keyVersion, err := readContract(ctx, node, contract, lendBinding.PackGetKeyVersion(), lendBinding.UnpackGetKeyVersion)
	if err != nil {
		return Deployment{}, err
	}
	keys := make([]hexutil.Bytes, int(keyVersion)+1)
	for version := range keys {
		input := lendBinding.PackGetCustodianKey(uint8(version))
		if keys[version], err = readContract(ctx, node, contract, input, lendBinding.UnpackGetCustodianKey); err != nil {
			return Deployment{}, err
		}
	}
	return Deployment{deploymentFormatVersion, contract, token, keys}, nil
}

// ErrRecordOutdated means that a deployment record is right, except that it lacks the newest custodian keys.
var ErrRecordOutdated = errors.New("the contract has a custodian key that the deployment record lacks: get the operator's current record")

// CheckCurrent returns an error unless node reports the token and the custodian keys of d. Without
// it, a record from another chain or from before a key rotation yields wrong deposit addresses.
// Only more nodes than may lie outweigh the report of a newer key.
func (d Deployment) CheckCurrent(ctx context.Context, node Node) error {
	p := d.pollNodes(ctx, node, false)
	if err := findOutdatedError(p); err != nil && !p.hasHonestRefusal() {
		return err
	}
	return p.getError()
}

// ConfirmKeys must follow CheckCurrent or FetchDeployment before a deposit address is shown. Unlike them, it waits
// for slow nodes. It returns ErrRecordOutdated, or ErrUnconfirmed if the nodes that report d might all be liars.
func (d Deployment) ConfirmKeys(ctx context.Context, node Node) error {
	p := d.pollNodes(ctx, node, true)
	return cmp.Or(findOutdatedError(p), p.checkConfirmed())
}

func (d Deployment) pollNodes(ctx context.Context, node Node, needsHonestResult bool) *nodePoll[struct{}] {
	return runPoll(ctx, node, needsHonestResult, func(ctx context.Context, node Node) (struct{}, error) { return struct{}{}, d.checkAtNode(ctx, node) })
}

// findOutdatedError returns a report of a newer key, unless an honest node contradicts it.
func findOutdatedError(p *nodePoll[struct{}]) error {
	for _, refusal := range p.refusals {
		if !p.hasHonestResult() && errors.Is(refusal, ErrRecordOutdated) {
			return refusal
		}
	}
	return nil
}

// VerifyDeployment is Deployment.CheckCurrent with verified receipts.
func (c *Client) VerifyDeployment(ctx context.Context) error {
	return c.Deployment.checkAtNode(ctx, c.NewVerifiedReader().node)
}

func (d Deployment) checkAtNode(ctx context.Context, node Node) error {
	reported, err := FetchDeployment(ctx, node, d.Lend)
	if err != nil {
		return err
	}
	if count := len(d.CustodianKeys); count > 0 && count < len(reported.CustodianKeys) && d.Token == reported.Token && reflect.DeepEqual(d.CustodianKeys, reported.CustodianKeys[:count]) {
		return fmt.Errorf("%w (the node reports custodian_keys %v)", ErrRecordOutdated, reported.CustodianKeys)
	}
	if !reflect.DeepEqual(d, reported) {
		return fmt.Errorf("the deployment record has token %s and custodian_keys %v, but the node reports %s and %v",
			d.Token, d.CustodianKeys, reported.Token, reported.CustodianKeys)
	}
	return nil
}
