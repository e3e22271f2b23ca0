package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/serve"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// elsewhere names this machine in a way that cleave does not take for loopback.
const elsewhere = "LOCALHOST"

func outsideLoopback(c *config.Cluster) {
	rename := func(addrs ...*string) {
		for _, addr := range addrs {
			*addr = elsewhere + (*addr)[strings.LastIndex(*addr, ":"):]
		}
	}
	for i := range c.Routers {
		rename(&c.Routers[i].Addr, &c.Routers[i].HTTP)
	}
	for _, s := range c.Stores {
		for i := range s.Nodes {
			rename(&s.Nodes[i].Addr, &s.Nodes[i].Postgres, &s.Nodes[i].HTTP)
		}
	}
}

func TestOutsideLoopbackNothingIsOpen(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3, Edit: outsideLoopback})
	admin, router, node := c.Connect(0), c.Config.Routers[0], c.Primary("shared")
	mustExec(t, admin, `CREATE ROLE clerk LOGIN PASSWORD 'pw'`)
	logIn := func(addr, password, options string) error {
		conn, err := pgx.Connect(t.Context(), "postgres://clerk:"+password+"@"+addr+"/"+c.Config.Database+"?"+options)
		if err != nil {
			return err
		}
		defer conn.Close(context.Background())
		return conn.Ping(t.Context())
	}
	require.NoError(t, logIn(router.Addr, "pw", "sslmode=require&channel_binding=require"))
	require.NoError(t, logIn(router.Addr, "pw", "sslmode=require&channel_binding=disable"))
	require.ErrorContains(t, logIn(router.Addr, "guess", "sslmode=require&channel_binding=require"), "28P01")

	require.ErrorContains(t, logIn(node.Postgres, "pw", "sslmode=require"), "certificate")
	mustExec(t, admin, `GRANT `+store.DirectRole+` TO clerk`)
	require.NoError(t, logIn(node.Postgres, "pw", "sslmode=require"))
	require.ErrorContains(t, logIn(node.Postgres, "pw", "sslmode=disable"), "no encryption")

	// Each of these demands the cluster's certificate, and takes no other.
	stranger := (&config.Cluster{Secret: secret.New()}).TLS()
	stranger.VerifyConnection = nil
	stranger.InsecureSkipVerify = true
	for _, addr := range []string{node.Addr, c.Config.Coordinators[0].Addr, c.Config.Control[0].Addr, c.Config.Control[0].Peer, router.HTTP} {
		conn, err := (&tls.Dialer{Config: stranger}).DialContext(t.Context(), "tcp", addr)
		if err == nil {
			_, err = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
		require.ErrorContains(t, err, "remote error: tls", addr)
	}

	impostors, err := secret.New().WebAuthority()
	require.NoError(t, err)
	trusting := func(authority string) *tls.Config {
		trusted := x509.NewCertPool()
		require.True(t, trusted.AppendCertsFromPEM([]byte(authority)))
		return &tls.Config{RootCAs: trusted, MinVersion: tls.VersionTLS12}
	}
	_, err = (&tls.Dialer{Config: trusting(string(impostors))}).DialContext(t.Context(), "tcp", router.HTTP)
	require.ErrorContains(t, err, "unknown authority")
	browser := &http.Client{
		Transport:     &http.Transport{TLSClientConfig: trusting(c.Run("dashboard", "--authority"))},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	get := func(url, password string) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		request.SetBasicAuth("anyone", password)
		answer, err := browser.Do(request)
		require.NoError(t, err)
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		return answer.StatusCode, string(body)
	}
	for _, addr := range []string{router.HTTP, node.HTTP} {
		for _, page := range []string{"/metrics", "/debug/pprof/"} {
			plain, _ := get("http://"+addr+page, c.Config.Secret.HTTPPassword())
			wrong, _ := get("https://"+addr+page, "guess")
			right, _ := get("https://"+addr+page, c.Config.Secret.HTTPPassword())
			assert.Equal(t, []int{http.StatusTemporaryRedirect, http.StatusUnauthorized}, []int{plain, wrong}, page)
			assert.Equal(t, page != "/metrics", right == http.StatusOK, page)
			watcher, _ := get("https://"+addr+page, c.Config.Secret.MetricsPassword())
			assert.Equal(t, page == "/metrics", watcher == http.StatusOK, page)
		}
		status, body := get("http://"+addr+"/healthz", "")
		assert.Equal(t, http.StatusOK, status)
		assert.Empty(t, body)
	}
	c.Run("status", "--check")
}

