package member

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
)

// etcd allocates two files of its log in advance, of 64 MB each by default. A cluster's records fill few.
func init() { wal.SegmentSizeBytes = 4 << 20 }

func peerURL(m config.Control) string { return "https://" + m.Peer }

func (m *Member) etcdConfig() *embed.Config {
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir = m.self.Name, m.disk.dir
	cfg.InitialCluster = m.self.Name + "=" + peerURL(m.self)
	cfg.ListenClientUrls = []url.URL{{Scheme: "https", Host: config.Listen(config.Bound(m.self.Addr))}}
	cfg.ListenPeerUrls = []url.URL{{Scheme: "https", Host: config.Listen(config.Bound(m.self.Peer))}}
	cfg.AdvertiseClientUrls = []url.URL{{Scheme: "https", Host: m.self.Addr}}
	cfg.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: m.self.Peer}}
	cfg.ClientTLSInfo, cfg.PeerTLSInfo = m.tls, m.tls
	cfg.TickMs, cfg.ElectionMs = 50, 500
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModePeriodic, "10m"
	cfg.EnableGRPCGateway = false
	cfg.MaxLearners = len(m.cluster.Control)
	cfg.StrictReconfigCheck = false // it refuses changes for seconds after each; a member only ever replaces itself
	if !slog.Default().Enabled(context.Background(), slog.LevelDebug) {
		cfg.LogLevel = "panic" // etcd logs a clean stop as errors
	}
	return cfg
}

// writeTLS puts the cluster's certificate and key in a private file, which is the only form that etcd takes.
func writeTLS(s secret.Secret, dir string) (transport.TLSInfo, error) {
	path := filepath.Join(dir, "tls.pem")
	info := transport.TLSInfo{
		CertFile: path, KeyFile: path, TrustedCAFile: filepath.Join(dir, "ca.pem"), ClientCertAuth: true,
		ServerName: secret.ServerName, SkipClientSANVerify: true, // the certificate names the cluster, not a host
	}
	certPEM, keyPEM, err := secret.PEM(s.TLS().Certificates[0])
	if err != nil {
		return info, err
	}
	// A node may keep its data beside dir, and under root its PostgreSQL runs as another user.
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.MkdirAll(dir, 0o700)); err != nil {
		return info, err
	}
	return info, errors.Join(os.WriteFile(info.TrustedCAFile, certPEM, 0o600), os.WriteFile(path, slices.Concat(certPEM, keyPEM), 0o600))
}
