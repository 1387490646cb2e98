//go:build amd64 || arm64

package arena

// Prefetch starts to load addresses into the cache and does not wait for them. They need not be valid.
//
//go:noescape
func Prefetch(addresses []uintptr)
