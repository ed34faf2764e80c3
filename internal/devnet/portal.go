package devnet

import (
	"context"
	"fmt"
	"math/big"
	"net"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// gasGrantTerms gives 0.01 native tokens for a collateral of 0.001 coins.
var gasGrantTerms = contracts.GasGrantTerms{GrantWei: big.NewInt(params.Ether / 100), MinCollateralValue: 100_000, MaxDailyCount: 100}

// gasBudgetWei pays for 900 grants.
const gasBudgetWei = 9 * params.Ether

// prepareForBorrowers registers the funded accounts, and enables the gas grants for other ones.
func (n *LendingNetwork) prepareForBorrowers(ctx context.Context, deployment lend.Deployment) error {
	var accounts []common.Address
	for _, name := range AccountNames {
		accounts = append(accounts, crypto.PubkeyToAddress(n.Keys[name].PublicKey))
	}
	operator := lend.NewClient(n.Validators[0].Client, deployment, n.Keys[layout.OperatorAccount])
	if _, err := operator.RegisterAccounts(ctx, accounts); err != nil {
		return err
	}
	_, err := operator.ConfigureGasGrants(ctx, gasGrantTerms, big.NewInt(gasBudgetWei))
	return err
}

// startPortal selects a free port if address is empty.
func (n *LendingNetwork) startPortal(ctx context.Context, executable, address string) (err error) {
	if address == "" {
		addresses, err := process.ReserveAddresses(1)
		if err != nil {
			return err
		}
		address = addresses[0]
	} else if !process.ReserveAddress(address) {
		return fmt.Errorf("the portal cannot listen on %s: choose another address with --portal", address)
	}
	n.PortalURL = "http://" + address
	n.Portal, err = process.Start(process.Spec{
		Name: "portal", Command: []string{executable, "portal", "--dir", string(n.Directory), "--listen", address}, LogPath: n.Directory.PortalLogPath(),
	})
	if err != nil {
		return err
	}
	return n.Portal.WaitReady(ctx, func(ctx context.Context) error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}
