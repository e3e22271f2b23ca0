package front

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// The first store judges the router's address. So the router applies the same pg_hba.conf to the client's.

// hostRule is a line of that file, for one user and the cluster's database.
type hostRule struct {
	Type    string
	Address string        // as written
	Network *netip.Prefix // nil for a keyword or a host's name
	Admits  bool          // by a password, which is all that a router checks

	remedy string // if it stands for rules that the router cannot know
}

const hostRulesSQL = `
	WITH RECURSIVE roles (id) AS (SELECT oid FROM pg_roles WHERE rolname = $1::text UNION SELECT roleid FROM pg_auth_members JOIN roles ON member = id),
		names (name) AS (SELECT pg_get_userbyid(id)::text FROM roles)
	SELECT type, address,
		CASE WHEN address IN ('samehost', 'samenet') THEN inet_server_addr()::cidr WHEN netmask IS NOT NULL THEN (
			SELECT network(set_masklen(address::inet, n)) FROM generate_series(0, masklen(address::inet)) n
			WHERE netmask(set_masklen(address::inet, n)) = netmask::inet) END,
		auth_method IN ('trust', 'password', 'md5', 'scram-sha-256') AND NOT EXISTS (SELECT FROM unnest(options) o WHERE o ^@ 'clientcert=')
	FROM ROWS FROM (json_to_recordset($2) AS (type text, database text[], user_name text[], address text, netmask text, auth_method text, options text[])) WITH ORDINALITY
	WHERE type IN ('host', 'hostssl', 'hostnossl', 'hostnogssenc')
		AND EXISTS (SELECT FROM unnest(database) d WHERE CASE
			WHEN d = 'sameuser' THEN current_database() = $1
			WHEN d IN ('samerole', 'samegroup') THEN current_database() IN (TABLE names)
			WHEN d ^@ '/' THEN current_database() ~ substr(d, 2)
			ELSE d IN ('all', current_database()) END)
		AND EXISTS (SELECT FROM unnest(user_name) u WHERE CASE
			WHEN u ^@ '+' THEN substr(u, 2) IN (TABLE names)
			WHEN u ^@ '/' THEN $1 ~ substr(u, 2)
			ELSE u IN ('all', $1) END)
	ORDER BY ordinality`

// hostFile is pg_hba.conf as a server has loaded it. PostgreSQL shows only what is on disk, so it is read once after each reload.
type hostFile struct {
	started time.Time // the server
	read    time.Time // by the server's clock
	lines   string
}

const (
	hostFileSQL = `SELECT coalesce(json_agg(r ORDER BY ordinality), '[]')::text, count(error) = 0 FROM pg_hba_file_rules() WITH ORDINALITY r`
	editedSQL   = `SELECT (pg_stat_file(current_setting('hba_file'))).modification > pg_conf_load_time()`
)

// loadedLines returns them as JSON, or else what would make them known.
func (r *server) loadedLines(ctx context.Context, db *pgxpool.Pool) (lines, remedy string, err error) {
	var file hostFile
	var reloaded time.Time
	var superuser, sound, edited bool
	var grant string
	err = db.QueryRow(ctx, `SELECT pg_postmaster_start_time(), now(), pg_conf_load_time(), cleave.is_superuser(), `+store.HostRulesGrantSQL).
		Scan(&file.started, &file.read, &reloaded, &superuser, &grant)
	if err != nil || grant != "" {
		return "", "Have an administrator run: " + grant, err
	}
	last := r.admissions.file.Load()
	if last == nil || !last.started.Equal(file.started) {
		last = &hostFile{}
	} else if reloaded.Before(last.read) {
		return last.lines, "", nil
	}
	fresh, err := pgx.ConnectConfig(ctx, db.Config().ConnConfig) // an idle backend dates a reload by its next query, and a new one as the server does
	if err != nil {
		return "", "", err
	}
	defer fresh.Close(ctx)
	if err = fresh.QueryRow(ctx, `SELECT pg_conf_load_time()`).Scan(&reloaded); err != nil || reloaded.Before(last.read) {
		return last.lines, "", err
	}
	if err = db.QueryRow(ctx, hostFileSQL).Scan(&file.lines, &sound); err == nil && superuser {
		err = fresh.QueryRow(ctx, editedSQL).Scan(&edited)
	}
	remedy = "The file has an error, or has changed since it was loaded. Mend it, and call pg_reload_conf()."
	switch {
	case err != nil || edited:
		return "", remedy, err
	case !sound: // the server has kept its rules
		return last.lines, remedy, nil
	}
	r.admissions.file.Store(&file)
	return file.lines, "", nil
}

// readHostRules returns one that admits nobody if they cannot be known.
func (r *server) readHostRules(user string) (rules []hostRule, err error) {
	ctx, cancel := context.WithTimeout(r.router.Life, store.HoldLimit)
	defer cancel()
	db, err := r.router.Stores.First().Pool(ctx)
	if err != nil {
		return nil, err
	}
	lines, remedy, err := r.loadedLines(ctx, db)
	if err == nil && lines == "" {
		return []hostRule{{Address: "all", remedy: remedy}}, nil
	} else if err == nil {
		rows, _ := db.Query(ctx, hostRulesSQL, user, lines)
		rules, err = pgx.CollectRows(rows, pgx.RowToStructByPos[hostRule])
	}
	if err != nil {
		return nil, &wire.LostError{Cause: "read pg_hba.conf: " + err.Error()}
	}
	return rules, nil
}

// judgeAddress leaves a client on the router's own address to the store.
func (s *session) judgeAddress(rules []hostRule) error {
	client := addressOf(s.client.RemoteAddr())
	if client == addressOf(s.client.LocalAddr()) {
		return nil
	}
	_, encrypted := s.client.(*tls.Conn)
	i := slices.IndexFunc(rules, func(r hostRule) bool { return r.matches(s.Life, client, encrypted) })
	if i >= 0 && rules[i].Admits {
		return nil
	} else if i >= 0 && rules[i].remedy != "" {
		e := sqlstate.Errorf(sqlstate.InvalidAuthorization, "the router cannot tell whether the pg_hba.conf of store %s admits host %q", s.Stores.First().Name, client)
		e.Hint = rules[i].remedy
		return e
	}
	return sqlstate.Errorf(sqlstate.InvalidAuthorization, "the pg_hba.conf of store %s does not admit user %q from host %q by a password",
		s.Stores.First().Name, s.Login.User, client)
}

func addressOf(end net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(end.String()) // routers listen on TCP alone
	return parsed.Addr().Unmap().WithZone("")
}

func (r hostRule) matches(ctx context.Context, client netip.Addr, encrypted bool) bool {
	switch {
	case r.Type == "hostssl" && !encrypted, r.Type == "hostnossl" && encrypted:
		return false
	case r.Address == "all", r.Address == "samenet" && !r.Admits: // only the server knows its networks
		return true
	case r.Network != nil:
		return r.Network.Contains(client)
	}
	names, _ := net.DefaultResolver.LookupAddr(ctx, client.String()) // as in PostgreSQL, a failure matches nothing
	if len(names) == 0 {
		return false
	}
	name, wanted := strings.ToLower(strings.TrimSuffix(names[0], ".")), strings.ToLower(r.Address)
	if name != wanted && (!strings.HasPrefix(wanted, ".") || !strings.HasSuffix(name, wanted)) {
		return false
	}
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	return slices.ContainsFunc(addresses, func(a netip.Addr) bool { return a.Unmap() == client })
}
