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
	"slices"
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
	// timelockIntervals is the recommended delay of the timelock, in external block intervals: two days on a public network.
	timelockIntervals = 288
)

// GetDefaultMaxPinAge returns the age above which the pin of network counts as stalled.
func GetDefaultMaxPinAge(network bitcoin.Network) time.Duration {
	return pinAgeIntervals * network.BlockInterval()
}

// GetRecommendedTimelock returns a delay in which borrowers can repay, and receive their deposits on network.
func GetRecommendedTimelock(network bitcoin.Network) time.Duration {
	return timelockIntervals * network.BlockInterval()
}

// FeeRateBounds limits the external fee that a price feed can set, in satoshis per virtual byte.
type FeeRateBounds struct{ Min, Max uint16 }

// defaultFeeRateBounds is the contract's initial value.
var defaultFeeRateBounds = FeeRateBounds{1, 200}

// Parameters configures a new deployment.
type Parameters struct {
	Risk contracts.RiskParameters
	// MaxPriceChangeBps is the largest difference of two prices within an hour, as a share of the higher.
	MaxPriceChangeBps uint16
	FeeRateBounds     FeeRateBounds
	// PriceQuorum is the number of feeders whose reports a price needs.
	PriceQuorum uint8
	// TimelockSeconds delays every gain of power. 0 disables the timelock.
	TimelockSeconds uint32
	// HoldersByRole lists the accounts that get a role instead of the deployer. Nobody gets a role whose list is empty.
	HoldersByRole map[Role][]common.Address
	// Keys becomes key version 0.
	Keys KeySet
	// Token is an existing ERC-20 token, or nil to create one.
	Token *common.Address
	// PoolAmount is minted into the pool, unless Token is set.
	PoolAmount *big.Int
	// Allocations are minted too, unless Token is set.
	Allocations []Allocation
	Price       *big.Int
	// ConfirmationDepth is that of the network. Deploy sets it.
	ConfirmationDepth uint32
	// ReleasedCodes is empty, or replaces implementationCodes with those of an earlier version.
	ReleasedCodes []string
}

// Allocation is an initial balance of a new token.
type Allocation struct {
	Account common.Address
	Amount  *big.Int
}

// DefaultParameters is NewParameters for a single key on the simulated external chain.
func DefaultParameters(custodianKey *btcec.PublicKey) Parameters {
	return NewParameters(NewSingleKeySet(custodianKey), bitcoin.Regtest)
}

// NewParameters returns the default parameters of a deployment whose deposits on network keys control.
// The deployer holds the roles, without a timelock.
func NewParameters(keys KeySet, network bitcoin.Network) Parameters {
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
		FeeRateBounds:     defaultFeeRateBounds,
		PriceQuorum:       1,
		Keys:              keys,
		PoolAmount:        NewAmount(1_000_000_000),
		Price:             NewAmount(50_000),
	}
}

// Deployment identifies one instance of Dolmen Lend.
type Deployment struct {
	FormatVersion uint32 `json:"format_version"`
	// Lend is the address of the proxy.
	Lend  common.Address `json:"lend"`
	Token common.Address `json:"token"`
	// CustodianKeys holds the results of KeySet.Encode, by key version.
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
	// Value is in wei. Nil means zero.
	Value *big.Int
}

// implementationCodes creates the modules of the contract. The constructor of the first takes the confirmation depth,
// and that of each other takes the one before it.
var implementationCodes = []string{
	contracts.LendTreasuryMetaData.Bin, contracts.LendAdministrationMetaData.Bin, contracts.LendCustodyMetaData.Bin, contracts.DolmenLendMetaData.Bin,
}

// createModules passes the creation of each of codes to create, and returns the address of the last.
func createModules(codes []string, confirmationDepth uint32, create func(Call) (common.Address, error)) (module common.Address, err error) {
	// The first constructor of an earlier version ignores its argument.
	argument := contracts.NewLendTreasury().PackConstructor(big.NewInt(int64(confirmationDepth)))
	for _, code := range codes {
		if module, err = create(Call{Data: append(common.FromHex(code), argument...)}); err != nil {
			return module, err
		}
		argument = lendBinding.PackConstructor(module)
	}
	return module, nil
}

