package portal

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/service"
)

const maxClaimRequestBytes = 1024

// Sponsor is the part of *lend.Client that the portal uses.
type Sponsor interface {
	ClaimFirstDeposit(ctx context.Context, account common.Address, keyVersion uint8, outpoint wire.OutPoint) (*types.Receipt, error)
}

// firstClaimHandler needs no authentication: the call benefits only the account, and one that the contract refuses is not sent.
type firstClaimHandler struct {
	sponsor Sponsor
	logger  *slog.Logger
}

type firstClaimRequest struct {
	Account    common.Address `json:"account"`
	KeyVersion uint8          `json:"keyVersion"`
	pinapi.Outpoint
}

type firstClaimReply struct {
	TransactionHash *common.Hash `json:"transactionHash,omitempty"`
	Error           string       `json:"error,omitempty"`
}

func (h firstClaimHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	status, reply := h.claimDeposit(request.Context(), json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxClaimRequestBytes)))
	writeJSON(writer, status, reply)
}

func (h firstClaimHandler) claimDeposit(ctx context.Context, decoder *json.Decoder) (status int, _ firstClaimReply) {
	if h.sponsor == nil {
		return http.StatusNotFound, firstClaimReply{Error: "this portal has no key with which to pay for first claims"}
	}
	var claim firstClaimRequest
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&claim); err != nil {
		return http.StatusBadRequest, firstClaimReply{Error: "invalid request: " + err.Error()}
	}
	outpoint := wire.OutPoint{Hash: bitcoin.FromDisplayOrder(claim.Txid), Index: claim.Vout}
	receipt, err := h.sponsor.ClaimFirstDeposit(ctx, claim.Account, claim.KeyVersion, outpoint)
	if revert, isRefused := errors.AsType[*lend.RevertError](err); isRefused {
		return http.StatusConflict, firstClaimReply{Error: revert.Reason}
	} else if err != nil {
		// The text can contain the URL of a node, so it goes only to the log.
		h.logger.Warn("a first claim failed", "account", claim.Account, "output", outpoint, "error", service.FormatError(err))
		return http.StatusBadGateway, firstClaimReply{Error: "the portal got no receipt: its account lacks gas, or its nodes do not answer"}
	}
	h.logger.Info("sponsored a first claim", "account", claim.Account, "output", outpoint, "transaction", receipt.TxHash)
	return http.StatusOK, firstClaimReply{TransactionHash: &receipt.TxHash}
}
