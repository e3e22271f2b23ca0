package secret

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"sync"
)

// SelfSigned returns a new certificate for a server that clients trust by other means, such as SCRAM with channel
// binding. That needs a signature algorithm that names a hash, so the cluster's Ed25519 certificate will not do.
func SelfSigned(name string) (tls.Certificate, error) {
	return issue(&x509.Certificate{Subject: pkix.Name{CommonName: name}}, nil, nil)
}

// issue makes a key and its certificate, which signs itself if there is no authority.
func issue(template, authority *x509.Certificate, signer *ecdsa.PrivateKey) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	der, err := x509.CreateCertificate(rand.Reader, lasting(template), cmp.Or(authority, template), key.Public(), cmp.Or(signer, key))
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

// PEM returns a certificate and its key as files hold them.
func PEM(c tls.Certificate) (certificate, key []byte, err error) {
	private, err := x509.MarshalPKCS8PrivateKey(c.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), err
}

var derived sync.Map // Secret -> *[2]tls.Certificate

// Certificate is what each of cleave's processes shows to the others. It never expires, so no clock decides.
func (s Secret) Certificate() *tls.Certificate { return &s.certificates()[0] }

// ForNodes is what they show to a node's PostgreSQL. Certificate signs it, since OpenSSL cannot tell self-signed ones of one name apart.
func (s Secret) ForNodes() *tls.Certificate { return &s.certificates()[1] }

func (s Secret) certificates() *[2]tls.Certificate {
	if known, ok := derived.Load(s); ok {
		return known.(*[2]tls.Certificate) //nolint:forcetypeassert // the map holds nothing else
	}
	key := ed25519.NewKeyFromSeed(s.derive("tls"))
	sign := func(template, parent *x509.Certificate) tls.Certificate {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
		der, err := x509.CreateCertificate(rand.Reader, lasting(template), cmp.Or(parent, template), key.Public(), key)
		if err != nil {
			panic(err) // the template is constant
		}
		leaf, err := x509.ParseCertificate(der)
		if err != nil {
			panic(err)
		}
		return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}
	}
	own := sign(&x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: ServerName}, DNSNames: []string{ServerName},
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
	}, nil)
	both := &[2]tls.Certificate{own, sign(&x509.Certificate{SerialNumber: big.NewInt(2), Subject: pkix.Name{CommonName: "cleave member"}}, own.Leaf)}
	derived.Store(s, both)
	return both
}

// Authorities returns the accepted certificates as a file holds them.
func (r Ring) Authorities() (text []byte) {
	for _, s := range r.Accepted() {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Leaf.Raw})...)
	}
	return text
}
