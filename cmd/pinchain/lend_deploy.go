package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pinchain/pinchain/internal/lend"
)

func (s *lendSession) newDeployVerb() *cobra.Command {
	defaults := lend.DefaultParameters(nil)
	deploy := s.newConnectedVerb("deploy", "Deploy the token and the contract, and write a new --deployment record", s.deployContracts)
	flags := deploy.Flags()
	flags.String("custodian-key", "", "hex public key that alone controls the deposits, instead of --signer-key and --cold-key (default: the devnet's)")
	addQuorumFlags(flags)
	flags.String("pool", lend.FormatDecimal(defaults.PoolAmount, lend.TokenDecimals), "AMOUNT to mint into the pool")
	flags.String("token", "", fmt.Sprintf("ADDRESS of an existing ERC-20 token with %d decimals; the pool then starts empty (default: create a token)", lend.TokenDecimals))
	flags.StringArray("mint", nil, "ACCOUNT=AMOUNT to mint now, such as for the liquidator; later, minting waits for the timelock; repeatable")
	deploy.MarkFlagsMutuallyExclusive("token", "pool")
	deploy.MarkFlagsMutuallyExclusive("token", "mint")
	flags.String("price", lend.FormatDecimal(defaults.Price, lend.TokenDecimals), "initial price of one coin")
	for _, setting := range listSettings(&defaults) {
		flags.String(setting.Name, setting.Format(), setting.Description)
	}
	for _, role := range lend.Roles {
		flags.StringSlice(role.String(), nil, fmt.Sprintf("ACCOUNT that gets the %s role; repeatable (default: %s)", role, describeDefaultHolder(role)))
	}
	deploy.Flag("price-quorum").DefValue = "a majority of --price-feed"
	deploy.Flag("max-pin-age").DefValue = "15 external block intervals"
	deploy.Flag("timelock").DefValue = "288 external block intervals with --genesis, and otherwise 0"
	return deploy
}

func describeDefaultHolder(role lend.Role) string {
	switch role {
	case lend.RoleGuardian:
		return "nobody"
	case lend.RoleUpgrader:
		return "nobody with --genesis, and otherwise the deployer"
	default:
		return "the deployer"
	}
}

