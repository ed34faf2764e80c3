package powsim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

const (
	// historyFormatVersion covers the manifest, the payment file and the content of the blocks.
	// Version 1 differs only in that its background transactions are not packed.
	historyFormatVersion = 2
	// The manifest is written last: a directory without one holds no history.
	historyManifestName = "history.json"
	// The payment file is a []PaymentOutpoint in little-endian encoding/binary format.
	paymentFileName = "payments.dat"
	blockFileName   = "blocks.dat"
)

type historyManifest struct {
	FormatVersion      int             `json:"format_version"`
	Network            bitcoin.Network `json:"network"`
	TipHash            chainhash.Hash  `json:"tip_hash"`
	UnspentOutputCount int             `json:"unspent_output_count"`
	PaymentChecksum    uint32          `json:"payment_crc32"`
}

// PaymentOutpoint locates one of HistoryConfig.Payments.
type PaymentOutpoint struct {
	Outpoint wire.OutPoint
	Height   bitcoin.Height
}

// History describes a seeded chain. Its directory is immutable, so clusters can share it.
type History struct {
	Network bitcoin.Network
	// UnspentOutputCount counts the background outputs, payments and faucet outputs at the tip.
	UnspentOutputCount int
	// PaymentOutpoints has one element for each of HistoryConfig.Payments, in order.
	PaymentOutpoints []PaymentOutpoint

	tip *headertree.Node
}

// Tip returns the last block of h.
func (h *History) Tip() bitcoin.BlockRef { return h.tip.Ref() }

// BlockAt returns the block at height, which must not exceed the height of Tip.
func (h *History) BlockAt(height bitcoin.Height) bitcoin.BlockRef {
	return h.tip.Ancestor(height).Ref()
}

// LoadHistory reads the history in directory. The error wraps fs.ErrNotExist if there is none.
func LoadHistory(directory string) (*History, error) {
	stored, err := openHistory(directory)
	if err != nil {
		return nil, err
	}
	defer stored.blocks.Close()
	path := filepath.Join(directory, paymentFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(encoded) != stored.PaymentChecksum {
		return nil, errkind.Corruptf("%s: checksum mismatch", path)
	}
	payments := make([]PaymentOutpoint, len(encoded)/binary.Size(PaymentOutpoint{}))
	if _, err := binary.Decode(encoded, binary.LittleEndian, payments); err != nil {
		return nil, err
	}
	return &History{stored.Network, stored.UnspentOutputCount, payments, stored.tip}, nil
}

// HistoryBlocks is the block file of a history.
type HistoryBlocks struct {
	*blockfile.File
	isPacked bool
}

// ReadBlock returns the block of hash in Bitcoin's format, with witnesses.
func (b HistoryBlocks) ReadBlock(hash chainhash.Hash) (blockfile.Record, error) {
	record, err := b.File.ReadBlock(hash)
	if err == nil && b.isPacked {
		record.Raw = traffic.AppendUnpacked(slices.Clip(record.Raw[:record.PrefixLength]), record.Raw[record.PrefixLength:])
	}
	return record, err
}

// OpenHistoryBlocks opens the blocks of the history in directory for reading.
func OpenHistoryBlocks(directory string) (HistoryBlocks, error) {
	stored, err := openHistory(directory)
	if err != nil {
		return HistoryBlocks{}, err
	}
	return stored.blocks, nil
}

func readHistoryManifest(directory string) (historyManifest, error) {
	var manifest historyManifest
	path := filepath.Join(directory, historyManifestName)
	if err := configfile.ReadJSON(path, &manifest); err != nil {
		return manifest, fmt.Errorf("no history found in %q: %w", directory, err)
	}
	if manifest.FormatVersion < 1 || manifest.FormatVersion > historyFormatVersion {
		return manifest, fmt.Errorf("%s: format_version is %d, expected 1..%d", path, manifest.FormatVersion, historyFormatVersion)
	}
	return manifest, nil
}

// storedHistory is an open history directory.
type storedHistory struct {
	historyManifest
	params *chaincfg.Params
	blocks HistoryBlocks
	tree   *headertree.Tree
	tip    *headertree.Node
}

func openHistory(directory string) (*storedHistory, error) {
	manifest, err := readHistoryManifest(directory)
	if err != nil {
		return nil, err
	}
	params, err := manifest.Network.Params()
	if err != nil {
		return nil, err
	}
	tree := headertree.New(params)
	path := filepath.Join(directory, blockFileName)
	blocks, tip, err := loadBlockFile(blockfile.OpenReadOnly, path, tree, tree.Genesis())
	if err != nil {
		return nil, err
	}
	if tip.Hash() != manifest.TipHash {
		defer blocks.Close()
		return nil, errkind.Corruptf("%s ends at block %s, expected %s", path, tip.Hash(), manifest.TipHash)
	}
	return &storedHistory{manifest, params, HistoryBlocks{blocks, manifest.FormatVersion > 1}, tree, tip}, nil
}

// loadBlockFile opens path and adds its headers to tree. It returns the first block with the most
// work among best and the blocks of the file.
func loadBlockFile(open func(string) (*blockfile.File, [][]byte, error), path string, tree *headertree.Tree, best *headertree.Node) (*blockfile.File, *headertree.Node, error) {
	file, rawHeaders, err := open(path)
	if err != nil {
		return nil, nil, err
	}
	for _, raw := range rawHeaders {
		nodes, err := tree.AddHeaders(decodeHeaders(raw))
		if err != nil {
			defer file.Close()
			return nil, nil, errkind.Corruptf("%s: %v", path, err)
		}
		if nodes[0].HasMoreWork(best) {
			best = nodes[0]
		}
	}
	return file, best, nil
}

// decodeHeaders decodes the complete headers in raw.
func decodeHeaders(raw []byte) []wire.BlockHeader {
	headers := make([]wire.BlockHeader, len(raw)/wire.MaxBlockHeaderPayload)
	reader := bytes.NewReader(raw)
	for index := range headers {
		_ = headers[index].Deserialize(reader) // Any 80 bytes decode.
	}
	return headers
}
