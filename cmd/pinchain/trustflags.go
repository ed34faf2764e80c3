package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend/connection"
)

// trustFlags selects the epochs from which a command verifies receipts.
type trustFlags struct {
	checkpointPath, epochDirectory string
}

func (f *trustFlags) addTrustFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.checkpointPath, "checkpoint", "", "file from \"pinchain verify --export-checkpoint\"; its epoch is stored, so it is needed once")
	flags.StringVar(&f.epochDirectory, "epoch-dir", "", "directory that stores the latest verified epoch (default: "+client.EpochDirectoryName+
		" beside the genesis file, or else in the custodian's --data-dir or the user's configuration directory)")
}

// openVerifier uses fallbackDirectory, unless it is empty, if the directory of the genesis file is read-only.
func (f *trustFlags) openVerifier(genesisPath, fallbackDirectory string) (*client.Verifier, error) {
	directory, err := f.selectEpochDirectory(genesisPath, fallbackDirectory)
	if err != nil {
		return nil, err
	}
	verifier, err := client.OpenVerifier(genesisPath, directory)
	if err != nil || f.checkpointPath == "" {
		return verifier, err
	}
	checkpoint, err := os.ReadFile(f.checkpointPath)
	if err == nil {
		err = verifier.TrustCheckpoint(checkpoint)
	}
	if err != nil {
		return nil, fmt.Errorf("--checkpoint %s: %w", f.checkpointPath, err)
	}
	return verifier, nil
}

func (f *trustFlags) selectEpochDirectory(genesisPath, fallbackDirectory string) (string, error) {
	if f.epochDirectory != "" {
		return f.epochDirectory, nil
	}
	directory, err := client.SelectEpochDirectory(genesisPath, fallbackDirectory)
	if err != nil {
		return "", fmt.Errorf("--epoch-dir is required: %w", err)
	}
	return directory, nil
}

func (f *trustFlags) dialLendNode(_ context.Context, urls []string, genesisPath string) (lendNode, error) {
	verifier, err := f.openVerifier(genesisPath, "")
	if err != nil {
		return nil, err
	}
	group, err := connection.DialGroup(urls, verifier)
	if err != nil {
		return nil, err
	}
	return group, nil
}
