package store

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/config"
)

// A store's URL is libpq's. The driver knows most of its parameters, and would send the others to the server as settings.

var (
	// These only tune a connection, and cleave watches its own. PostgreSQL's programs still get them.
	tuning = []string{
		"keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout", "fallback_application_name",
		"load_balance_hosts", "sslcompression", "gsslib", "gssdelegation", "requirepeer",
	}
	// To ignore one of these would change how a connection is secured.
	lacking = []string{
		"sslcrl", "sslcrldir", "requiressl", "sslkeylogfile", "scram_client_key", "scram_server_key", "replication",
		"oauth_issuer", "oauth_client_id", "oauth_client_secret", "oauth_scope",
	}
	tlsVersions = map[string]uint16{"": 0, "tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}
)

// ParseURL returns how to connect to a store's hosts.
func ParseURL(text string) (*pgxpool.Config, error) {
	parsed, err := pgxpool.ParseConfig(text)
	if err != nil {
		return nil, err
	}
	c := &parsed.ConnConfig.Config
	take := func(name string) string {
		defer delete(c.RuntimeParams, name)
		return c.RuntimeParams[name]
	}
	for _, name := range tuning {
		take(name)
	}
	for _, name := range lacking {
		if take(name) != "" {
			return nil, fmt.Errorf("cleave does not support the URL's parameter %s; remove it", name)
		}
	}
	if take("gssencmode") == "require" {
		return nil, errors.New("cleave does not support gssencmode=require; use TLS, with sslmode")
	}
	lowest, knownLowest := tlsVersions[strings.ToLower(take("ssl_min_protocol_version"))]
	highest, knownHighest := tlsVersions[strings.ToLower(take("ssl_max_protocol_version"))]
	if !knownLowest || !knownHighest {
		return nil, errors.New("ssl_min_protocol_version and ssl_max_protocol_version take a version such as TLSv1.2")
	}
	tries := append([]*pgconn.FallbackConfig{{Host: c.Host, TLSConfig: c.TLSConfig}}, c.Fallbacks...) // as many for each host
	addresses := strings.Split(take("hostaddr"), ",")
	if len(tries)%len(addresses) != 0 {
		return nil, errors.New("the URL's hostaddr must have one address for each host")
	}
	for i, try := range tries {
		if try.Host = cmp.Or(addresses[i*len(addresses)/len(tries)], try.Host); try.TLSConfig != nil {
			try.TLSConfig.MinVersion, try.TLSConfig.MaxVersion = lowest, highest
		}
	}
	c.Host = tries[0].Host
	return parsed, nil
}

// URL is the system user's connection URL for the primary of a store, without the password, for PostgreSQL's programs.
func (p *Primary) URL(c *config.Cluster, sc config.Store) (string, error) {
	u, err := config.ParseURL(cmp.Or(sc.External, NodeURL(c, p.Addr)))
	if err != nil {
		return "", fmt.Errorf("the address of store %s %w", sc.Name, err)
	}
	query, node := u.Query(), p.node.ConnConfig
	for _, name := range []string{"password", "host", "port", "hostaddr"} {
		query.Del(name)
	}
	if u.Host = p.Addr; node.TLSConfig != nil && node.TLSConfig.ServerName != "" && node.TLSConfig.ServerName != node.Host {
		u.Host = net.JoinHostPort(node.TLSConfig.ServerName, strconv.Itoa(int(node.Port)))
		query.Set("hostaddr", node.Host)
	}
	u.User, u.RawQuery = url.User(node.User), strings.ReplaceAll(query.Encode(), "+", "%20")
	return u.String(), nil
}
