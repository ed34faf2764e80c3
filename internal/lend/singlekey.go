package lend

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// minTimelockIntervals is the shortest safe delay, in external block intervals. A release is paid after about 15.
const minTimelockIntervals = 36

// The checks of this file return an error for each way in which the thief of one key could take or freeze funds.

// CheckTimelock requires a delay in which a release is paid on network.
func CheckTimelock(seconds uint32, network bitcoin.Network) error {
	delay, minDelay := time.Duration(seconds)*time.Second, minTimelockIntervals*network.BlockInterval()
	if delay < minDelay {
		return fmt.Errorf("--timelock is %s, and borrowers need at least %s to withdraw before a change applies", delay, minDelay)
	}
	return nil
}

// CheckPriceQuorum requires that no feed sets the price alone.
func CheckPriceQuorum(quorum uint8) error {
	if quorum < 2 {
		return fmt.Errorf("--price-quorum is %d, so one feed sets the price: expected at least 2", quorum)
	}
	return nil
}

// CheckKeySet requires that no key spends a deposit alone.
func CheckKeySet(keys KeySet) error {
	if keys.IsSingleKey() || min(keys.Signers.Threshold, keys.Cold.Threshold) < 2 {
		return errors.New("one key can spend every deposit: expected --signer-key and --cold-key with thresholds of at least 2")
	}
	return nil
}

// CheckSeparationOfKeys applies all checks to the deployment of p by deployer on network.
func (p Parameters) CheckSeparationOfKeys(deployer common.Address, network bitcoin.Network) error {
	listHolders := func(role Role) []common.Address {
		return slices.Compact(slices.SortedFunc(slices.Values(p.ListHolders(role, deployer)), common.Address.Cmp))
	}
	admins, guardians, feeds := listHolders(RoleAdmin), listHolders(RoleGuardian), listHolders(RolePriceFeed)
	problems := []error{CheckKeySet(p.Keys), CheckTimelock(p.TimelockSeconds, network), CheckPriceQuorum(p.PriceQuorum)}
	if len(feeds) <= int(p.PriceQuorum) {
		problems = append(problems, fmt.Errorf("--price-feed has %d accounts, so one feed can stop the price: expected more than the quorum of %d", len(feeds), p.PriceQuorum))
	}
	if len(admins) < 2 {
		problems = append(problems, errors.New("--admin has one account, which nobody could revoke: expected at least 2"))
	}
	if len(guardians) == 0 {
		problems = append(problems, errors.New("there is no --guardian, so a stolen admin could revoke the other admins"))
	}
	for _, admin := range admins {
		problems = append(problems, CheckRoleCombination(admin, slices.DeleteFunc(slices.Clone(Roles), func(role Role) bool {
			return !slices.Contains(listHolders(role), admin)
		})))
	}
	return errors.Join(problems...)
}

// CheckRoleCombination requires that account, with roles, is not both of two parties that must agree.
func CheckRoleCombination(account common.Address, roles []Role) error {
	for _, role := range []Role{RoleGuardian, RolePriceFeed} {
		if slices.Contains(roles, RoleAdmin) && slices.Contains(roles, role) {
			return fmt.Errorf("account %s would be both admin and %s: expected separate accounts", account, role)
		}
	}
	return nil
}
