package monitor

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	scriptSampleInterval = time.Second
	// maxScriptSamples keeps the samples of about 16 blocks, so those of orphaned blocks are queried after a reorg.
	maxScriptSamples = 64
	samplesPerBlock  = 4
)

// scriptSample is the keys of one record.ScriptRead.
type scriptSample struct {
	scriptHash common.Hash
	// spent is an input of the block. If usesSpentScript, the script of that output replaces scriptHash.
	spent           pinapi.Outpoint
	usesSpentScript bool
}

// sampleScripts draws keys from the body of the highest pin whenever it changes.
func (m *Monitor) sampleScripts(ctx context.Context) {
	var sampledPin pinapi.ExternalBlock
	runPeriodically(ctx, 0, scriptSampleInterval, func() {
		pin := slices.MaxFunc(m.GetStatuses(), func(a, b record.ValidatorStatus) int { return cmp.Compare(a.CertifiedHeight, b.CertifiedHeight) }).Pin
		if pin == sampledPin || pin.Height == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		if body, err := m.config.ExternalBlocks.GetBlock(ctx, bitcoin.FromDisplayOrder(pin.Hash)); err == nil {
			sampledPin = pin
			m.addScriptSamples(body)
		}
	})
}

// addScriptSamples starts with the coinbase, whose script has an output in most blocks.
func (m *Monitor) addScriptSamples(body *wire.MsgBlock) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range samplesPerBlock {
		spending := drawElement(body.Transactions)
		paying, spent := spending, drawElement(spending.TxIn).PreviousOutPoint
		if index == 0 {
			paying = body.Transactions[0]
		}
		m.scriptSamples = append(m.scriptSamples, scriptSample{
			scriptHash: sha256.Sum256(drawElement(paying.TxOut).PkScript), usesSpentScript: index == 1,
			spent: pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(spent.Hash), Vout: spent.Index},
		})
	}
	m.scriptSamples = m.scriptSamples[max(0, len(m.scriptSamples)-maxScriptSamples):]
}

func drawElement[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }

// probeScripts records nothing if the node refuses, which is never a wrong answer.
func (m *Monitor) probeScripts(ctx context.Context, index int) {
	m.mutex.Lock()
	node, samples := m.clients[index].Load(), m.scriptSamples
	m.mutex.Unlock()
	if node == nil || len(samples) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	read := record.ScriptRead{Validator: uint(index), RequestedAt: record.Now()}
	if readScripts(ctx, node, drawElement(samples), &read) == nil {
		read.AnsweredAt = record.Now()
		m.config.Writer.Write(&read)
	}
}

func readScripts(ctx context.Context, node *client.Client, sample scriptSample, read *record.ScriptRead) error {
	spent, err := node.GetOutputs(ctx, []pinapi.Outpoint{sample.spent}, pinapi.AtLatest())
	if err != nil {
		return err
	}
	read.LocalHeight, read.PinHash, read.Outpoint, read.ScriptHash = spent.LocalHeight, spent.Pin.Hash, sample.spent, sample.scriptHash
	if sample.usesSpentScript && len(spent.Outputs) > 0 {
		read.ScriptHash = spent.Outputs[0].ScriptHash
	}
	read.MinConfirmations, read.PageLength = rand.Uint32N(12), 1+rand.Uint64N(pinapi.MaxListedOutputs)
	if rand.IntN(2) == 0 {
		binary.BigEndian.PutUint32(read.Cursor[:], spent.Pin.Height-min(spent.Pin.Height, rand.Uint32N(24)))
	}
	block := pinapi.AtHeight(spent.LocalHeight)
	balance, balanceErr := node.GetBalance(ctx, read.ScriptHash.Hex(), read.MinConfirmations, block)
	page, pageErr := node.ListOutputs(ctx, read.ScriptHash.Hex(), &read.Cursor, read.PageLength, block)
	spender, spenderErr := node.GetSpender(ctx, chainmodel.ComputeOutputID(sample.spent), block)
	read.Value, read.OutputCount, read.Outputs, read.Status = balance.Value, balance.OutputCount, page.Outputs, spender.Status
	if page.NextCursor != nil {
		read.NextCursor = *page.NextCursor
	}
	if spender.Spender != nil {
		read.Spender = *spender.Spender
	}
	return cmp.Or(balanceErr, pageErr, spenderErr)
}
