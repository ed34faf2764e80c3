package custodian

import (
	"cmp"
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

// registry holds the deposit addresses of the accounts in state.RegisteredAccounts, state.CreditedAccounts and Config.AccountsPath.
type registry struct {
	file          os.FileInfo
	ownerByScript map[string]owner
}

// listRegistrations extends state.RegisteredAccounts and state.CreditedAccounts.
func (c *custodian) listRegistrations(ctx context.Context, s session) error {
	err := c.extendAccountList(ctx, s, &c.state.RegisteredAccounts, (*lend.Reader).ListRegisteredAccounts, c.watchAccounts)
	return cmp.Or(err, c.listCreditedAccounts(ctx, s))
}

// listCreditedAccounts spends no gas while the node reports only registered accounts.
func (c *custodian) listCreditedAccounts(ctx context.Context, s session) error {
	s.watchedAccountCount = max(s.watchedAccountCount, len(c.state.CreditedAccounts))
	for startTime := time.Now(); time.Since(startTime) < c.searchTime; {
		reported, err := s.lend.ListCreditedAccounts(ctx, s.watchedAccountCount)
		if slices.ContainsFunc(reported, func(account common.Address) bool { return !c.state.IsWatched[account] }) {
			return c.extendAccountList(ctx, s, &c.state.CreditedAccounts, (*lend.Reader).ListCreditedAccounts, c.watchCreditedAccounts)
		}
		if s.watchedAccountCount += len(reported); len(reported) < lend.RegistrationPageLength {
			return err
		}
	}
	return nil
}

// extendAccountList reads verified receipts, so that no node can add an account. A receipt costs gas, so the node is
// first asked whether there is a new one. Anyone can lengthen a list, so it stops after searchTimePerRound.
func (c *custodian) extendAccountList(
	ctx context.Context, s session, list *[]common.Address, listPage func(*lend.Reader, context.Context, int) ([]common.Address, error), watch func([]common.Address),
) error {
	for startTime := time.Now(); time.Since(startTime) < c.searchTime; {
		if reported, err := listPage(s.lend.Reader, ctx, len(*list)); err != nil || len(reported) == 0 {
			return err
		}
		accounts, err := listPage(s.lend.NewVerifiedReader(), ctx, len(*list))
		if err != nil {
			return err
		}
		*list = append(*list, accounts...)
		if watch(accounts); len(accounts) < lend.RegistrationPageLength {
			return nil
		}
	}
	return fmt.Errorf("a backlog remains after account %d", len(*list))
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
		progress.watchedAccountCount = 0 // A credited account may have left the file.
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
	if c.state.KeyCount != len(c.schemes) {
		c.scheduleHistoryScan()
	}
	c.state.KeyCount = len(c.schemes)
	c.watchAccounts(accounts)
	for _, account := range c.state.CreditedAccounts {
		if !c.state.IsWatched[account] {
			c.addDepositAddresses(account)
		}
	}
	maps.DeleteFunc(c.state.Searches, func(account common.Address, _ *search) bool { return !c.state.IsWatched[account] })
}

// watchAccounts makes the scan find the later deposits of accounts, and starts a search for the earlier ones.
func (c *custodian) watchAccounts(accounts []common.Address) {
	for _, account := range accounts {
		c.addDepositAddresses(account)
		if !c.state.IsWatched[account] && c.state.Cursor.Height > c.Network.External.Pin().Height {
			c.state.Searches[account] = &search{Height: c.state.Cursor.Height, Sequence: c.state.SearchCount}
			c.state.SearchCount++
			c.scheduleHistoryScan()
		}
		c.state.IsWatched[account] = true
	}
}

// watchCreditedAccounts makes the scans report the thefts from accounts, which need not be registered.
func (c *custodian) watchCreditedAccounts(accounts []common.Address) {
	for _, account := range accounts {
		if !c.state.IsWatched[account] {
			c.addDepositAddresses(account)
			c.scheduleHistoryScan()
		}
	}
}

func (c *custodian) addDepositAddresses(account common.Address) {
	for _, scheme := range c.schemes {
		c.registry.ownerByScript[string(scheme.BuildOutputScript(account))] = owner{account, scheme.KeyVersion}
	}
}
