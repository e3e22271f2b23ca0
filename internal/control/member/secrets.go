package member

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"cleave/internal/base/secret"
	"cleave/internal/control"
)

// etcd reads whom to trust only when it starts. So for new secrets the members pass through the lobby, one at a time.

// Secrets returns the fingerprint of those that the member votes with, and is empty while it has no vote.
func (m *Member) Secrets() string {
	if m.Voting() {
		return m.ring.Load().Fingerprint()
	}
	return ""
}

// hasTurnForSecrets is true once all the others vote, and those before this member have the latest secrets.
func (m *Member) hasTurnForSecrets(ctx context.Context) bool {
	latest := m.cluster.Secrets()
	if latest == *m.ring.Load() {
		return false
	}
	client, err := control.Open(m.cluster)
	if err != nil {
		return false
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, m.allowing(probeTimeout))
	defer cancel()
	running, _ := client.Processes(ctx)
	for n, other := range m.others {
		i := slices.IndexFunc(running, func(p control.Process) bool { return p.Name == other.Name })
		if i < 0 || running[i].Secrets == "" || n < slices.Index(m.cluster.Control, m.self) && running[i].Secrets != latest.Fingerprint() {
			return false
		}
	}
	return true
}

// writeTLS puts the cluster's certificate and key in a private file, which is the only form that etcd takes.
func (m *Member) writeTLS() error {
	ring, dir := m.cluster.Secrets(), m.self.Dir
	path := filepath.Join(dir, "tls.pem")
	m.ring.Store(&ring)
	m.tls = transport.TLSInfo{
		CertFile: path, KeyFile: path, TrustedCAFile: filepath.Join(dir, "ca.pem"), ClientCertAuth: true,
		ServerName: secret.ServerName, SkipClientSANVerify: true, // the certificate names the cluster, not a host
	}
	certPEM, keyPEM, err := secret.PEM(*ring.InUse.Certificate())
	if err != nil {
		return err
	}
	// A node may keep its data beside dir, and under root its PostgreSQL runs as another user.
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(m.tls.TrustedCAFile, ring.Authorities(), 0o600), os.WriteFile(path, slices.Concat(certPEM, keyPEM), 0o600))
}
