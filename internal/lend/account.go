package lend

import (
	"crypto/ecdsa"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/platform/configfile"
)

// LoadKey reads a file with one hex secp256k1 private key. It refuses a file that other users can access.
func LoadKey(path string) (*ecdsa.PrivateKey, error) {
	if err := configfile.CheckPrivate(path); err != nil {
		return nil, err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := crypto.HexToECDSA(trimHex(strings.TrimPrefix(string(content), "\ufeff")))
	if err != nil {
		return nil, fmt.Errorf("%s: expected a private key of 64 hex digits: %w", path, err)
	}
	return key, nil
}

// CreateKey writes a new private key for LoadKey to path. It fails if path exists.
func CreateKey(path string) (*ecdsa.PrivateKey, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("create key %s: %w", path, fs.ErrExist)
	}
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	return key, configfile.Write(path, []byte(hex.EncodeToString(crypto.FromECDSA(key))+"\n"), 0o600)
}

// ParseAddress parses a hex account address. One in mixed case must have a valid EIP-55 checksum.
func ParseAddress(text string) (common.Address, error) {
	digits := trimHex(text)
	if len(digits) != 2*common.AddressLength || !common.IsHexAddress(digits) {
		return common.Address{}, fmt.Errorf("invalid address %q: expected 40 hex digits", text)
	}
	address := common.HexToAddress(digits)
	if digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && "0x"+digits != address.Hex() {
		return common.Address{}, fmt.Errorf("invalid address %q: its letter case fails the EIP-55 checksum", text)
	}
	return address, nil
}

// LoadAccounts reads a file with one account address on each line, and comments after '#'.
func LoadAccounts(path string) (accounts []common.Address, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(string(content), "\ufeff")), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		account, err := ParseAddress(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

// ParseHash parses 64 hex digits, in the order in which they are written.
func ParseHash(text string) (hash common.Hash, err error) {
	if hash.UnmarshalText([]byte("0x"+trimHex(text))) != nil {
		return common.Hash{}, fmt.Errorf("invalid hash %q: expected 64 hex digits", text)
	}
	return hash, nil
}

// ParsePublicKey parses a hex secp256k1 public key.
func ParsePublicKey(text string) (*btcec.PublicKey, error) {
	encoding, err := hex.DecodeString(trimHex(text))
	if err != nil {
		return nil, fmt.Errorf("invalid public key: %w", err)
	}
	return btcec.ParsePubKey(encoding)
}

// trimHex removes surrounding space and the optional 0x prefix.
func trimHex(text string) string {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "0x") || strings.HasPrefix(text, "0X") {
		return text[2:]
	}
	return text
}
