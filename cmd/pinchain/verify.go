package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/superfinality"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

func init() { subcommands = append(subcommands, newVerifyCommand()) }

// verifySession is the state of one `pinchain verify` invocation.
type verifySession struct {
	endpointFlags
	rpcURL, exportPath, checkpointPath string
	headerURLs                         []string

	// These are set before a check runs.
	output  io.Writer
	node    *client.Client
	prover  *verify.Prover
	headers verify.HeaderSource
	// resolveErr is the reason why a deep anchor remains unresolved.
	resolveErr error
}

func newVerifyCommand() *cobra.Command {
	s := &verifySession{}
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check a node's history against the anchors on the external chain",
		Long: `Check a node's history against the anchors on the external chain.

It trusts only the genesis file and the external peers. Among conflicting certified anchors the
earliest deep one wins. The exit status is 0 only if the node's history agrees with the winners.`,
		Args: checkArguments,
		RunE: func(command *cobra.Command, _ []string) error { return s.runCheck(command, s.checkHistory) },
	}
	transaction := &cobra.Command{
		Use:   "transaction HASH",
		Short: "Check that a transaction is superfinal, and optionally export the proof",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, args []string) error {
			hash, err := lend.ParseHash(args[0])
			if err != nil {
				return err
			}
			return s.runCheck(command, func(ctx context.Context) error { return s.checkTransaction(ctx, hash) })
		},
	}
	s.addNetworkFlags(command.PersistentFlags())
	for _, online := range []*cobra.Command{command, transaction} {
		s.addExternalPeerFlag(online.Flags())
		online.Flags().StringVar(&s.rpcURL, "rpc", "", "RPC URL of the node to check (default: the devnet's first validator)")
		online.Flags().StringSliceVar(&s.headerURLs, "header-rpc", nil, "RPC URL of a node that serves pruned headers, or those of another history; repeatable")
	}
	command.Flags().StringVar(&s.checkpointPath, "export-checkpoint", "", "file to which the current epoch is written, as a trusted checkpoint for the Go client")
	transaction.Flags().StringVar(&s.exportPath, "export", "", "file to which the proof is written")
	command.AddCommand(transaction, &cobra.Command{
		Use:   "proof FILE",
		Short: "Check an exported proof offline, with only the genesis file",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, args []string) error {
			return s.checkProofFile(command.OutOrStdout(), args[0])
		},
	})
	return command
}

// checkExportPaths lets an export replace only a proof, or a checkpoint of this network.
func (s *verifySession) checkExportPaths() error {
	isProof := func(content []byte) bool { return rlp.DecodeBytes(content[1:], new(superfinality.Proof)) == nil }
	isCheckpoint := func(content []byte) bool {
		network, err := protocol.LoadNetwork(s.getGenesisPath())
		if err == nil {
			_, err = network.DecodeTrustedCheckpoint(content)
		}
		return err == nil
	}
	return errors.Join(configfile.CheckReplaceable("--export", s.exportPath, isProof), configfile.CheckReplaceable("--export-checkpoint", s.checkpointPath, isCheckpoint))
}

// runCheck scans the external chain and resolves its anchors before check.
func (s *verifySession) runCheck(command *cobra.Command, check func(context.Context) error) error {
	ctx := command.Context()
	if err := s.checkExportPaths(); err != nil {
		return err
	}
	url, err := s.resolveRPCURL(s.rpcURL)
	if err != nil {
		return err
	}
	verifier, err := client.LoadVerifier(s.getGenesisPath()) // The external chain, not a stored epoch, must decide between histories.
	if err != nil {
		return err
	}
	if s.node, err = client.DialWithVerifier(ctx, url, verifier); err != nil {
		return err
	}
	defer s.node.Close()
	sources := []verify.HeaderSource{s.node}
	for _, url := range s.headerURLs {
		node, isConnected, err := dialHeaderNode(ctx, url, s.node.Verifier(), headerNodeTimeout, command.ErrOrStderr())
		if err != nil {
			return err
		} else if isConnected {
			defer node.Close()
			sources = append(sources, node)
		}
	}
	s.headers = verify.PrunedSource{HeaderSource: s.node, Fallbacks: sources[1:]}
	network, chain, err := s.syncChainReader(ctx, "verifier")
	if err != nil {
		return err
	}
	defer chain.Stop()
	s.output = command.OutOrStdout()
	fmt.Fprintf(s.output, "Scanning the external chain above height %d.\n", network.External.PinHeight)
	if s.prover, err = verify.ScanAnchors(ctx, network, chain); err != nil {
		return err
	}
	fmt.Fprintf(s.output, "Found %d anchors up to external block %s.\n", len(s.prover.Pending), s.prover.Tip.Ref())
	s.resolveErr = s.prover.ResolveAnchors(ctx, sources...)
	for _, conflict := range s.prover.Conflicts {
		fmt.Fprintf(s.output, "WARNING: a quorum certified a second history: %s loses to an earlier anchor.\n", conflict)
	}
	if err = check(ctx); client.IsPruned(err) {
		return fmt.Errorf("%w\nName such a node with --header-rpc for old headers, or with --rpc for an old transaction", err)
	}
	return err
}

