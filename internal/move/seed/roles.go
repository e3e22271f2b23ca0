package seed

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// rolesSQL lists the statements that would give another server this one's roles, memberships, database privileges and
// settings. A store lacks what is missing from its own list, and has too much where its list has more; some statements
// come with one that undoes them. The database is $1, since stores may name it differently. The roles of cleave.key_actor are left out.
//
// The options that a membership has from version 16 on are read through jsonb, and stated only if they are unusual. From then on
// a REVOKE takes only what its role has granted, so a grant keeps its grantor, and follows the one that let that role give it.
// Each server records a superuser's as its own first role's. A list setting has its own quoting, which only FROM CURRENT keeps,
// but that would need the tablespaces to exist.
const rolesSQL = `
	WITH RECURSIVE ` + meaningSQL + `, roles AS (SELECT * FROM pg_authid WHERE rolname !~ '^(pg_|cleave_keys_)'),
	memberships AS (
		SELECT m.*, j, CASE WHEN j ? 'inherit_option' AND grantor <> 10 THEN ' GRANTED BY ' || grantor::regrole END AS granted_by FROM pg_auth_members m, to_jsonb(m) j
	), admins (roleid, member, depth) AS (
		SELECT roleid, member, 1 FROM memberships WHERE admin_option AND granted_by IS NULL
		UNION SELECT m.roleid, m.member, depth + 1 FROM admins a JOIN memberships m ON (m.roleid, m.grantor) = (a.roleid, a.member) AND admin_option AND depth < 100
	),
	db AS (SELECT * FROM pg_database WHERE datname = current_database())
	SELECT role, step = 2, statement, undo FROM (
		SELECT 1, '', format('CREATE ROLE %I', rolname), '' FROM roles
		UNION ALL
		SELECT 2, rolname, format('ALTER ROLE %I %sSUPERUSER %sINHERIT %sCREATEROLE %sCREATEDB %sLOGIN %sREPLICATION %sBYPASSRLS '
			'CONNECTION LIMIT %s PASSWORD %L VALID UNTIL %L', rolname,
			CASE WHEN NOT rolsuper THEN 'NO' END, CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
			CASE WHEN NOT rolcreatedb THEN 'NO' END, CASE WHEN NOT rolcanlogin THEN 'NO' END,
			CASE WHEN NOT rolreplication THEN 'NO' END, CASE WHEN NOT rolbypassrls THEN 'NO' END, rolconnlimit, rolpassword,
			coalesce(to_char(rolvaliduntil AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS.US"Z" BC'), rolvaliduntil::text, 'infinity')), ''
		FROM roles
		UNION ALL
		SELECT 3 + coalesce((SELECT min(depth) FROM admins a WHERE (a.roleid, a.member) = (m.roleid, m.grantor) AND granted_by IS NOT NULL), 0) / 1000.0,
			r.rolname, concat(format('GRANT %s TO %I', m.roleid::regrole, r.rolname), ' WITH ' || nullif(concat_ws(', ',
			CASE WHEN m.admin_option THEN 'ADMIN OPTION' END,
			CASE WHEN (j ->> 'inherit_option')::boolean <> r.rolinherit THEN 'INHERIT ' || (j ->> 'inherit_option') END,
			CASE WHEN NOT (j ->> 'set_option')::boolean THEN 'SET false' END), ''), granted_by),
			format('REVOKE %s FROM %I%s CASCADE', m.roleid::regrole, r.rolname, granted_by)
		FROM memberships m JOIN pg_authid r ON r.oid = m.member, pg_get_userbyid(m.roleid) given
		WHERE r.rolname !~ '^cleave_keys_' AND given !~ '^cleave_keys_' AND (r.rolname <> 'pg_monitor' OR given !~ '^pg_(read_all_s|stat_scan)')
		UNION ALL
		SELECT 4, '', format('ALTER DATABASE %I OWNER TO %s', $1::text, datdba::regrole), '' FROM db
		UNION ALL
		SELECT 5, '', format('REVOKE %s ON DATABASE %I FROM PUBLIC', privilege, $1::text), ''
		FROM db, unnest('{CONNECT,TEMPORARY}'::text[]) privilege WHERE NOT has_database_privilege('public', db.oid, privilege)
		UNION ALL
		SELECT 6 + CASE WHEN grantor = owner THEN 0 ELSE n / 1e6 END, coalesce(pg_get_userbyid(nullif(grantee, 0)), ''),
			concat(as_grantor, format('GRANT %s ON %s TO %s', privilege_type, object, holder), CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END, as_self),
			CASE WHEN grantee = owner OR privilege_type IN ('CREATE', 'TEMPORARY') THEN '' -- which a direct client may need in one store
			ELSE concat(as_grantor, format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, object, holder), as_self) END
		FROM (
			SELECT format('DATABASE %I', $1::text), datdba, coalesce(datacl, acldefault('d', datdba)) FROM db
			UNION ALL SELECT format('PARAMETER %I', parname), 10, paracl FROM pg_parameter_acl
		) o (object, owner, acl), aclexplode(acl) WITH ORDINALITY a (grantor, grantee, privilege_type, is_grantable, n),
			concat('SET LOCAL ROLE ' || nullif(grantor, owner)::regrole || '; ') as_grantor, concat(CASE WHEN grantor <> owner THEN '; SET LOCAL ROLE NONE' END) as_self,
			coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') holder
		WHERE object ^@ 'DATABASE' OR grantee <> 10
		UNION ALL
		SELECT 7, coalesce(pg_get_userbyid(nullif(setrole, 0)), ''), CASE
			WHEN name = 'temp_tablespaces' THEN format('%s TO %s', command, (
				SELECT coalesce(string_agg(quote_literal(coalesce(replace(m[1], '""', '"'), lower(m[2]))), ', '), quote_literal(''))
				FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^",[:space:]]+)', 'g') m))
			WHEN name ~ '^(search_path|.*_preload_libraries)$'
			THEN format('SELECT pg_catalog.set_config(%L, %L, true); %s FROM CURRENT', name, value, command)
			ELSE format('%s TO %L', command, value) END,
			CASE WHEN (setrole, setdatabase) <> (0, 0) AND (name IN (SELECT m.name FROM meaning m) OR name ~ '\.|role$|^(row_security|session_authorization)$')
			THEN format('%s TO DEFAULT', command) ELSE '' END
		FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name, substr(setting, length(name) + 2) value,
			format('ALTER ROLE %s%s SET %I', CASE WHEN setrole = 0 THEN 'ALL' ELSE setrole::regrole::text END,
				CASE WHEN setdatabase <> 0 THEN format(' IN DATABASE %I', $1::text) END, name) command
		WHERE setdatabase IN (0, (SELECT oid FROM db))
	) s (step, role, statement, undo) ORDER BY step, statement`

