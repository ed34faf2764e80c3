package external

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
	// Regtest is Bitcoin's regression test network, whose difficulty is constant.
	Regtest Network = "regtest"
	// Retarget is Regtest with a difficulty adjustment every 8 blocks, so that a shorter
	// branch can have more work.
	Retarget Network = "retarget"
)

var retargetParams = func() chaincfg.Params {
	params := chaincfg.RegressionNetParams
	params.Name = string(Retarget)
	params.Net = 0x74677472 // "rtgt" on the wire
	params.PoWNoRetargeting = false
	params.ReduceMinDifficulty = false
	params.TargetTimePerBlock = 2 * time.Second
	params.TargetTimespan = 8 * params.TargetTimePerBlock
	return params
}()

// Params returns the consensus parameters of n. The caller must not modify them.
func (n Network) Params() (*chaincfg.Params, error) {
	switch n {
	case Mainnet:
		return &chaincfg.MainNetParams, nil
	case Regtest:
		return &chaincfg.RegressionNetParams, nil
	case Retarget:
		return &retargetParams, nil
	}
	return nil, fmt.Errorf("unknown external network %q: expected %q, %q or %q", n, Mainnet, Regtest, Retarget)
}
