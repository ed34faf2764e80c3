package devnet

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"github.com/pinchain/pinchain/internal/anchor/publisher"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/follower"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
)

// pinExternalChain sets the genesis pin to the lagged tip of the regtest nodes at peers.
func pinExternalChain(ctx context.Context, rules *protocol.ExternalRules, peers []string) error {
	chain, err := follower.Start(follower.Config{Params: &chaincfg.RegressionNetParams, Peers: peers, Name: "devnet", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer chain.Stop()
	tip, err := chain.WaitForHeaders(ctx)
	if err != nil {
		return fmt.Errorf("%w: expected a regtest node whose tip is less than 24 hours old", err)
	}
	rules.SetPin(tip.Ancestor(tip.Height() - min(tip.Height(), external.Height(rules.PinLag))).Ref())
	return nil
}

// GetAnchorAddress returns the external address that funds the anchors of the validator at index.
func (n *Network) GetAnchorAddress(index int) (string, error) {
	keys, err := node.LoadKeyFile(filepath.Join(n.Directory.ValidatorDirectory(index), node.DefaultConfig().KeyFile))
	if err != nil {
		return "", err
	}
	return lend.FormatScript(publisher.WalletScript(keys.Anchor.PubKey()), &chaincfg.RegressionNetParams), nil
}