type roleStatement struct {
	Role  string // the role that it alters, if any
	Login bool   // it sets that role's password and powers
	SQL   string // may hold a verifier, so it is never logged
	Undo  string
}

// Roles gives the target the first store's roles, with the same password verifiers, memberships and settings, and the
// settings of its server. It removes only the roles that the first store once had, and takes nothing from the one that cleave itself uses there.
func Roles(ctx context.Context, stores *store.Set, target *store.Store) error {
	if target == stores.First() {
		return nil
	}
	from, err := stores.First().AwaitUp(ctx)
	if err != nil {
		return err
	}
	to, err := target.AwaitUp(ctx)
	if err != nil {
		return err
	}
	defaults, err := ReadDefaults(ctx, from)
	if err != nil {
		return err
	}
	if err := defaults.GiveTo(ctx, target.Name, to); err != nil {
		return err
	}
	if err := shareKeywords(ctx, from, to); err != nil {
		return err
	}
	if changes, err := compareRoles(ctx, from, to, to.Pool); err != nil || len(slices.Concat(changes[:]...)) == 0 {
		return err
	}
	// A router's DDL may have been halfway through its commit.
	return WithoutDDL(ctx, stores, func(ctx context.Context, from *store.Grant) error {
		err := pgx.BeginFunc(ctx, to.Pool, func(tx pgx.Tx) error {
			changes, err := compareRoles(ctx, from, to, tx)
			for step := 0; err == nil && step < len(changes); step++ {
				if changes[step] == nil {
					continue
				}
				if _, err = tx.Exec(ctx, strings.Join(changes[step], ";\n")); err == nil {
					changes, err = compareRoles(ctx, from, to, tx) // which also notes the new ones
				}
			}
			return err
		})
		if sqlstate.IsRefusal(err) {
			return &UnfitError{target.Name, fmt.Errorf("copy roles and their settings: %w", err)}
		}
		return err
	})
}

// shareRoles calls Roles for every seeded store.
func shareRoles(ctx context.Context, stores *store.Set) error {
	grants, err := seededGrants(ctx, stores)
	if err != nil {
		return err
	}
	for _, g := range grants {
		if err := Roles(ctx, stores, g.Store); err != nil {
			return err
		}
	}
	return nil
}

type querier interface {
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
}

// roleIDsSQL is null in a first store that does not know store $1. It has started empty, and lacks roles that nobody has dropped.
const roleIDsSQL = `SELECT jsonb_object_agg(rolname, oid)::text FROM pg_roles, cleave.roll WHERE store = $1 AND rolname !~ '^(pg_|cleave_keys_)'`

