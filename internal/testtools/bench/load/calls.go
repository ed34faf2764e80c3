package load

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
)

// Upper bounds of gas use. A transaction that ran out of gas would skip queries.
const (
	baseGas = 150_000
	// recheckGas covers a full position in which every deposit changes state.
	recheckGas       = lend.MaxPositionDeposits * 6000
	payoutGas        = 200_000
	watchedOutputGas = 8000
	auditAccountGas  = 6000
	auditStoredGas   = 3500
	auditCalldataGas = 4500
)

const (
	// maxAmount bounds loans, repayments and transfers, in base units. It is so small that the
	// hottest position stays within its debt limit for hours.
	maxAmount = 100
	// priceJitter and auditSizeJitter are the largest relative deviations from the mean.
	priceJitter     = 0.05
	auditSizeJitter = 0.2
	// recentCheckShare is the fraction of collateral checks that revisit a recent live claim, whose
	// deposit a deep reorg can remove.
	recentCheckShare = 0.02
	// absentVout exceeds the output count of every simulated transaction.
	absentVout = 1 << 16
)

// The sources of calldata keys, in the order of scenario.KeyMix.
const (
	unspentKey = iota
	spentKey
	absentKey
	recentlyCreatedKey
	recentlySpentKey
)

// The bindings are immutable.
var (
	lendBinding      = contracts.NewDolmenLend()
	tokenBinding     = contracts.NewLoanToken()
	watchlistBinding = queryprobe.NewPlainWatchlist()
	probeBinding     = queryprobe.NewQueryProbe()
)

// call is the content of a transaction.
type call struct {
	to       common.Address
	input    []byte
	gasLimit uint64
}

// request builds the content of one arrival.
type request struct {
	arrival
	plan   *Plan
	supply *supply
	random *rand.Rand
}

func (r *request) buildCall() call {
	data := r.plan.dataset
	callLend := func(input []byte, extraGas uint64) call { return call{data.Deployment.Lend, input, baseGas + extraGas} }
	amount := big.NewInt(1 + r.random.Int64N(maxAmount))
	switch r.operation {
	case CheckCollateral:
		return callLend(lendBinding.PackCheckCollateral(r.drawCheckedAccount()), recheckGas)
	case Borrow:
		return callLend(lendBinding.PackBorrow(amount), recheckGas)
	case Repay:
		return callLend(lendBinding.PackRepay(data.Addresses[r.sender], amount), 0)
	case Claim:
		return callLend(data.PackClaim(r.drawDeposit()), recheckGas)
	case Audit:
		return r.buildAudit()
	case Liquidate:
		deposit := r.plan.liquidatable[r.serial%len(r.plan.liquidatable)]
		return callLend(lendBinding.PackLiquidate(bitcoin.NewOutputID(deposit.Outpoint), math.MaxBig256, r.buildPayeeScript()), recheckGas+payoutGas)
	case Release:
		deposit := r.plan.releasable[r.serial%len(r.plan.releasable)]
		return callLend(lendBinding.PackRequestRelease(bitcoin.NewOutputID(deposit.Outpoint), r.buildPayeeScript()), recheckGas+payoutGas)
	case Plain:
		account := data.Addresses[r.stage.watchlists.selectIndex(r.random.Float64())]
		return call{data.Watchlist, watchlistBinding.PackSumUnspentValue(account), baseGas + dataset.WatchlistLength*watchedOutputGas}
	case SetPrice:
		price := float64(data.GetParameters().Price.Int64()) * r.stage.Operations.PriceFactor * r.drawFactor(priceJitter)
		return callLend(lendBinding.PackSetPrice(big.NewInt(int64(price))), 0)
	default:
		recipient := data.Addresses[r.plan.drawSharedAccount(r.stage, r.random)]
		return call{data.Deployment.Token, tokenBinding.PackTransfer(recipient, amount), baseGas}
	}
}

func (r *request) buildPayeeScript() []byte {
	return append([]byte{txscript.OP_0, txscript.OP_DATA_20}, r.plan.dataset.Addresses[r.sender][:]...)
}

// drawFactor returns a value between 1-jitter and 1+jitter.
func (r *request) drawFactor(jitter float64) float64 { return 1 + jitter*(2*r.random.Float64()-1) }

