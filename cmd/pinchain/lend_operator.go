package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

func (s *lendSession) newOperatorVerbs() []*cobra.Command {
	defaults := lend.DefaultParameters(nil)
	deploy := s.newConnectedVerb("deploy", "Deploy the token and the contract, and write a new --deployment record", s.deployContracts)
	deploy.Flags().String("custodian-key", "", "hex public key that controls the deposits (default: the devnet's)")
	deploy.Flags().String("pool", lend.FormatDecimal(defaults.PoolAmount, lend.TokenDecimals), "AMOUNT to mint into the pool")
	deploy.Flags().String("price", lend.FormatDecimal(defaults.Price, lend.TokenDecimals), "initial price of one coin")
	configure := s.newVerb("configure", "Change the parameters that are given as flags", s.configureContract)
	for _, setting := range listSettings(&defaults) {
		deploy.Flags().String(setting.Name, setting.Format(), setting.Description)
		configure.Flags().String(setting.Name, "", setting.Description)
	}
	deploy.Flag("max-pin-age").DefValue = "15 external block intervals"
	price := s.newTransactionVerb("price AMOUNT", "Set the price of one coin", s.setPrice)
	price.Flags().Bool("force", false, "exceed max-price-change; needs the admin role")
	upgrade := s.newTransactionVerb("upgrade", "Upgrade the contract to the version in this program", s.upgradeContract)
	upgrade.Flags().StringVar(&s.accountsPath, "accounts", "", "file of all accounts; needed to upgrade version 1 through a pruned node")
	upgrade.Flags().StringArray("ignore-payout", nil, "OUTPUT whose payout can never settle, such as a stolen one, and must not prevent the upgrade; repeatable")
	return []*cobra.Command{
		deploy,
		configure,
		price,
		s.newTransactionVerb("mint AMOUNT [ACCOUNT]", "Issue loan tokens", s.bindAmountAndAccount((*lend.Client).MintTokens)),
		s.newTransactionVerb("fund AMOUNT", "Move your loan tokens into the pool", s.bindAmount((*lend.Client).FundPool)),
		s.newTransactionVerb("withdraw AMOUNT [ACCOUNT]", "Move loan tokens out of the pool", s.bindAmountAndAccount((*lend.Client).WithdrawPool)),
		s.newTransactionVerb("pause", "Stop claims, loans, releases and liquidations", s.bindClient((*lend.Client).Pause)),
		s.newTransactionVerb("unpause", "Resume after pause", s.bindClient((*lend.Client).Unpause)),
		s.newTransactionVerb("grant ROLE ACCOUNT", "Grant a role: "+lend.RoleNames, s.bindRole((*lend.Client).GrantRole)),
		s.newTransactionVerb("revoke ROLE ACCOUNT", "Revoke a role", s.bindRole((*lend.Client).RevokeRole)),
		s.newTransactionVerb("add-custodian-key PUBLIC_KEY", "Add a key version for new deposits, also to the --deployment record", s.addCustodianKey),
		markLongRunning(upgrade),
	}
}

func listSettings(parameters *lend.Parameters) []lend.Setting {
	return append(lend.ListSettings(&parameters.Risk), lend.NewPriceChangeSetting(&parameters.MaxPriceChangeBps))
}

func (s *lendSession) setPrice(ctx context.Context, args []string) (*types.Receipt, error) {
	price, err := lend.ParseDecimal(args[0], lend.TokenDecimals)
	if err != nil {
		return nil, err
	}
	if s.isFlagSet("force") {
		return s.client.ForcePrice(ctx, price)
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
	return s.client.UpgradeContract(ctx, accounts...)
}

// bindClient adapts an operation that has no arguments.
func (s *lendSession) bindClient(operation func(*lend.Client, context.Context) (*types.Receipt, error)) lendTransaction {
	return func(ctx context.Context, _ []string) (*types.Receipt, error) { return operation(s.client, ctx) }
}

// bindRole adapts an operation to the arguments ROLE ACCOUNT.
func (s *lendSession) bindRole(
	operation func(*lend.Client, context.Context, lend.Role, common.Address) (*types.Receipt, error),
) lendTransaction {
	return func(ctx context.Context, args []string) (*types.Receipt, error) {
		role, roleErr := lend.ParseRole(args[0])
		account, accountErr := s.parseAccount(args[1])
		if err := errors.Join(roleErr, accountErr); err != nil {
			return nil, err
		}
		return operation(s.client, ctx, role, account)
	}
}

func (s *lendSession) deployContracts(ctx context.Context, _ []string) error {
	if s.contract != "" {
		return errors.New("--contract does not apply to deploy")
	}
	parameters, parametersErr := s.parseDeployFlags()
	key, keyErr := s.loadSigningKey()
	if err := errors.Join(parametersErr, keyErr); err != nil {
		return err
	}
	// Creating the file first finds an unusable path before any gas is spent.
	path := s.getDeploymentPath()
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return fmt.Errorf("--deployment must name a new file: %w", err)
	}
	defer file.Close()
	deployment, err := lend.Deploy(ctx, s.node, key, parameters)
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	s.printField("contract", deployment.Lend)
	s.printField("token", deployment.Token)
	s.printField("deployment record", path)
	return deployment.Save(path)
}

