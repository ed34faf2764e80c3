package state

import (
	"math/big"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

func TestValidationRejectsOnlyRealConflicts(t *testing.T) {
	const initialBalance, cost = 25, 10
	database := newModel(0).openDatabase(t, newConfig(vfs.NewMem()))
	defer database.Close()
	sender, coinbase := common.Address{1}, common.Address{}
	payFee := func(overlay *Overlay) {
		overlay.GetBalance(sender)
		overlay.SubBalance(sender, uint256.NewInt(cost), 0)
		overlay.Prepare(params.Rules{}, sender, coinbase, nil, nil, nil)
		overlay.SetNonce(sender, overlay.GetNonce(sender)+1, 0)
		overlay.AddBalance(coinbase, uint256.NewInt(cost), 0)
	}
	readSlot := func(overlay *Overlay) { overlay.GetState(contract, common.Hash{}) }
	writeSlot := func(overlay *Overlay) { overlay.SetState(contract, common.Hash{}, common.Hash{2}) }

	for name, test := range map[string]struct {
		runFirst, runSecond func(*Overlay)
		isValid             bool
	}{
		"same sender, and a slot written before the fork": {readSlot, readSlot, true},
		"write after read":       {readSlot, writeSlot, true},
		"read after write":       {writeSlot, readSlot, false},
		"range read after write": {writeSlot, func(o *Overlay) { o.ReadSlots(contract, common.MaxHash, make([]common.Hash, 2)) }, false},
		"write after write":      {writeSlot, writeSlot, false},
		"sender's balance":       {readSlot, func(o *Overlay) { o.GetBalance(sender) }, false},
		"account's existence":    {readSlot, func(o *Overlay) { o.Empty(coinbase) }, false},
		"wrong nonce":            {func(o *Overlay) { o.SetNonce(sender, 2, 0) }, readSlot, false},
		"insufficient funds":     {func(o *Overlay) { o.SubBalance(sender, uint256.NewInt(6), 0) }, readSlot, false},
		"read in a reverted frame": {writeSlot, func(o *Overlay) {
			defer o.RevertToSnapshot(o.Snapshot())
			readSlot(o)
		}, false},
	} {
		transition := database.GetHead().BeginTransition()
		direct := transition.NewOverlay()
		direct.AddBalance(sender, uint256.NewInt(initialBalance), 0)
		direct.SetState(contract, common.Hash{}, common.Hash{1})
		transition.ApplyEffects(extractEffects(direct))
		forked := transition.Fork(1)[0]

		payFee(direct)
		test.runFirst(direct)
		transition.ApplyEffects(extractEffects(direct))
		forked.AssumeSender(sender, 1, big.NewInt(cost), nil)
		payFee(forked)
		test.runSecond(forked)
		effects := extractEffects(forked)
		isPayable, err := transition.ValidateSender(sender, 1, big.NewInt(cost))
		require.NoError(t, err)
		isValid := isPayable && transition.IsIndependent(effects, sender)
		require.Equal(t, test.isValid, isValid, name)
		if isValid {
			transition.ApplyEffects(effects)
			require.EqualValues(t, initialBalance-2*cost, direct.GetBalance(sender).Uint64(), name)
			require.EqualValues(t, 2*cost, direct.GetBalance(coinbase).Uint64(), name)
		}
	}
}