// PlanDeployment returns the calls that deployer sends, with consecutive nonces from firstNonce, and
// the deployment that results. The contract owns a new token.
func PlanDeployment(deployer common.Address, firstNonce uint64, parameters Parameters) ([]Call, Deployment) {
	var calls []Call
	addCreation := func(call Call) common.Address {
		calls = append(calls, call)
		return crypto.CreateAddress(deployer, firstNonce+uint64(len(calls)-1))
	}
	var token common.Address
	if parameters.Token != nil {
		token = *parameters.Token
	} else {
		token = addCreation(Call{Data: append(common.FromHex(contracts.LoanTokenMetaData.Bin), tokenBinding.PackConstructor(deployer)...)})
	}
	codes := implementationCodes
	if parameters.ReleasedCodes != nil {
		codes = parameters.ReleasedCodes
	}
	implementation, _ := createModules(codes, parameters.ConfirmationDepth, func(call Call) (common.Address, error) { return addCreation(call), nil })
	custodianKey := parameters.Keys.Encode()
	initializerCall := lendBinding.PackInitialize(deployer, token, custodianKey, parameters.Risk)
	proxyArguments := contracts.NewLendProxy().PackConstructor(implementation, initializerCall)
	proxy := addCreation(Call{Data: append(common.FromHex(contracts.LendProxyMetaData.Bin), proxyArguments...)})
	if parameters.Token == nil {
		for _, allocation := range append([]Allocation{{proxy, parameters.PoolAmount}}, parameters.Allocations...) {
			calls = append(calls, Call{To: &token, Data: tokenBinding.PackMint(allocation.Account, allocation.Amount)})
		}
		// An earlier version cannot mint.
		if parameters.ReleasedCodes == nil {
			calls = append(calls, Call{To: &token, Data: tokenBinding.PackTransferOwnership(proxy)})
		}
	}
	for _, input := range parameters.planConfiguration(deployer) {
		calls = append(calls, Call{To: &proxy, Data: input})
	}
	return calls, Deployment{deploymentFormatVersion, proxy, token, []hexutil.Bytes{custodianKey}}
}

// planConfiguration returns the inputs that follow the initializer. The timelock follows all that it would delay.
func (p Parameters) planConfiguration(deployer common.Address) [][]byte {
	inputs := [][]byte{lendBinding.PackSetPrice(p.Price)}
	if p.MaxPriceChangeBps != DefaultMaxPriceChangeBps {
		inputs = append(inputs, lendBinding.PackSetMaxPriceChange(p.MaxPriceChangeBps))
	}
	if p.FeeRateBounds != defaultFeeRateBounds {
		inputs = append(inputs, lendBinding.PackSetFeeRateBounds(p.FeeRateBounds.Min, p.FeeRateBounds.Max))
	}
	if p.PriceQuorum != 1 {
		inputs = append(inputs, lendBinding.PackSetPriceQuorum(p.PriceQuorum))
	}
	var lastInputs [][]byte
	for _, role := range Roles {
		holders, isAssigned := p.HoldersByRole[role]
		isRenounced := isAssigned && role != RoleGuardian && !slices.Contains(holders, deployer)
		if renunciation := lendBinding.PackRenounceRole(role, deployer); isRenounced && role == RoleAdmin {
			lastInputs = append(lastInputs, renunciation)
		} else if isRenounced {
			inputs = append(inputs, renunciation)
		}
		for _, holder := range holders {
			inputs = append(inputs, lendBinding.PackGrantRole(role, holder))
		}
	}
	if p.TimelockSeconds != 0 {
		inputs = append(inputs, lendBinding.PackSetTimelock(p.TimelockSeconds))
	}
	return append(inputs, lastInputs...)
}

// ListHolders returns the accounts that have role after deployer has deployed p.
func (p Parameters) ListHolders(role Role, deployer common.Address) []common.Address {
	holders, isAssigned := p.HoldersByRole[role]
	if !isAssigned && role != RoleGuardian {
		return []common.Address{deployer}
	}
	return holders
}

// Deploy sends the calls of PlanDeployment from the account of operatorKey.
func Deploy(ctx context.Context, node Node, operatorKey *ecdsa.PrivateKey, parameters Parameters) (Deployment, error) {
	if parameters.Token != nil {
		if err := checkToken(ctx, node, *parameters.Token); err != nil {
			return Deployment{}, err
		}
	}
	parameters.ConfirmationDepth = node.Verifier().ConfirmationDepth()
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