func (s *lendSession) parseDeployFlags() (lend.Parameters, error) {
	custodianKey, err := s.parseCustodianKey(s.command.Flag("custodian-key").Value.String())
	if err != nil {
		return lend.Parameters{}, fmt.Errorf("--custodian-key: %w", err)
	}
	parameters := lend.NewParameters(custodianKey, s.getExternalNetwork())
	if parameters.PoolAmount, err = lend.ParseDecimal(s.command.Flag("pool").Value.String(), lend.TokenDecimals); err != nil {
		return lend.Parameters{}, fmt.Errorf("--pool: %w", err)
	}
	if parameters.Price, err = lend.ParseDecimal(s.command.Flag("price").Value.String(), lend.TokenDecimals); err != nil {
		return lend.Parameters{}, fmt.Errorf("--price: %w", err)
	}
	return s.applySettingFlags(parameters)
}

// parseCustodianKey returns the devnet's custodian key if text is empty.
func (s *lendSession) parseCustodianKey(text string) (*btcec.PublicKey, error) {
	if text != "" {
		return lend.ParsePublicKey(text)
	}
	key, err := loadCustodianKey(s.directory.CustodianKeyPath())
	if err != nil {
		return nil, fmt.Errorf("required outside a devnet (see `pinchain lend create-key`): %w", err)
	}
	return key.PubKey(), nil
}

func (s *lendSession) applySettingFlags(parameters lend.Parameters) (lend.Parameters, error) {
	for _, setting := range listSettings(&parameters) {
		if flag := s.command.Flag(setting.Name); flag.Changed {
			if err := setting.Parse(flag.Value.String()); err != nil {
				return parameters, fmt.Errorf("--%s: %w", setting.Name, err)
			}
		}
	}
	return parameters, nil
}

// configureContract sends one transaction for the risk parameters, and one for the bound on a price change.
func (s *lendSession) configureContract(ctx context.Context, _ []string) error {
	parameters, err := s.applySettingFlags(lend.Parameters{})
	isGiven := func(setting lend.Setting) bool { return s.command.Flags().Changed(setting.Name) }
	changesRisk, changesBound := slices.ContainsFunc(lend.ListSettings(&parameters.Risk), isGiven), isGiven(lend.NewPriceChangeSetting(nil))
	if err == nil && !changesRisk && !changesBound {
		return errors.New("no flag changes a parameter; see --help")
	}
	if err == nil && changesBound {
		err = s.runTransaction(ctx, nil, func(ctx context.Context, _ []string) (*types.Receipt, error) {
			return s.client.SetMaxPriceChange(ctx, parameters.MaxPriceChangeBps)
		})
	}
	if err == nil && changesRisk {
		err = s.runTransaction(ctx, nil, func(ctx context.Context, _ []string) (*types.Receipt, error) {
			return s.client.UpdateParameters(ctx, func(risk *contracts.RiskParameters) error {
				edited, err := s.applySettingFlags(lend.Parameters{Risk: *risk})
				*risk = edited.Risk
				return err
			})
		})
	}
	return err
}

func (s *lendSession) addCustodianKey(ctx context.Context, args []string) (*types.Receipt, error) {
	key, err := lend.ParsePublicKey(args[0])
	if err != nil {
		return nil, err
	}
	if s.contract == "" {
		if err := s.client.VerifyDeployment(ctx); errors.Is(err, lend.ErrRecordOutdated) {
			return nil, s.completeRecord(ctx, key, err)
		} else if err != nil {
			return nil, err
		}
	}
	receipt, err := s.client.AddCustodianKey(ctx, key)
	if err != nil || s.contract != "" {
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

// completeRecord finishes an interrupted add-custodian-key. It returns outdatedErr unless key is all that the record lacks.
func (s *lendSession) completeRecord(ctx context.Context, key *btcec.PublicKey, outdatedErr error) error {
	deployment, err := s.client.NewVerifiedReader().FetchDeployment(ctx)
	if err != nil {
		return err
	}
	expected := s.client.Deployment
	if expected.CustodianKeys = append(slices.Clone(expected.CustodianKeys), key.SerializeCompressed()); !reflect.DeepEqual(expected, deployment) {
		return outdatedErr
	}
	if err := deployment.Save(s.getDeploymentPath()); err != nil {
		return err
	}
	s.printLine("The contract already has the key as version %d, and the deployment record now lists it.", len(deployment.CustodianKeys)-1)
	return nil
}
