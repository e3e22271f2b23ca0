package secret

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"time"
)

// Browsers and Prometheus send a password to an http address, so they must be able to tell it from an impostor's. Browsers take no Ed25519.

func (s Secret) webAuthority() (*x509.Certificate, *ecdsa.PrivateKey, error) {
	seed := s.derive("web authority")
	seed[0] &= 0x7f // below the curve's order
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed)
	if err != nil {
		return nil, nil, err
	}
	template := lasting(&x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "cleave http"},
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	})
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, err
	}
	authority, err := x509.ParseCertificate(der)
	return authority, key, err
}

// WebAuthority returns the certificate that signs those of the http addresses, as a file holds it.
func (s Secret) WebAuthority() ([]byte, error) {
	authority, _, err := s.webAuthority()
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw}), nil
}

// WebCertificate returns a new one for a process, and the host of its http address.
func (s Secret) WebCertificate(name, host string) (tls.Certificate, error) {
	authority, key, err := s.webAuthority()
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	return issue(template, authority, key)
}

func lasting(template *x509.Certificate) *x509.Certificate {
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)
	return template
}
