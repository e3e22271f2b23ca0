package front

import (
	"crypto/tls"
	"crypto/x509"

	"github.com/xdg-go/scram"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
)

// clientTLS returns what a router offers its clients. With channel binding a client's own password vouches for the
// certificate, so one that nobody has signed is safe too. The binding is empty for a certificate that allows none.
func clientTLS(self config.Router) (*tls.Config, scram.ChannelBinding, error) {
	cert, err := secret.SelfSigned(self.Name)
	if self.TLSCert != "" {
		cert, err = tls.LoadX509KeyPair(self.TLSCert, self.TLSKey)
	}
	if err != nil {
		return nil, scram.ChannelBinding{}, err
	}
	binding, _ := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert.Leaf}})
	return &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12}, binding, nil
}
