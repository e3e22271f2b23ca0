package front

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"strings"

	"github.com/xdg-go/scram"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/pg/wire"
)

// clientTLS returns what a router offers its clients. With channel binding a client's own password vouches for the
// certificate, so one that nobody has signed is safe too. The binding is empty for a certificate that allows none.
func clientTLS(self config.Router) (*tls.Config, scram.ChannelBinding, error) {
	cert, err := secret.SelfSigned(self.Name)
	if self.TLSCert != "" {
		cert, err = tls.LoadX509KeyPair(self.TLSCert, self.TLSKey)
		if err != nil && strings.Contains(err.Error(), rsaPSS) {
			err = errors.New("its tls_key is an RSA-PSS key, which Go's TLS cannot sign with; use an RSA, ECDSA or Ed25519 key")
		}
	}
	if err != nil {
		return nil, scram.ChannelBinding{}, err
	}
	binding, _ := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert.Leaf}})
	return &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12, NextProtos: []string{alpn}}, binding, nil
}

// rsaPSS is the identifier of such keys.
const rsaPSS = "1.2.840.113549.1.1.10"

// alpn names the protocol inside TLS.
const alpn = "postgresql"

// encrypt has the session speak TLS over a connection to its client.
func (s *session) encrypt(conn net.Conn) *tls.Conn {
	encrypted := tls.Server(conn, s.tls)
	s.client, s.in, s.Out.To = encrypted, wire.NewReader(encrypted, startupLimit), s.lookout.writer(encrypted)
	return encrypted
}

// acceptDirectTLS serves a client that begins with its handshake, and does not ask first. No start-up message begins like one.
func (s *session) acceptDirectTLS() error {
	const handshake = 0x16
	if err := s.in.More(); err != nil || s.in.Unread()[0] != handshake {
		return err
	}
	encrypted := s.encrypt(rewound{s.client, io.MultiReader(bytes.NewReader(s.in.Unread()), s.client)})
	if encrypted.HandshakeContext(s.Life) != nil || encrypted.ConnectionState().NegotiatedProtocol != alpn {
		return io.EOF // it may speak another protocol
	}
	return nil
}

// rewound is a connection whose first bytes are read again.
type rewound struct {
	net.Conn
	from io.Reader
}

func (r rewound) Read(b []byte) (int, error) { return r.from.Read(b) }
