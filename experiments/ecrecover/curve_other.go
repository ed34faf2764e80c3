//go:build !amd64

package ecrecover

func isSupported() bool                   { return false }
func computeY(*pointLanes)                {}
func sumTerms(*pointLanes, *[2]termLanes) {}
