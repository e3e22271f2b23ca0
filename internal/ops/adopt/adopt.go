// Package adopt writes the first cluster file for an existing database. It changes nothing in that database.
package adopt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"go.yaml.in/yaml/v4"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// FirstStore is the name that the existing database gets.
const FirstStore = "shared"

const (
	secretFile   = "secret"
	passwordFile = FirstStore + ".password"
	header       = "# Give every machine this file and the two private files that it names. `cleave config` checks it.\n"
)

// Result says what was written.
type Result struct {
	Files    []string `json:"files"`
	Warnings []string `json:"warnings"`
}

// Init looks at the database, and writes the cluster file at path with its private files beside it.
// It overwrites nothing. The layout's stores are the new ones.
func Init(ctx context.Context, databaseURL, path string, layout config.Layout) (*Result, error) {
	external, err := config.ParseURL(databaseURL)
	if err != nil {
		return nil, fmt.Errorf("the database's URL %w", err)
	}
	parsed, err := store.ParseURL(databaseURL)
	if err != nil {
		return nil, err
	}
	login := parsed.ConnConfig
	if config.IsSocket(login.Host) { // by default, or from the environment
		return nil, errors.New("give the database's host in its URL, such as 127.0.0.1: cleave's processes reach a store over TCP, and not by a Unix socket")
	}
	login.RuntimeParams["client_encoding"] = "UTF8"
	db, err := inspect(ctx, login)
	if err != nil {
		return nil, err
	}
	if err := db.unfit(); err != nil {
		return nil, err
	}
	c := layout.Cluster()
	c.Database, c.SecretFile = db.name, secretFile
	for i := range c.Stores {
		c.Stores[i].Text = db.text // or text would sort differently after a move
		if db.logical {            // or its feeds could not follow a flip
			c.Stores[i].Settings = map[string]string{"wal_level": "logical"}
		}
	}
	warnings := db.warnings()
	if size := db.poolSize(len(c.Routers)); size < pool.Size(c) {
		c.Pool.Size = size
		warnings = append(warnings, fmt.Sprintf("max_connections is %d, so pool.size is set to %d. Raise the two together.", db.slots, size))
	}
	first := config.Store{Name: FirstStore, External: spellOut(external, login, db.name)}
	files := map[string]string{secretFile: string(secret.New()) + "\n"}
	if login.Password != "" {
		first.PasswordFile, files[passwordFile] = passwordFile, login.Password+"\n"
	}
	c.Stores = slices.Insert(c.Stores, 0, first)
	text, err := yaml.Dump(c, yaml.WithIndent(2), yaml.WithCompactSeqIndent(false), yaml.WithLineWidth(-1))
	if err != nil {
		return nil, err
	}
	files[filepath.Base(path)] = header + string(text)
	written, err := write(path, files)
	return &Result{written, warnings}, err
}

// spellOut returns the URL without its password, and with what the environment supplied.
func spellOut(u *url.URL, login *pgx.ConnConfig, database string) string {
	u.User, u.Path = url.User(login.User), database
	query := u.Query()
	if !query.Has("hostaddr") || u.Host == "" { // or the host is a name for TLS
		hosts := []string{net.JoinHostPort(login.Host, strconv.Itoa(int(login.Port)))}
		for _, other := range login.Fallbacks {
			hosts = append(hosts, net.JoinHostPort(other.Host, strconv.Itoa(int(other.Port))))
		}
		u.Host = strings.Join(slices.Compact(hosts), ",")
		query.Del("host")
		query.Del("port")
	}
	for key, variable := range map[string]string{"sslmode": "PGSSLMODE", "sslrootcert": "PGSSLROOTCERT", "sslcert": "PGSSLCERT", "sslkey": "PGSSLKEY"} {
		if value := os.Getenv(variable); value != "" && !query.Has(key) {
			query.Set(key, value)
		}
	}
	u.RawQuery = query.Encode()
	return config.WithoutPassword(u.String())
}

