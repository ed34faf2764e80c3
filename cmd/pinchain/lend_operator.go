package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

func (s *lendSession) newOperatorVerbs() []*cobra.Command {
	configure := s.newVerb("configure", "Change the parameters that are given as flags", s.configureContract)
	for _, setting := range append(listSettings(new(lend.Parameters)), lend.ListVaultSettings(new(contracts.VaultTerms))...) {
		configure.Flags().String(setting.Name, "", setting.Description)
	}
	price := s.newTransactionVerb("price AMOUNT", "Report the price of one coin", s.setPrice)
	price.Flags().Bool("force", false, "exceed max-price-change; needs the admin role and a price feed's --approve, except on a devnet")
	price.Flags().Bool("approve", false, "let an admin --force this price during the next hour")
	price.MarkFlagsMutuallyExclusive("force", "approve")
	addKey := s.newTransactionVerb("add-custodian-key [PUBLIC_KEY]", "Add a key version for new deposits, also to the --deployment record", s.addCustodianKey)
	addQuorumFlags(addKey.Flags())
	upgrade := s.newTransactionVerb("upgrade", "Upgrade the contract to the version in this program", s.upgradeContract)
	upgrade.Flags().StringVar(&s.accountsPath, "accounts", "", "file of all accounts; needed to upgrade version 1 through a pruned node")
	upgrade.Flags().StringArray("ignore-payout", nil, "OUTPUT whose payout can never settle, such as a stolen one, and must not prevent the upgrade; repeatable")
	upgrade.Flags().Bool("ignore-token-owner", false, "upgrade although another account owns the token, because its key is lost or it is another deployment")
	return []*cobra.Command{
		configure,
		price,
		s.newTransactionVerb("fee-rate RATE", "Report the external fee of later payouts, in satoshis per virtual byte", s.setFeeRate),
		s.newTransactionVerb("reissue-payout OUTPUT", "Give a payment to an unpaid payout from before contract version 4", s.reissuePayout),
		s.newTransactionVerb("cancel OPERATION_ID", "Cancel an operation that waits for the timelock", s.cancelOperation),
		s.newTransactionVerb("mint AMOUNT [ACCOUNT]", "Issue loan tokens", s.bindAmountAndAccount((*lend.Client).MintTokens)),
		s.newTransactionVerb("transfer-token-ownership", "Give the token of a deployment below version 5 to the contract, before its upgrade", s.bindClient((*lend.Client).TransferTokenOwnership)),
		s.newTransactionVerb("fund AMOUNT", "Move your loan tokens into the pool", s.bindAmount((*lend.Client).FundPool)),
		s.newTransactionVerb("withdraw AMOUNT [ACCOUNT]", "Move loan tokens out of the pool", s.bindAmountAndAccount((*lend.Client).WithdrawPool)),
		s.newTransactionVerb("pause", "Stop claims, loans, liquidations, and releases from positions with debt", s.bindClient((*lend.Client).Pause)),
		s.newTransactionVerb("unpause", "Resume after pause", s.bindClient((*lend.Client).Unpause)),
		s.newTransactionVerb("grant ROLE ACCOUNT", "Grant a role: "+lend.RoleNames, s.bindRole(s.grantRole)),
		s.newTransactionVerb("revoke ROLE ACCOUNT", "Revoke a role, or confirm a revocation that another admin has scheduled", s.bindRole(s.revokeRole)),
		addKey,
		markLongRunning(upgrade),
	}
}

// listSettings returns the settings of every contract version, and then those of version 4.
func listSettings(parameters *lend.Parameters) []lend.Setting {
	return append(listEarlierSettings(parameters), lend.NewFeeRateSetting(&parameters.FeeRateBounds),
		lend.NewPriceQuorumSetting(&parameters.PriceQuorum), lend.NewTimelockSetting(&parameters.TimelockSeconds))
}

