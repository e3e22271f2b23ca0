package seed

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// rolesSQL lists the statements that would give another server this one's roles, memberships, database privileges and
// settings. A store lacks what is missing from its own list, and has too much where its list has more; some statements
// come with one that undoes them. The database is $1, since stores may name it differently.
//
// The options that a membership has from version 16 on are read through jsonb, and stated only if they are unusual.
// A list setting has its own quoting, which only FROM CURRENT keeps.
const rolesSQL = `
	WITH ` + meaningSQL + `, roles AS (SELECT * FROM pg_authid WHERE rolname !~ '^pg_'),
	db AS (SELECT * FROM pg_database WHERE datname = current_database())
	SELECT role, step = 2, statement, undo FROM (
		SELECT 1, '', format('CREATE ROLE %I', rolname), '' FROM roles
		UNION ALL
		SELECT 2, rolname, format('ALTER ROLE %I %sSUPERUSER %sINHERIT %sCREATEROLE %sCREATEDB %sLOGIN %sREPLICATION %sBYPASSRLS '
			'CONNECTION LIMIT %s PASSWORD %L VALID UNTIL %L', rolname,
			CASE WHEN NOT rolsuper THEN 'NO' END, CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
			CASE WHEN NOT rolcreatedb THEN 'NO' END, CASE WHEN NOT rolcanlogin THEN 'NO' END,
			CASE WHEN NOT rolreplication THEN 'NO' END, CASE WHEN NOT rolbypassrls THEN 'NO' END, rolconnlimit, rolpassword,
			coalesce(to_char(nullif(rolvaliduntil, 'infinity') AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS.US"Z"'), 'infinity')), ''
		FROM roles
		UNION ALL
		SELECT 3, r.rolname, format('GRANT %s TO %I', m.roleid::regrole, r.rolname) || coalesce(' WITH ' || nullif(concat_ws(', ',
			CASE WHEN m.admin_option THEN 'ADMIN OPTION' END,
			CASE WHEN (j ->> 'inherit_option')::boolean <> r.rolinherit THEN 'INHERIT ' || (j ->> 'inherit_option') END,
			CASE WHEN NOT (j ->> 'set_option')::boolean THEN 'SET false' END), ''), ''),
			CASE WHEN m.roleid::regrole::text !~ '^cleave_' THEN format('REVOKE %s FROM %I', m.roleid::regrole, r.rolname) ELSE '' END
		FROM pg_auth_members m JOIN roles r ON r.oid = m.member, to_jsonb(m) j
		UNION ALL
		SELECT 4, '', format('ALTER DATABASE %I OWNER TO %s', $1::text, datdba::regrole), '' FROM db
		UNION ALL
		SELECT 5, '', format('REVOKE %s ON DATABASE %I FROM PUBLIC', privilege, $1::text), ''
		FROM db, unnest('{CONNECT,TEMPORARY}'::text[]) privilege WHERE NOT has_database_privilege('public', db.oid, privilege)
		UNION ALL
		SELECT 6, '', format('GRANT %s ON DATABASE %I TO %s%s', privilege_type, $1::text,
			CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), ''
		FROM db, aclexplode(coalesce(datacl, acldefault('d', datdba)))
		UNION ALL
		SELECT 6, '', format('GRANT %s ON PARAMETER %I TO %s%s', privilege_type, parname,
			CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), ''
		FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee <> 10
		UNION ALL
		SELECT 7, coalesce(pg_get_userbyid(nullif(setrole, 0)), ''), CASE
			WHEN name ~ '^(search_path|temp_tablespaces|.*_preload_libraries)$'
			THEN format('SELECT pg_catalog.set_config(%L, %L, true); %s FROM CURRENT', name, value, command)
			ELSE format('%s TO %L', command, value) END,
			CASE WHEN (setrole, setdatabase) <> (0, 0) AND (name IN (SELECT m.name FROM meaning m) OR name ~ '\.')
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
// settings of its server. It removes no role, and takes nothing from the one that cleave itself uses there.
func Roles(ctx context.Context, stores *store.Set, target *store.Store) error {
	if target == stores.First() {
		return nil
	}
	from, err := stores.First().Await(ctx)
	if err != nil {
		return err
	}
	to, err := target.Await(ctx)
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
	if changes, err := roleChanges(ctx, from, to); err != nil || changes == nil {
		return err
	}
	// A router's DDL may have been halfway through its commit.
	return WithoutDDL(ctx, stores, func(ctx context.Context, from *store.Grant) error {
		changes, err := roleChanges(ctx, from, to)
		if err == nil && changes != nil {
			_, err = to.Pool.Exec(ctx, strings.Join(changes, ";\n"))
		}
		if sqlstate.IsRefusal(err) {
			return &UnfitError{target.Name, fmt.Errorf("copy roles and their settings: %w", err)}
		}
		return err
	})
}

// roleChanges returns the statements that would make the second store's roles those of the first.
func roleChanges(ctx context.Context, from, to *store.Grant) (changes []string, _ error) {
	self := to.ConnConfig()
	wanted, err := roleStatements(ctx, from, self.Database)
	if err != nil {
		return nil, err
	}
	present, err := roleStatements(ctx, to, self.Database)
	if err != nil {
		return nil, err
	}
	isWanted, isPresent, known := map[string]bool{}, map[string]bool{}, map[string]bool{"": true}
	for _, s := range wanted {
		isWanted[s.SQL], known[s.Role] = true, true
	}
	for _, s := range present {
		if isPresent[s.SQL] = true; !isWanted[s.SQL] && s.Undo != "" && known[s.Role] && s.Role != self.User {
			changes = append(changes, s.Undo)
		}
	}
	for _, s := range wanted {
		if !isPresent[s.SQL] && (!s.Login || s.Role != self.User) {
			changes = append(changes, s.SQL)
		}
	}
	return changes, nil
}

// RoleScript returns a script for psql that gives the database it runs in the first store's roles, as Roles does.
func RoleScript(ctx context.Context, first *store.Grant) (string, error) {
	statements, err := roleStatements(ctx, first, ":DBNAME")
	script := []string{"BEGIN"}
	for _, s := range statements {
		switch {
		case s.Role == first.ConnConfig().User && !strings.HasPrefix(s.SQL, "GRANT"):
		case strings.HasPrefix(s.SQL, "CREATE ROLE"):
			script = append(script, "DO $create_role$ BEGIN "+s.SQL+"; EXCEPTION WHEN duplicate_object THEN END $create_role$")
		default:
			script = append(script, strings.Replace(s.SQL, ` DATABASE ":DBNAME"`, ` DATABASE :"DBNAME"`, 1))
		}
	}
	return strings.Join(append(script, "COMMIT;\n"), ";\n"), err
}

func roleStatements(ctx context.Context, g *store.Grant, database string) ([]roleStatement, error) {
	rows, _ := g.Pool.Query(ctx, rolesSQL, database)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[roleStatement])
}