// standbysRolesSQL lists the roles that a store's standbys have logged in with. Those logins stay the store's own.
const standbysRolesSQL = `SELECT DISTINCT usename::text FROM pg_stat_activity WHERE backend_type = 'walsender' AND datid IS NULL AND usename IS NOT NULL
	UNION SELECT rolname FROM pg_roles JOIN cleave.standby_logins ON role = oid`

// roleChanges are statements in three steps, each of which bears on the next: those that follow renames and drops, those that take
// back too much, and those that give what is lacking. A membership takes those that it let its role give with it.
type roleChanges [3][]string

// compareRoles returns what would make the second store's roles, as db shows them, those of the first.
func compareRoles(ctx context.Context, from, to *store.Grant, db querier) (roleChanges, error) {
	var undo, lacking []string
	self := to.ConnConfig()
	wanted, err := roleStatements(ctx, from.Pool, self.Database)
	if err != nil {
		return roleChanges{}, err
	}
	present, err := roleStatements(ctx, db, self.Database)
	if err != nil {
		return roleChanges{}, err
	}
	rows, _ := db.Query(ctx, standbysRolesSQL)
	standbys, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return roleChanges{}, err
	}
	isWanted, isPresent, known := map[string]bool{}, map[string]bool{}, map[string]bool{"": true}
	for _, s := range wanted {
		isWanted[s.SQL], known[s.Role] = true, true
	}
	for _, s := range slices.Backward(present) {
		if isPresent[s.SQL] = true; !isWanted[s.SQL] && s.Undo != "" && (known[s.Role] || strings.HasPrefix(s.Role, "pg_")) && s.Role != self.User {
			undo = append(undo, s.Undo)
		}
	}
	for _, s := range wanted {
		if !isPresent[s.SQL] && (!s.Login || s.Role != self.User && !slices.Contains(standbys, s.Role)) {
			lacking = append(lacking, s.SQL)
		}
	}
	var ids *string
	if err := from.Pool.QueryRow(ctx, roleIDsSQL, to.Store.Name).Scan(&ids); err != nil || ids == nil {
		return roleChanges{nil, undo, lacking}, err
	}
	rows, _ = db.Query(ctx, `SELECT cleave.note_shared_roles($1::text::jsonb, $2)`, ids, standbys)
	renames, err := pgx.AppendRows([]string(nil), rows, pgx.RowTo[string])
	if err == nil && to.Store.External {
		rows, _ = db.Query(ctx, `SELECT cleave.note_standby_roles($1::text::jsonb)`, ids)
		undo, err = pgx.AppendRows(undo, rows, pgx.RowTo[string])
	}
	return roleChanges{renames, undo, lacking}, err
}

// RoleScript returns a script for psql that gives the database it runs in the first store's roles, as Roles does.
// It leaves cleave's login as it is, if that exists there. Custom settings come apart, since a session that has assigned one
// to a role reads it as an empty string from then on, and no longer as null. With names, it has only those roles, of any store.
func RoleScript(ctx context.Context, first *pgx.Conn, names ...string) (roles, custom string, _ error) {
	database, login := rand.Text(), first.Config().User // no name or value holds the former
	statements, err := roleStatements(ctx, first, database)
	script := []string{fmt.Sprintf("BEGIN;\nSELECT NOT EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = %s) AS login_is_new \\gset\n", literal.Text(login))}
	for _, s := range statements {
		sql := strings.Replace(s.SQL, `"`+database+`"`, `:"DBNAME"`, 1) + ";\n"
		switch {
		case names != nil && (!slices.Contains(names, s.Role) || strings.HasPrefix(sql, "GRANT "+config.SystemUser+" ")):
			continue
		case s.Role == login && !strings.HasPrefix(sql, "GRANT"):
			if login == config.SystemUser { // what it owns needs its powers, but nobody needs to log in
				sql = password.ReplaceAllString(sql, "PASSWORD NULL") + "ALTER ROLE " + login + " NOLOGIN;\n"
			}
			script = append(script, "\\if :login_is_new\n"+sql+"\\endif\n")
		case strings.HasPrefix(sql, "CREATE ROLE"):
			script = append(script, "DO "+literal.Text("BEGIN "+s.SQL+"; EXCEPTION WHEN duplicate_object THEN END")+";\n")
		default:
			script = append(script, sql)
		}
		if last := len(script) - 1; customSetting.MatchString(sql) {
			script, custom = script[:last], custom+script[last]
		}
	}
	return strings.Join(script, "") + "COMMIT;\n", custom, err
}

var customSetting = regexp.MustCompile(`^ALTER ROLE [^'\n]* SET "\w+\.`)

var password = regexp.MustCompile(`PASSWORD '[^']*'`)

func roleStatements(ctx context.Context, db querier, database string) ([]roleStatement, error) {
	rows, _ := db.Query(ctx, rolesSQL, database)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[roleStatement])
}
