package custodian

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/lend"
)

// owner identifies a deposit address.
type owner struct {
	Account    common.Address
	KeyVersion uint8
}

// registry holds the deposit addresses of the accounts in state.RegisteredAccounts and in Config.AccountsPath.
type registry struct {
	file          os.FileInfo
	ownerByScript map[string]owner
}

// listRegistrations extends state.RegisteredAccounts from verified receipts, so that no node can add an account. A receipt
// costs gas, so the node is first asked whether there is a new one. Anyone can register, so it stops after searchTimePerRound.
func (c *custodian) listRegistrations(ctx context.Context, s session) error {
	for startTime := time.Now(); time.Since(startTime) < c.searchTime; {
		startIndex := len(c.state.RegisteredAccounts)
		if reported, err := s.lend.ListRegisteredAccounts(ctx, startIndex); err != nil || len(reported) == 0 {
			return err
		}
		accounts, err := s.lend.NewVerifiedReader().ListRegisteredAccounts(ctx, startIndex)
		if err != nil {
			return err
		}
		c.state.RegisteredAccounts = append(c.state.RegisteredAccounts, accounts...)
		if c.watchAccounts(accounts); len(accounts) < lend.RegistrationPageLength {
			return nil
		}
	}
	return fmt.Errorf("a backlog remains after account %d", len(c.state.RegisteredAccounts))
}

// reloadAccounts reads AccountsPath if the file has changed. On failure the previous accounts stay.
func (c *custodian) reloadAccounts() error {
	if c.AccountsPath == "" {
		if c.registry.ownerByScript == nil {
			c.rebuildRegistry(nil, nil)
		}
		return nil
	}
	file, err := os.Stat(c.AccountsPath)
	if last := c.registry.file; err != nil || (last != nil && file.ModTime().Equal(last.ModTime()) && file.Size() == last.Size()) {
		return err
	}
	accounts, err := lend.LoadAccounts(c.AccountsPath)
	if err != nil {
		return err
	}
	for _, progress := range c.progressByURL {
		progress.book.AddAccounts(accounts...)
	}
	c.rebuildRegistry(file, accounts)
	return nil
}

// rebuildRegistry also forgets the accounts that have left the file.
func (c *custodian) rebuildRegistry(file os.FileInfo, fileAccounts []common.Address) {
	accounts, wasWatched := slices.Concat(c.state.RegisteredAccounts, fileAccounts), c.state.IsWatched
	c.registry, c.state.IsWatched = registry{file, make(map[string]owner)}, make(map[common.Address]bool)
	for _, account := range accounts {
		// A new key version gives every account a new address.
		c.state.IsWatched[account] = wasWatched[account] && c.state.KeyCount == len(c.schemes)
	}
	c.state.KeyCount = len(c.schemes)
	c.watchAccounts(accounts)
	maps.DeleteFunc(c.state.Searches, func(account common.Address, _ *search) bool { return !c.state.IsWatched[account] })
}

// watchAccounts makes the scan find the later deposits of accounts, and starts a search for the earlier ones.
func (c *custodian) watchAccounts(accounts []common.Address) {
	for _, account := range accounts {
		for _, scheme := range c.schemes {
			c.registry.ownerByScript[string(scheme.BuildOutputScript(account))] = owner{account, scheme.KeyVersion}
		}
		if !c.state.IsWatched[account] && c.state.Cursor.Height > c.Network.External.Pin().Height {
			c.state.Searches[account] = &search{Height: c.state.Cursor.Height, Sequence: c.state.SearchCount}
			c.state.SearchCount++
		}
		c.state.IsWatched[account] = true
	}
}
