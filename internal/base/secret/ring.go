package secret

import (
	"crypto/tls"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
)

// Ring is the secret in use, and the other that is accepted while it is being changed. A change takes three steps: the new
// secret becomes Next, then InUse with the old as Previous, and then the only one. Processes that are one step apart work together.
type Ring struct{ Previous, InUse, Next Secret }

const nextLabel, previousLabel = "next ", "previous "

// ParseRing reads a secret file's lines.
func ParseRing(text string) (r Ring, ok bool) {
	first, second, two := strings.Cut(text, "\n")
	r.InUse = Secret(strings.TrimSuffix(first, "\r"))
	if other, found := strings.CutPrefix(second, nextLabel); found {
		r.Next = Secret(other)
	} else if other, found := strings.CutPrefix(second, previousLabel); found {
		r.Previous = Secret(other)
	}
	plain := !slices.ContainsFunc(r.Accepted(), func(s Secret) bool { return strings.ContainsAny(string(s), "\r\n\x00\uFEFF") })
	return r, plain && r.InUse != "" && two == (len(r.Accepted()) == 2)
}

// Text is what ParseRing reads.
func (r Ring) Text() string {
	switch {
	case r.Next != "":
		return string(r.InUse + "\n" + nextLabel + r.Next)
	case r.Previous != "":
		return string(r.InUse + "\n" + previousLabel + r.Previous)
	}
	return string(r.InUse)
}

// Accepted returns one secret or two, the older first.
func (r Ring) Accepted() []Secret {
	return slices.DeleteFunc([]Secret{r.Previous, r.InUse, r.Next}, func(s Secret) bool { return s == "" })
}

// Step returns the ring after this one, on the way to a new secret unless a change is under way.
func (r Ring) Step(to Secret) Ring {
	switch {
	case r.Next != "":
		return Ring{Previous: r.InUse, InUse: r.Next}
	case r.Previous != "":
		return Ring{InUse: r.InUse}
	}
	return Ring{InUse: r.InUse, Next: to}
}

// WorksWith says whether each accepts the secret that the other uses.
func (r Ring) WorksWith(other Ring) bool {
	return slices.Contains(r.Accepted(), other.InUse) && slices.Contains(other.Accepted(), r.InUse)
}

// Fingerprint tells rings apart, and reveals nothing of them.
func (r Ring) Fingerprint() string {
	return hex.EncodeToString(Secret(r.Text()).derive("fingerprint")[:8])
}

// TLS returns the configuration for both ends of a connection between cleave's processes. Each end proves that it knows a secret which
// the other accepts at that moment.
func TLS(ring func() Ring) *tls.Config {
	return &tls.Config{
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return ring().InUse.Certificate(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return ring().InUse.Certificate(), nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			shown := func(s Secret) bool { return s.Certificate().Leaf.Equal(state.PeerCertificates[0]) }
			if len(state.PeerCertificates) == 0 || !slices.ContainsFunc(ring().Accepted(), shown) {
				return errors.New("the other end's certificate is of another cluster secret")
			}
			return nil
		},
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection pins the certificate
		ClientAuth:         tls.RequireAnyClientCert,
		ServerName:         ServerName,
		MinVersion:         tls.VersionTLS13,
	}
}