// adopting makes a new database on the server the cluster's first store.
func adopting(t *testing.T, dsn string) func(*config.Cluster) {
	mustExec(t, pgtest.Connect(t, dsn), `CREATE DATABASE shop TEMPLATE template0 LOCALE 'C.UTF-8'`)
	return func(c *config.Cluster) {
		c.Database, c.Stores[0] = "shop", config.Store{Name: "shared", External: strings.Replace(dsn, "/"+pgtest.Database+"?", "/shop?", 1)}
	}
}

// To keep its token out of an external store's log, a router changes a setting that an ordinary role may not.
func TestHidingParametersLeavesASessionsSettingsAlone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Edit: adopting(t, pgtest.Start(t).DSN)})
	admin := c.Connect(0)
	mustExec(t, admin, `CREATE ROLE clerk LOGIN PASSWORD 'secret'`)
	login := admin.Config()
	login.User, login.Password = "clerk", "secret"
	for _, change := range []string{
		`SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ`,
		`SELECT set_config(name, 'repeatable read', false) FROM pg_settings WHERE name = 'default_transaction_isolation'`,
	} {
		conn, err := pgx.ConnectConfig(t.Context(), login)
		require.NoError(t, err)
		mustExec(t, conn, change)
		var isolation, logged string
		require.NoError(t, conn.QueryRow(t.Context(),
			`SELECT current_setting('transaction_isolation'), current_setting('log_parameter_max_length')`).Scan(&isolation, &logged), change)
		assert.Equal(t, "repeatable read", isolation, change)
		assert.Equal(t, "0", logged, change)
		require.NoError(t, conn.Close(t.Context()))
	}
}

// Both stores log every statement, the first is an external one, and cleave's processes log all that they can.
func TestNoSecretReachesALog(t *testing.T) {
	t.Setenv(serve.LogLevelEnv, "debug")
	logs := pgtest.Dir(t)
	server := pgtest.Start(t, "logging_collector=on", "log_directory="+logs, "log_statement=all", "log_min_duration_statement=0")
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Settings: map[string]string{"log_statement": "all"}, Edit: adopting(t, server.DSN)})
	conn := c.Connect(0)
	mustExec(t, conn, `CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer int REFERENCES customers ON DELETE CASCADE)`)
	var printed strings.Builder
	for _, line := range []string{"group create orders --owner team --tables orders", "move orders --to orders", "flip orders", "status", "audit"} {
		printed.WriteString(c.Run(strings.Fields(line)...))
	}
	const work = `INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1); DELETE FROM customers; ALTER TABLE customers ADD IF NOT EXISTS n int`
	mustExec(t, conn, work)
	mustExec(t, conn, `BEGIN; RESET ALL; `+work+`; COMMIT`)
	_, err := conn.Exec(t.Context(), `INSERT INTO orders VALUES (2)`)
	require.ErrorContains(t, err, "23503")
	primary := c.Primary("orders").Name
	require.NoError(t, c.Dev.KillTree(primary))
	c.Primary("orders")
	require.NoError(t, c.Dev.Start(primary))
	require.NoError(t, c.Dev.AwaitReady(t.Context()))

	texts := map[string]string{"the commands' output": printed.String()}
	files, err := filepath.Glob(filepath.Join(logs, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, name := range c.Dev.Names("") {
		files = append(files, c.Dev.LogPath(name))
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		texts[file] = string(text)
	}
	require.Contains(t, texts[files[0]], "cleave.take_key_changes($1", "which has the token for a parameter")
	s := c.Config.Secret
	for what, secret := range map[string]string{
		"secret": string(s), "system password": s.Password(), "token": s.Token(), "HTTP password": s.HTTPPassword(),
		"external password": ":" + pgtest.Password + "@", "application's password": conn.Config().Password, "private key": "PRIVATE KEY",
		"HTTP credentials": base64.StdEncoding.EncodeToString([]byte("cleave:" + s.HTTPPassword())),
	} {
		for file, text := range texts {
			if at := strings.Index(text, secret); at >= 0 {
				t.Errorf("%s has the %s after: %s", file, what, text[max(at-300, 0):at])
			}
		}
	}
}
