package check

import (
	"context"
	"hash/maphash"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

var statusNames = [...]pinapi.OutputStatus{
	chainmodel.StatusAbsent: pinapi.StatusAbsent, chainmodel.StatusUnspent: pinapi.StatusUnspent,
	chainmodel.StatusRecentlySpent: pinapi.StatusRecentlySpent, chainmodel.StatusUnspendable: pinapi.StatusUnspendable,
}

// checkClients compares what the clients received with the finalized chain.
func (t *timeline) checkClients(ctx context.Context) error {
	timesByFile := make([]receiptTimes, len(t.paths))
	for index, path := range t.paths {
		if err := record.Scan([]string{path}, record.Visit(func(submission *record.Submission) error {
			t.checkSubmission(submission)
			if receipt := submission.Receipt; receipt != nil && t.getBlock(receipt.Height) != nil {
				timesByFile[index].addReceipt(receipt.Height, submission.AnsweredAt)
			}
			return ctx.Err()
		})); err != nil {
			return err
		}
	}
	for index, path := range t.paths {
		if err := t.checkAnswers(ctx, path, mergeReceiptTimes(timesByFile, index)); err != nil {
			return err
		}
	}
	return nil
}

// checkAnswers judges the reads in the file at path, whose clock is that of times.
func (t *timeline) checkAnswers(ctx context.Context, path string, times receiptTimes) error {
	return record.Scan([]string{path},
		record.Visit(func(read *record.Read) error {
			if read.Error == "" && !t.isLying(read.Validator, interval{read.ScheduledAt, read.AnsweredAt}) {
				t.checkRead(read)
				t.checkServedHeight(read.Validator, "a lookup", read.LocalHeight, read.ScheduledAt)
				t.checkCoveredReceipts(times, read.Validator, "a lookup", read.LocalHeight, read.ScheduledAt)
			}
			return ctx.Err()
		}),
		record.Visit(func(read *record.ScriptRead) error {
			if !t.isLying(read.Validator, interval{read.RequestedAt, read.AnsweredAt}) {
				t.checkScriptRead(read)
			}
			return ctx.Err()
		}),
		record.Visit(func(probe *record.Probe) error {
			t.checkProbe(probe, times)
			return ctx.Err()
		}),
		record.Visit(func(proof *record.ReceiptProof) error {
			t.checkReceiptProof(proof)
			return ctx.Err()
		}),
	)
}

func (c *checker) checkReceiptProof(proof *record.ReceiptProof) {
	c.addChecked(ReceiptProofs, 1)
	if proof.Receipt == nil {
		c.addViolation(ReceiptProofs, "after the run node %d cannot prove a receipt of block %d: %s", proof.Validator, proof.Height, proof.Error)
	} else if block := c.getBlock(proof.Height); block == nil || block.lastReceipt == nil || *block.lastReceipt != *proof.Receipt {
		c.addViolation(ReceiptProofs, "node %d proved the receipt %+v, which is not the last of block %d", proof.Validator, *proof.Receipt, proof.Height)
	}
}

// computeFingerprint hashes everything that an acknowledgement states. The seed is random, so no
// record can aim at a collision.
func (c *checker) computeFingerprint(encoding []byte, sender common.Address, receipt record.Receipt) uint64 {
	var hash maphash.Hash
	hash.SetSeed(c.fingerprintSeed)
	maphash.WriteComparable(&hash, receipt)
	maphash.WriteComparable(&hash, sender)
	_, _ = hash.Write(encoding) // It never fails.
	return hash.Sum64()
}

func (c *checker) checkSubmission(submission *record.Submission) {
	receipt := submission.Receipt
	if receipt == nil {
		if strings.Contains(submission.Error, client.ErrInvalidProof.Error()) && !c.isLying(submission.Validator, interval{submission.ScheduledAt, submission.AnsweredAt}) {
			c.addViolation(Agreement, "at %s honest validator %d answered a submission with: %s", submission.AnsweredAt, submission.Validator, submission.Error)
		}
		return
	}
	c.addChecked(NoLoss, 1)
	block, index := c.getBlock(receipt.Height), receipt.TransactionIndex
	if block == nil || index >= uint(len(block.fingerprints)) || block.fingerprints[index] != c.computeFingerprint(submission.Transaction, submission.Sender, *receipt) {
		c.addViolation(NoLoss, "at %s validator %d acknowledged transaction %s with receipt %+v, which the finalized chain does not contain",
			submission.AnsweredAt, submission.Validator, crypto.Keccak256Hash(submission.Transaction), *receipt)
	}
}

// selectPin sets the model to the pin from which validator answered, or reports a violation of checkName and returns false.
func (c *checker) selectPin(checkName string, validator uint, localHeight uint64, pinHash common.Hash) bool {
	block := c.getBlock(localHeight)
	if block == nil || block.pin.Hash != pinHash {
		c.addViolation(checkName, "validator %d answered from block %d with pin %s, which the finalized chain does not contain", validator, localHeight, pinHash)
		return false
	}
	c.external.SetPin(block.pin)
	return true
}

func (c *checker) checkRead(read *record.Read) {
	c.addChecked(QueryAnswers, len(read.Outpoints)+len(read.Txids))
	if !c.selectPin(QueryAnswers, read.Validator, read.LocalHeight, read.PinHash) {
		return
	}
	if len(read.Outputs) != len(read.Outpoints) || len(read.Confirmations) != len(read.Txids) {
		c.addViolation(QueryAnswers, "validator %d returned %d answers for %d queries",
			read.Validator, len(read.Outputs)+len(read.Confirmations), len(read.Outpoints)+len(read.Txids))
		return
	}
	for index, outpoint := range read.Outpoints {
		if expected := c.predictOutput(outpoint); read.Outputs[index] != expected {
			c.addViolation(QueryAnswers, "validator %d answered %+v for output %v in block %d, expected %+v", read.Validator, read.Outputs[index], outpoint, read.LocalHeight, expected)
		}
	}
	for index, txid := range read.Txids {
		if expected := c.external.GetConfirmations(txid); read.Confirmations[index] != expected {
			c.addViolation(QueryAnswers, "validator %d answered %d confirmations for txid %s in block %d, expected %d",
				read.Validator, read.Confirmations[index], txid, read.LocalHeight, expected)
		}
	}
}

func (c *checker) predictOutput(outpoint pinapi.Outpoint) pinapi.Output {
	answer := c.external.GetOutput(outpoint)
	output := pinapi.Output{
		Status: statusNames[answer.Status], Value: answer.Value, ScriptHash: answer.ScriptHash, Height: answer.Height,
		Confirmations: answer.Confirmations, Coinbase: answer.IsCoinbase, SpentHeight: answer.SpentHeight,
	}
	if answer.Status != chainmodel.StatusAbsent {
		output.OutputID = chainmodel.ComputeOutputID(outpoint)
	}
	return output
}
