package rpc

import "errors"

// RestoreAPIs undoes every RegisterAPI that has replaced an eth_ or pin_ method.
func (s *Server) RestoreAPIs() error {
	return errors.Join(s.RegisterAPI("eth", ethAPI{s}), s.RegisterAPI("pin", pinAPI{s}))
}
