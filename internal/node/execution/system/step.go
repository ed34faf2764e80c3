package system

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	reorgEventSignature   = "ExternalReorg(uint64,(uint64,bytes32,uint32,bytes32,uint32,bytes32,uint32,uint32,bool))"
	anchorEventParameters = "(uint64,bytes32,bytes32,uint32,uint32)"
)

// ListGenesisAccounts returns the accounts that every genesis state has: the system account and
// the EIP-2935 history contract.
func ListGenesisAccounts(network *protocol.Network) []protocol.Account {
	return []protocol.Account{
		{
			Address: Address,
			Nonce:   1,
			// No call to Address runs this code. It satisfies tools that check for a contract first.
			Code:    []byte{byte(vm.INVALID)},
			Storage: []protocol.StorageSlot{{Key: common.Hash{keyPinMovedAt}, Value: abiword.FromUint(network.Timestamp.Seconds())}},
		},
		{Address: params.HistoryStorageAddress, Nonce: 1, Code: params.HistoryStorageCode},
	}
}

// GetAncestorHash reads the hash of the block at height from the EIP-2935 history contract, in the
// state of the block at currentHeight. It returns false outside the contract's window.
func GetAncestorHash(stateDB vm.StateDB, currentHeight, height protocol.Height) (common.Hash, bool) {
	if height >= currentHeight || currentHeight-height > params.HistoryServeWindow {
		return common.Hash{}, false
	}
	return stateDB.GetState(params.HistoryStorageAddress, abiword.FromUint(height%params.HistoryServeWindow)), true
}

// ApplyPayload records the pin move, reorg and anchor claim of a verified payload, and returns
// the system logs. The history contract already holds the parent's hash, and view answers at the
// payload's pin. An error is a local failure.
func ApplyPayload(network *protocol.Network, stateDB vm.StateDB, view bitcoin.View, parentPin protocol.Pin, payload *protocol.Payload) ([]*types.Log, error) {
	var logs []*types.Log
	records := NewRecords(stateDB)
	if payload.GetActiveRules().ArchivesBlockHashes && payload.Height >= params.HistoryServeWindow {
		// The next block overwrites this hash in the history contract.
		oldestHeight := payload.Height - params.HistoryServeWindow
		hash, _ := GetAncestorHash(stateDB, payload.Height, oldestHeight)
		anchor.ArchiveBlockHash(records, oldestHeight, hash)
	}
	if payload.Pin.Hash != parentPin.Hash {
		// The time before the first move is no stall, because a network can start long after its genesis time.
		if payload.GetActiveRules().RecordsPinStalls && parentPin.Hash != network.External.Pin().Hash {
			headerCount := uint32(1)
			if payload.GetActiveRules().CatchesUpAtConfirmationDepth {
				headerCount = network.External.ConfirmationDepth
			}
			pinTime, err := findEarliestHeaderTime(view, headerCount)
			if err != nil {
				return nil, err
			}
			records.RecordStall(payload.Timestamp.Seconds(), pinTime)
		}
		records.SetPinMovedAt(payload.Timestamp.Seconds())
	}
	if payload.Pin.ReorgCount != parentPin.ReorgCount {
		reorg, err := describeReorg(network, view, parentPin, payload)
		if err != nil {
			return nil, err
		}
		logs = append(logs, newLog(reorgEventSignature, records.AppendReorg(reorg), reorg.EncodeABI()))
		logs = appendAnchorLogs(logs, anchor.ApplyReorg(records, reorg.ForkHeight))
	}
	events, err := anchor.ApplyClaim(anchor.BlockContext{
		Network: network.Epochs.GetByHeight(payload.Height),
		Height:  payload.Height,
		Storage: records,
		View:    view,
		GetBlockHash: func(height protocol.Height) (common.Hash, bool) {
			if hash, isRecent := GetAncestorHash(stateDB, payload.Height, height); isRecent {
				return hash, true
			}
			return anchor.GetArchivedBlockHash(records, height)
		},
	}, payload.AnchorClaim)
	if err != nil {
		return nil, err
	}
	return appendAnchorLogs(logs, events), nil
}

func describeReorg(network *protocol.Network, view bitcoin.View, oldPin protocol.Pin, payload *protocol.Payload) (Reorg, error) {
	forkHeight := payload.ForkHeight(network.External.PinLag)
	forkHeader, found := view.GetHeader(forkHeight)
	if !found || forkHeight >= oldPin.Height {
		return Reorg{}, fmt.Errorf("reorg from pin %s to pin %s has fork height %d, expected one below both", oldPin.BlockRef, payload.Pin.BlockRef, forkHeight)
	}
	depth := uint32(oldPin.Height - forkHeight)
	return Reorg{
		LocalHeight:  payload.Height,
		OldPinHash:   oldPin.Hash,
		OldPinHeight: oldPin.Height,
		NewPinHash:   payload.Pin.Hash,
		NewPinHeight: payload.Pin.Height,
		ForkHash:     forkHeader.BlockHash(),
		ForkHeight:   forkHeight,
		Depth:        depth,
		Deep:         depth >= network.External.ConfirmationDepth,
	}, nil
}

func appendAnchorLogs(logs []*types.Log, events []anchor.Event) []*types.Log {
	for _, event := range events {
		logs = append(logs, newLog(string(event.Kind)+anchorEventParameters, uint64(event.Height), abiword.Join(
			event.BlockHash,
			bitcoin.ToDisplayOrder(event.Outpoint.Hash),
			abiword.FromUint(event.Outpoint.Index),
			abiword.FromUint(event.ExternalHeight),
		)))
	}
	return logs
}

func newLog(signature string, indexedValue uint64, data []byte) *types.Log {
	return &types.Log{
		Address: Address,
		Topics:  []common.Hash{crypto.Keccak256Hash([]byte(signature)), abiword.FromUint(indexedValue)},
		Data:    data,
	}
}
