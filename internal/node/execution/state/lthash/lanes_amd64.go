package lthash

// These use SSE2, which every amd64 processor has.

//go:noescape
func addLanes(s, other *Sum)

//go:noescape
func subtractLanes(s, other *Sum)
