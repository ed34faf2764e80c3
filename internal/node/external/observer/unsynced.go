package observer

import "github.com/btcsuite/btcd/wire/v2"

// AddUnsyncedHeaders is AddCertifiedHeaders without its sync. The headers are durable after the next call of that.
func (o *Observer) AddUnsyncedHeaders(headers []wire.BlockHeader) error {
	return o.headers.addHeaders(headers)
}