// enforceSeparationOfKeys takes the result of a check such as lend.CheckKeySet. On a public network it returns the
// problems. On another network with --genesis, where an operator rehearses, it only prints them.
func (s *lendSession) enforceSeparationOfKeys(problems error) error {
	if problems == nil {
		return nil
	}
	if network := s.getExternalNetwork(); network.IsPublic() {
		return fmt.Errorf("refused on %s, because one stolen key could take or freeze the funds:\n%w", network, problems)
	}
	if s.genesisPath != "" {
		fmt.Fprintf(s.command.ErrOrStderr(), "Warning: a public network refuses this, because one stolen key could take or freeze the funds:\n%v\n", problems)
	}
	return nil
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
	deployer := crypto.PubkeyToAddress(key.PublicKey)
	if err := s.enforceSeparationOfKeys(parameters.CheckSeparationOfKeys(deployer, s.getExternalNetwork())); err != nil {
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
	s.printGovernance(parameters, deployer)
	return deployment.Save(path)
}

func (s *lendSession) printGovernance(parameters lend.Parameters, deployer common.Address) {
	s.printField("timelock", time.Duration(parameters.TimelockSeconds)*time.Second)
	for _, role := range lend.Roles {
		s.printField(role.String(), parameters.ListHolders(role, deployer))
	}
}

func (s *lendSession) parseDeployFlags() (lend.Parameters, error) {
	keys, err := s.parseInitialKeys()
	if err != nil {
		return lend.Parameters{}, err
	}
	parameters := lend.NewParameters(keys, s.getExternalNetwork())
	if parameters.PoolAmount, err = lend.ParseDecimal(s.command.Flag("pool").Value.String(), lend.TokenDecimals); err != nil {
		return lend.Parameters{}, fmt.Errorf("--pool: %w", err)
	}
	if parameters.Price, err = lend.ParseDecimal(s.command.Flag("price").Value.String(), lend.TokenDecimals); err != nil {
		return lend.Parameters{}, fmt.Errorf("--price: %w", err)
	}
	if flag := s.command.Flag("token"); flag.Changed {
		token, err := lend.ParseAddress(flag.Value.String())
		if err != nil {
			return lend.Parameters{}, fmt.Errorf("--token: %w", err)
		}
		parameters.Token = &token
	}
	if parameters.HoldersByRole, err = s.parseRoleFlags(); err != nil {
		return lend.Parameters{}, err
	}
	parameters.PriceQuorum = uint8(len(parameters.HoldersByRole[lend.RolePriceFeed])/2 + 1)
	if parameters.Allocations, err = s.parseAllocations(); err != nil {
		return lend.Parameters{}, fmt.Errorf("--mint: %w", err)
	}
	if isDevnet := s.genesisPath == ""; !isDevnet {
		parameters.TimelockSeconds = uint32(lend.GetRecommendedTimelock(s.getExternalNetwork()) / time.Second)
		if _, isAssigned := parameters.HoldersByRole[lend.RoleUpgrader]; !isAssigned {
			parameters.HoldersByRole[lend.RoleUpgrader] = nil
		}
	}
	return s.applySettingFlags(parameters)
}

func (s *lendSession) parseAllocations() (allocations []lend.Allocation, _ error) {
	texts, err := s.command.Flags().GetStringArray("mint")
	if err != nil {
		return nil, err
	}
	for _, text := range texts {
		accountText, amountText, hasAmount := strings.Cut(text, "=")
		if !hasAmount {
			return nil, fmt.Errorf("invalid value %q: expected ACCOUNT=AMOUNT", text)
		}
		account, accountErr := s.parseAccount(accountText)
		amount, amountErr := lend.ParseDecimal(amountText, lend.TokenDecimals)
		if err := errors.Join(accountErr, amountErr); err != nil {
			return nil, err
		}
		allocations = append(allocations, lend.Allocation{Account: account, Amount: amount})
	}
	return allocations, nil
}

func (s *lendSession) parseRoleFlags() (map[lend.Role][]common.Address, error) {
	holdersByRole := make(map[lend.Role][]common.Address)
	for _, role := range lend.Roles {
		texts, err := s.command.Flags().GetStringSlice(role.String())
		if err != nil {
			return nil, err
		}
		for _, text := range texts {
			holder, err := s.parseAccount(text)
			if err != nil {
				return nil, fmt.Errorf("--%s: %w", role, err)
			}
			if holder == (common.Address{}) || slices.Contains(holdersByRole[role], holder) {
				return nil, fmt.Errorf("--%s: account %s is the zero address, or is given twice", role, holder)
			}
			holdersByRole[role] = append(holdersByRole[role], holder)
		}
	}
	return holdersByRole, nil
}

// parseInitialKeys returns the devnet's custodian key if no flag gives a key.
func (s *lendSession) parseInitialKeys() (lend.KeySet, error) {
	keys, err := parseKeySet(s.command.Flags(), s.command.Flag("custodian-key").Value.String())
	if !errors.Is(err, errNoDepositKey) {
		return keys, err
	}
	key, err := loadCustodianKey(s.directory.CustodianKeyPath())
	if err != nil {
		return lend.KeySet{}, fmt.Errorf("--signer-key and --cold-key, or --custodian-key: required outside a devnet (see `pinchain lend create-key`): %w", err)
	}
	return lend.NewSingleKeySet(key.PubKey()), nil
}

var (
	quorumNames     = []string{"signer", "cold"}
	errNoDepositKey = errors.New("give --signer-key and --cold-key, or a single public key")
)

func addQuorumFlags(flags *pflag.FlagSet) {
	for _, name := range quorumNames {
		flags.StringSlice(name+"-key", nil, fmt.Sprintf("hex public key of the %s quorum; repeatable", name))
		flags.Int(name+"-threshold", 0, fmt.Sprintf("number of %s keys that can spend a deposit (default: a majority)", name))
	}
}

// parseKeySet takes the flags of addQuorumFlags, or else singleKeyText.
func parseKeySet(flags *pflag.FlagSet, singleKeyText string) (lend.KeySet, error) {
	hasQuorum := slices.ContainsFunc(quorumNames, func(name string) bool { return flags.Changed(name+"-key") || flags.Changed(name+"-threshold") })
	switch {
	case hasQuorum && singleKeyText != "":
		return lend.KeySet{}, errors.New("a single custodian key excludes the --signer and --cold flags")
	case singleKeyText != "":
		key, err := lend.ParsePublicKey(singleKeyText)
		return lend.NewSingleKeySet(key), err
	case !hasQuorum:
		return lend.KeySet{}, errNoDepositKey
	}
	signers, signersErr := parseQuorum(flags, "signer")
	cold, coldErr := parseQuorum(flags, "cold")
	if err := errors.Join(signersErr, coldErr); err != nil {
		return lend.KeySet{}, err
	}
	keys := lend.KeySet{Signers: signers, Cold: cold}
	return keys, keys.Validate()
}

func parseQuorum(flags *pflag.FlagSet, name string) (quorum lend.Quorum, _ error) {
	texts, err := flags.GetStringSlice(name + "-key")
	if err != nil {
		return quorum, err
	}
	for _, text := range texts {
		key, err := lend.ParsePublicKey(text)
		if err != nil {
			return quorum, fmt.Errorf("--%s-key: %w", name, err)
		}
		quorum.Keys = append(quorum.Keys, key)
	}
	if quorum.Threshold = len(texts)/2 + 1; flags.Changed(name + "-threshold") {
		quorum.Threshold, err = flags.GetInt(name + "-threshold")
	}
	return quorum, err
}
