package cometbft

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const lastSignatureFileName = "last_signature.json"

// signer is CometBFT's guard against double signing, with the key held only in memory.
type signer struct {
	*privval.FilePV
	// ctx ends when the adapter stops consulting the application. Nothing is signed after that.
	ctx       context.Context
	fail      context.CancelCauseFunc
	directory *os.File
}

func openSigner(ctx context.Context, config Config, fail context.CancelCauseFunc) (*signer, error) {
	path := filepath.Join(config.Directory, lastSignatureFileName)
	guard := privval.NewFilePV(ed25519.PrivKey(config.Identity), "", path)
	if content, err := os.ReadFile(path); err == nil {
		if err := cmtjson.Unmarshal(content, &guard.LastSignState); err != nil {
			return nil, errkind.Corruptf("%s: %w", path, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	directory, err := os.Open(config.Directory)
	if err != nil {
		return nil, err
	}
	return &signer{FilePV: guard, ctx: ctx, fail: fail, directory: directory}, nil
}

func (s *signer) SignVote(chainID string, vote *cmtproto.Vote) error {
	return s.signDurably(func() error { return s.FilePV.SignVote(chainID, vote) })
}

func (s *signer) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	return s.signDurably(func() error { return s.FilePV.SignProposal(chainID, proposal) })
}

// signDurably syncs the directory after sign, because FilePV does not sync its rename.
func (s *signer) signDurably(sign func() error) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	if err := sign(); err != nil {
		return err
	}
	err := s.directory.Sync()
	if err != nil {
		s.fail(err)
	}
	return err
}
