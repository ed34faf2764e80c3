package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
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
	deploy.MarkFlagsMutuallyExclusive("token", "pool")
	flags.String("price", lend.FormatDecimal(defaults.Price, lend.TokenDecimals), "initial price of one coin")
	for _, setting := range listSettings(&defaults) {
		flags.String(setting.Name, setting.Format(), setting.Description)
	}
	for _, role := range lend.Roles {
		flags.StringSlice(role.String(), nil, fmt.Sprintf("ACCOUNT that gets the %s role instead of the deployer; repeatable", role))
	}
	deploy.Flag("max-pin-age").DefValue = "15 external block intervals"
	deploy.Flag("timelock").DefValue = "288 external block intervals with --genesis, and otherwise 0"
	return deploy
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
	s.printGovernance(parameters, crypto.PubkeyToAddress(key.PublicKey))
	return deployment.Save(path)
}

func (s *lendSession) printGovernance(parameters lend.Parameters, deployer common.Address) {
	s.printField("timelock", time.Duration(parameters.TimelockSeconds)*time.Second)
	for _, role := range lend.Roles {
		holders, isAssigned := parameters.HoldersByRole[role]
		if !isAssigned && role != lend.RoleGuardian {
			holders = []common.Address{deployer}
		}
		s.printField(role.String(), holders)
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
	if isDevnet := s.genesisPath == ""; !isDevnet {
		parameters.TimelockSeconds = uint32(lend.GetRecommendedTimelock(s.getExternalNetwork()) / time.Second)
		if _, isAssigned := parameters.HoldersByRole[lend.RoleUpgrader]; !isAssigned {
			parameters.HoldersByRole[lend.RoleUpgrader] = nil
		}
	}
	return s.applySettingFlags(parameters)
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
