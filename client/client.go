// Package client is the Go client of a Pinchain network.
//
// A Client is a go-ethereum ethclient with two additions: receipts that are verified against the
// genesis file, and the pin_ methods. SendTransactionVerified and GetVerifiedReceipt trust only
// that fewer than a third of the validators lie, from the latest epoch that the Verifier knows on.
// It learns epochs from its nodes, from its store (OpenVerifier) and from Verifier.TrustCheckpoint. Every other result, and every error, is the
// unverified statement of the one node that answered.
//
// A MultiClient adds retries, failover and latency-aware routing over several nodes.
package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/semaphore"
)

// Client is a connection to one node. It is safe for concurrent use.
type Client struct {
	*ethclient.Client
	verifier *Verifier
	// epochFetch is held during a download of epoch proofs.
	epochFetch *semaphore.Weighted
	// discovery is nil outside a MultiClient. It ends once each of its nodes has been asked for its epoch.
	discovery context.Context

	// transport and proofs are nil after NewClient.
	transport     *http.Transport
	proofs        proofTransport
	lastRequestID atomic.Uint64
}

// Dial connects to the node at url (http, https, ws or wss), and checks that it belongs to the
// network of the genesis file at genesisPath. It succeeds also while the node is syncing.
//
// It stores the latest verified epoch as OpenVerifier does, in the result of SelectEpochDirectory, unless it cannot write there.
func Dial(ctx context.Context, url, genesisPath string) (*Client, error) {
	verifier, err := openDefaultVerifier(genesisPath)
	if err != nil {
		return nil, err
	}
	return DialWithVerifier(ctx, url, verifier)
}

// DialWithVerifier is like Dial. Clients that share verifier check each block's certificate once
// between them.
func DialWithVerifier(ctx context.Context, url string, verifier *Verifier) (*Client, error) {
	transport := newTransport()
	connection, proofs, err := dialRPC(ctx, url, transport)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", url, err)
	}
	client := NewClient(connection, verifier)
	client.transport, client.proofs = transport, proofs
	status, err := client.fetchStatusAndEpochs(ctx)
	if err == nil && status.GenesisHash != verifier.GenesisHash() {
		err = fmt.Errorf("%w: its genesis hash is %s, expected %s", ErrWrongNetwork, status.GenesisHash, verifier.GenesisHash())
	}
	if err != nil {
		client.Close()
		return nil, fmt.Errorf("connect to %s: %w", url, err)
	}
	return client, nil
}

// NewClient returns a Client on an open connection. It does not check the node's genesis hash.
// verifier may be nil if the caller requests no receipts or receipt proofs.
func NewClient(connection *rpc.Client, verifier *Verifier) *Client {
	return &Client{Client: ethclient.NewClient(connection), verifier: verifier, epochFetch: semaphore.NewWeighted(1)}
}

// Close releases the connections of c.
func (c *Client) Close() {
	c.Client.Close()
	if c.proofs != nil {
		c.proofs.close()
		c.transport.CloseIdleConnections()
	}
}

// Verifier returns the verifier of c, which also gives the chain ID and the transaction signer.
func (c *Client) Verifier() *Verifier { return c.verifier }

// SendTransactionVerified submits transaction and returns its verified receipt, in one round trip.
// A reverted transaction has a receipt too: check its Status. Verifier.VerifyReceipt describes the
// receipt's fields.
//
// It makes one attempt. Every error of that attempt wraps ErrOutcomeUnknown. If
// IsRetryable reports true, send the same signed transaction again, to this node or another: it
// executes at most once, and a repeated send returns the same receipt.
func (c *Client) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	receipt, err := c.requestReceipt(ctx, transaction)
	return receipt, markOutcomeUnknown(transaction, err)
}

// SendTransaction is that of ethclient, which contract bindings also call. Its error wraps ErrOutcomeUnknown.
func (c *Client) SendTransaction(ctx context.Context, transaction *types.Transaction) error {
	return markOutcomeUnknown(transaction, c.Client.SendTransaction(ctx, transaction))
}

// SendTransactionSync is that of ethclient, so its receipt is unverified. Its error wraps ErrOutcomeUnknown.
func (c *Client) SendTransactionSync(ctx context.Context, transaction *types.Transaction, timeout *time.Duration) (*types.Receipt, error) {
	receipt, err := c.Client.SendTransactionSync(ctx, transaction, timeout)
	return receipt, markOutcomeUnknown(transaction, err)
}

// SendRawTransactionSync is SendTransactionSync for an encoded transaction. Only a malformed one has a final error.
func (c *Client) SendRawTransactionSync(ctx context.Context, encoding []byte, timeout *time.Duration) (*types.Receipt, error) {
	receipt, err := c.Client.SendRawTransactionSync(ctx, encoding, timeout)
	if transaction := new(types.Transaction); err != nil && transaction.UnmarshalBinary(encoding) == nil {
		err = markOutcomeUnknown(transaction, err)
	}
	return receipt, err
}

func (c *Client) requestReceipt(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	raw, err := transaction.MarshalBinary()
	if err != nil {
		return nil, err
	}
	return c.requestVerifiedReceipt(ctx, transaction.Hash(), func() ([]byte, error) {
		proof, err := c.requestProof(ctx, "pin_sendRawTransactionWithProof", raw, transaction.Hash())
		if errors.Is(err, ethereum.NotFound) {
			return nil, nil // A null result fails as an empty proof.
		}
		return proof, err
	})
}

// GetVerifiedReceipt returns the verified receipt of a transaction, or ethereum.NotFound if the
// node reports that no finalized block holds it. Absence is not proven.
func (c *Client) GetVerifiedReceipt(ctx context.Context, transactionHash common.Hash) (*types.Receipt, error) {
	return c.requestVerifiedReceipt(ctx, transactionHash, func() ([]byte, error) {
		return c.requestProof(ctx, "pin_getReceiptProof", transactionHash[:], transactionHash)
	})
}

// GetReceiptProof returns the unverified proof of a transaction's receipt, or ethereum.NotFound.
// Anyone with the genesis file can check it offline with Verifier.VerifyReceipt.
func (c *Client) GetReceiptProof(ctx context.Context, transactionHash common.Hash) ([]byte, error) {
	proof, err := c.requestProof(ctx, "pin_getReceiptProof", transactionHash[:], transactionHash)
	if err != nil {
		return nil, err
	}
	return c.addEpochEnds(ctx, proof)
}

// callMethod returns the result of a JSON-RPC method, or ethereum.NotFound if it is null.
func callMethod[Result any](ctx context.Context, c *Client, method string, parameters ...any) (Result, error) {
	var encoding json.RawMessage
	var result *Result
	err := c.Client.Client().CallContext(ctx, &encoding, method, parameters...)
	if err = cmp.Or(err, checkValueCount("result", encoding, maxResultValues)); err == nil {
		err = json.Unmarshal(encoding, &result)
	}
	if err == nil && result != nil {
		return *result, nil
	}
	var zero Result
	if err == nil {
		return zero, ethereum.NotFound
	}
	return zero, classifyCallError(method, err)
}

// classifyCallError adds errNoReply to an error that is not the node's own.
func classifyCallError(method string, err error) error {
	if _, isNodeError := errors.AsType[rpc.Error](err); isNodeError {
		return err
	}
	return fmt.Errorf("%s: %w: %w", method, errNoReply, err)
}
