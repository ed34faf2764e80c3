package node

import (
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/protocol"
)

func (v *validator) describeEpoch() rpc.Epoch {
	epoch := rpc.Epoch{Network: v.network, Self: v.self}
	for index, keys := range v.network.Validators {
		epoch.Validators = append(epoch.Validators, protocol.NamedValidator{
			Name: v.validatorNames[index], Address: v.config.Validators.PeerAddresses[index], Validator: keys,
		})
	}
	return epoch
}