// write creates the files beside path, and removes them again unless they make a valid cluster.
func write(path string, files map[string]string) (written []string, err error) {
	defer func() {
		if err != nil {
			for _, file := range written {
				_ = os.Remove(file)
			}
		}
	}()
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return nil, err
	}
	for name, text := range files {
		name = filepath.Join(filepath.Dir(path), name)
		f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, privateMode(filepath.Dir(path)))
		if err != nil {
			return written, fmt.Errorf("%w; choose another directory with --config", err)
		}
		written = append(written, name)
		_, err = f.WriteString(text)
		if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
			return written, err
		}
	}
	slices.Sort(written)
	if _, err := config.Load(path); err != nil {
		return written, fmt.Errorf("these options make no valid cluster: %w", err)
	}
	return written, nil
}

// privateMode lets the group read where the directory hands its group on, as the package's /etc/cleave does.
func privateMode(dir string) os.FileMode {
	if info, err := os.Stat(dir); err == nil && info.Mode()&os.ModeSetgid != 0 {
		return 0o640
	}
	return 0o600
}

// database is what Init needs to know of the existing database.
type database struct {
	name      string
	text      config.Text
	version   int
	standby   bool
	superuser bool
	logical   bool // wal_level
	prepared  int
	slots     int      // max_connections
	hbaGrant  string   // that the user lacks
	notSCRAM  []string // roles that can log in but have no SCRAM password
}

func inspect(ctx context.Context, login *pgx.ConnConfig) (database, error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	var db database
	conn, err := pgx.ConnectConfig(ctx, login)
	if err != nil {
		return db, fmt.Errorf("%w\ngive the password in PGPASSWORD or ~/.pgpass, and check the address", err)
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, `SELECT current_database(), current_setting('server_version_num')::int / 10000, pg_is_in_recovery(),
		current_setting('is_superuser')::bool, current_setting('max_prepared_transactions')::int, current_setting('max_connections')::int,
		current_setting('wal_level') = 'logical', `+store.HostRulesGrantSQL).
		Scan(&db.name, &db.version, &db.standby, &db.superuser, &db.prepared, &db.slots, &db.logical, &db.hbaGrant)
	if err == nil {
		err = conn.QueryRow(ctx, store.TextSQL).Scan(&db.text)
	}
	if err == nil {
		_, err = store.CheckUnpublished(ctx, conn)
	}
	if err == nil {
		err = store.CheckGrants(ctx, conn)
	}
	if err == nil {
		err = conn.QueryRow(ctx, `SELECT array_agg(rolname::text ORDER BY rolname) FROM pg_authid
			WHERE rolcanlogin AND coalesce(rolpassword, '') NOT LIKE 'SCRAM-SHA-256$%'`).Scan(&db.notSCRAM)
	}
	return db, err
}

func (db database) unfit() error {
	switch {
	case db.version < 15 || db.version > 18:
		return fmt.Errorf("the database runs PostgreSQL %d, and cleave needs 15 to 18", db.version)
	case db.standby:
		return errors.New("that server is a standby; name the primary, or name all hosts and add ?target_session_attrs=primary")
	}
	return nil
}

// poolSize leaves room for cleave's own connections, and half of the rest for direct clients and second pools.
func (db database) poolSize(routers int) int {
	const own, least = 40, 4
	return max((db.slots-own)/2/max(routers, 1), least)
}

func (db database) warnings() []string {
	warnings := []string{}
	if db.prepared == 0 {
		warnings = append(warnings, "max_prepared_transactions is 0, so this database has to decide every cross-store transaction that "+
			"it takes part in. Raise it at the next restart.")
	}
	if !db.superuser {
		warnings = append(warnings, "This user is not a superuser. That is enough for routers, groups and checks, but not for a move.")
	}
	if db.hbaGrant != "" {
		warnings = append(warnings, "A router admits no client from another machine until it can read pg_hba.conf. Have an administrator run: "+db.hbaGrant)
	}
	if len(db.notSCRAM) > 0 {
		warnings = append(warnings, fmt.Sprintf("These roles have no SCRAM password, and cannot log in through a router until they get one: %s.",
			strings.Join(db.notSCRAM, ", ")))
	}
	return warnings
}
