package setup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"strings"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

// PinOptions selects the genesis pin: from ExternalPeers, or else from Hash, Height and Work.
type PinOptions struct {
	ExternalPeers []string
	// Height is optional with ExternalPeers.
	Height *bitcoin.Height
	// Hash and Work are hex, like "hash" and "chainwork" in Bitcoin Core's getblockheader.
	Hash, Work string
}

// ResolvePin returns the block that o selects on the external network of rules.
func (o PinOptions) ResolvePin(ctx context.Context, rules protocol.ExternalRules, logger *slog.Logger) (bitcoin.BlockRef, error) {
	switch {
	case len(o.ExternalPeers) > 0 && o.Hash == "" && o.Work == "":
		return o.fetchPin(ctx, rules, logger)
	case len(o.ExternalPeers) == 0 && o.Hash != "" && o.Work != "" && o.Height != nil:
		return o.parsePin()
	}
	return bitcoin.BlockRef{}, errors.New("the genesis pin needs either --external-peer, or all of --pin-hash, --pin-height and --pin-work")
}

func (o PinOptions) parsePin() (pin bitcoin.BlockRef, err error) {
	hash, err := lend.ParseHash(o.Hash)
	if err != nil {
		return pin, fmt.Errorf("--pin-hash is %q, expected 64 hex digits", o.Hash)
	}
	work, isNumber := new(big.Int).SetString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(o.Work)), "0x"), 16)
	if !isNumber || work.Sign() <= 0 || work.BitLen() > 256 {
		return pin, fmt.Errorf("--pin-work is %q, expected a positive number of up to 64 hex digits", o.Work)
	}
	return bitcoin.BlockRef{Hash: bitcoin.FromDisplayOrder(hash), Height: *o.Height, Work: work}, nil
}

func (o PinOptions) fetchPin(ctx context.Context, rules protocol.ExternalRules, logger *slog.Logger) (pin bitcoin.BlockRef, err error) {
	if err := checkExternalPeers(o.ExternalPeers); err != nil {
		return pin, err
	}
	params, err := rules.Network.Params()
	if err != nil {
		return pin, err
	}
	chain, err := chainreader.Start(chainreader.Config{Params: params, Peers: o.ExternalPeers, Name: "genesis", Logger: logger})
	if err != nil {
		return pin, err
	}
	defer chain.Stop()
	tip, err := chain.WaitForHeaders(ctx)
	if err != nil {
		return pin, fmt.Errorf("--external-peer must be a running, synced node of the %s network: %w", rules.Network, err)
	}
	// No validator can start from a pin that is orphaned before it has fetched the header, so the
	// default is as deep as a credited deposit.
	depth := bitcoin.Height(rules.SuperfinalDepth())
	height := max(tip.Height(), depth) - depth
	if o.Height != nil {
		height = *o.Height
	}
	if height > tip.Height() {
		return pin, fmt.Errorf("--pin-height is %d, but the external tip has height %d", height, tip.Height())
	}
	return tip.Ancestor(height).Ref(), nil
}