func (r *request) drawCheckedAccount() common.Address {
	index := r.stage.borrowers.selectIndex(r.random.Float64())
	if r.random.Float64() < recentCheckShare {
		if claimant, exists := r.supply.drawRecentClaimant(r.random); exists {
			index = claimant
		}
	}
	return r.plan.dataset.Addresses[index]
}

func (r *request) drawDeposit() dataset.Deposit {
	switch uniform, shares := r.random.Float64(), r.stage.Operations; {
	case uniform < shares.DuplicateClaimShare:
		return r.supply.getClaimedDeposit()
	case uniform < shares.DuplicateClaimShare+shares.EarlyClaimShare:
		if deposit, exists := r.supply.drawUnconfirmedDeposit(r.random); exists {
			return deposit
		}
	}
	return r.supply.takeDeposit()
}

// buildAudit returns a QueryProbe call that audits positions and queries keys from calldata.
func (r *request) buildAudit() call {
	data, scale := r.plan.dataset, r.drawFactor(auditSizeJitter)
	// Randomized rounding keeps the mean of small counts. One offset keeps singles within their total.
	roundingOffset := r.random.Float64()
	scaleCount := func(mean float64) int { return int(mean*scale + roundingOffset) }
	txidShare := r.stage.Queries.ConfirmationShare

	outpoints := r.drawKeys(scaleCount(r.stage.auditCalldataCount * (1 - txidShare)))
	var txids [][32]byte
	for _, key := range r.drawKeys(scaleCount(r.stage.auditCalldataCount * txidShare)) {
		txids = append(txids, bitcoin.ToDisplayOrder(key.Hash))
	}
	gasLimit := baseGas + auditCalldataGas*uint64(len(outpoints)+len(txids))

	var accounts []common.Address
	for missingCount := scaleCount(r.stage.auditStoredCount); (missingCount > 0 || accounts == nil) && gasLimit+recheckGas <= params.MaxTxGas; {
		index := r.stage.auditedPositions.selectIndex(r.random.Float64())
		depositCount := len(data.Positions[index].Deposits)
		accounts, missingCount = append(accounts, data.Addresses[index]), missingCount-depositCount
		gasLimit += auditAccountGas + auditStoredGas*uint64(depositCount)
	}
	input := probeBinding.PackRunQueries(data.Deployment.Lend, accounts,
		queryprobe.PackOutpoints(outpoints), uint32(scaleCount(r.stage.auditSingleCount*(1-txidShare))),
		txids, uint32(scaleCount(r.stage.auditSingleCount*txidShare)))
	return call{data.Probe, input, gasLimit}
}

func (r *request) drawKeys(count int) []wire.OutPoint {
	keys := make([]wire.OutPoint, count)
	for index := range keys {
		keys[index] = r.drawKey()
	}
	return keys
}

// drawKey substitutes an unspent key for a recent one while the chosen block does not exist.
func (r *request) drawKey() wire.OutPoint {
	data, queries := r.plan.dataset, r.stage.Queries
	unspent := data.UnspentSample.Get(r.stage.unspentKeys.selectIndex(r.random.Float64()))
	switch source := r.stage.keySources.selectIndex(r.random.Float64()); source {
	case spentKey:
		return data.SpentSample.Get(r.stage.spentKeys.selectIndex(r.random.Float64()))
	case absentKey:
		return r.makeAbsent(unspent)
	case recentlyCreatedKey, recentlySpentKey:
		block := r.supply.getBlock(queries.MinAge + r.random.IntN(queries.MaxAge-queries.MinAge+1))
		candidates := block.Created
		if source == recentlySpentKey {
			candidates = block.Spent
		}
		if key, exists := drawElement(candidates, r.random); exists {
			return key
		}
	case unspentKey:
	}
	return unspent
}

// makeAbsent returns a key that never existed. Most have a random txid. The others differ from key
// only in the index, or only in the txid byte that explorers display last.
func (r *request) makeAbsent(key wire.OutPoint) wire.OutPoint {
	switch r.random.IntN(10) {
	case 0:
		key.Index += absentVout
	case 1:
		key.Hash[0]++
	default:
		key.Hash = chainhash.HashH(binary.LittleEndian.AppendUint64(nil, r.random.Uint64()))
	}
	return key
}
