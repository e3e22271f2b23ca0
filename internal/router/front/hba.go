package front

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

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
}

const hostRulesSQL = `
	WITH RECURSIVE roles (id) AS (SELECT oid FROM pg_roles WHERE rolname = $1::text UNION SELECT roleid FROM pg_auth_members JOIN roles ON member = id),
		names (name) AS (SELECT pg_get_userbyid(id)::text FROM roles)
	SELECT type, address,
		CASE WHEN address IN ('samehost', 'samenet') THEN inet_server_addr()::cidr WHEN netmask IS NOT NULL THEN (
			SELECT network(set_masklen(address::inet, n)) FROM generate_series(0, masklen(address::inet)) n
			WHERE netmask(set_masklen(address::inet, n)) = netmask::inet) END,
		auth_method IN ('trust', 'password', 'md5', 'scram-sha-256') AND NOT EXISTS (SELECT FROM unnest(options) o WHERE o ^@ 'clientcert=')
	FROM pg_hba_file_rules() WITH ORDINALITY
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

// readHostRules returns one rule that admits all if cleave's user may not read them.
func (r *server) readHostRules(user string) ([]hostRule, error) {
	ctx, cancel := context.WithTimeout(r.router.Life, store.HoldLimit)
	defer cancel()
	db, err := r.router.Stores.First().Pool(ctx)
	if err != nil {
		return nil, err
	}
	var rules []hostRule
	var allowed bool
	if err = db.QueryRow(ctx, `SELECT has_function_privilege('pg_hba_file_rules()', 'EXECUTE')`).Scan(&allowed); allowed {
		rows, _ := db.Query(ctx, hostRulesSQL, user)
		rules, err = pgx.CollectRows(rows, pgx.RowToStructByPos[hostRule])
	} else {
		rules = []hostRule{{Address: "all", Admits: true}}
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
