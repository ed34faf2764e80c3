package lendtest

import (
	"context"
	"crypto/ecdsa"
	_ "embed" // for releasedCode
	"strings"

	"github.com/pinchain/pinchain/internal/lend"
)

// releasedCode is the creation code of DolmenLend at commit 560876c.
//
//go:embed testdata/DolmenLend-0.1.0.hex
var releasedCode string

// version2Code is the creation code of DolmenLend at commit 171c36d.
//
//go:embed testdata/DolmenLend-version-2.hex
var version2Code string

// version3Code is the creation code of DolmenLend at commit dc017e0.
//
//go:embed testdata/DolmenLend-version-3.hex
var version3Code string

// version4Code has the creation code of one module of commit e5b9a898 on each line.
//
//go:embed testdata/DolmenLend-version-4.hex
var version4Code string

// Deployer is the type of lend.Deploy.
type Deployer func(context.Context, lend.Node, *ecdsa.PrivateKey, lend.Parameters) (lend.Deployment, error)

// DeployerByVersion has a Deployer for each version of the contract that a chain can hold.
var DeployerByVersion = map[string]Deployer{
	"version 1": DeployReleased, "version 2": DeployVersion2, "version 3": DeployVersion3, "version 4": DeployVersion4, "version 5": lend.Deploy,
}

// These are lend.Deploy with the contract of release 0.1.0, and with the released contracts of versions 2 to 4.
var (
	DeployReleased = newDeployer(releasedCode)
	DeployVersion2 = newDeployer(version2Code)
	DeployVersion3 = newDeployer(version3Code)
	DeployVersion4 = newDeployer(version4Code)
)

func newDeployer(code string) Deployer {
	return func(ctx context.Context, node lend.Node, operatorKey *ecdsa.PrivateKey, parameters lend.Parameters) (lend.Deployment, error) {
		parameters.ReleasedCodes = strings.Fields(code)
		return lend.Deploy(ctx, node, operatorKey, parameters)
	}
}