func (s *verifySession) checkHistory(ctx context.Context) error {
	head, err := s.node.HeaderByNumber(ctx, nil)
	if err == nil {
		err = s.prover.CheckHead(ctx, s.headers, protocol.Checkpoint{Height: protocol.Height(head.Number.Uint64()), BlockHash: head.Hash()})
	}
	if err := errors.Join(err, s.resolveErr); err != nil {
		return err
	}
	superfinal, _ := s.prover.GetSuperfinalAnchor()
	fmt.Fprintf(s.output, "The node's history up to block %d agrees with the external chain.\nThe superfinal height is %d, by %s.\n",
		head.Number, superfinal.Height, superfinal)
	fmt.Fprintf(s.output, "The anchors establish epoch %d.\n", len(s.prover.EpochEnds))
	if s.checkpointPath == "" {
		return nil
	}
	return configfile.Write(s.checkpointPath, s.prover.EncodeCheckpoint(), 0o644)
}

// checkTransaction succeeds despite an unresolved anchor, if an earlier one covers the transaction.
func (s *verifySession) checkTransaction(ctx context.Context, hash common.Hash) error {
	receiptProof, err := s.node.GetReceiptProof(ctx, hash)
	if err != nil {
		return fmt.Errorf("receipt of transaction %s: %w", hash, err)
	}
	receipt, err := s.node.Verifier().VerifyReceipt(hash, receiptProof)
	if err != nil {
		return err
	}
	covering, err := s.prover.CheckSuperfinal(ctx, s.headers, verify.GetReceiptBlock(receipt))
	if err != nil {
		return errors.Join(err, s.resolveErr)
	}
	fmt.Fprintf(s.output, "%s is superfinal, by %s.\n", describeReceipt(receipt), covering)
	if s.exportPath == "" {
		return nil
	}
	proof, err := s.prover.BuildProof(ctx, s.headers, receipt, receiptProof)
	if err != nil {
		return err
	}
	encoding := proof.Encode()
	if _, err := s.verifyProof(encoding); err != nil {
		return err
	}
	if err := configfile.Write(s.exportPath, encoding, 0o644); err != nil {
		return err
	}
	fmt.Fprintf(s.output, "Wrote a proof of %d bytes to %s.\n", len(encoding), s.exportPath)
	return nil
}

func (s *verifySession) verifyProof(encoding []byte) (*superfinality.Result, error) {
	verifier, err := superfinality.LoadVerifier(s.getGenesisPath())
	if err != nil {
		return nil, err
	}
	return verifier.VerifyProof(encoding)
}

func (s *verifySession) checkProofFile(output io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	encoding, err := io.ReadAll(io.LimitReader(file, superfinality.MaxProofBytes+1))
	if err != nil {
		return err
	}
	result, err := s.verifyProof(encoding)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "The proof is valid. %s is superfinal on every external chain that contains block %d:%x.\n",
		describeReceipt(result.Receipt), result.ExternalTip.Height, result.ExternalTip.Hash)
	return nil
}

func describeReceipt(receipt *types.Receipt) string {
	outcome := "succeeded"
	if receipt.Status != types.ReceiptStatusSuccessful {
		outcome = "failed"
	}
	return fmt.Sprintf("Transaction %s, which %s in block %d,", receipt.TxHash, outcome, receipt.BlockNumber)
}
