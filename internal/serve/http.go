package serve

import (
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/soheilhy/cmux"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/store"
)

// guard keeps private pages from strangers.
type guard struct {
	loopback  bool // the process listens on loopback only
	passwords func() []string
	anyUser   bool // of this machine needs no password on loopback; otherwise only the process's own user and root
}

func newGuard(addr string, passwords func() []string) guard {
	return guard{loopback: store.IsLoopback(addr), passwords: passwords}
}

// lenient is for the pages that show nothing of the application's data. Their password is another, since a scraper keeps it.
func (g guard) lenient(passwords func() []string) guard {
	return guard{g.loopback, passwords, true}
}

func (g guard) admits(r *http.Request) bool {
	_, given, _ := r.BasicAuth()
	matches := func(password string) bool { return subtle.ConstantTimeCompare([]byte(given), []byte(password)) == 1 }
	if r.TLS != nil && len(r.TLS.PeerCertificates) > 0 || (g.loopback || r.TLS != nil) && slices.ContainsFunc(g.passwords(), matches) {
		return true
	}
	// The Host header must name loopback too, or a web page could reach us by pointing its own name here.
	host := (&url.URL{Host: r.Host}).Hostname()
	return g.loopback && store.IsLoopback(net.JoinHostPort(host, "0")) && (g.anyUser || isFromOwnUser(r))
}

func (g guard) wrap(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case g.admits(r):
			h.ServeHTTP(w, r)
		case !g.loopback && r.TLS == nil: // so that no browser sends the password in the clear
			http.Redirect(w, r, "https://"+r.Host+r.URL.RequestURI(), http.StatusTemporaryRedirect) //nolint:gosec // to the host that the client named
		default:
			if r.Header.Get("Sec-Fetch-Dest") != "empty" { // a script's request would hang behind the browser's prompt, and learn nothing
				w.Header().Set("WWW-Authenticate", `Basic realm="cleave"`)
			}
			http.Error(w, "give any user name, and the password that `cleave dashboard` prints", http.StatusUnauthorized)
		}
	})
}

// serveHTTP takes both HTTP and HTTPS on one port. The cluster's own members get its certificate and must show it too.
// Others get one that browsers can read.
func (p *Process) serveHTTP(listener net.Listener, c *config.Cluster, self config.Member) {
	host, _, _ := net.SplitHostPort(self.HTTP)
	mutual, security := c.TLS(), &tls.Config{MinVersion: tls.VersionTLS12}
	security.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { // anew each time, so it follows a rotation
		own, err := c.Secrets().InUse.WebCertificate(self.Name, host)
		return &own, err
	}
	security.GetConfigForClient = func(hello *tls.ClientHelloInfo) (chosen *tls.Config, _ error) {
		if hello.ServerName == secret.ServerName {
			chosen = mutual
		}
		return chosen, nil
	}
	both := cmux.New(listener)
	both.SetReadTimeout(p.server.ReadHeaderTimeout)
	for _, l := range []net.Listener{tls.NewListener(both.Match(cmux.TLS()), security), both.Match(cmux.Any())} {
		go func() { _ = p.server.Serve(l) }()
	}
	go func() { _ = both.Serve() }()
}

// WriteJSON answers a request with value.
func WriteJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value)
}