func listEarlierSettings(parameters *lend.Parameters) []lend.Setting {
	return append(lend.ListSettings(&parameters.Risk), lend.NewPriceChangeSetting(&parameters.MaxPriceChangeBps))
}

// printSettings reads the settings that version has, besides those in parameters.
func (s *lendSession) printSettings(ctx context.Context, version uint8, parameters lend.Parameters) error {
	settings := listEarlierSettings(&parameters)
	if version >= lend.FixedPaymentVersion {
		var quorumErr, timelockErr error
		feeRate, bounds, feeErr := s.reader.GetFeeRate(ctx)
		parameters.PriceQuorum, quorumErr = s.reader.GetPriceQuorum(ctx)
		parameters.TimelockSeconds, timelockErr = s.reader.GetTimelock(ctx)
		if err := errors.Join(feeErr, quorumErr, timelockErr); err != nil {
			return err
		}
		s.printField("fee rate", fmt.Sprintf("%d satoshis per virtual byte", feeRate))
		parameters.FeeRateBounds, settings = bounds, listSettings(&parameters)
	}
	for _, setting := range settings {
		s.printField(setting.Name, setting.Format())
	}
	return nil
}

func (s *lendSession) setFeeRate(ctx context.Context, args []string) (*types.Receipt, error) {
	feeRate, err := strconv.ParseUint(strings.TrimSpace(args[0]), 10, 16)
	if err != nil {
		return nil, fmt.Errorf("invalid fee rate %q: expected 1..%d whole satoshis per virtual byte", args[0], math.MaxUint16)
	}
	return s.client.SetFeeRate(ctx, uint16(feeRate))
}

func (s *lendSession) reissuePayout(ctx context.Context, args []string) (*types.Receipt, error) {
	deposit, err := s.findDeposit(ctx, args[0])
	if err != nil {
		return nil, err
	}
	return s.client.ReissuePayout(ctx, deposit.OutputId)
}

func (s *lendSession) setPrice(ctx context.Context, args []string) (*types.Receipt, error) {
	price, err := lend.ParseDecimal(args[0], lend.TokenDecimals)
	if err != nil {
		return nil, err
	}
	if s.isFlagSet("force") {
		return s.client.ForcePrice(ctx, price)
	}
	if s.isFlagSet("approve") {
		return s.client.ApproveForcedPrice(ctx, price)
	}
	return s.client.SetPrice(ctx, price)
}

func (s *lendSession) upgradeContract(ctx context.Context, _ []string) (*types.Receipt, error) {
	texts, err := s.command.Flags().GetStringArray("ignore-payout")
	if err != nil {
		return nil, err
	}
	ignoredOutputs, err := lend.ParseOutpoints(texts)
	if err != nil {
		return nil, fmt.Errorf("--ignore-payout: %w", err)
	}
	var accounts []common.Address
	if s.accountsPath != "" {
		if accounts, err = lend.LoadAccounts(s.accountsPath); err != nil {
			return nil, err
		}
	}
	if err := s.client.CheckUpgradable(ctx, ignoredOutputs...); err != nil {
		return nil, err
	}
	if !s.isFlagSet("ignore-token-owner") {
		if err := s.client.CheckTokenOwner(ctx); err != nil {
			return nil, err
		}
	}
	if errors.Is(s.reader.CheckVersion4(ctx), lend.ErrContractOutdated) {
		fmt.Fprintln(s.command.ErrOrStderr(), "Stop the custodian of the earlier release now, and never start it again: after the upgrade, the contract reads its payments as STOLEN.")
	} else if err := s.checkDeployedGovernance(ctx); err != nil {
		return nil, err
	}
	return s.client.UpgradeContract(ctx, accounts...)
}

