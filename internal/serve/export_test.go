package serve

import "net/http"

// Guarded is h as a private page of a process that listens on addr.
func Guarded(addr, password string, h http.Handler) http.Handler {
	return newGuard(addr, func() []string { return []string{password} }).wrap(h)
}
