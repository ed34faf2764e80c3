package outputindex

import (
	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// bip30ResumeHeight is the first height that a mainnet coinbase from before BIP 34 happens to
	// encode. From there on, BIP 34 no longer implies BIP 30.
	bip30ResumeHeight = 1_983_702

	// Mainnet blocks 91,842 and 91,880 repeat unspent coinbases, and BIP 30 exempts them.
	bip30ExemptBlock91842 = "00000000000a4d0a398161ffc163c503763b1f4360639393e0e4c8e300e0caec"
	bip30ExemptBlock91880 = "00000000000743f190a18c5577a3c2d2a1f610ae9601ac046a38084ccb7cd721"
)

// validate performs the checks of mode Validate, once all inputs are resolved.
func (b *PreparedBlock) validate(parent *reader, params *chaincfg.Params) error {
	if !b.body.HasCoinbase() {
		return errkind.Invalidf("the first transaction is not a coinbase")
	}
	if height := int32(b.delta.node.Height()); height >= params.BIP0034Height {
		if err := blockchain.CheckSerializedHeight(btcutil.NewTx(b.body.DecodeTransaction(&b.body.Transactions[0])), height); err != nil {
			return errkind.Invalidf("BIP 34: %w", err)
		}
	}
	if err := b.checkValueFlow(params); err != nil {
		return err
	}
	if !needsBIP30Lookups(b.delta.node, params) {
		return nil
	}
	return checkBIP30(parent, b.created)
}

// checkValueFlow checks every input, and that neither a transaction nor the coinbase creates value.
func (b *PreparedBlock) checkValueFlow(params *chaincfg.Params) error {
	reward := uint64(blockchain.CalcBlockSubsidy(int32(b.delta.node.Height()), params))
	spent := b.spent[1:]
	for index := 1; index < len(b.body.Transactions); index++ {
		transaction := &b.body.Transactions[index]
		inputCount := len(b.body.GetInputs(transaction))
		inputValue, err := b.sumInputs(transaction, spent[:inputCount], params)
		if err != nil {
			return err
		}
		spent = spent[inputCount:]
		fee, err := b.body.SubtractOutputs(transaction, inputValue)
		if err != nil {
			return err
		}
		reward = min(reward+fee, btcutil.MaxSatoshi)
	}
	_, err := b.body.SubtractOutputs(&b.body.Transactions[0], reward)
	return err
}

// sumInputs returns the value of records, which the inputs of transaction spent.
func (b *PreparedBlock) sumInputs(transaction *rawblock.Transaction, records []*recordstore.Record, params *chaincfg.Params) (uint64, error) {
	var sum uint64
	height := b.delta.node.Height()
	for index, record := range records {
		outpoint := &b.body.GetInputs(transaction)[index].Outpoint
		if record == nil {
			return 0, errkind.Invalidf("transaction %s spends %s, which is missing or already spent", transaction.Txid, outpoint)
		}
		if age := height - record.Height; record.Coinbase && age < bitcoin.Height(params.CoinbaseMaturity) {
			return 0, errkind.Invalidf("transaction %s spends coinbase output %s after %d blocks, before its maturity of %d",
				transaction.Txid, outpoint, age, params.CoinbaseMaturity)
		}
		if sum += record.Value; sum > btcutil.MaxSatoshi {
			return 0, errkind.Invalidf("the inputs of transaction %s exceed the money supply", transaction.Txid)
		}
	}
	return sum, nil
}

// needsBIP30Lookups is false where BIP 34 makes coinbases unique. Any other repeated transaction
// then spends a spent output.
func needsBIP30Lookups(node *headertree.Node, params *chaincfg.Params) bool {
	if params.BIP0034Height <= 1 {
		return false
	}
	if hash := node.Hash().String(); hash == bip30ExemptBlock91842 || hash == bip30ExemptBlock91880 {
		return false
	}
	// The coinbases before the activation are known to be harmless only on the chain of BIP0034Hash.
	activation := node.Parent().Ancestor(bitcoin.Height(params.BIP0034Height))
	return activation == nil || params.BIP0034Hash == nil || activation.Hash() != *params.BIP0034Hash ||
		node.Height() >= bip30ResumeHeight
}

// checkBIP30 checks that none of created replaces an unspent output.
func checkBIP30(parent *reader, created []recordstore.Record) error {
	ids := make([]bitcoin.OutputID, len(created))
	for index := range created {
		ids[index] = created[index].ID
	}
	existing, err := parent.readRecordsInParallel(ids)
	if err != nil {
		return err
	}
	for index := range existing {
		if record := &existing[index]; isSpendable(record) {
			return errkind.Invalidf("BIP 30: output id %x repeats an unspent output of height %d", record.ID, record.Height)
		}
	}
	return nil
}
