package custodian

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/signer"
)

// keyStoreSuspension is the time for which the store of a single key is not asked about a payout after a timeout.
const keyStoreSuspension = time.Minute

// signing is the progress toward the witness of a payment.
type signing struct {
	signatures lend.Signatures
	// answeredURLs lists the signers that have supplied one of signatures.
	answeredURLs []string
	// announcementByURL holds the announcement about which each signer is asked, until that signer cannot prove it.
	// So a new announcement for one signer never restarts the wait of another.
	announcementByURL map[string]common.Hash
	// err is the result of the last attempt. resumeTime is zero unless a key store timed out.
	err                     error
	failureTime, resumeTime time.Time
}

// isSuspended takes the time that the failed attempts for the payment's key version have taken in this round.
func (s signing) isSuspended(failedTime time.Duration) bool {
	return failedTime >= roundInterval || time.Now().Before(s.resumeTime)
}

// signerError marks a failure of a signer or a key store, whose timeout says nothing about the node.
type signerError struct{ error }

func (e signerError) Unwrap() error { return e.error }

// assignSingleKeys refuses a key of a quorum, and a configuration that can sign nothing.
func (c *custodian) assignSingleKeys() error {
	c.singleKeys = make(map[uint8]keystore.Store)
	for index, store := range append([]keystore.Store{keystore.NewMemoryStore(c.Key)}, c.SingleKeys...) {
		isAssigned := false
		for _, scheme := range c.schemes {
			if !scheme.Keys.HasKey(store.PublicKey) {
				continue
			} else if !scheme.Keys.IsSingleKey() {
				return fmt.Errorf("public key %x is in a quorum of key version %d: give it to `pinchain signer`, and not to the custodian",
					store.PublicKey.SerializeCompressed(), scheme.KeyVersion)
			}
			c.singleKeys[scheme.KeyVersion], isAssigned = store, true
		}
		if !isAssigned && (index > 0 || len(c.SingleKeys)+len(c.SignerURLs) == 0) {
			return fmt.Errorf("public key %x is not among the deployment's custodian_keys; a custodian without such a key needs --signer-url",
				store.PublicKey.SerializeCompressed())
		}
	}
	return nil
}

// signPayment sets the witness of the payment at index. It charges a failure to the payout and to the key version's time
// in this round, because the failure may concern only that payout.
func (c *custodian) signPayment(ctx context.Context, s session, index int) error {
	p, startTime := c.state.Payouts[index], time.Now()
	spend, err := p.Payment.NewSpend(c.schemes)
	if err != nil {
		return err
	}
	if p.signing.signatures == nil {
		p.signing.signatures, p.signing.announcementByURL = make(lend.Signatures), make(map[string]common.Hash)
	}
	if store, isLocal := c.singleKeys[p.Payment.KeyVersion]; isLocal {
		err = c.useKeyStore(ctx, s, p, spend, store)
	} else {
		err = c.askSigners(ctx, p, spend)
	}
	signed, quorumErr := spend.Finalize(p.signing.signatures)
	if quorumErr == nil {
		p.Payment.Transaction, p.signing, p.IsSuperfinal = signed, signing{}, true // A newer announcement no longer matters.
		return nil
	}
	p.signing.err, p.signing.failureTime = signerError{errors.Join(quorumErr, err)}, time.Now()
	s.failedSigningTimes[p.Payment.KeyVersion] += time.Since(startTime)
	if errors.Is(err, signer.ErrUnprovable) && p.IsSuperfinal {
		return errors.Join(p.signing.err, c.renewAnnouncement(ctx, s, index))
	}
	return p.signing.err
}

// useKeyStore postpones the next request after a failure, so that a key store can refuse until a person approves.
func (c *custodian) useKeyStore(ctx context.Context, s session, p *payout, spend lend.Spend, store keystore.Store) error {
	signature, err := store.Sign(ctx, spend)
	if err == nil {
		return spend.AddSignature(p.signing.signatures, store.PublicKey, signature)
	}
	p.attemptsByURL[s.url] = attempts{nextHeight: c.state.Cursor.Height + 1, failure: signerError{err}}
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		p.signing.resumeTime = time.Now().Add(keyStoreSuspension)
	}
	return err
}

// askSigners asks all signers at once, until p has a quorum. So a signer that does not answer delays nothing while the others suffice.
func (c *custodian) askSigners(ctx context.Context, p *payout, spend lend.Spend) (err error) {
	if len(c.SignerURLs) == 0 {
		return fmt.Errorf("key version %d needs --signer-url", p.Payment.KeyVersion)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		url       string
		key       *btcec.PublicKey
		signature []byte
		err       error
	}
	urls := slices.DeleteFunc(slices.Clone(c.SignerURLs), func(url string) bool { return slices.Contains(p.signing.answeredURLs, url) })
	answers, newest := make(chan answer, len(urls)), p.getSuperfinalAnnouncement()
	credentials := signer.Credentials{Key: crypto.ToECDSAUnsafe(c.Key.Serialize()), ExternalHeight: c.state.Cursor.Height}
	for _, url := range urls {
		request := signer.Request{Announcement: cmp.Or(p.signing.announcementByURL[url], newest), Index: p.Payment.Index}
		p.signing.announcementByURL[url] = request.Announcement
		go func() {
			key, signature, err := signer.RequestSignature(ctx, url, request, credentials)
			answers <- answer{url, key, signature, err}
		}()
	}
	for range urls {
		received := <-answers
		if received.err == nil {
			received.err = spend.AddSignature(p.signing.signatures, received.key, received.signature)
		}
		if errors.Is(received.err, signer.ErrUnprovable) {
			delete(p.signing.announcementByURL, received.url)
		}
		if received.err != nil {
			err = errors.Join(err, fmt.Errorf("signer %s: %w", received.url, received.err))
			continue
		}
		p.signing.answeredURLs = append(p.signing.answeredURLs, received.url)
		if _, quorumErr := spend.Finalize(p.signing.signatures); quorumErr == nil {
			return nil
		}
	}
	return err
}
