package scriptindex

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// bodyPollInterval is how often an execution view checks for a body that it waits for.
	bodyPollInterval = 50 * time.Millisecond
	// bodyWarningInterval is how often such a wait is logged.
	bodyWarningInterval = 30 * time.Second
	// maxRepairCount bounds the repairs for one query. Damage that recurs indicates failing hardware.
	maxRepairCount = 2
)

// view adds the script queries to a view of the output index. It does no work before the first of them.
type view struct {
	outputindex.View
	index *Index
	pin   *headertree.Node
	// ctx ends the work and the waits of the queries.
	ctx context.Context
	// isForExecution makes a query wait for the index, and repair its files.
	isForExecution bool
	version        atomic.Pointer[version]
}

// ExtendView returns outputs with the script queries, which fail with errkind.ErrUnavailable while the index is not
// ready for them, and stop when ctx ends. Releasing the result releases outputs.
func (x *Index) ExtendView(ctx context.Context, outputs outputindex.View) bitcoin.ScriptView {
	return &view{View: outputs, index: x, pin: x.config.Headers.Get(outputs.Pin().Hash), ctx: ctx}
}

// ExtendExecutionView is like ExtendView, but a query waits until the index is ready or ctx ends.
func (x *Index) ExtendExecutionView(ctx context.Context, outputs outputindex.View) bitcoin.ScriptView {
	return &view{View: outputs, index: x, pin: x.config.Headers.Get(outputs.Pin().Hash), ctx: ctx, isForExecution: true}
}

func (v *view) getVersion() (found *version, err error) {
	if found = v.version.Load(); found.isUsable() {
		return found, nil
	}
	switch found = v.index.findVersion(v.pin); {
	case found != nil:
	case v.isForExecution:
		found, err = v.index.waitForVersion(v.ctx, v.pin, v.View)
	default:
		found, err = v.index.deriveVersion(v.ctx, v.pin)
	}
	v.version.Store(found)
	return found, err
}

// readVersion calls read with the version at the pin, and again with a rebuilt one after damage.
func (v *view) readVersion(read func(*version) error) error {
	for repairCount := 0; ; repairCount++ {
		source, err := v.getVersion()
		if err == nil {
			err = read(source)
		}
		if !v.index.recordDamage(source, err) {
			return err
		}
		if repairCount == maxRepairCount {
			return fmt.Errorf("the damage recurred after a rebuild, so check the disk: %w", err)
		}
	}
}

func (v *view) GetBalance(scriptHash [32]byte, minConfirmations uint32) (balance bitcoin.Balance, _ error) {
	// An output at height h has endHeight - h confirmations.
	endHeight := v.pin.Height() + 1
	endHeight -= min(endHeight, bitcoin.Height(max(minConfirmations, 1)-1))
	script := v.index.directory.newHasher().computeTag(&scriptHash)
	err := v.readVersion(func(source *version) (err error) {
		balance, err = source.sumOutputs(script, endHeight)
		return err
	})
	return balance, err
}

func (v *view) ListOutputs(scriptHash [32]byte, cursor bitcoin.OutputCursor, count int) (page bitcoin.OutputPage, _ error) {
	script := v.index.directory.newHasher().computeTag(&scriptHash)
	err := v.readVersion(func(source *version) error {
		keys, err := source.listKeys(script, cursor, count+1)
		if err != nil {
			return err
		}
		page = bitcoin.OutputPage{}
		if len(keys) > count {
			keys, page.NextCursor = keys[:count], keys[count].getCursor()
		}
		page.Outputs, err = v.readListedOutputs(scriptHash, keys)
		return err
	})
	return page, err
}

func (v *view) readListedOutputs(scriptHash [32]byte, keys []key) ([]bitcoin.ListedOutput, error) {
	ids := make([]bitcoin.OutputID, len(keys))
	for index := range keys {
		ids[index] = keys[index].getOutputID()
	}
	outputs, err := v.GetOutputsWithTxids(ids)
	for index := range outputs {
		if output := &outputs[index]; output.Status != bitcoin.StatusUnspent || output.ScriptHash != scriptHash {
			return nil, fmt.Errorf("%w: it lists output %x, which the output index contradicts", errDamaged, ids[index])
		}
	}
	return outputs, err
}

func (v *view) GetSpender(id bitcoin.OutputID) (bitcoin.Spender, error) {
	var outputs [1]bitcoin.Output
	if err := v.GetOutputsByID([]bitcoin.OutputID{id}, outputs[:]); err != nil || outputs[0].Status != bitcoin.StatusRecentlySpent {
		return bitcoin.Spender{Status: outputs[0].Status}, err
	}
	block := v.pin.Ancestor(outputs[0].SpentHeight)
	spender, err := v.findSpender(block, id)
	if err != nil {
		return bitcoin.Spender{}, err
	}
	spender.Status, spender.Height = bitcoin.StatusRecentlySpent, block.Height()
	spender.Confirmations = v.Pin().CountConfirmations(block.Height())
	return spender, nil
}

func (v *view) findSpender(block *headertree.Node, id bitcoin.OutputID) (bitcoin.Spender, error) {
	if !v.isForExecution {
		spender, err := v.index.spenders.readSpender(v.ctx, block, id)
		return spender, v.index.classifyMissingBlock(block, err)
	}
	for warningTime := time.Now(); ; {
		spender, err := v.index.spenders.findSpender(block, id)
		if !errors.Is(err, errkind.ErrUnavailable) {
			return spender, err
		}
		if time.Since(warningTime) >= bodyWarningInterval {
			v.index.config.Logger.Warn("execution waits for an external block that no peer delivers: add an unpruned node to external.peers", "block", block.Ref())
			warningTime = time.Now()
		}
		if v.index.config.RequestBlock(block); !concurrency.Sleep(v.ctx, bodyPollInterval) {
			return bitcoin.Spender{}, v.ctx.Err()
		}
	}
}
