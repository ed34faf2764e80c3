package devnet

import (
	"path/filepath"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

// GetAnchorAddress returns the external address that funds the anchors of the validator at index.
func (n *Network) GetAnchorAddress(index int) (string, error) {
	keys, err := node.LoadKeyFile(filepath.Join(n.Directory.ValidatorDirectory(index), node.DefaultConfig().KeyFile))
	if err != nil {
		return "", err
	}
	return lend.FormatScript(publisher.WalletScript(keys.Anchor.PubKey()), &chaincfg.RegressionNetParams), nil
}