// checkDeployedGovernance enforces the settings without which new code would leave one key in control.
func (s *lendSession) checkDeployedGovernance(ctx context.Context) error {
	quorum, quorumErr := s.client.NewVerifiedReader().GetPriceQuorum(ctx)
	delay, delayErr := s.client.NewVerifiedReader().GetTimelock(ctx)
	if err := errors.Join(quorumErr, delayErr); err != nil {
		return err
	}
	if err := s.enforceSeparationOfKeys(errors.Join(lend.CheckPriceQuorum(quorum), lend.CheckTimelock(delay, s.getExternalNetwork()))); err != nil {
		return fmt.Errorf("%w\nrun `pinchain lend configure` with those flags first", err)
	}
	return nil
}

func (s *lendSession) grantRole(ctx context.Context, role lend.Role, account common.Address) (*types.Receipt, error) {
	roles, err := s.client.NewVerifiedReader().ListRoles(ctx, account)
	if err == nil {
		err = s.enforceSeparationOfKeys(lend.CheckRoleCombination(account, append(roles, role)))
	}
	if err != nil {
		return nil, err
	}
	return s.client.GrantRole(ctx, role, account)
}

func (s *lendSession) revokeRole(ctx context.Context, role lend.Role, account common.Address) (*types.Receipt, error) {
	receipt, err := s.client.RevokeRole(ctx, role, account)
	if receipt != nil && s.client.FindScheduledOperation(receipt) != nil {
		fmt.Fprintln(s.command.ErrOrStderr(), "The account still has the role. From contract version 5, another admin or a guardian revokes it at once with the same command.")
	}
	return receipt, err
}

// bindClient adapts an operation that has no arguments.
func (s *lendSession) bindClient(operation func(*lend.Client, context.Context) (*types.Receipt, error)) lendTransaction {
	return func(ctx context.Context, _ []string) (*types.Receipt, error) { return operation(s.client, ctx) }
}

// bindRole adapts an operation to the arguments ROLE ACCOUNT.
func (s *lendSession) bindRole(operation func(context.Context, lend.Role, common.Address) (*types.Receipt, error)) lendTransaction {
	return func(ctx context.Context, args []string) (*types.Receipt, error) {
		role, roleErr := lend.ParseRole(args[0])
		account, accountErr := s.parseAccount(args[1])
		if err := errors.Join(roleErr, accountErr); err != nil {
			return nil, err
		}
		return operation(ctx, role, account)
	}
}

func (s *lendSession) applySettingFlags(parameters lend.Parameters) (lend.Parameters, error) {
	err := s.parseSettingFlags(listSettings(&parameters))
	return parameters, err
}

func (s *lendSession) parseSettingFlags(settings []lend.Setting) error {
	for _, setting := range settings {
		if flag := s.command.Flag(setting.Name); flag.Changed {
			if err := setting.Parse(flag.Value.String()); err != nil {
				return fmt.Errorf("--%s: %w", setting.Name, err)
			}
		}
	}
	return nil
}

