package store

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
)

// UseSecrets makes each login to a managed node follow the cluster's latest secrets.
//
// A role has one password, which changes at some moment while there are two secrets. So a login tries the older and then the newer.
// The driver makes a second attempt if a host has another address, and the first has not failed for its password.
func UseSecrets(login *pgconn.Config, c *config.Cluster) {
	const refused = "refused" // stands for the password between the attempts, in that login's own copy of the configuration
	lookUp, onError := login.LookupFunc, login.OnPgError
	login.LookupFunc = func(ctx context.Context, host string) (attempts []string, _ error) {
		addresses, err := lookUp(ctx, host)
		for _, address := range addresses {
			for range c.Secrets().Accepted() {
				attempts = append(attempts, address)
			}
		}
		return attempts, err
	}
	login.AfterNetConnect = func(_ context.Context, own *pgconn.Config, conn net.Conn) (net.Conn, error) {
		secrets := c.Secrets().Accepted()
		if len(secrets) == 1 || own.Password == refused {
			own.Password, own.OnPgError = secrets[len(secrets)-1].Password(), onError
			return conn, nil
		}
		own.Password, own.OnPgError = secrets[0].Password(), func(conn *pgconn.PgConn, e *pgconn.PgError) bool {
			if e.Code == sqlstate.InvalidPassword && e.Routine == "auth_failed" {
				own.Password, e.Code = refused, sqlstate.InvalidAuthorization
			}
			return onError(conn, e)
		}
		return conn, nil
	}
	if login.TLSConfig != nil {
		login.TLSConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.Secrets().InUse.ForNodes(), nil }
	}
}

// Password returns the one that a login takes now, for PostgreSQL's programs.
func Password(ctx context.Context, login *pgx.ConnConfig) (string, error) {
	conn, err := pgx.ConnectConfig(ctx, login)
	if err != nil {
		return "", err
	}
	defer hangUp(conn)
	return conn.Config().Password, nil
}

// Key is what the store signs with. It is known once there has been a grant.
func (s *Store) Key() string {
	key, _ := s.key.Load().(string)
	return key
}
