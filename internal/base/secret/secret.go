// Package secret derives every credential that cleave's processes share from one cluster secret.
package secret

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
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
