// Package netchange is the operator's side of a network change: it proposes, probes, signs and submits one through
// the operator's own node.
//
// Invariants:
//   - Only Operator.SignChange signs a change, in the caller's process. The node never receives that signature alone.
//   - Whoever holds q signatures can end the epoch. So, unless forced, no signature is created before a quorum of
//     the new validators is ready, and enough of them hold all history that a departing one may hold and the operator keeps.
package netchange

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// requestTimeout exceeds the time that a node takes to probe an unreachable validator.
const requestTimeout = time.Minute

// ErrNotValidator means that none of the node's keys is in the current validator set.
var ErrNotValidator = errors.New("the node is not a validator")

// Operator acts for one node, in the epoch in which that node ran during Connect.
type Operator struct {
	// Network and Validators describe that epoch.
	Network    *protocol.Network
	Validators []protocol.NamedValidator

	config node.Config
	client *client.Client
}

// Connect reads the current epoch from the running node of config, and verifies it from the genesis file.
func Connect(ctx context.Context, config node.Config) (*Operator, error) {
	network, err := protocol.LoadNetwork(config.GenesisFile)
	if err != nil {
		return nil, err
	}
	url := config.RPC.GetLocalURL()
	connection, err := ethrpc.DialOptions(ctx, url, ethrpc.WithHTTPClient(&http.Client{Timeout: requestTimeout}))
	if err != nil {
		return nil, err
	}
	o := &Operator{Network: network, config: config, client: client.NewClient(connection, nil)}
	if err := o.readEpoch(ctx); err != nil {
		o.Close()
		return nil, fmt.Errorf("read the epoch from %s (is the node running? see --config): %w", url, err)
	}
	return o, nil
}

// Close releases the connection to the node.
func (o *Operator) Close() { o.client.Close() }

func (o *Operator) readEpoch(ctx context.Context) error {
	status, err := o.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.GenesisHash != o.Network.GenesisHash {
		return fmt.Errorf("%w: its genesis hash is %s, expected %s", client.ErrWrongNetwork, status.GenesisHash, o.Network.GenesisHash)
	}
	epoch, err := o.client.GetEpoch(ctx)
	if err != nil {
		return err
	}
	if o.Network, err = o.fetchEpoch(ctx, quorum.Epoch(epoch.Epoch)); err != nil {
		return err
	}
	if len(epoch.Validators) != len(o.Network.Validators) {
		return fmt.Errorf("pin_getEpoch lists %d validators, expected %d", len(epoch.Validators), len(o.Network.Validators))
	}
	for index, located := range epoch.Validators {
		o.Validators = append(o.Validators, protocol.NamedValidator{Name: located.Name, Address: located.Address, Validator: o.Network.Validators[index]})
	}
	return nil
}

// fetchEpoch verifies the node's proofs up to epoch.
func (o *Operator) fetchEpoch(ctx context.Context, epoch quorum.Epoch) (*protocol.Network, error) {
	if err := o.Network.Epochs.FetchEnds(ctx, epoch, o.client.GetEpochProofs); err != nil {
		return nil, err
	}
	return o.Network.Epochs.Get(epoch)
}

// loadSigner returns the signer for the node's key in the current validator set.
func (o *Operator) loadSigner() (*quorum.Signer, error) {
	allKeys, err := node.LoadNodeKeys(o.config, o.Network.IsDevnet())
	if err != nil {
		return nil, err
	}
	for _, keys := range allKeys {
		if signer, err := o.Network.ValidatorSet.NewSigner(keys.BLS); err == nil {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("%w in epoch %d: run the command with the --config of one", ErrNotValidator, o.Network.Epoch())
}
