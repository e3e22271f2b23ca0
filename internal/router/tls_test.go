package router_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// certificate writes a self-signed certificate for 127.0.0.1 and its key into one file, which belongs to dir's owner.
func certificate(t *testing.T, dir string) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	public, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	file := filepath.Join(dir, "server.pem")
	require.NoError(t, os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: public}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), 0o600))
	info, err := os.Stat(dir)
	require.NoError(t, err)
	require.NoError(t, os.Chown(file, int(info.Sys().(*syscall.Stat_t).Uid), -1)) //nolint:forcetypeassert // on Linux it is
	return file
}

func TestTLSToClientsAndStores(t *testing.T) {
	t.Parallel()
	ofRouter, ofStore := certificate(t, t.TempDir()), certificate(t, pgtest.Dir(t))
	server := pgtest.Start(t, "ssl=on", "ssl_cert_file="+ofStore, "ssl_key_file="+ofStore)
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Edit: func(c *config.Cluster) {
		c.Database, c.Movers, c.Coordinators = pgtest.Database, nil, nil
		c.Routers[0].TLSCert, c.Routers[0].TLSKey = ofRouter, ofRouter
		c.Stores[0] = config.Store{Name: "shared", External: strings.Replace(server.DSN, "=disable", "=require&channel_binding=require", 1)}
	}})
	trusting := func(root string) string {
		return strings.Replace(c.DSN(0), "=disable", "=verify-full&sslrootcert="+root, 1)
	}

	conn := pgtest.Connect(t, trusting(ofRouter)).PgConn()
	require.Equal(t, "t", string(mustRun(t, conn, `SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()`)[0][0]))
	_, err := pgx.Connect(t.Context(), trusting(ofStore))
	require.ErrorContains(t, err, "certificate")

	done := make(chan error, 1)
	go func() { done <- conn.Exec(t.Context(), `SELECT pg_sleep(600)`).Close() }()
	require.Eventually(t, func() bool { return conn.CancelRequest(t.Context()) == nil && len(done) > 0 }, time.Minute, 20*time.Millisecond)
	require.ErrorContains(t, <-done, "57014")
}
