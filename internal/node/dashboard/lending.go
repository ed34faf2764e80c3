package dashboard

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/pinchain/pinchain/internal/lend"
)

// lendingStatus holds the conditions under which Dolmen Lend refuses every loan. Ages are in block time.
type lendingStatus struct {
	// IsDeployed is unset without a deployment record. MaxPinAgeSeconds is then the default of the external network.
	IsDeployed       bool   `json:"isDeployed"`
	PinAgeSeconds    uint64 `json:"pinAgeSeconds"`
	MaxPinAgeSeconds uint64 `json:"maxPinAgeSeconds"`
	IsPriceStale     bool   `json:"isPriceStale"`
	IsPaused         bool   `json:"isPaused"`
	// Error is set if some of the other fields could not be read.
	Error string `json:"error"`
}

func (s *server) readLendingStatus(ctx context.Context) (status lendingStatus, err error) {
	status.MaxPinAgeSeconds = uint64(lend.GetDefaultMaxPinAge(s.Network.External.Network) / time.Second)
	deployment, deploymentErr := lend.LoadDeployment(s.LendPath)
	reader := lend.NewReader(s.Client, deployment)
	header, headerErr := s.Client.HeaderByNumber(ctx, nil)
	pin, pinErr := reader.GetPin(ctx)
	if err := cmp.Or(headerErr, pinErr); err != nil {
		return status, err
	}
	status.PinAgeSeconds = header.Time - min(pin.MovedAt, header.Time) // The pin may be from a later block.
	if status.IsDeployed = !errors.Is(deploymentErr, fs.ErrNotExist); !status.IsDeployed {
		return status, nil
	}
	if deploymentErr != nil {
		return status, errors.New("the deployment record lend.json is unreadable or invalid") // deploymentErr names a local path.
	}
	parameters, parametersErr := reader.GetParameters(ctx)
	price, priceErr := reader.GetPrice(ctx)
	isPaused, pausedErr := reader.IsPaused(ctx)
	if err := cmp.Or(parametersErr, priceErr, pausedErr); err != nil {
		return status, err
	}
	status.MaxPinAgeSeconds, status.IsPaused = uint64(parameters.MaxPinAge), isPaused
	status.IsPriceStale = price.Price.Sign() == 0 || price.Age > uint64(parameters.MaxPriceAge)
	return status, nil
}
