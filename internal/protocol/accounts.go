package protocol

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

const accountFileFormatVersion = 1

// Account is the genesis state of one address. An address appears once in a genesis.
type Account struct {
	Address common.Address `json:"address"`
	// Balance is in wei; nil means zero.
	Balance *uint256.Int  `json:"balance"`
	Nonce   uint64        `json:"nonce,omitempty"`
	Code    hexutil.Bytes `json:"code,omitempty"`
	Storage []StorageSlot `json:"storage,omitempty"`
}

// StorageSlot is one word of an account's storage.
type StorageSlot struct {
	Key   common.Hash `json:"key"`
	Value common.Hash `json:"value"`
}

// AccountFile refers to a file in the genesis file's directory:
//
//	| format version, 1 byte | RLP of Account | RLP of Account | ...
type AccountFile struct {
	Name   string      `json:"name"`
	SHA256 common.Hash `json:"sha256"`
}

// WriteAccountFile stores accounts at path, and returns the reference for Genesis.AccountFile.
func WriteAccountFile(path string, accounts iter.Seq[Account]) (reference *AccountFile, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	hasher := sha256.New()
	writer := bufio.NewWriter(io.MultiWriter(file, hasher))
	if err := writer.WriteByte(accountFileFormatVersion); err != nil {
		return nil, err
	}
	for account := range accounts {
		if err := rlp.Encode(writer, &account); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(writer.Flush(), file.Sync()); err != nil {
		return nil, err
	}
	return &AccountFile{Name: filepath.Base(path), SHA256: common.Hash(hasher.Sum(nil))}, nil
}

// VisitAccounts calls visit for every genesis account: first Accounts, then those in AccountFile.
func (n *Network) VisitAccounts(visit func(Account) error) error {
	isVisited := make(map[common.Address]bool)
	visitOnce := func(account Account) error {
		if isVisited[account.Address] {
			return fmt.Errorf("genesis lists account %s twice", account.Address)
		}
		isVisited[account.Address] = true
		if account.Balance == nil {
			account.Balance = new(uint256.Int)
		}
		return visit(account)
	}
	for _, account := range n.Accounts {
		if err := visitOnce(account); err != nil {
			return err
		}
	}
	if n.AccountFile == nil {
		return nil
	}
	return visitAccountFile(filepath.Join(n.directory, n.AccountFile.Name), n.AccountFile.SHA256, visitOnce)
}

func visitAccountFile(path string, expectedHash common.Hash, visit func(Account) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hasher := sha256.New()
	size, err := io.Copy(hasher, file)
	if err != nil {
		return err
	}
	if hash := common.Hash(hasher.Sum(nil)); hash != expectedHash {
		return fmt.Errorf("%s has SHA-256 %s, but the genesis file expects %s", path, hash, expectedHash)
	}
	reader := bufio.NewReader(io.NewSectionReader(file, 0, size))
	if version, err := reader.ReadByte(); err != nil || version != accountFileFormatVersion {
		return errors.Join(fmt.Errorf("%s does not start with format version %d", path, accountFileFormatVersion), err)
	}
	stream := rlp.NewStream(reader, uint64(size))
	for {
		var account Account
		if err := stream.Decode(&account); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err := visit(account); err != nil {
			return err
		}
	}
}
