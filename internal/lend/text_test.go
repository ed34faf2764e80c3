package lend

import (
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

func TestParseDecimal(t *testing.T) {
	for text, expected := range map[string]int64{"0": 0, "10": 10_000_000, ".5": 500_000, "1.": 1_000_000, "0.00000100": 1} {
		units, err := ParseDecimal(" "+text+"\r\n", TokenDecimals)
		require.NoError(t, err)
		require.Equal(t, expected, units.Int64())
	}
	for _, text := range []string{"", ".", "-1", "+1", "1e3", "1,000", "1_0", "1.2.3", "0x10", "1 0"} {
		_, err := ParseDecimal(text, TokenDecimals)
		require.ErrorContains(t, err, "expected digits", text)
	}
	_, err := ParseDecimal("0.0000001", TokenDecimals)
	require.ErrorContains(t, err, "more than 6 decimal places")
	_, err = ParseDecimal(strings.Repeat("9", 31), TokenDecimals)
	require.ErrorContains(t, err, "more than 30 digits")
}

func FuzzParseDecimal(f *testing.F) {
	for _, seed := range []string{"1250.75", "100", "0.000001", "0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		units, err := ParseDecimal(text, TokenDecimals)
		if err != nil {
			return
		}
		for _, equivalent := range []string{strings.TrimSpace(text), FormatDecimal(units, TokenDecimals)} {
			expected, ok := new(big.Rat).SetString(equivalent)
			require.True(t, ok)
			require.Zero(t, expected.Cmp(new(big.Rat).SetFrac(units, NewAmount(1))))
		}
	})
}

func FuzzParseOutpoint(f *testing.F) {
	f.Add(" 0x" + strings.Repeat("aB", 32) + ":7\r\n")
	f.Add("ab:0")
	f.Fuzz(func(t *testing.T, text string) {
		if outpoint, err := ParseOutpoint(text); err == nil {
			require.Contains(t, strings.ToLower(text), outpoint.Hash.String()+":")
		}
	})
}

func FuzzDecodeRevert(f *testing.F) {
	f.Add([]byte{})
	for _, definition := range lendBinding.GetABI().Errors {
		f.Add(slices.Concat(definition.ID[:4], make([]byte, 96)))
	}
	f.Fuzz(func(t *testing.T, data []byte) { require.NotEmpty(t, DecodeRevert(data).Reason) })
}

func TestReasonTemplatesMatchTheABI(t *testing.T) {
	for name, template := range reasonTemplates {
		index := slices.IndexFunc(listContractABIs(), func(contract abi.ABI) bool { return contract.Errors[name].Name == name })
		require.GreaterOrEqual(t, index, 0, name)
		definition := listContractABIs()[index].Errors[name]
		os.Expand(template, func(argument string) string {
			hasName := func(input abi.Argument) bool { return input.Name == argument }
			require.True(t, slices.ContainsFunc(definition.Inputs, hasName), "%s has no argument %s", name, argument)
			return ""
		})
	}
}

func TestParseAddressChecksMixedCaseOnly(t *testing.T) {
	const checksummed = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	for _, text := range []string{checksummed, strings.ToLower(checksummed), strings.ToUpper(checksummed), checksummed[2:] + " "} {
		address, err := ParseAddress(text)
		require.NoError(t, err)
		require.Equal(t, checksummed, address.Hex())
	}
	_, err := ParseAddress(checksummed[:41] + "e")
	require.ErrorContains(t, err, "checksum")
	_, err = ParseAddress(checksummed[:41])
	require.ErrorContains(t, err, "40 hex digits")
}

func TestParseHashKeepsTheByteOrder(t *testing.T) {
	digits := "ab" + strings.Repeat("0", 62)
	for _, text := range []string{digits, "0x" + digits, " 0X" + strings.ToUpper(digits) + "\r\n"} {
		hash, err := ParseHash(text)
		require.NoError(t, err)
		require.Equal(t, "0x"+digits, hash.Hex())
	}
	for _, text := range []string{"", "0x", digits[2:], digits + "00", "g" + digits[1:]} {
		_, err := ParseHash(text)
		require.ErrorContains(t, err, "64 hex digits")
	}
}

func TestLoadKeyRefusesAFileThatOthersCanRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "account.key")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("ab", 32)), 0o600))
	require.NoError(t, os.Chmod(path, 0o640))
	_, err := LoadKey(path)
	require.ErrorContains(t, err, "chmod 600")
}

func TestLoadKeyAcceptsEditedFiles(t *testing.T) {
	path, digits := filepath.Join(t.TempDir(), "account.key"), strings.Repeat("Ab", 32)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff 0x"+digits+"\r\n\r\n"), 0o600))
	key, err := LoadKey(path)
	require.NoError(t, err)
	require.Equal(t, common.FromHex(digits), crypto.FromECDSA(key))
}

func TestDepositAddressIsPayableAndSpendableByTheCustodian(t *testing.T) {
	const value = 50_000
	privateKey, publicKey := btcec.PrivKeyFromBytes([]byte{1})
	scheme, account := DepositScheme{ChainID: 1, Keys: NewSingleKeySet(publicKey)}, common.Address{1}
	script, witnessScript := scheme.BuildOutputScript(account), scheme.BuildWitnessScript(account)
	text := FormatScript(script, &chaincfg.RegressionNetParams)
	parsed, err := ParseExternalAddress(text, &chaincfg.RegressionNetParams)
	require.NoError(t, err)
	require.Equal(t, script, parsed)
	_, err = ParseExternalAddress(text, &chaincfg.MainNetParams)
	require.ErrorContains(t, err, "mainnet")

	spend := bitcointest.NewTransaction([]wire.OutPoint{{Index: 1}}, bitcointest.NewOutput(value-500))
	fetcher := txscript.NewCannedPrevOutputFetcher(script, value)
	hashes := txscript.NewTxSigHashes(spend, fetcher)
	signature, err := txscript.RawTxInWitnessSignature(spend, hashes, 0, value, witnessScript, txscript.SigHashAll, privateKey)
	require.NoError(t, err)
	spend.TxIn[0].Witness = wire.TxWitness{signature, witnessScript}
	engine, err := txscript.NewEngine(script, spend, 0, txscript.StandardVerifyFlags, nil, hashes, value, fetcher)
	require.NoError(t, err)
	require.NoError(t, engine.Execute())
}
