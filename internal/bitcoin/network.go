package bitcoin

import (
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
)

// Network names a parameter set of the external chain.
type Network string

const (
	// Mainnet is Bitcoin's main network.
	Mainnet Network = "mainnet"
	// Signet is Bitcoin's default signet (BIP 325). Its block signatures are scripts, which the peers check.
	Signet Network = "signet"
	// Testnet4 is Bitcoin's test network of BIP 94.
	Testnet4 Network = "testnet4"
	// Regtest is Bitcoin's regression test network, whose difficulty is constant.
	Regtest Network = "regtest"
	// Retarget is Regtest with a difficulty adjustment every 8 blocks, so that a shorter
	// branch can have more work.
	Retarget Network = "retarget"
)

const (
	// simulatedBlockInterval is the default block interval of the simulator.
	simulatedBlockInterval = 2 * time.Second
	// maxTipAge is the age of its tip above which Bitcoin Core and btcd consider themselves to be syncing.
	maxTipAge = 24 * time.Hour
)

var retargetParams = func() chaincfg.Params {
	params := chaincfg.RegressionNetParams
	params.Name = string(Retarget)
	params.Net = 0x74677472 // "rtgt" on the wire
	params.PoWNoRetargeting = false
	params.ReduceMinDifficulty = false
	params.TargetTimePerBlock = simulatedBlockInterval
	params.TargetTimespan = 8 * params.TargetTimePerBlock
	return params
}()

// Params returns the consensus parameters of n. The caller must not modify them.
func (n Network) Params() (*chaincfg.Params, error) {
	switch n {
	case Mainnet:
		return &chaincfg.MainNetParams, nil
	case Signet:
		return &chaincfg.SigNetParams, nil
	case Testnet4:
		return &chaincfg.TestNet4Params, nil
	case Regtest:
		return &chaincfg.RegressionNetParams, nil
	case Retarget:
		return &retargetParams, nil
	}
	return nil, fmt.Errorf("unknown external network %q: expected %q, %q, %q, %q or %q", n, Mainnet, Signet, Testnet4, Regtest, Retarget)
}

// IsPublic reports whether n is mined by the public, as opposed to a simulator or a local node.
func (n Network) IsPublic() bool { return n == Mainnet || n == Signet || n == Testnet4 }

// BlockInterval returns the mean time between two blocks of n. Every default that waits for
// external blocks is a multiple of it.
func (n Network) BlockInterval() time.Duration {
	if params, _ := n.Params(); n.IsPublic() {
		return params.TargetTimePerBlock
	}
	return simulatedBlockInterval
}

// IsStaleTip reports whether a block with timestamp is too old to be the tip of n. The chain of a
// network that is not public may pause for any time.
func (n Network) IsStaleTip(timestamp, now time.Time) bool {
	return n.IsPublic() && now.Sub(timestamp) > maxTipAge
}
