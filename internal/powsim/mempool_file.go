package powsim

import (
	"bytes"
	"errors"
	"io/fs"
	"os"

	"github.com/btcsuite/btcd/btcutil/v2"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
)

// The mempool file carries pending transactions across a clean stop. It holds the signature, then
// the serialized transactions, parents first.
const (
	mempoolFileName      = "mempool.dat"
	mempoolFileSignature = "powsim mempool 1\n"
)

func saveMempool(path string, source *ledger.Ledger) error {
	buffer := bytes.NewBufferString(mempoolFileSignature)
	transactions, _ := source.ListPendingAfter(0)
	for _, transaction := range transactions {
		if err := transaction.Serialize(buffer); err != nil {
			return err
		}
	}
	return configfile.Write(path, buffer.Bytes(), 0o644)
}

// restoreMempool also removes the file, or a later crash would bring back dropped transactions.
func restoreMempool(path string, target *ledger.Ledger) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, hasSignature := bytes.CutPrefix(content, []byte(mempoolFileSignature))
	if !hasSignature {
		return errkind.Corruptf("%s does not start with %q", path, mempoolFileSignature)
	}
	for reader := bytes.NewReader(content); reader.Len() > 0; {
		transaction, err := btcutil.NewTxFromReader(reader)
		if err != nil {
			return errkind.Corruptf("%s: %v", path, err)
		}
		_ = target.Submit(transaction) // A transaction that has become invalid is left out.
	}
	return os.Remove(path)
}