// configureContract sends one transaction for the risk parameters, and one for each other setting.
// The timelock is the last, so that a new delay does not apply to the others.
func (s *lendSession) configureContract(ctx context.Context, _ []string) error {
	parameters, err := s.applySettingFlags(lend.Parameters{})
	var terms contracts.VaultTerms
	vaultSettings := lend.ListVaultSettings(&terms)
	if err := errors.Join(err, s.parseSettingFlags(vaultSettings)); err != nil {
		return err
	}
	if err := s.enforceSeparationOfKeys(s.checkGovernanceFlags(parameters)); err != nil {
		return err
	}
	var steps []func() (*types.Receipt, error)
	addStep := func(send func() (*types.Receipt, error), settings ...lend.Setting) {
		if slices.ContainsFunc(settings, func(setting lend.Setting) bool { return s.command.Flags().Changed(setting.Name) }) {
			steps = append(steps, send)
		}
	}
	addStep(func() (*types.Receipt, error) { return s.client.SetMaxPriceChange(ctx, parameters.MaxPriceChangeBps) }, lend.NewPriceChangeSetting(nil))
	addStep(func() (*types.Receipt, error) { return s.client.UpdateParameters(ctx, s.applyRiskFlags) }, lend.ListSettings(&parameters.Risk)...)
	addStep(func() (*types.Receipt, error) { return s.client.SetFeeRateBounds(ctx, parameters.FeeRateBounds) }, lend.NewFeeRateSetting(nil))
	addStep(func() (*types.Receipt, error) { return s.client.SetPriceQuorum(ctx, parameters.PriceQuorum) }, lend.NewPriceQuorumSetting(nil))
	addStep(func() (*types.Receipt, error) { return s.client.SetDebtCeiling(ctx, terms.DebtCeiling) }, vaultSettings[0])
	addStep(func() (*types.Receipt, error) { return s.client.SetTargetUtilization(ctx, terms.TargetUtilizationBps) }, vaultSettings[1])
	addStep(func() (*types.Receipt, error) { return s.client.SetMaxPremium(ctx, terms.MaxPremiumBps) }, vaultSettings[2])
	addStep(func() (*types.Receipt, error) { return s.client.SetTimelock(ctx, parameters.TimelockSeconds) }, lend.NewTimelockSetting(nil))
	if len(steps) == 0 {
		return errors.New("no flag changes a parameter; see --help")
	}
	for _, send := range steps {
		if err := s.runTransaction(ctx, nil, func(context.Context, []string) (*types.Receipt, error) { return send() }); err != nil {
			return err
		}
	}
	return nil
}

func (s *lendSession) checkGovernanceFlags(parameters lend.Parameters) (problems error) {
	if s.command.Flags().Changed("price-quorum") {
		problems = lend.CheckPriceQuorum(parameters.PriceQuorum)
	}
	if s.command.Flags().Changed("timelock") {
		problems = errors.Join(problems, lend.CheckTimelock(parameters.TimelockSeconds, s.getExternalNetwork()))
	}
	return problems
}

func (s *lendSession) applyRiskFlags(risk *contracts.RiskParameters) error {
	edited, err := s.applySettingFlags(lend.Parameters{Risk: *risk})
	*risk = edited.Risk
	return err
}

func (s *lendSession) addCustodianKey(ctx context.Context, args []string) (*types.Receipt, error) {
	key, err := parseKeySet(s.command.Flags(), strings.Join(args, ""))
	if err == nil {
		err = s.enforceSeparationOfKeys(lend.CheckKeySet(key))
	}
	if err != nil {
		return nil, err
	}
	if s.contract == "" {
		if completed, err := s.client.FindCompletedRecord(ctx, key); err != nil {
			return nil, err
		} else if completed != nil {
			return nil, s.saveCompletedRecord(*completed)
		}
	}
	// The verified reads above, or those of openClient, have shown that the list is current.
	if keys := s.client.Deployment.CustodianKeys; bytes.Equal(keys[len(keys)-1], key.Encode()) {
		s.printLine("The contract already has the key as version %d.", len(keys)-1)
		return nil, nil
	}
	receipt, err := s.client.AddCustodianKey(ctx, key)
	if err != nil || s.contract != "" || receipt == nil || s.client.FindScheduledOperation(receipt) != nil {
		return receipt, err
	}
	// The record may lack a key that was added just before, and each key's index must be its version.
	deployment, err := s.client.NewVerifiedReader().FetchDeployment(ctx)
	if err == nil {
		err = deployment.Save(s.getDeploymentPath())
	}
	if err != nil {
		return nil, fmt.Errorf("the contract has the new key, but custodian_keys in the deployment record does not; repeat the command: %w", err)
	}
	return receipt, nil
}

func (s *lendSession) saveCompletedRecord(deployment lend.Deployment) error {
	if err := deployment.Save(s.getDeploymentPath()); err != nil {
		return err
	}
	s.printLine("The contract already has the key as version %d, and the deployment record now lists it.", len(deployment.CustodianKeys)-1)
	return nil
}
