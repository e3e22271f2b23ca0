// Package secret derives every credential that cleave's processes share from one cluster secret.
package secret

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"log/slog"
	"math/big"
	"time"
)

// ServerName is the name in the cluster's certificate.
const ServerName = "cleave"

// Secret is the cluster secret. It prints as a placeholder.
type Secret string

// New returns a random secret.
func New() Secret { return Secret(rand.Text() + rand.Text()) }

func (Secret) String() string { return "[secret]" }

// LogValue keeps the secret out of structured logs.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }

func (s Secret) derive(purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(s))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// Password is the system user's password in managed stores.
func (s Secret) Password() string { return hex.EncodeToString(s.derive("password")) }

// Token proves to a store's functions that a call on an application's connection comes from a router.
func (s Secret) Token() string { return hex.EncodeToString(s.derive("token")[:16]) }

// HTTPPassword opens the dashboard and the other private pages. It reveals nothing of the secret.
func (s Secret) HTTPPassword() string { return hex.EncodeToString(s.derive("http")[:16]) }

// MetricsPassword opens /metrics alone.
func (s Secret) MetricsPassword() string { return hex.EncodeToString(s.derive("metrics")[:16]) }

// DevPassword is that of the superuser which trials and benchmarks create.
func (s Secret) DevPassword() string { return hex.EncodeToString(s.derive("dev password")[:16]) }

// DevSalt gives that superuser the same verifier in every store, whichever machine creates it there.
func (s Secret) DevSalt() string { return hex.EncodeToString(s.derive("dev salt")[:16]) }

// TLS returns the configuration for both ends of a connection between cleave's processes.
// Each end proves that it knows the secret. The certificate never expires, so no clock decides.
func (s Secret) TLS() *tls.Config {
	key := ed25519.NewKeyFromSeed(s.derive("tls"))
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: ServerName},
		DNSNames:              []string{ServerName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC),
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		panic(err) // the template is constant
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		panic(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(leaf)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   ServerName,
		MinVersion:   tls.VersionTLS13,
	}
}
