package member

import (
	"context"
	"log/slog"
	"net/url"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"cleave/internal/base/config"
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
