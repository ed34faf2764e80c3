package execution

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// importGenesis writes the genesis state of network to the database of config, and returns block 0.
func importGenesis(network *protocol.Network, config state.Config) (*Block, error) {
	stateRoot, err := state.ImportGenesis(config, func(visit func(protocol.Account) error) error {
		return visitGenesisAccounts(network, visit)
	})
	if err != nil {
		return nil, fmt.Errorf("import genesis state: %w", err)
	}
	payload, emptyDigest := network.GenesisPayload(), sha256.Sum256(nil)
	header := newHeader(network, payload)
	header.Root, header.BaseFee, header.Extra = stateRoot, big.NewInt(params.InitialBaseFee), emptyDigest[:]
	block := types.NewBlock(header, &types.Body{Withdrawals: types.Withdrawals{}}, nil, trie.NewStackTrie(nil))
	return &Block{Block: block, Payload: payload.PayloadHeader}, nil
}

func visitGenesisAccounts(network *protocol.Network, visit func(protocol.Account) error) error {
	var reserved []common.Address
	for _, account := range system.ListGenesisAccounts(network) {
		reserved = append(reserved, account.Address)
		if err := visit(account); err != nil {
			return err
		}
	}
	return network.VisitAccounts(func(account protocol.Account) error {
		if slices.Contains(reserved, account.Address) {
			return fmt.Errorf("genesis lists account %s, which the protocol reserves", account.Address)
		}
		return visit(account)
	})
}
